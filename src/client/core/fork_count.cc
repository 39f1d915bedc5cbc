#include "client/core/fork_count.h"

#include <pthread.h>

#include <atomic>

#include "base/check.h"

namespace slotkv::client {

uint64_t GetForkCount() {
  static std::atomic<uint64_t> fork_count{0};
  static const int error = pthread_atfork(nullptr, nullptr, [] { ++fork_count; });
  SLOTKV_CHECK(error == 0, "pthread_atfork returned {}", error);
  return fork_count.load(std::memory_order_relaxed);
}

}  // namespace slotkv::client
