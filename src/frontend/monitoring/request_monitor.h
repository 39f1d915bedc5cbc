#pragma once

#include <absl/functional/function_ref.h>

#include "frontend/execution/request_context.h"
#include "frontend/monitoring/hot_key_table.h"
#include "frontend/monitoring/latency_histogram.h"
#include "frontend/monitoring/random_stride.h"
#include "frontend/monitoring/slow_log.h"

namespace slotkv::frontend {

// Each latency runs from the time at which the core reads a request to the time at which it has the
// result. Written by one core; any thread reads.
struct RequestStats {
  LatencyHistogram memory_reads;  // By key.
  LatencyHistogram flash_reads;   // By key.
  LatencyHistogram writes;
  Counter slow_request_count;
};

// The latencies, slow requests and hot keys of one core. Threads: that core.
class RequestMonitor {
 public:
  static constexpr size_t kKeysPerSample = 128;

  RequestMonitor(const io::EventLoop& loop, Duration slow_threshold,
                 std::atomic<uint64_t>& next_slow_request_id)
      : loop_(loop), slow_threshold_(slow_threshold), slow_log_(next_slow_request_id) {}

  // Notes keys that are answered without an operation. `first_key` must stay valid until
  // FinishInput(), so that one reading of the clock serves all input that arrived together.
  void AddImmediateReads(size_t key_count, std::string_view first_key) {
    if (immediate_read_count_ == 0) first_immediate_key_ = first_key;
    immediate_read_count_ += key_count;
  }
  // `was_stalled` tells whether the input had to wait before its execution.
  void FinishInput(RequestContext& context, bool was_stalled) {
    if (immediate_read_count_ > 0) RecordImmediateReads(context, was_stalled);
  }

  // Offers `key_count` keys for sampling. `find_lookup(index)` returns one of them, or null if
  // this node did not serve it.
  template <typename LookupFinder>
  void SampleReads(size_t key_count, Instant now, LookupFinder find_lookup) {
    stride_.VisitSamples(key_count, [&](size_t index) {
      const storage::Lookup* const lookup = find_lookup(index);
      if (lookup != nullptr) hot_keys_.RecordSample(lookup->key, lookup->slot, false, now);
    });
  }

  // These two ignore a redirected operation.
  void RecordRead(const PendingRead& read);
  void RecordWrite(const WritePart& write, Instant now);
  // These two are for results from another node, whose histograms count them.
  void RecordForwardedCommand(const Operation& operation);
  void RecordFetchedKeys(RequestContext& context, size_t key_count, std::string_view first_key);

  const RequestStats& GetStats() const { return stats_; }  // Threads: all.
  SlowLog& GetSlowLog() { return slow_log_; }
  HotKeyTable& GetHotKeys() { return hot_keys_; }

 private:
  void RecordImmediateReads(RequestContext& context, bool was_stalled);
  // Calls `get_key` only for a new entry. Under overload every request is slow, and its key is no
  // longer in the processor's cache.
  void AddSlowRequest(RequestContext& context, SlowRequest request,
                      absl::FunctionRef<std::string_view()> get_key);

  const io::EventLoop& loop_;
  const Duration slow_threshold_;
  size_t immediate_read_count_ = 0;
  std::string_view first_immediate_key_;
  RandomStride<kKeysPerSample> stride_;
  RequestStats stats_;
  SlowLog slow_log_;
  HotKeyTable hot_keys_;
};

}  // namespace slotkv::frontend
