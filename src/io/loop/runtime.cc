#include "io/loop/runtime.h"

#include <pthread.h>
#include <sched.h>

#include "base/check.h"
#include "io/loop/uring_loop.h"

namespace slotkv::io {
namespace {

absl::Status CheckCpusAreAllowed(const std::vector<int>& cpus) {
  cpu_set_t allowed_cpus{};
  sched_getaffinity(0, sizeof(allowed_cpus), &allowed_cpus);
  for (const int cpu : cpus) {
    if (cpu < 0 || !CPU_ISSET(cpu, &allowed_cpus)) {
      return absl::InvalidArgumentError(fmt::format(
          "CPU {} is not among the {} CPUs that this process may use; `taskset -cp $$` lists them",
          cpu, CPU_COUNT(&allowed_cpus)));
    }
  }
  return absl::OkStatus();
}

void PinCurrentThread(int cpu) {
  cpu_set_t cpus{};
  CPU_SET(cpu, &cpus);
  sched_setaffinity(0, sizeof(cpus), &cpus);
}

}  // namespace

absl::StatusOr<std::unique_ptr<Runtime>> Runtime::Create(const RuntimeOptions& options) {
  SLOTKV_RETURN_IF_ERROR(CheckCpusAreAllowed(options.cpus));
  std::unique_ptr<Runtime> runtime(new Runtime(options));
  for (const auto& loop : runtime->loops_) SLOTKV_RETURN_IF_ERROR(loop->Initialize());
  return runtime;
}

Runtime::Runtime(const RuntimeOptions& options)
    : cpus_(options.cpus),
      router_(std::make_unique<TaskRouter>(options.serving_loop_count + 1)),
      resolver_(std::make_unique<Resolver>()) {
  for (size_t index = 0; index < options.serving_loop_count; ++index) {
    loops_.push_back(
        std::make_unique<UringLoop>(index, options.spin_interval, *router_, *resolver_));
    serving_loops_.push_back(loops_.back().get());
  }
  loops_.push_back(
      std::make_unique<UringLoop>(kControlLoop, Duration::zero(), *router_, *resolver_));
}

Runtime::~Runtime() { Stop(); }

EventLoop& Runtime::GetControlLoop() { return *loops_.back(); }

void Runtime::Start() {
  resolver_->Start();
  for (const auto& loop : loops_) {
    threads_.emplace_back([this, &loop] {
      const LoopIndex index = loop->GetIndex();
      const std::string name = index == kControlLoop ? "control" : fmt::format("loop-{}", index);
      pthread_setname_np(pthread_self(), name.c_str());
      if (index != kControlLoop && !cpus_.empty()) PinCurrentThread(cpus_[index % cpus_.size()]);
      loop->Run();
    });
  }
}

void Runtime::PostFromAnyThread(LoopIndex target, Callback<void()> function) {
  router_->PostFromAnyThread(router_->GetPosition(target), std::move(function));
}

void Runtime::Stop() {
  for (size_t position = 0; position < threads_.size(); ++position) {
    router_->PostFromAnyThread(position, [this, position] { loops_[position]->RequestStop(); });
  }
  for (std::thread& thread : threads_) thread.join();
  threads_.clear();
  resolver_->Stop();
  for (const auto& loop : loops_) loop->DiscardCallbacks();
  router_->DiscardFunctions();
}

}  // namespace slotkv::io
