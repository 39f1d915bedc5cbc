// The in-memory half of the store: maps keys to record locations and caches values. Performs no
// I/O.
#pragma once

#include <array>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/bytes.h"
#include "base/counter.h"
#include "base/epoch_domain.h"
#include "base/types.h"
#include "protocol/mutation.h"
#include "storage/index/lookup.h"

namespace slotkv::storage {

enum class DigestAlgorithm : uint8_t {
  kSipHash,
  kSha256,  // The first 128 bits of SHA-256(secret, key), for data directories of version 1.
};

struct DigestSecret {
  std::array<uint64_t, 2> GetWords() const { return {low_word, high_word}; }

  uint64_t low_word = 0;
  uint64_t high_word = 0;
  DigestAlgorithm algorithm = DigestAlgorithm::kSipHash;
};

// The identity of a key in the index and in segment footers.
struct IndexKey {
  static constexpr uint8_t kDigestSizeCode = 17;

  std::array<uint64_t, 2> words{};  // The zero-padded key, or its keyed 128-bit digest.
  uint8_t size_code = 0;            // The size of the key, or kDigestSizeCode above 16 bytes.

  bool operator==(const IndexKey&) const = default;
};

std::array<uint64_t, 2> ComputeKeyDigest(std::string_view key, const DigestSecret& secret);

inline IndexKey MakeIndexKey(std::string_view key, const DigestSecret& secret) {
  IndexKey result{.size_code = static_cast<uint8_t>(key.size())};
  if (key.size() == sizeof(result.words)) {  // A copy of constant size is two loads.
    result.words = LoadFixed<decltype(result.words)>(key.data());
  } else if (key.size() < sizeof(result.words)) {
    StoreBytes(reinterpret_cast<char*>(result.words.data()), key);
  } else {
    result = {ComputeKeyDigest(key, secret), IndexKey::kDigestSizeCode};
  }
  return result;
}

struct IndexEntry {
  IndexKey key;
  Location location;
};

// Each slot has the table that readers see, and a staging table while it receives a copy.
enum class TableKind : uint8_t { kLive, kStaging };

struct TableId {
  SlotId slot = 0;
  TableKind kind = TableKind::kLive;
};

// Hash ranges are stable, so a scan returns exactly once each key that exists throughout it.
struct ScanCursor {
  uint64_t next_hash = 0;
  bool is_done = false;
};

enum class IndexFill : uint8_t {
  kNormal,
  kNearlyFull,  // Leaders must refuse new keys. The remaining reserve is for writes in flight.
  kFull,        // Followers must refuse new keys too.
};

inline constexpr uint64_t kNeverExpires = UINT64_MAX;

struct IndexStats {
  Counter key_count;  // Of live tables.
  Counter expiring_key_count;
  Counter index_bytes;
  Counter index_limit_bytes;  // The `index_bytes` at which a leader refuses new keys.
  Counter cache_bytes;
  Counter cached_value_count;
  Counter eviction_count;
};

// The tables and the cache of one partition. They share one memory budget: the cache uses whatever
// the tables do not. Each method does a bounded amount of work, apart from copying a value.
// Each partition has an equal share of the node's budget, so one with a huge slot (hash tags) fills
// before the others. Memory that tables have used is reused by tables only.
// Threads: the partition's owner core only, except for GetStats() and the key counts.
class PartitionIndex {
 public:
  virtual ~PartitionIndex() = default;

  // Announces a later call for `key`. The cache misses of up to 32 announced keys overlap.
  virtual void Prefetch(TableId table, const IndexKey& key) const = 0;

  virtual std::optional<Location> Find(TableId table, const IndexKey& key) const = 0;

  // Maps `key` to `location` and returns its previous location. If `value` is given, it replaces a
  // cached value or is cached while memory is free; otherwise any cached value is dropped.
  // Requires: `key` exists, or CanInsert() covered it.
  virtual std::optional<Location> Set(TableId table, const IndexKey& key, Location location,
                                      std::optional<std::string_view> value) = 0;

  // Makes all later calls of CanInsert() cover SetExpiry() too, which needs a larger margin.
  virtual void ExpectExpiringKeys() = 0;
  // Gives `key` its expiry time, if its location has one. It follows each Set() of such a location,
  // in one atomic update. Requires: `key` has an expiry time, or CanInsert() covered one more key.
  virtual void SetExpiry(TableId table, const IndexKey& key, uint64_t time_ms) = 0;
  // Returns the expiry time of `key`, or zero.
  virtual uint64_t FindExpiry(TableId table, const IndexKey& key) const = 0;
  // Returns a lower bound of the expiry times of `slot`, or kNeverExpires.
  virtual uint64_t GetEarliestExpiry(SlotId slot) const = 0;
  // Examines the next few hundred expiring keys of `slot` at most, sets `entries` to those that
  // expire by `time_ms`, and advances `cursor`. A complete scan updates GetEarliestExpiry().
  // Requires: one scan of a slot at a time.
  virtual void ScanExpiredKeys(SlotId slot, uint64_t time_ms, ScanCursor& cursor,
                               std::vector<IndexEntry>& entries) = 0;

