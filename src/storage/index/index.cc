#include "storage/index/index.h"

#include <deque>

#include "base/arena.h"
#include "base/check.h"
#include "base/instrumentation.h"
#include "protocol/slot_hash.h"
#include "storage/index/key_hasher.h"
#include "storage/index/layout.h"
#include "storage/index/partition_tables.h"
#include "storage/index/probe.h"

namespace slotkv::storage {
namespace {

// Each slot's header, and apart from those the root of its table of expiry times.
constexpr size_t kSlotHeadersBytes = kSlotCount * (sizeof(SlotHeader) + sizeof(Table));
constexpr size_t kMinPartitionBytes = 32 * kKiB;

constexpr size_t kGroupSize = 128;  // The lookups that pass through the stages together.
constexpr int kMaxAttemptCount = 32;

class NodeIndex final : public Index {
 public:
  explicit NodeIndex(const IndexOptions& options)
      : secret_(options.digest_secret),
        hasher_(secret_),
        partition_count_(options.partition_count),
        partition_bytes_(GetPartitionBytes(options)),
        arena_(kSlotHeadersBytes + partition_count_ * partition_bytes_),
        slots_(reinterpret_cast<SlotHeader*>(arena_.GetBytes().data())),
        expiry_tables_(reinterpret_cast<Table*>(slots_ + kSlotCount)),
        domain_(options.core_count) {
    const size_t slot_count = RoundUp(kSlotCount, partition_count_) / partition_count_;
    for (size_t index = 0; index < partition_count_; ++index) {
      partitions_.emplace_back(std::span(GetPartitionBase(index), partition_bytes_),
                               std::span(slots_, kSlotCount), std::span(expiry_tables_, kSlotCount),
                               slot_count, hasher_, domain_);
    }
  }

  PartitionIndex& GetPartition(size_t partition_index) override {
    return partitions_[partition_index];
  }

  EpochDomain& GetEpochDomain() override { return domain_; }

  void LookUp(std::span<Lookup> lookups) const override {
    if (LookUpOnce(lookups)) return;
    for (Lookup& lookup : lookups) {
      for (int attempt = 1;
           attempt < kMaxAttemptCount && lookup.result == Lookup::Result::kContended; ++attempt) {
        SLOTKV_PROBE("index.lookup_retried");
        LookUpOnce({&lookup, 1});
      }
    }
  }

  bool LookUpAtomically(std::span<Lookup> lookups) const override {
    if (lookups.empty()) return true;
    const SlotId slot = lookups[0].slot;
    // A long batch is not worth repeating often.
    const size_t attempt_count = 2 + kMaxAttemptCount / lookups.size();
    for (size_t attempt = 0; attempt < attempt_count; ++attempt) {
      const uint64_t version = slots_[slot].version.Load();
      if (LookUpOnce(lookups) && IsStable(slot, version)) return true;
    }
    return false;
  }

 private:
  static size_t GetPartitionBytes(const IndexOptions& options) {
    const size_t minimum = GetMinimumIndexBytes(options.partition_count);
    SLOTKV_CHECK(options.memory_bytes >= minimum, "memory_bytes {} is below the minimum {}",
                 options.memory_bytes, minimum);
    const size_t share = (options.memory_bytes - kSlotHeadersBytes) / options.partition_count;
    return std::min(share - sizeof(PartitionTables), kMaxPartitionMemoryBytes) / kCacheLineBytes *
           kCacheLineBytes;
  }

  char* GetPartitionBase(size_t partition_index) const {
    return arena_.GetBytes().data() + kSlotHeadersBytes + partition_index * partition_bytes_;
  }

  // Returns whether no update of `slot` has overlapped the loads since that of `version`.
  bool IsStable(SlotId slot, uint64_t version) const {
    return (slots_[slot].version.Load() == version && version % 2 == 0) ||
           SLOTKV_PLANTED_BUG("skip_version_check");
  }

  // Returns false if any result is kContended.
  bool LookUpOnce(std::span<Lookup> lookups) const {
    bool is_complete = true;
    for (size_t start = 0; start < lookups.size(); start += kGroupSize) {
      const auto group = lookups.subspan(start, std::min(kGroupSize, lookups.size() - start));
      std::array<Probe, kGroupSize> storage;
      std::array<uint64_t, kGroupSize> versions;
      const std::span<Probe> probes(storage.data(), group.size());
      HashKeys(group, probes);
      ReadSlotHeaders(group, probes, versions);
      DescendToLeaves(probes);
      MatchTags(probes);
      is_complete &= ReadEntries(group, probes, versions);
    }
    return is_complete;
  }

