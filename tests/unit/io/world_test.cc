// The faults of the simulated world. Its ordinary behaviour is tested beside the production loop's.
#include "tests/simulation/world/world.h"

#include <gmock/gmock.h>

#include <set>

#include "base/arena.h"
#include "tests/unit/io/recording_handler.h"

namespace slotkv::simulation {
namespace {

using namespace std::chrono_literals;
using io::WriteMode;
using testing::ElementsAre;
using testing::IsEmpty;

constexpr size_t kSectorBytes = 512;
constexpr int kTrialCount = 300;

// Describes the contents of a file by one letter per sector.
class SimulatedDiskTest : public testing::Test {
 protected:
  SimulatedDiskTest() { Restart(); }

  void Restart() {
    process_.reset();
    process_ = machine_.StartProcess();
    file_ = process_->GetFileSystem().OpenFile("data", kMiB).value();
  }

  void StartWrite(size_t first_sector, std::string_view letters, WriteMode mode) {
    const auto buffer = arena_.GetBytes().first(letters.size() * kSectorBytes);
    for (size_t index = 0; index < buffer.size(); ++index)
      buffer[index] = letters[index / kSectorBytes];
    GetLoop().Write(file_, first_sector * kSectorBytes, buffer, mode, RecordResult());
  }

  absl::Status Write(size_t first_sector, std::string_view letters, WriteMode mode) {
    StartWrite(first_sector, letters, mode);
    return WaitForResults();
  }

  std::string Read(size_t sector_count) {
    const auto buffer = arena_.GetBytes().first(sector_count * kSectorBytes);
    GetLoop().Read(file_, 0, buffer, RecordResult());
    if (!WaitForResults().ok()) return "error";
    std::string letters;
    for (size_t index = 0; index < sector_count; ++index) letters += buffer[index * kSectorBytes];
    return letters;
  }

  io::IoCallback RecordResult() {
    ++pending_count_;
    return [this](absl::Status status) {
      --pending_count_;
      result_.Update(std::move(status));
    };
  }

  absl::Status WaitForResults() {
    EXPECT_TRUE(world_.RunUntil([this] { return pending_count_ == 0; }, 1min));
    return std::exchange(result_, absl::OkStatus());
  }

  // Returns every state in which a restart finds the sectors "aa" after `scenario`.
  std::set<std::string> CollectOutcomes(absl::FunctionRef<void()> scenario) {
    std::set<std::string> outcomes;
    for (int trial = 0; trial < kTrialCount; ++trial) {
      EXPECT_TRUE(Write(0, "aa", WriteMode::kDurable).ok());
      scenario();
      pending_count_ = 0;
      Restart();
      outcomes.insert(Read(2));
    }
    return outcomes;
  }

  io::EventLoop& GetLoop() { return process_->GetLoop(0); }