  // Removes `key` and returns its location.
  virtual std::optional<Location> Erase(TableId table, const IndexKey& key) = 0;

  // Moves `key` to `to` if it is at `from`, keeping its cached value. Returns whether it did.
  virtual bool Relocate(TableId table, const IndexKey& key, Location from, Location to) = 0;

  // Readers observe all changes of `slot` between these calls, or none. They retry meanwhile, so a
  // single change, which is atomic anyway, is better made without. Updates must not be nested.
  virtual void BeginAtomicUpdate(SlotId slot) = 0;
  virtual void EndAtomicUpdate(SlotId slot) = 0;

  // Offers the cache a value that was read from flash. Ignored unless `key` is at `location`.
  virtual void FillCache(SlotId slot, const IndexKey& key, Location location,
                         std::string_view value) = 0;

  // Appends the next few hundred entries at most to `entries` and advances `cursor`.
  virtual void Scan(TableId table, ScanCursor& cursor, std::vector<IndexEntry>& entries) const = 0;

  // Returns the cached value of `key` as a put, which is valid until `key` or the index changes.
  // There is none for a key above 16 bytes, of which only a digest is in memory.
  virtual std::optional<protocol::Mutation> FindCachedPut(SlotId slot,
                                                          const IndexKey& key) const = 0;
  // Appends the next cached puts of `slot` to `puts` and advances `cursor`. It examines a few
  // hundred entries at most, and exceeds `max_bytes` only with a single value.
  virtual void ExportCachedValues(SlotId slot, ScanCursor& cursor, size_t max_bytes,
                                  std::string& puts) const = 0;
  // Caches exported values as if each had been read twice. Requires: they are the current values.
  virtual void ImportCachedValues(SlotId slot, std::string_view puts) = 0;

  // Empties `table` in constant time. CollectGarbage() later reports its entries.
  virtual void DropTable(TableId table) = 0;
  // Drops the live table of `slot` and makes its staging table live, atomically for readers.
  virtual void PromoteStagingTable(SlotId slot) = 0;

  // Does a bounded amount of deferred work: frees dropped tables, appending their entries'
  // locations to `dropped_locations`, and reclaims memory. Returns whether work remains.
  virtual bool CollectGarbage(std::vector<Location>& dropped_locations) = 0;

  // Returns whether the next `key_count` calls of Set() may all insert keys, into any tables. Calls
  // do not add up: pass the number of all outstanding puts, overwrites included. A false result
  // while GetFill() is not kFull is temporary: CollectGarbage() is waiting for readers. If
  // `key_count` keys cannot fit at all, GetFill() is kFull until the next call of either method.
  virtual bool CanInsert(size_t key_count) = 0;
  virtual IndexFill GetFill() const = 0;

  virtual uint64_t GetKeyCount(SlotId slot) const = 0;
  virtual uint64_t GetExpiringKeyCount(SlotId slot) const = 0;
  virtual const IndexStats& GetStats() const = 0;
};

struct IndexOptions {
  size_t partition_count = 1;
  size_t core_count = 1;
  // For everything that the index allocates. A partition uses 64 GiB of it at most.
  size_t memory_bytes = 0;
  DigestSecret digest_secret{};
};

// Returns the lowest valid IndexOptions::memory_bytes.
size_t GetMinimumIndexBytes(size_t partition_count);

// The indexes of all partitions of a node.
class Index {
 public:
  static std::unique_ptr<Index> Create(const IndexOptions& options);
  virtual ~Index() = default;

  virtual PartitionIndex& GetPartition(size_t partition_index) = 0;

  // A core must be inside this domain from before a lookup until it has copied the cached values.
  virtual EpochDomain& GetEpochDomain() = 0;

  // Looks up each key in the live tables, as a staged, prefetched batch. Takes no lock.
  // Threads: any core.
  virtual void LookUp(std::span<Lookup> lookups) const = 0;

  // Like LookUp(), for keys of one slot, which it reads at one instant. Returns false, with
  // unspecified results, if the slot kept changing. Always succeeds on the owner core.
  virtual bool LookUpAtomically(std::span<Lookup> lookups) const = 0;
};

}  // namespace slotkv::storage
