#include "benchmarks/load/threads.h"

#include <fmt/format.h>
#include <sched.h>
#include <sys/prctl.h>

#include <stdexcept>

#include "benchmarks/load/workload.h"

namespace slotkv::bench {
namespace {

void PinThread(uint32_t cpu) {
  cpu_set_t cpu_set{};
  CPU_SET(cpu, &cpu_set);
  if (sched_setaffinity(0, sizeof(cpu_set), &cpu_set) != 0) {
    throw std::invalid_argument(fmt::format("cpus: CPU {} is not available", cpu));
  }
}

}  // namespace

std::vector<std::future<void>> StartThreads(size_t thread_count, const std::string& cpus,
                                            const std::function<void(size_t)>& function) {
  const std::vector<uint32_t> cpu_list = ParseRangeList("cpus", cpus, CPU_SETSIZE);
  std::vector<std::future<void>> futures;
  futures.reserve(thread_count);
  for (size_t index = 0; index < thread_count; ++index) {
    futures.push_back(std::async(std::launch::async, [cpu_list, function, index] {
      if (!cpu_list.empty()) PinThread(cpu_list[index % cpu_list.size()]);
      prctl(PR_SET_TIMERSLACK, 1);  // The default of 50 us would delay every arrival.
      function(index);
    }));
  }
  return futures;
}

void JoinThreads(std::vector<std::future<void>> futures) {
  for (std::future<void>& future : futures) future.get();
}

}  // namespace slotkv::bench
