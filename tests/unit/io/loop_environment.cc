#include "tests/unit/io/loop_environment.h"

#include <cstdlib>
#include <future>

#include "base/check.h"
#include "base/file_descriptor.h"
#include "io/disk/posix_file_system.h"
#include "io/loop/runtime.h"
#include "io/net/resolver.h"
#include "tests/simulation/world/world.h"

namespace slotkv::io {
namespace {

using namespace std::chrono_literals;

constexpr uint16_t kFirstPort = 21000;
constexpr uint16_t kLastPort = 21999;

class ProductionEnvironment final : public LoopEnvironment {
 public:
  ProductionEnvironment() { runtime_->Start(); }

  EventLoop& GetLoop(LoopIndex index) override {
    return index == kControlLoop ? runtime_->GetControlLoop() : *runtime_->GetServingLoops()[index];
  }
  FileSystem& GetFileSystem() override { return *file_system_; }
  void RunOnLoop(LoopIndex index, absl::FunctionRef<void()> function) override {
    std::packaged_task<void()> task(function);
    const std::future<void> completion = task.get_future();
    runtime_->PostFromAnyThread(index, std::move(task));
    completion.wait();
  }
  void RunFor(Duration duration) override { std::this_thread::sleep_for(duration); }
  void Stop() override { runtime_->Stop(); }

 private:
  TemporaryDirectory directory_;
  std::unique_ptr<FileSystem> file_system_ = OpenPosixFileSystem(directory_.GetPath()).value();
  std::unique_ptr<Runtime> runtime_ = Runtime::Create({.serving_loop_count = 2}).value();
};

class SimulatedEnvironment final : public LoopEnvironment {
 public:
  EventLoop& GetLoop(LoopIndex index) override { return process_->GetLoop(index); }
  FileSystem& GetFileSystem() override { return process_->GetFileSystem(); }
  void RunOnLoop(LoopIndex /*index*/, absl::FunctionRef<void()> function) override { function(); }
  void RunFor(Duration duration) override { world_.RunFor(duration); }
  void Stop() override { process_->Crash(); }

 private:
  simulation::World world_{/*seed=*/1};
  std::unique_ptr<simulation::Process> process_ = world_.AddMachine("machine").StartProcess(2);
};

}  // namespace

// The working directory, unlike /tmp, is unlikely to be a tmpfs without O_DIRECT.
TemporaryDirectory::TemporaryDirectory() : path_("io_test.XXXXXX") {
  SLOTKV_CHECK(mkdtemp(path_.data()) != nullptr);
}

uint16_t ReservePort() {
  static std::vector<FileDescriptor> sockets;
  const int descriptor = sockets.emplace_back(socket(AF_INET, SOCK_STREAM, 0)).Get();
  for (uint16_t port = kFirstPort;; ++port) {
    SLOTKV_CHECK(port <= kLastPort, "ports {} to {} are in use", kFirstPort, kLastPort);
    const auto address = ResolveAddress({"127.0.0.1", port}, ResolveMode::kNumericOnly).value();
    if (bind(descriptor, address.Get(), address.size) != 0) continue;
    // A listener can now share the port, but the bind() of a concurrent test cannot.
    const int is_enabled = 1;
    setsockopt(descriptor, SOL_SOCKET, SO_REUSEADDR, &is_enabled, sizeof(is_enabled));
    return port;
  }
}

bool LoopEnvironment::WaitUntil(LoopIndex index, absl::FunctionRef<bool()> predicate) {
  for (Duration elapsed{}; elapsed < 1min; elapsed += 1ms) {
    bool holds = false;
    RunOnLoop(index, [&] { holds = predicate(); });
    if (holds) return true;
    RunFor(1ms);
  }
  return false;
}

std::unique_ptr<LoopEnvironment> CreateLoopEnvironment(EnvironmentKind kind) {
  if (kind == EnvironmentKind::kProduction) return std::make_unique<ProductionEnvironment>();
  return std::make_unique<SimulatedEnvironment>();
}

}  // namespace slotkv::io
