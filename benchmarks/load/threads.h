#pragma once

#include <functional>
#include <future>
#include <string>
#include <vector>

namespace slotkv::bench {

// Runs `function(index)` on `thread_count` new threads, pinned in turn to the CPUs in the list
// `cpus` unless it is empty. A future throws std::invalid_argument if its CPU is unavailable.
std::vector<std::future<void>> StartThreads(size_t thread_count, const std::string& cpus,
                                            const std::function<void(size_t)>& function);

// Waits for every future, and rethrows the first exception.
void JoinThreads(std::vector<std::future<void>> futures);

}  // namespace slotkv::bench
