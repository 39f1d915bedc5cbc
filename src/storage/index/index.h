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
#include "storage/index/cache_priority.h"
#include "storage/index/lookup.h"

namespace slotkv::storage {

struct Block;
struct SlotHeader;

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
  // Marks a key that a scan returned without knowing its bytes. The index accepts such an opaque
  // key in place of the real one, but the two compare equal only by KeyHasher::ComputeCode().
  static constexpr uint8_t kOpaqueSizeCode = 18;

  std::array<uint64_t, 2> words{};  // The zero-padded key, or its keyed 128-bit digest.
  uint8_t size_code = 0;            // The size of the key, or kDigestSizeCode above 16 bytes.

  bool IsInline() const { return size_code < kDigestSizeCode; }
  // Requires: IsInline().
  std::string_view GetInlineKey() const { return AsBytes(words).substr(0, size_code); }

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
  IndexKey key;  // Opaque, unless the key has at most 11 bytes or its value is cached.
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

// Refers to a cached value until any entry of its slot changes. The default refers to none.
struct ValueHandle {
  Block* block = nullptr;
  const SlotHeader* slot_header = nullptr;
  uint64_t slot_version = 0;
};

enum class IndexFill : uint8_t {
  kNormal,
  kNearlyFull,  // Leaders must refuse new keys. The remaining reserve is for writes in flight.
  kFull,        // Followers must refuse new keys too.
};

enum class LoanStatus : uint8_t { kResized, kEvicting, kAwaitingReaders };

inline constexpr uint64_t kNeverExpires = UINT64_MAX;

struct IndexStats {
  // Approximate while a copy or a dropped table holds cached values.
  bool AreAllValuesCached() const { return cached_value_count.Get() >= key_count.Get(); }

  Counter key_count;  // Of live tables.
  Counter expiring_key_count;
  Counter index_bytes;
  Counter index_limit_bytes;  // The `index_bytes` at which a leader refuses new keys.
  Counter cache_bytes;
  Counter cache_capacity_bytes;  // Includes the loan.
  Counter loan_bytes;
  Counter cached_value_count;
  Counter eviction_count;
};

// The tables and the cache of one partition. They share one memory budget: the cache uses whatever
// the tables do not. Each method does a bounded amount of work, apart from copying a value.
// Each partition has an equal share of the node's budget, so one with a huge slot (hash tags) fills
// before the others.
// Threads: the partition's owner core only, except for GetStats(), GetLoanRegion() and the key
// counts.
class PartitionIndex {
 public:
  virtual ~PartitionIndex() = default;

  // Announces a later call for `key`. The cache misses of up to 32 announced keys overlap.
  // `access` is kWrite if that call replaces or removes the key's value.
  virtual void Prefetch(TableId table, const IndexKey& key, Access access) const = 0;
  // The same for a call of Set() with `value`.
  virtual void PrefetchPut(TableId table, const IndexKey& key, std::string_view value,
                           bool has_expiry) const = 0;

  virtual std::optional<Location> Find(TableId table, const IndexKey& key) const = 0;

  // Maps `key` to `location` and returns its previous location. If `value` is given, it replaces a
  // cached value or is cached if `priority` has room; otherwise any cached value is dropped.
  // Requires: `key` exists, or CanInsert() covered it.
  virtual std::optional<Location> Set(TableId table, const IndexKey& key, Location location,
                                      const std::optional<std::string_view>& value,
                                      CachePriority priority) = 0;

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
                         std::string_view value, CachePriority priority) = 0;
  // Returns whether `value_bytes` fit without evicting a value of `priority` or above.
  virtual bool HasCacheRoom(size_t value_bytes, CachePriority priority) const = 0;
  virtual bool IsCached(SlotId slot, const IndexKey& key) const = 0;

  // Appends the next few hundred entries at most to `entries` and advances `cursor`.
  virtual void Scan(TableId table, ScanCursor& cursor, std::vector<IndexEntry>& entries) const = 0;

  // Returns the cached value of `key` as a put, which is valid until `key` or the index changes.
  // There is none for a key above 16 bytes, of which only a digest is in memory.
  virtual std::optional<protocol::Mutation> FindCachedPut(SlotId slot,
                                                          const IndexKey& key) const = 0;
  // Requires: `value` is that of a valid result of FindCachedPut().
  virtual ValueHandle GetValueHandle(SlotId slot, std::string_view value) const = 0;
  // Like Relocate(), without a search. Returns false if `handle` refers to no value any more.
  virtual bool RelocateValue(const ValueHandle& handle, Location to) = 0;
  // Appends the next cached puts of `slot` to `puts` and advances `cursor`. It examines a few
  // hundred entries at most, and exceeds `max_bytes` only with the values of one hash.
  virtual void ExportCachedValues(SlotId slot, ScanCursor& cursor, size_t max_bytes,
                                  std::string& puts) const = 0;
  // Caches exported values as if each had been read twice. Requires: they are the current values.
  virtual void ImportCachedValues(SlotId slot, std::string_view puts) = 0;

