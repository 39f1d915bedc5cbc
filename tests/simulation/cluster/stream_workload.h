#pragma once

#include <deque>

#include "tests/simulation/cluster/blocking_client.h"
#include "tests/simulation/cluster/cluster.h"
#include "tests/simulation/cluster/stream_checker.h"

namespace slotkv::simulation {

// Writes keys of its own, while two production clients read the changes of all slots and take
// cuts. One of them stalls for seconds.
class StreamWorkload {
 public:
  // With `checks_recoveries`, it reads the map from etcd, which must then not lose its data.
  StreamWorkload(RunContext& context, History& history, Cluster& cluster, bool checks_recoveries);

  static bool OwnsKey(std::string_view key) { return key.starts_with(kKeyPrefix); }

  void Start();
  // Each consumer then takes a last cut, and reads the changes up to it.
  void Stop() { is_running_ = false; }
  bool IsIdle() const { return std::ranges::none_of(consumers_, &BlockingClient::IsRunning); }
  // Counts the calls that have advanced a cursor.
  uint64_t GetAdvanceCount() const { return advance_count_; }

 private:
  class Consumer;

  static constexpr std::string_view kKeyPrefix = "stream";

  StreamedKeys::iterator CreateKey(SlotId slot);
  void WritePeriodically();
  void WriteRandomKey();
  // Writes rapidly for the duration of a cut whose requests are late by up to `max_delay`.
  void StartBurst(Duration max_delay);

  RunContext& context_;
  Cluster& cluster_;
  const bool checks_recoveries_;
  StreamedKeys keys_;
  std::vector<StreamedKeys::iterator> idle_keys_;
  uint64_t write_count_ = 0;
  uint64_t advance_count_ = 0;
  bool is_running_ = false;
  NativeClient writer_;
  std::deque<BlockingClient> consumers_;
};

}  // namespace slotkv::simulation