  World world_{/*seed=*/1};
  Machine& machine_ = world_.AddMachine("machine");
  Disk& disk_ = machine_.GetDisk();
  Arena arena_{64 * kKiB};
  std::unique_ptr<Process> process_;
  io::FileHandle file_{};
  int pending_count_ = 0;
  absl::Status result_;
};

TEST_F(SimulatedDiskTest, UnsyncedWritesSurviveAProcessCrashButNotAPowerLossAfterIt) {
  const auto write = [this] { ASSERT_TRUE(Write(0, "bb", WriteMode::kVolatile).ok()); };
  EXPECT_THAT(CollectOutcomes(write), ElementsAre("bb"));
  EXPECT_THAT(CollectOutcomes([&] {
                write();
                Restart();
                machine_.LosePower();
              }),
              ElementsAre("aa", "ab", "ba", "bb"));
}

TEST_F(SimulatedDiskTest, DurableWriteProtectsOnlyItsOwnSectors) {
  EXPECT_THAT(CollectOutcomes([&] {
                ASSERT_TRUE(Write(0, "bb", WriteMode::kVolatile).ok());
                ASSERT_TRUE(Write(0, "cc", WriteMode::kVolatile).ok());
                ASSERT_TRUE(Write(1, "d", WriteMode::kDurable).ok());
                machine_.LosePower();
              }),
              ElementsAre("ad", "bd", "cd"));
}

TEST_F(SimulatedDiskTest, SyncProtectsOnlyWritesThatCompletedBeforeIt) {
  EXPECT_THAT(CollectOutcomes([&] {
                ASSERT_TRUE(Write(0, "b", WriteMode::kVolatile).ok());
                StartWrite(1, "c", WriteMode::kVolatile);
                GetLoop().Sync(file_, RecordResult());
                ASSERT_TRUE(WaitForResults().ok());
                machine_.LosePower();
              }),
              ElementsAre("ba", "bc"));
}

TEST_F(SimulatedDiskTest, CrashAtAnOperationTearsItAndSuppressesTheRest) {
  for (const CrashKind kind : {CrashKind::kProcess, CrashKind::kPowerLoss}) {
    EXPECT_THAT(CollectOutcomes([&] {
                  disk_.CrashAtOperation(2, kind);
                  ASSERT_TRUE(Write(0, "bb", WriteMode::kDurable).ok());
                  StartWrite(0, "cc", WriteMode::kDurable);
                  StartWrite(0, "dd", WriteMode::kDurable);
                  world_.RunFor(1s);
                  EXPECT_TRUE(process_->IsCrashed());
                  EXPECT_EQ(pending_count_, 2);
                }),
                ElementsAre("bb", "bc", "cb", "cc"));
  }
}

TEST_F(SimulatedDiskTest, InjectsErrorsStallsAndAFullDisk) {
  ASSERT_TRUE(Write(0, "a", WriteMode::kDurable).ok());
  disk_.GetConditions() = {.capacity_bytes = disk_.GetAllocatedBytes()};
  EXPECT_TRUE(absl::IsResourceExhausted(Write(100, "b", WriteMode::kDurable)));
  disk_.Stall(5s);
  EXPECT_TRUE(Write(0, "b", WriteMode::kDurable).ok());
  EXPECT_GE(world_.GetTime(), Instant(5s));

  disk_.GetConditions() = {
      .read_error_probability = 1, .write_error_probability = 1, .sync_error_probability = 1};
  EXPECT_EQ(Read(1), "error");
  EXPECT_FALSE(Write(0, "c", WriteMode::kDurable).ok());
  GetLoop().Sync(file_, RecordResult());
  EXPECT_FALSE(WaitForResults().ok());
}

TEST_F(SimulatedDiskTest, SnapshotIsUnaffectedByLaterWritesAndCorruption) {
  EXPECT_FALSE(disk_.CorruptRandomSector());
  ASSERT_TRUE(Write(0, "ab", WriteMode::kDurable).ok());
  const DiskSnapshot snapshot = disk_.TakeSnapshot();
  ASSERT_TRUE(Write(0, "c", WriteMode::kDurable).ok());
  disk_.CorruptByte("data", kSectorBytes);
  EXPECT_EQ(Read(2), std::string({'c', static_cast<char>(~'b')}));
  EXPECT_TRUE(disk_.CorruptRandomSector());

  process_->Crash();
  disk_.Wipe();
  Restart();
  EXPECT_EQ(Read(2), std::string(2, '\0'));
  process_->Crash();
  disk_.Restore(snapshot);
  Restart();
  EXPECT_EQ(Read(2), "ab");
}

TEST_F(SimulatedDiskTest, AbortsOnAMisalignedOrReusedBuffer) {
  GTEST_FLAG_SET(death_test_style, "threadsafe");
  EXPECT_DEATH(GetLoop().Read(file_, 0, arena_.GetBytes().subspan(8, kSectorBytes), RecordResult()),
               "must be multiples of 512");
  StartWrite(0, "a", WriteMode::kVolatile);
  EXPECT_DEATH(Write(1, "b", WriteMode::kVolatile).IgnoreError(), "the buffer changed");
}

class SimulatedNetworkTest : public testing::Test {
 protected:
  SimulatedNetworkTest() {
    io::EventLoop& loop = server_process_->GetLoop(0);
    EXPECT_TRUE(loop.Listen("0.0.0.0:1",
                            [&](io::Socket socket) {
                              server_.stream = loop.Adopt(std::move(socket), server_);
                            })
                    .ok());
    client_.stream = client_process_->GetLoop(0).Connect("server:1", client_);
    world_.RunFor(1s);
  }

