// One interface to the production loops and to the simulated ones, for tests of both.
#pragma once

#include <absl/functional/function_ref.h>
#include <gtest/gtest.h>

#include <filesystem>
#include <memory>
#include <string>

#include "io/loop/event_loop.h"

namespace slotkv::io {

// A new directory that is removed on destruction.
class TemporaryDirectory {
 public:
  TemporaryDirectory();
  ~TemporaryDirectory() { std::filesystem::remove_all(path_); }

  const std::string& GetPath() const { return path_; }

 private:
  std::string path_;
};

// Returns a loopback port that stays reserved, but has no listener, until the process exits.
uint16_t ReservePort();

// Two serving loops, a control loop and a file system.
class LoopEnvironment {
 public:
  virtual ~LoopEnvironment() = default;

  virtual EventLoop& GetLoop(LoopIndex index) = 0;
  virtual FileSystem& GetFileSystem() = 0;
  // Runs `function` on a loop, and returns when it has.
  virtual void RunOnLoop(LoopIndex index, absl::FunctionRef<void()> function) = 0;
  virtual void RunFor(Duration duration) = 0;
  // Stops the loops, after which the caller may use the objects of any of them.
  virtual void Stop() = 0;

  // Waits until `predicate`, which is evaluated on a loop, holds. Returns false after a minute.
  [[nodiscard]] bool WaitUntil(LoopIndex index, absl::FunctionRef<bool()> predicate);
};

enum class EnvironmentKind : uint8_t { kProduction, kSimulated };

std::unique_ptr<LoopEnvironment> CreateLoopEnvironment(EnvironmentKind kind);

// Keeps objects alive until the loops have stopped.
class LoopTest : public testing::TestWithParam<EnvironmentKind> {
 protected:
  void TearDown() override { environment_->Stop(); }

  template <typename T>
  T& CreateState() {
    auto state = std::make_shared<T>();
    states_.push_back(state);
    return *state;
  }

  EventLoop& GetLoop(LoopIndex index = 0) { return environment_->GetLoop(index); }

  std::unique_ptr<LoopEnvironment> environment_ = CreateLoopEnvironment(GetParam());

 private:
  std::vector<std::shared_ptr<void>> states_;
};

#define SLOTKV_TEST_BOTH_ENVIRONMENTS(suite)                                               \
  INSTANTIATE_TEST_SUITE_P(                                                                \
      , suite, testing::Values(EnvironmentKind::kProduction, EnvironmentKind::kSimulated), \
      [](const auto& test) { return test.index == 0 ? "Production" : "Simulated"; })

}  // namespace slotkv::io
