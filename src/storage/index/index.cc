#include "storage/index/index.h"

#include <bitset>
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
constexpr size_t kMinPartitionBytes = kSlabOverheadBytes + 32 * kKiB;

constexpr int kMaxAttemptCount = 32;

class NodeIndex final : public Index {
 public:
  explicit NodeIndex(const IndexOptions& options)
      : secret_(options.digest_secret),
        hasher_(options.hash_secret),
        partition_count_(options.partition_count),
        partition_bytes_(GetPartitionBytes(options)),
        history_bytes_(EvictionPolicy::GetHistoryBytes(partition_bytes_)),
        partition_stride_(partition_bytes_ + GetMaxLoanBytes(options, partition_bytes_)),
        page_format_{GetEntrySize(options.file_bytes, partition_stride_),
                     options.memory_bytes < options.min_bytes_for_large_pages ? PageSize::kSmall
                                                                              : PageSize::kLarge},
        arena_(kSlotHeadersBytes + partition_count_ * partition_stride_, Arena::Pages::kOnDemand),
        slots_(reinterpret_cast<SlotHeader*>(arena_.GetBytes().data())),
        expiry_tables_(reinterpret_cast<Table*>(slots_ + kSlotCount)),
        domain_(options.core_count) {
    const PartitionTables::NodeState node{{slots_, kSlotCount},
                                          {expiry_tables_, kSlotCount},
                                          partition_count_,
                                          page_format_,
                                          hasher_,
                                          domain_};
    std::vector<std::span<char>> parts;  // Between the loan regions.
    char* part_begin = arena_.GetBytes().data();
    for (size_t index = 0; index < partition_count_; ++index) {
      const std::span<char> loan = GetPartitionSpans(index).loan;
      parts.emplace_back(std::exchange(part_begin, loan.data() + loan.size()), loan.data());
    }
    if (options.memory_bytes >= Arena::kHugePageBytes) Arena::FaultInPages(parts);
    for (size_t index = 0; index < partition_count_; ++index) {
      partitions_.emplace_back(node, index, GetPartitionSpans(index));
    }
  }

  size_t GetPartitionCount() const override { return partition_count_; }

  PartitionIndex& GetPartition(size_t partition_index) override {
    return partitions_[partition_index];
  }

  EpochDomain& GetEpochDomain() override { return domain_; }

