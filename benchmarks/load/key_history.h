// The bounds within which each key's version must lie, shared by all threads of a run.
//
// Each write of a key takes the next version, and writes of one key may overlap. A write's `floor`
// is the lowest version that was in flight when it began, so every lower version precedes it in any
// linearization. Once the write is acknowledged or its value is read, a read that begins later must
// return a version from that floor to the highest one issued. A write with an unknown outcome is
// exempt, since it may take effect at any later time.
//
// Version 0 stands for whatever the key held before this history: a value with another history ID,
// or nothing. No other process may write the keys meanwhile.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include <array>
#include <cstdint>
#include <istream>
#include <mutex>
#include <optional>
#include <ostream>
#include <span>
#include <string_view>

#include "base/arena.h"
#include "base/types.h"
#include "benchmarks/load/value_codec.h"

namespace slotkv::bench {

enum class Verdict : uint8_t {
  kCorrect,
  kTorn,         // The checksum is wrong.
  kWrongKey,     // The value belongs to another key.
  kStale,        // The value had been overwritten.
  kLost,         // The key is absent, but no delete explains it.
  kResurrected,  // The value had been deleted.
  kPhantom,      // The value was never written, or its write was refused.
};
inline constexpr std::array kVerdictNames = {"correct", "torn",        "wrong_key", "stale",
                                             "lost",    "resurrected", "phantom"};

enum class WriteOutcome : uint8_t { kAcknowledged, kUnknown, kRefused };

// Threads: any, except for Save() and Load(), which require that nothing is in flight.
class KeyHistory {
 public:
  KeyHistory(uint32_t key_count, uint32_t history_id, bool may_start_absent);

  void Prefetch(uint32_t key_index) const { __builtin_prefetch(&bounds_[key_index]); }

  // Call it before the write is sent. Returns the stamp for its value and for EndWrite().
  ValueStamp BeginWrite(uint32_t key_index, uint64_t key_id, bool is_delete);
  void EndWrite(uint32_t key_index, const ValueStamp& stamp, WriteOutcome outcome);

  // Call it before the read is sent. Returns the `floor` for EndRead().
  uint32_t BeginRead(uint32_t key_index) const;
  // `value` is nullopt if the server reported the key as absent.
  Verdict EndRead(uint32_t key_index, uint64_t key_id, uint32_t floor,
                  std::optional<std::string_view> value);

  // Returns the versions that `value` and the key's bounds hold, for an error message.
  std::string DescribeRead(uint32_t key_index, uint64_t key_id, uint32_t floor,
                           std::optional<std::string_view> value) const;

  // `fingerprint` identifies the key space. Load() throws std::invalid_argument if it differs from
  // the saved one or `input` is damaged.
  void Save(std::ostream& output, uint64_t fingerprint) const;
  void Load(std::istream& input, uint64_t fingerprint);

 private:
  // Accessed through std::atomic_ref.
  struct Bounds {
    uint32_t floor;
    uint32_t last_version;
    uint32_t last_delete_version;  // Among acknowledged deletes.
    uint32_t last_refused_version;
  };

  struct PendingWrite {
    uint32_t version;
    bool is_delete;
  };

  struct UnknownWrites {
    uint32_t first_version = UINT32_MAX;  // The range that holds every such put.
    uint32_t last_version = 0;
    uint32_t has_delete = 0;
  };

  struct alignas(kCacheLineBytes) Shard {
    std::mutex mutex;
    absl::flat_hash_map<uint32_t, absl::InlinedVector<PendingWrite, 2>> pending_writes;  // Sorted.
    absl::flat_hash_map<uint32_t, UnknownWrites> unknown_writes;
  };

  Shard& GetShard(uint32_t key_index) { return shards_[key_index % shards_.size()]; }
  UnknownWrites GetUnknownWrites(uint32_t key_index);
  void RaiseFloor(uint32_t key_index, uint32_t floor);
  Verdict CheckAbsence(uint32_t key_index, uint32_t floor);

  uint32_t history_id_;
  bool may_start_absent_;
  Arena arena_;
  std::span<Bounds> bounds_;  // By key index.
  std::vector<Shard> shards_{1024};
};

}  // namespace slotkv::bench
