#pragma once

#include <atomic>
#include <vector>

#include "tools/recorder/native_recorder.h"
#include "tools/recorder/resp_recorder.h"

namespace slotkv::recorder {

// Draws gets, conditional writes and changes of expiry for keys of their own. Their check is
// exponential in the concurrency, so each client issues one at a time.
// Threads: every method is thread-safe.
class ConditionalWorkload {
 public:
  ConditionalWorkload(const Workload& workload, History& history);

  std::span<const std::string> GetKeys() const { return keys_; }
  void IssueRequest(NativeRecorder& client, Random& random);
  void IssueRequest(RespRecorder& client, Random& random);

 private:
  Operation StartOperation(size_t key_index, bool is_native, Random& random);
  void RememberValue(size_t key_index, const Operation& operation);

  History& history_;
  std::vector<std::string> keys_;
  std::vector<std::atomic<uint64_t>> likely_values_;  // By key.
};

}  // namespace slotkv::recorder
