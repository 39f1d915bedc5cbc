// What only the production implementations do.
#include "io/loop/runtime.h"

#include <absl/cleanup/cleanup.h>
#include <gmock/gmock.h>
#include <sched.h>
#include <spdlog/spdlog.h>
#include <sys/resource.h>

#include <future>
#include <semaphore>

#include "base/arena.h"
#include "base/file_descriptor.h"
#include "io/disk/posix_file_system.h"
#include "io/loop/spin_policy.h"
#include "io/net/resolver.h"
#include "tests/unit/io/loop_environment.h"
#include "tests/unit/io/recording_handler.h"

namespace slotkv::io {
namespace {

using namespace std::chrono_literals;
using testing::HasSubstr;

TEST(RuntimeTest, PinsServingLoopsAndRunsWorkQueuedBeforeTheStart) {
  const int cpu = sched_getcpu();
  const auto runtime = Runtime::Create({.serving_loop_count = 2, .cpus = {cpu}}).value();
  std::promise<cpu_set_t> affinity;
  runtime->GetControlLoop().Post(1, [&] {
    cpu_set_t cpus{};
    sched_getaffinity(0, sizeof(cpus), &cpus);
    std::this_thread::sleep_for(1ms);
    affinity.set_value(cpus);
  });
  runtime->Start();
  const cpu_set_t cpus = affinity.get_future().get();
  runtime->Stop();
  EXPECT_TRUE(CPU_COUNT(&cpus) == 1 && CPU_ISSET(cpu, &cpus));
  const LoopStatistics& statistics = runtime->GetServingLoops()[1]->GetStatistics();
  EXPECT_GE(statistics.longest_task_ns.Get(), 1'000'000);
  EXPECT_GE(statistics.busy_ns.Get(), statistics.longest_task_ns.Get());
  EXPECT_GE(statistics.long_task_count.Get(), 1);
}

TEST(RuntimeTest, RefusesACpuThatDoesNotExist) {
  EXPECT_THAT(Runtime::Create({.cpus = {100000}}).status().ToString(), HasSubstr("CPU 100000"));
}

TEST(RuntimeTest, CanBeDestroyedAfterItsUsersWithoutHavingStarted) {
  struct FailingTask final : Task {
    void Run() override { ADD_FAILURE(); }
  };
  auto runtime = Runtime::Create({}).value();
  const auto token = std::make_shared<int>();
  runtime->GetControlLoop().Send(0, *std::make_unique<FailingTask>());
  runtime->GetControlLoop().Post(0, [token] { ADD_FAILURE(); });
  runtime.reset();
  EXPECT_EQ(token.use_count(), 1);
}

TEST(RuntimeTest, AcceptsAgainAfterRunningOutOfDescriptors) {
  const Address address{"127.0.0.1", ReservePort()};
  const SocketAddress resolved = ResolveAddress(address, ResolveMode::kNumericOnly).value();
  const FileDescriptor client(socket(AF_INET, SOCK_STREAM, 0));
  std::counting_semaphore<> accepted(0);
  std::vector<Socket> sockets;
  const auto runtime = Runtime::Create({}).value();
  const auto on_accept = [&](Socket socket) {
    sockets.push_back(std::move(socket));
    accepted.release();
  };
  ASSERT_TRUE(runtime->GetControlLoop().Listen(FormatAddress(address), on_accept).ok());
  // UBSan needs a free descriptor the first time that it checks an object of each type. The first
  // connection uses a host name, so that a resolver thread has started once it is accepted.
  spdlog::info("expecting a warning: {}", std::system_category().message(EMFILE));
  runtime->GetControlLoop().CreateTimer([] {})->Start(0ms);
  RecordingHandler first_client;
  first_client.stream =
      runtime->GetControlLoop().Connect(FormatAddress({"localhost", address.port}), first_client);
  runtime->Start();
  const absl::Cleanup stop_runtime = [&] { runtime->Stop(); };
  ASSERT_TRUE(accepted.try_acquire_for(1min));
  for (const LoopIndex loop : {LoopIndex{0}, kControlLoop}) {
    runtime->PostFromAnyThread(loop, [&] { accepted.release(); });
    ASSERT_TRUE(accepted.try_acquire_for(1min));
  }

  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  const rlimit zero_limit{0, limit.rlim_max};
  setrlimit(RLIMIT_NOFILE, &zero_limit);
  const int connect_result = connect(client.Get(), resolved.Get(), resolved.size);
  const bool is_accepted_early = accepted.try_acquire_for(100ms);
  setrlimit(RLIMIT_NOFILE, &limit);
  ASSERT_EQ(connect_result, 0);
  ASSERT_FALSE(is_accepted_early);
  EXPECT_TRUE(accepted.try_acquire_for(1min));
}

TEST(RuntimeTest, ReportsAReadThatCrossesTheEndOfTheFile) {
  const TemporaryDirectory directory;
  const auto file_system = OpenPosixFileSystem(directory.GetPath()).value();
  const Arena arena(8192);
  std::promise<absl::Status> result;
  const auto runtime = Runtime::Create({}).value();
  runtime->GetControlLoop().Read(file_system->OpenFile("data", 4096).value(), 0, arena.GetBytes(),
                                 [&](absl::Status status) { result.set_value(std::move(status)); });
  runtime->Start();
  EXPECT_THAT(result.get_future().get().ToString(),
              HasSubstr("cannot read 4096 bytes at offset 4096: end of file"));
}

TEST(PosixFileSystemTest, CreatesAndLocksTheDirectory) {
  const TemporaryDirectory parent;
  const std::string path = parent.GetPath() + "/nested/data/";
  auto file_system = OpenPosixFileSystem(path).value();
  EXPECT_TRUE(std::filesystem::is_empty(path));
  EXPECT_EQ(std::filesystem::status(path).permissions(), std::filesystem::perms::owner_all);
  EXPECT_THAT(OpenPosixFileSystem(path).status().ToString(), HasSubstr(path + " is locked"));
  ASSERT_TRUE(file_system->WriteSmallFile("identity", "node 1").ok());
  file_system.reset();
  EXPECT_EQ(OpenPosixFileSystem(path).value()->ReadSmallFile("identity").value(), "node 1");
  EXPECT_THAT(OpenPosixFileSystem(path + "identity").status().ToString(),
              HasSubstr("Not a directory"));
}

TEST(PosixFileSystemTest, WaitsUntilTheFilesOfAnEarlierProcessAreClosed) {
  const TemporaryDirectory directory;
  auto file_system = OpenPosixFileSystem(directory.GetPath()).value();
  // Keeps the file open, as a write in flight does.
  FileDescriptor duplicate(dup(static_cast<int>(file_system->OpenFile("data", 4096).value())));
  file_system.reset();
  auto is_opened =
      std::async(std::launch::async, [&] { return OpenPosixFileSystem(directory.GetPath()).ok(); });
  EXPECT_EQ(is_opened.wait_for(50ms), std::future_status::timeout);
  duplicate = FileDescriptor();
  EXPECT_TRUE(is_opened.get());
}

class SpinPolicyTest : public testing::Test {
 protected:
  void RecordTraffic(int event_count, Duration gap) {
    for (int index = 0; index < event_count; ++index) policy_.RecordTraffic(time_ += gap);
  }

