#pragma once

#include <absl/status/statusor.h>

#include <memory>
#include <span>
#include <thread>
#include <vector>

#include "io/loop/event_loop.h"

namespace slotkv::io {

class Resolver;
class TaskRouter;
class UringLoop;

struct RuntimeOptions {
  size_t serving_loop_count = 1;
  // Serving loop `i` is pinned to `cpus[i % cpus.size()]`. If this is empty, no loop is pinned.
  std::vector<int> cpus;
  // A serving loop polls instead of sleeping while its events are on average less than this far
  // apart. Zero disables polling.
  Duration spin_interval = std::chrono::milliseconds(1);
};

// The production event loops of one node: one thread and one io_uring each.
// Order of use: Create(), construct the loops' users, Start(), Stop(), destroy the users, destroy.
class Runtime {
 public:
  // Fails, naming the remedy, if io_uring is unavailable or a CPU is not allowed for this process.
  static absl::StatusOr<std::unique_ptr<Runtime>> Create(const RuntimeOptions& options);

  Runtime(const Runtime&) = delete;
  Runtime& operator=(const Runtime&) = delete;
  ~Runtime();

  EventLoop& GetControlLoop();
  std::span<EventLoop* const> GetServingLoops() const { return serving_loops_; }

  // Starts the threads, which inherit the caller's signal mask. Call it at most once.
  void Start();
  // Runs `function` on loop `target`. Any thread may call it. Takes a mutex.
  void PostFromAnyThread(LoopIndex target, Callback<void()> function);
  // Stops the loops, waits for their disk I/O, joins the threads and destroys the outstanding
  // callbacks. May be called again. Requires: the caller is not one of the loops.
  void Stop();

 private:
  explicit Runtime(const RuntimeOptions& options);

  std::vector<int> cpus_;
  std::unique_ptr<TaskRouter> router_;
  std::unique_ptr<Resolver> resolver_;
  std::vector<std::unique_ptr<UringLoop>> loops_;  // The control loop is the last.
  std::vector<EventLoop*> serving_loops_;
  std::vector<std::thread> threads_;
};

}  // namespace slotkv::io