  void HashKeys(std::span<const Lookup> lookups, std::span<Probe> probes) const {
    for (size_t index = 0; index < lookups.size(); ++index) {
      const Lookup& lookup = lookups[index];
      __builtin_prefetch(&slots_[lookup.slot]);
      const IndexKey key = MakeIndexKey(lookup.key, secret_);
      Probe& probe = probes[index];
      probe.SetKey(key);
      probe.hash = hasher_.ComputeHash(key);
      probe.memory = PartitionMemory(
          GetPartitionBase(protocol::GetPartitionIndex(lookup.slot, partition_count_)));
    }
  }

  void ReadSlotHeaders(std::span<const Lookup> lookups, std::span<Probe> probes,
                       std::span<uint64_t> versions) const {
    for (size_t index = 0; index < lookups.size(); ++index) {
      const SlotHeader& header = slots_[lookups[index].slot];
      versions[index] = header.version.Load();
      probes[index].SetChild(header.table.root.Load());
    }
  }

  bool ReadEntries(std::span<Lookup> lookups, std::span<Probe> probes,
                   std::span<const uint64_t> versions) const {
    bool is_complete = true;
    bool has_expiry = false;
    for (size_t index = 0; index < lookups.size(); ++index) {
      Lookup& lookup = lookups[index];
      const Probe& probe = probes[index];
      const std::optional<LeafMatch> match = probe.FindEntry();
      // Until ReadExpiryTimes(), any nonzero value marks a key that has one.
      lookup.expiry_time_ms = match && match->word.HasExpiry() ? 1 : 0;
      has_expiry |= lookup.expiry_time_ms != 0;
      if (!IsStable(lookup.slot, versions[index])) {
        lookup.result = Lookup::Result::kContended;
        is_complete = false;
      } else if (!match) {
        lookup.result = Lookup::Result::kAbsent;
      } else if (match->word.IsCached()) {
        Block& block = probe.memory.GetBlock(match->word.GetBlock());
        lookup.result = Lookup::Result::kCached;
        lookup.value = {block.GetValue(), match->word.GetValueSize()};
      } else {
        lookup.result = Lookup::Result::kOnFlash;
        lookup.location = match->word.GetLocation();
      }
    }
    if (has_expiry) [[unlikely]]
      is_complete &= ReadExpiryTimes(lookups, probes, versions);
    return is_complete;
  }

  // Repeats the searches for the keys that expire in their slots' tables of expiry times.
  [[gnu::noinline]] bool ReadExpiryTimes(std::span<Lookup> lookups, std::span<Probe> probes,
                                         std::span<const uint64_t> versions) const {
    for (size_t index = 0; index < lookups.size(); ++index) {
      const Lookup& lookup = lookups[index];
      probes[index].SetChild(lookup.expiry_time_ms == 0 ? 0
                                                        : expiry_tables_[lookup.slot].root.Load());
    }
    DescendToLeaves(probes);
    MatchTags(probes);
    bool is_complete = true;
    for (size_t index = 0; index < lookups.size(); ++index) {
      Lookup& lookup = lookups[index];
      if (lookup.expiry_time_ms == 0) continue;
      const std::optional<LeafMatch> match = probes[index].FindEntry();
      lookup.expiry_time_ms = match ? match->word.GetExpiryTime() : 0;
      if (IsStable(lookup.slot, versions[index])) continue;
      lookup.result = Lookup::Result::kContended;
      is_complete = false;
    }
    return is_complete;
  }

  DigestSecret secret_;
  KeyHasher hasher_;
  size_t partition_count_;
  size_t partition_bytes_;
  Arena arena_;
  SlotHeader* slots_;
  Table* expiry_tables_;
  EpochDomain domain_;
  std::deque<PartitionTables> partitions_;
};

}  // namespace

size_t GetMinimumIndexBytes(size_t partition_count) {
  return kSlotHeadersBytes + partition_count * (sizeof(PartitionTables) + kMinPartitionBytes);
}

std::unique_ptr<Index> Index::Create(const IndexOptions& options) {
  return std::make_unique<NodeIndex>(options);
}

}  // namespace slotkv::storage
