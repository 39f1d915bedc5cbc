#include <gmock/gmock.h>

#include <array>

#include "base/arena.h"
#include "tests/unit/io/loop_environment.h"
#include "tests/unit/io/recording_handler.h"

namespace slotkv::io {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;

class EventLoopTest : public LoopTest {
 protected:
  // Starts one disk operation on loop 0 and returns its result.
  absl::Status RunDiskOperation(absl::FunctionRef<void(IoCallback)> start) {
    auto& result = CreateState<std::optional<absl::Status>>();
    environment_->RunOnLoop(0, [&] {
      start([&](absl::Status status) { result = std::move(status); });
      EXPECT_FALSE(result.has_value());
    });
    EXPECT_TRUE(environment_->WaitUntil(0, [&] { return result.has_value(); }));
    return result.value();
  }

  std::string ReadFile(FileHandle file, uint64_t offset, size_t size) {
    const std::span<char> buffer = arena_.GetBytes().first(size);
    EXPECT_EQ(RunDiskOperation([&](IoCallback on_done) {
                GetLoop().Read(file, offset, buffer, std::move(on_done));
              }),
              absl::OkStatus());
    return {buffer.data(), size};
  }

  void WriteFile(FileHandle file, uint64_t offset, std::string_view bytes, WriteMode mode) {
    StoreBytes(arena_.GetBytes().data(), bytes);
    EXPECT_EQ(RunDiskOperation([&](IoCallback on_done) {
                GetLoop().Write(file, offset, arena_.GetBytes().first(bytes.size()), mode,
                                std::move(on_done));
              }),
              absl::OkStatus());
  }