  void ExchangeBytes() {
    client_.stream->Write("c");
    server_.stream->Write("s");
    world_.RunFor(1s);
  }

  World world_{/*seed=*/1};
  Network& network_ = world_.GetNetwork();
  Machine& client_machine_ = world_.AddMachine("client");
  Machine& server_machine_ = world_.AddMachine("server");
  std::unique_ptr<Process> client_process_ = client_machine_.StartProcess();
  std::unique_ptr<Process> server_process_ = server_machine_.StartProcess(2);
  io::RecordingHandler client_;
  io::RecordingHandler server_;
};

TEST_F(SimulatedNetworkTest, PartitionsDelayDataUntilTheyHeal) {
  network_.PartitionOneWay(client_machine_, server_machine_);
  ExchangeBytes();
  network_.Isolate(server_machine_);
  ExchangeBytes();
  EXPECT_EQ(client_.received + server_.received, "s");
  network_.Heal(server_machine_, client_machine_);
  world_.RunFor(1s);
  EXPECT_EQ(client_.received + server_.received, "sscc");
}

TEST_F(SimulatedNetworkTest, BlackHoleIsSilentAndResetIsNot) {
  network_.BlackHoleConnections(client_machine_);
  ExchangeBytes();
  EXPECT_EQ(client_.received + server_.received, "");
  EXPECT_THAT(client_.close_statuses, IsEmpty());
  network_.ResetConnections(server_machine_);
  world_.RunFor(1ms);
  EXPECT_TRUE(client_.HasFailed() && server_.HasFailed());
}

TEST_F(SimulatedNetworkTest, ProcessCrashClosesItsSockets) {
  server_process_->Crash();
  world_.RunFor(1ms);
  EXPECT_THAT(client_.close_statuses, ElementsAre(absl::OkStatus()));
}

TEST_F(SimulatedNetworkTest, PowerLossIsSilentUntilTheMachineIsBack) {
  server_machine_.LosePower();
  ExchangeBytes();
  EXPECT_THAT(client_.close_statuses, IsEmpty());
  const auto restarted_process = server_machine_.StartProcess();
  world_.RunFor(1s);
  EXPECT_TRUE(client_.HasFailed());
  EXPECT_EQ(client_.received + server_.received, "");
}

TEST_F(SimulatedNetworkTest, PausedLoopHandlesNothingWhileTheOthersRun) {
  server_process_->PauseLoop(0);
  bool has_other_loop_run = false;
  server_process_->GetControlLoop().Post(1, [&] { has_other_loop_run = true; });
  ExchangeBytes();
  EXPECT_TRUE(has_other_loop_run);
  EXPECT_EQ(client_.received + server_.received, "");
  server_process_->ResumeLoop(0);
  world_.RunFor(1ms);
  EXPECT_EQ(client_.received + server_.received, "sc");
}

TEST(SimulatedClockTest, TimersFollowTheDriftingClockAndIgnoreTheWallClock) {
  World world(/*seed=*/1);
  Machine& machine = world.AddMachine("machine");
  const auto process = machine.StartProcess();
  io::EventLoop& loop = process->GetLoop(0);
  const uint64_t start_unix_time_ms = loop.GetUnixTimeMs();
  const auto timer = loop.CreateTimer([] {});
  timer->Start(95s);
  machine.GetClock().SetRate(0.95);
  machine.GetClock().JumpWallClock(-5s);
  world.RunFor(100s - 1ms);
  EXPECT_TRUE(timer->IsActive());
  EXPECT_TRUE(world.RunUntil([&] { return !timer->IsActive(); }, 2ms));
  EXPECT_EQ(loop.GetUnixTimeMs() - start_unix_time_ms, 90'000);
}

}  // namespace
}  // namespace slotkv::simulation
