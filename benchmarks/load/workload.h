// The parameters of a benchmark. AddWorkloadOptions() describes each field.
#pragma once

#include <chrono>
#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "tools/common/client_access.h"

namespace CLI {  // NOLINT(readability-identifier-naming): the namespace of CLI11.
class App;
}

namespace slotkv::bench {

using Clock = std::chrono::steady_clock;

enum class KeyShape : uint8_t { kRandom, kSequential, kStructured, kHashTag };
enum class Protocol : uint8_t { kNative, kResp, kRespMulti, kMemcached };

enum class TopologyView : uint8_t {
  kAdvertised,  // What a stock client sees, which may be one shard.
  kLeaders,
};

struct Workload {
  std::vector<std::string> seeds = {"127.0.0.1:7000"};
  Protocol protocol = Protocol::kNative;
  TopologyView resp_routing = TopologyView::kAdvertised;
  tools::ClientAccess access;  // From flags of its own, never from the workload file.
  FollowerReads follower_reads = ClientOptions().follower_reads;
  bool has_low_write_priority = false;
  double timeout_seconds = 10;
  uint32_t server_cores = 0;

  uint32_t key_count = 100000;
  KeyShape key_shape = KeyShape::kRandom;
  uint32_t key_bytes = 16;
  uint32_t key_set = 0;
  std::string slots;
  uint32_t value_min_bytes = 256;
  uint32_t value_max_bytes = 768;
  uint32_t time_to_live_seconds = 0;
  bool allow_missing = false;

  uint32_t batch_size = 100;
  uint32_t batch_min_size = 0;
  uint32_t write_batch_size = 100;
  double zipf_exponent = 0.99;
  bool scrambled = true;
  double shift_keys_per_second = 0;
  double hot_share = 0;
  uint32_t hot_key_count = 1;
  std::string hot_slots;
  double absent_share = 0;
  double lookups_per_update = 15;
  double delete_share = 0;

  double rate = 0;
  double burst_factor = 1;
  double burst_seconds = 0;
  double burst_period_seconds = 1;
  double timeline_seconds = 0;
  double duration_seconds = 10;
  double warmup_seconds = 1;
  uint32_t threads = 1;
  uint32_t connections = 1;
  uint32_t depth = 4;
  uint32_t max_in_flight = 128;
  uint32_t max_backlog = 10000;
  std::string cpus;

  bool HasLookups() const { return lookups_per_update > 0; }
  bool HasUpdates() const;
};

// Adds one option to `command` for each field of `workload`, which must outlive it.
void AddWorkloadOptions(CLI::App& command, Workload& workload);

// Sets each workload option of the parsed `command` that had no flag from the TOML file at `path`.
// Throws std::invalid_argument, naming the key, if a key is unknown or its value is invalid.
void ApplyWorkloadFile(const std::string& path, CLI::App& command);

// Throws std::invalid_argument if fields of `workload` contradict each other.
void ValidateWorkload(const Workload& workload);

// Parses a list such as "0-3,8" of numbers below `limit`. Throws std::invalid_argument with `name`.
std::vector<uint32_t> ParseRangeList(std::string_view name, const std::string& text,
                                     uint32_t limit);

inline Clock::duration ToDuration(double seconds) {
  return std::chrono::duration_cast<Clock::duration>(std::chrono::duration<double>(seconds));
}

inline double ToSeconds(Clock::duration duration) {
  return std::chrono::duration<double>(duration).count();
}

}  // namespace slotkv::bench