  // Makes later calls of CanInsert() cover the staging table of `slot`, until it is dropped or
  // promoted.
  virtual void CreateStagingTable(SlotId slot) = 0;
  // Empties `table` in constant time. CollectGarbage() later reports its entries.
  virtual void DropTable(TableId table) = 0;
  // Drops the live table of `slot` and makes its staging table live, atomically for readers.
  virtual void PromoteStagingTable(SlotId slot) = 0;

  // Empties every table at once, and lets any type of object use their memory. For recovery.
  // Requires: no reader, cached value, expiry time, staging table or dropped table exists.
  virtual void Clear() = 0;

  // Does a bounded amount of deferred work: frees dropped tables, appending their entries'
  // locations to `dropped_locations`, and reclaims memory. Returns whether work remains.
  virtual bool CollectGarbage(std::vector<Location>& dropped_locations) = 0;
  // Takes a bounded step toward giving the cache the memory that removed keys have left unused.
  virtual void CompactTables() = 0;
  virtual bool NeedsCompaction() const = 0;

  // Returns whether the next `key_count` calls of Set() may all insert keys, into any `table_count`
  // tables. Calls do not add up: pass the number of all outstanding puts, overwrites included. A
  // false result while GetFill() is not kFull is temporary: CollectGarbage() is waiting for
  // readers. If the keys cannot fit at all, GetFill() is kFull until the next call of either
  // method.
  virtual bool CanInsert(size_t key_count, size_t table_count) = 0;
  bool CanInsert(size_t key_count) { return CanInsert(key_count, key_count); }
  virtual IndexFill GetFill() const = 0;
  // Returns by how many bytes the tables can grow before IndexFill::kFull.
  virtual size_t GetFollowerRoom() const = 0;
  // Returns an upper bound of the keys that fit.
  virtual size_t GetMaxKeyCount() const = 0;
  // Lowers the capacity by up to `bytes`, and returns by how much: at most by half, and only until
  // the present keys make the index nearly full. The memory goes back to the kernel as soon as no
  // cached value is in it. `index_limit_bytes` falls as if the index were empty. Requires: no
  // earlier call.
  virtual size_t ShrinkCapacity(size_t bytes) = 0;

  // Returns the addresses into which the cache, but no table, can grow beyond the partition's
  // budget. The caller backs them with memory.
  virtual std::span<char> GetLoanRegion() const = 0;
  // Takes a bounded step toward a cache that uses the first `bytes` of that region, a multiple of
  // kCacheLineBytes. Requires: the same `bytes` until the result is kResized.
  virtual LoanStatus ResizeLoan(size_t bytes) = 0;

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
  DigestSecret hash_secret{};  // Of the KeyHasher.
  // Above the offset of every Location. Beyond 64 GiB, an entry takes two more bytes.
  uint64_t file_bytes = kMaxPartitionBytes;
  size_t max_loan_bytes = 0;  // Of all partitions, beyond `memory_bytes`.
  // A smaller index has so few keys per slot that it would hold fewer with PageSize::kLarge.
  size_t min_bytes_for_large_pages = 32 * kMiB;
};

// Returns the lowest valid IndexOptions::memory_bytes.
size_t GetMinimumIndexBytes(size_t partition_count);

// The indexes of all partitions of a node.
class Index {
 public:
  static std::unique_ptr<Index> Create(const IndexOptions& options);
  virtual ~Index() = default;

  virtual size_t GetPartitionCount() const = 0;
  virtual PartitionIndex& GetPartition(size_t partition_index) = 0;

  // A core must be inside this domain from before a lookup until it has copied the cached values.
  virtual EpochDomain& GetEpochDomain() = 0;

  // Looks up each key in the live tables, as a staged, prefetched batch. Takes no lock. No lookup
  // sees an earlier state of its slot than a preceding one. Threads: any core.
  virtual void LookUp(std::span<Lookup> lookups) const = 0;

  // Like LookUp(), for keys of one slot, which it reads at one instant. Returns false, with
  // unspecified results, if the slot kept changing. Always succeeds on the owner core.
  virtual bool LookUpAtomically(std::span<Lookup> lookups) const = 0;
};

}  // namespace slotkv::storage