  Arena arena_{4 * kMiB};
  std::vector<std::unique_ptr<Timer>> timers_;
  std::vector<int> events_;
};

TEST_P(EventLoopTest, TimersExpireInOrderAndNeverEarly) {
  environment_->RunOnLoop(0, [&] {
    for (const int delay_ms : {0, 10, 20, 25, 30, 35}) {
      const Instant deadline = GetLoop().GetTime() + delay_ms * 1ms;
      timers_.push_back(GetLoop().CreateTimer([this, delay_ms, deadline] {
        EXPECT_GE(GetLoop().GetTime(), deadline);
        events_.push_back(delay_ms);
      }));
      timers_.back()->Start(1h);
      timers_.back()->Start(delay_ms * 1ms);
    }
    timers_[2]->Cancel();
    timers_[3].reset();
    EXPECT_TRUE(timers_[0]->IsActive());
    EXPECT_FALSE(timers_[2]->IsActive());
  });
  ASSERT_TRUE(environment_->WaitUntil(0, [&] { return !timers_.back()->IsActive(); }));
  EXPECT_THAT(events_, ElementsAre(0, 10, 30, 35));
}

TEST_P(EventLoopTest, TimerThatRestartsItselfStarvesNothing) {
  environment_->RunOnLoop(0, [&] {
    timers_.push_back(GetLoop().CreateTimer([this] { timers_[0]->Start(0ns); }));
    timers_.push_back(GetLoop().CreateTimer([this] { events_.push_back(1); }));
    timers_[0]->Start(0ns);
    timers_[1]->Start(1ms);
  });
  EXPECT_TRUE(environment_->WaitUntil(0, [&] { return events_.size() == 1; }));
}

TEST_P(EventLoopTest, SentAndPostedTasksKeepTheirOrder) {
  struct AppendTask final : Task {
    void Run() override { events->push_back(value); }
    std::vector<int>* events = nullptr;
    int value = 0;
  };
  auto& tasks = CreateState<std::array<AppendTask, 5000>>();
  std::vector<int> expected_events;
  environment_->RunOnLoop(0, [&] {
    for (AppendTask& task : tasks) {
      task.events = &events_;
      task.value = static_cast<int>(expected_events.size());
      GetLoop().Send(1, task);
      GetLoop().Post(1, [this] { events_.push_back(-1); });
      expected_events.insert(expected_events.end(), {task.value, -1});
    }
  });
  EXPECT_TRUE(environment_->WaitUntil(1, [&] { return events_ == expected_events; }));
}

// The control loop sleeps whenever it is idle, so a lost wake-up would stop the task.
TEST_P(EventLoopTest, TaskCirculatesThroughAllLoops) {
  struct CirculatingTask final : Task {
    void Run() override {
      if (++run_count == 20000) return;
      const size_t index = (run_count - 1) % loops.size();
      loops[index]->Send(loops[(index + 1) % loops.size()]->GetIndex(), *this);
    }
    std::array<EventLoop*, 4> loops{};
    std::atomic<size_t> run_count = 0;
  };
  auto& task = CreateState<CirculatingTask>();
  task.loops = {&GetLoop(0), &GetLoop(kControlLoop), &GetLoop(1), &GetLoop(1)};
  environment_->RunOnLoop(0, [&] { task.Run(); });
  EXPECT_TRUE(environment_->WaitUntil(0, [&] { return task.run_count == 20000; }));
}

TEST_P(EventLoopTest, StopDestroysOutstandingCallbacks) {
  const FileHandle file = environment_->GetFileSystem().OpenFile("data", 4 * kMiB).value();
  const auto token = std::make_shared<int>();
  environment_->RunOnLoop(0, [&] {
    timers_.push_back(GetLoop().CreateTimer([this, file, weak_token = std::weak_ptr(token)] {
      GetLoop().Post(1, [token = weak_token.lock()] {});
      GetLoop().Sync(file, [token = weak_token.lock()](const absl::Status& /*status*/) {});
      timers_[0]->Start(100us);
    }));
    timers_[0]->Start(0ns);
  });
  environment_->RunFor(5ms);
  environment_->Stop();
  EXPECT_EQ(token.use_count(), 1);
}

TEST_P(EventLoopTest, FilesAreSparseAndKeepTheirContents) {
  FileSystem& file_system = environment_->GetFileSystem();
  const size_t sector_bytes = file_system.GetSectorBytes();
  const FileHandle file = file_system.OpenFile("data", kGiB).value();
  const std::string pattern = MakePattern(kMiB + sector_bytes);
  const std::string zeros(sector_bytes, '\0');
  WriteFile(file, sector_bytes, pattern, WriteMode::kVolatile);
  WriteFile(file, kGiB - pattern.size(), pattern, WriteMode::kDurable);
  EXPECT_EQ(RunDiskOperation([&](IoCallback on_done) { GetLoop().Sync(file, std::move(on_done)); }),
            absl::OkStatus());
  EXPECT_TRUE(ReadFile(file, 0, pattern.size() + 2 * sector_bytes) == zeros + pattern + zeros);

  ASSERT_EQ(file_system.RenameFile("data", "renamed"), absl::OkStatus());
  for (const FileHandle handle : {file, file_system.OpenFile("renamed", kMiB).value()}) {
    EXPECT_TRUE(ReadFile(handle, kGiB - pattern.size(), pattern.size()) == pattern);
  }
  EXPECT_EQ(ReadFile(file_system.OpenFile("data", kMiB).value(), sector_bytes, sector_bytes),
            zeros);
}

TEST_P(EventLoopTest, AllocationKeepsContents) {
  const FileHandle file = environment_->GetFileSystem().OpenFile("data", kMiB).value();
  const std::string pattern = MakePattern(4096);
  const std::string zeros(pattern.size(), '\0');
  WriteFile(file, pattern.size(), pattern, WriteMode::kDurable);
  EXPECT_EQ(RunDiskOperation(
                [&](IoCallback on_done) { GetLoop().Allocate(file, 0, kMiB, std::move(on_done)); }),
            absl::OkStatus());
  EXPECT_TRUE(ReadFile(file, 0, 3 * pattern.size()) == zeros + pattern + zeros);
}

TEST_P(EventLoopTest, CompletesMoreReadsThanTheSubmissionQueueHolds) {
  const FileHandle file = environment_->GetFileSystem().OpenFile("data", 4 * kMiB).value();
  const std::string pattern = MakePattern(4 * kMiB);
  WriteFile(file, 0, pattern, WriteMode::kVolatile);
  const std::span<char> buffer = arena_.GetBytes();
  std::ranges::fill(buffer, 0);
  environment_->RunOnLoop(kControlLoop, [&] {
    for (size_t offset = 0; offset < buffer.size(); offset += 4096) {
      GetLoop(kControlLoop).Read(file, offset, buffer.subspan(offset, 4096), [this](auto status) {
        events_.push_back(status.raw_code());
      });
    }
  });
  ASSERT_TRUE(environment_->WaitUntil(kControlLoop, [&] { return events_.size() == 1024; }));
  EXPECT_THAT(events_, testing::Each(0));
  EXPECT_TRUE(std::ranges::equal(buffer, pattern));
}

TEST_P(EventLoopTest, SmallFilesAreReplacedWhole) {
  FileSystem& file_system = environment_->GetFileSystem();
  EXPECT_EQ(file_system.ReadSmallFile("identity").value(), std::nullopt);
  EXPECT_TRUE(absl::IsNotFound(file_system.RenameFile("identity", "other")));
  for (const std::string& contents : {MakePattern(100 * kKiB), std::string("short"), {}}) {
    ASSERT_EQ(file_system.WriteSmallFile("identity", contents), absl::OkStatus());
    EXPECT_EQ(file_system.ReadSmallFile("identity").value(), contents);
  }
}

SLOTKV_TEST_BOTH_ENVIRONMENTS(EventLoopTest);

}  // namespace
}  // namespace slotkv::io