  void LookUp(std::span<Lookup> lookups) const override {
    if (LookUpOnce(lookups)) return;
    // A repeated lookup sees a later state, so the later lookups of its slot are repeated too.
    std::bitset<kMaxProbeCount> repeated_slots;  // By their low bits.
    for (Lookup& lookup : lookups) {
      auto is_repeated = repeated_slots[lookup.slot % repeated_slots.size()];
      if (!is_repeated && lookup.result != Lookup::Result::kContended) continue;
      is_repeated = true;
      for (int attempt = 1; attempt < kMaxAttemptCount; ++attempt) {
        SLOTKV_PROBE("index.lookup_retried");
        if (LookUpOnce({&lookup, 1})) break;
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

  static size_t GetMaxLoanBytes(const IndexOptions& options, size_t partition_bytes) {
    return std::min(options.max_loan_bytes / options.partition_count,
                    kMaxPartitionMemoryBytes - partition_bytes) /
           kCacheLineBytes * kCacheLineBytes;
  }

  static EntrySize GetEntrySize(uint64_t file_bytes, size_t memory_bytes) {
    return std::max(GetMinEntrySize(EntryWord::MakeUncached({file_bytes - 1})),
                    GetMinEntrySize(EntryWord::MakeCached(memory_bytes / kGranuleBytes, 0, false)));
  }

  char* GetPartitionBase(size_t partition_index) const {
    return arena_.GetBytes().data() + kSlotHeadersBytes + partition_index * partition_stride_ +
           history_bytes_;
  }

  PartitionSpans GetPartitionSpans(size_t partition_index) const {
    const std::span<char> bytes(GetPartitionBase(partition_index) - history_bytes_,
                                partition_stride_);
    return {bytes.first(history_bytes_), bytes.first(partition_bytes_).subspan(history_bytes_),
            bytes.subspan(partition_bytes_)};
  }

  // Returns whether no update of `slot` has overlapped the loads since that of `version`.
  bool IsStable(SlotId slot, uint64_t version) const {
    FenceRacyLoads();
    return (slots_[slot].version.Load() == version && version % 2 == 0) ||
           SLOTKV_PLANTED_BUG("skip_version_check");
  }

  // Returns false if any result is kContended.
  bool LookUpOnce(std::span<Lookup> lookups) const {
    bool is_complete = true;
    for (size_t start = 0; start < lookups.size(); start += kMaxProbeCount) {
      const auto group = lookups.subspan(start, std::min(kMaxProbeCount, lookups.size() - start));
      std::array<Probe, kMaxProbeCount> storage;
      std::array<uint64_t, kMaxProbeCount> versions;
      const std::span<Probe> probes(storage.data(), group.size());
      PrefetchSlotHeaders(group, probes);
      StartProbes(group, probes, versions);
      DescendToLeaves(probes);
      SearchLeaves(probes, page_format_);
      is_complete &= ReadEntries(group, probes, versions);
    }
    return is_complete;
  }

  void PrefetchSlotHeaders(std::span<const Lookup> lookups, std::span<Probe> probes) const {
    for (size_t index = 0; index < lookups.size(); ++index) {
      const SlotId slot = lookups[index].slot;
      __builtin_prefetch(&slots_[slot]);
      probes[index].memory =
          PartitionMemory(GetPartitionBase(protocol::GetPartitionIndex(slot, partition_count_)));
    }
  }

  // A root does not depend on the code, so hashing overlaps the cache misses of the roots.
  void StartProbes(std::span<const Lookup> lookups, std::span<Probe> probes,
                   std::span<uint64_t> versions) const {
    for (size_t index = 0; index < lookups.size(); ++index) {
      const SlotHeader& header = slots_[lookups[index].slot];
      versions[index] = header.version.Load();
      probes[index].SetChild(header.table.root.Load());
      probes[index].code = hasher_.ComputeCode(MakeIndexKey(lookups[index].key, secret_));
    }
  }

  bool ReadEntries(std::span<Lookup> lookups, std::span<Probe> probes,
                   std::span<const uint64_t> versions) const {
    bool is_complete = true;
    bool has_expiry = false;
    const PageFormat page_format = page_format_;  // Unlike a member, a copy is loaded only once.
    for (size_t index = 0; index < lookups.size(); ++index) {
      Lookup& lookup = lookups[index];
      const Probe& probe = probes[index];
      const EntryWord word = probe.LoadWord(page_format);
      // Until ReadExpiryTimes(), any nonzero value marks a key that has one.
      lookup.expiry_time_ms = word.HasExpiry() ? 1 : 0;
      has_expiry |= lookup.expiry_time_ms != 0;
      if (!IsStable(lookup.slot, versions[index])) {
        lookup.result = Lookup::Result::kContended;
        is_complete = false;
      } else if (!probe.search.IsFound()) {
        lookup.result = Lookup::Result::kAbsent;
      } else if (word.IsCached()) {
        Block& block = probe.memory.GetBlock(word.GetBlock());
        lookup.result = Lookup::Result::kCached;
        lookup.value = {block.GetValue(), word.GetValueSize()};
      } else {
        lookup.result = Lookup::Result::kOnFlash;
        lookup.location = word.GetLocation();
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
    SearchLeaves(probes, page_format_.MakeExpiryFormat());
    bool is_complete = true;
    for (size_t index = 0; index < lookups.size(); ++index) {
      Lookup& lookup = lookups[index];
      if (lookup.expiry_time_ms == 0) continue;
      lookup.expiry_time_ms =
          probes[index].LoadWord(page_format_.MakeExpiryFormat()).GetExpiryTime();
      if (IsStable(lookup.slot, versions[index])) continue;
      lookup.result = Lookup::Result::kContended;
      is_complete = false;
    }
    return is_complete;
  }

  DigestSecret secret_;
  KeyHasher hasher_;
  size_t partition_count_;
  size_t partition_bytes_;  // Without the loan region, which the stride includes.
  size_t history_bytes_;
  size_t partition_stride_;
  PageFormat page_format_;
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