  SpinPolicy policy_{1ms};
  Instant time_{1h};
};

TEST_F(SpinPolicyTest, HeartbeatsCauseNoPolling) {
  for (int heartbeat = 0; heartbeat < 100; ++heartbeat) {
    time_ += 100ms;
    RecordTraffic(10, 20us);
    ASSERT_FALSE(policy_.ShouldSpin(time_, /*has_disk_operations=*/false));
  }
}

TEST_F(SpinPolicyTest, PollsThroughGapsInSteadyTrafficAndStopsAfterIt) {
  RecordTraffic(1000, 500us);
  EXPECT_TRUE(policy_.ShouldSpin(time_ + 10ms, false));
  EXPECT_FALSE(policy_.ShouldSpin(time_ + 20ms, false));
}

TEST_F(SpinPolicyTest, PollsBetweenInfrequentReadsAndStopsAfterThem) {
  for (int count = 0; count < 100; ++count) policy_.RecordReads(time_ += 20ms);
  EXPECT_TRUE(policy_.ShouldSpin(time_ + 200ms, /*has_disk_operations=*/false));
  EXPECT_FALSE(policy_.ShouldSpin(time_ + 1s, /*has_disk_operations=*/false));
}

TEST_F(SpinPolicyTest, PollsForADiskUnlessItStalls) {
  RecordTraffic(1, 0us);
  EXPECT_TRUE(policy_.ShouldSpin(time_ + 500us, true));
  EXPECT_FALSE(policy_.ShouldSpin(time_ + 2ms, true));
}

TEST_F(SpinPolicyTest, SleepsWhileAnotherThreadNeedsTheCpu) {
  policy_.RecordYield(time_ - 2us, time_);
  RecordTraffic(100, 10us);
  EXPECT_TRUE(policy_.ShouldSpin(time_, false));
  policy_.RecordYield(time_ - 3ms, time_);
  EXPECT_FALSE(policy_.ShouldSpin(time_, true));
  RecordTraffic(2000, 100us);
  EXPECT_TRUE(policy_.ShouldSpin(time_, false));
}

TEST_F(SpinPolicyTest, ZeroIntervalNeverPolls) {
  policy_ = SpinPolicy(0ms);
  RecordTraffic(1000, 1us);
  EXPECT_FALSE(policy_.ShouldSpin(time_, true));
}

}  // namespace
}  // namespace slotkv::io
