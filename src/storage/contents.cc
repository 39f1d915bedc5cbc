#include "storage/contents.h"

#include "base/instrumentation.h"
#include "storage/log/pending_entry.h"

namespace slotkv::storage {
namespace {

constexpr Duration kCollectionDelay = std::chrono::microseconds(500);
// Lets a wave of deletes advance, so that one compaction of the index covers more of it.
constexpr Duration kCompactionDelay = std::chrono::seconds(1);
// A second digest of a longer key costs more than the cache misses.
constexpr size_t kMaxPrefetchedKeyBytes = 256;

}  // namespace

Contents::Contents(PartitionContext& context, SegmentTable& segments)
    : context_(context),
      segments_(segments),
      collection_timer_(
          context.loop.CreateTimer(io::WorkClass::kMaintenance, [this] { CollectGarbage(); })),
      compaction_timer_(context.loop.CreateTimer(io::WorkClass::kMaintenance,
                                                 [this] {
                                                   context_.index.CompactTables();
                                                   ScheduleCompaction(kCollectionDelay);
                                                 })),
      table_bytes_(GetMemoryBytes(context.geometry.partition_count) / sizeof(uint64_t),
                   context.write_memory.GetResource()) {}

size_t Contents::GetMemoryBytes(size_t partition_count) {
  return RoundUp(kSlotCount, partition_count) / partition_count * 2 * sizeof(uint64_t);
}

bool Contents::ApplyRecord(TableId table, ReplicaGeneration generation,
                           const protocol::Mutation& mutation, Location location,
                           CachePriority priority, uint64_t expired_by_ms) {
  const SegmentIndex segment = context_.geometry.GetSegmentIndex(location.offset);
  const FooterEntry entry = MakeFooterEntry(table.slot, generation, mutation, segment, location);
  if (entry.IsTombstone()) {
    const uint64_t expiry_time_ms = context_.index.GetStats().expiring_key_count.Get() == 0
                                        ? 0
                                        : context_.index.FindExpiry(table, entry.GetKey());
    // For an absent key, an earlier tombstone covers any versions that remain on disk.
    if (!Erase(table, entry.GetKey())) return false;
    segments_.AddLogFooterEntry(segment, entry);
    return expiry_time_ms == 0 || expiry_time_ms > expired_by_ms;
  }
  location.has_expiry = mutation.HasExpiry();
  Set(table, entry.GetKey(), location, mutation.value, priority);
  segments_.AddLogFooterEntry(segment, entry);
  if (mutation.HasExpiry()) {
    context_.index.SetExpiry(table, entry.GetKey(), mutation.expiry_time_ms);
    if (SLOTKV_PLANTED_BUG("footer_omits_expiry")) return false;
    segments_.AddLogFooterEntry(segment, entry.MakeExpiryEntry(mutation.expiry_time_ms));
  }
  return false;
}

FooterEntry Contents::MakeFooterEntry(SlotId slot, ReplicaGeneration generation,
                                      const protocol::Mutation& mutation, SegmentIndex segment,
                                      Location location) const {
  const IndexKey key = MakeIndexKey(mutation.key, context_.digest_secret);
  FooterEntry entry{.key_words = key.words,
                    .generation = generation,
                    .slot = slot,
                    .key_size_code = key.size_code};
  if (mutation.type == protocol::MutationType::kDelete) {
    entry.offset_or_origin = segments_[segment].entry.ordinal;
  } else {
    entry.offset_or_origin = location.offset - context_.geometry.GetSegmentOffset(segment);
    entry.record_bytes = location.size;
    if (mutation.HasExpiry()) entry.kind = FooterEntry::Kind::kExpiringPut;
  }
  return entry;
}

void Contents::PrefetchKeys(TableId table, std::string_view mutations) const {
  PrefetchObject<Access::kWrite>(&table_bytes_[GetTableIndex(table)]);
  ByteReader reader(mutations);
  for (size_t i = 0; i < kPrefetchGroupSize && !reader.IsAtEnd(); ++i) {
    const protocol::Mutation mutation = protocol::ReadMutation(reader);
    if (mutation.key.size() > kMaxPrefetchedKeyBytes) continue;
    const IndexKey key = MakeIndexKey(mutation.key, context_.digest_secret);
    if (mutation.type == protocol::MutationType::kPut) {
      context_.index.PrefetchPut(table, key, mutation.value, mutation.HasExpiry());
    } else {
      context_.index.Prefetch(table, key, Access::kWrite);
    }
  }
}

size_t Contents::CountAbsentKeys(TableId table, std::string_view mutations) const {
  size_t count = 0;
  VisitMutations(mutations, [&](const protocol::Mutation& mutation) {
    if (mutation.type != protocol::MutationType::kPut) return;
    const auto location =
        context_.index.Find(table, MakeIndexKey(mutation.key, context_.digest_secret));
    if (!location) ++count;
    if (mutation.HasExpiry() && !(location && location->has_expiry)) ++count;
  });
  return count;
}

SpaceUsage Contents::GetSpaceUsage(SlotId slot) const {
  const IndexStats& index = context_.index.GetStats();
  const double key_share = static_cast<double>(context_.index.GetKeyCount(slot)) /
                           static_cast<double>(std::max<uint64_t>(index.key_count.Get(), 1));
  return {.slot = {table_bytes_[GetTableIndex({slot})],
                   static_cast<uint64_t>(key_share * static_cast<double>(index.index_bytes.Get()))},
          .partition = {context_.stats.live_bytes.Get(), index.index_bytes.Get()},
          .limit = {context_.stats.capacity_bytes.Get(), index.index_limit_bytes.Get()}};
}

void Contents::Set(TableId table, const IndexKey& key, Location location,
                   const std::optional<std::string_view>& value, CachePriority priority) {
  const auto previous = context_.index.Set(table, key, location, value, priority);
  const uint64_t freed_bytes = previous ? SubtractLiveBytes(*previous) : 0;
  const uint64_t added_bytes = AddLiveBytes(location);
  // An update of the same size, which is the usual write, needs no access to `table_bytes_`.
  if (added_bytes != freed_bytes) table_bytes_[GetTableIndex(table)] += added_bytes - freed_bytes;
}

bool Contents::Erase(TableId table, const IndexKey& key) {
  const auto previous = context_.index.Erase(table, key);
  if (previous) table_bytes_[GetTableIndex(table)] -= SubtractLiveBytes(*previous);
  ScheduleCompaction();
  return previous.has_value();
}

void Contents::Relocate(TableId table, const IndexKey& key, Location from, Location to) {
  if (context_.index.Relocate(table, key, from, to)) MoveLiveBytes(from, to);
}

bool Contents::RelocateValue(const ValueHandle& handle, Location from, Location to) {
  if (!context_.index.RelocateValue(handle, to)) return false;
  MoveLiveBytes(from, to);
  return true;
}

void Contents::DropTable(TableId table) {
  context_.index.DropTable(table);
  table_bytes_[GetTableIndex(table)] = 0;
  ScheduleCollection();
}

void Contents::PromoteStagingTable(SlotId slot) {
  context_.index.PromoteStagingTable(slot);
  table_bytes_[GetTableIndex({slot})] =
      std::exchange(table_bytes_[GetTableIndex({slot, TableKind::kStaging})], 0);
  ScheduleCollection();
}

void Contents::ScheduleCollection() { collection_timer_->StartIfInactive(Duration::zero()); }

void Contents::ScheduleCompaction() { ScheduleCompaction(kCompactionDelay); }

void Contents::ScheduleCompaction(Duration delay) {
  if (context_.index.NeedsCompaction()) compaction_timer_->StartIfInactive(delay);
}

size_t Contents::GetTableIndex(TableId table) const {
  return table.slot / context_.geometry.partition_count * 2 + static_cast<size_t>(table.kind);
}

uint64_t Contents::AddLiveBytes(Location location) {
  const uint32_t charge = segments_.GetCharge(location);
  segments_.GetLiveBytes(context_.geometry.GetSegmentIndex(location.offset)) += charge;
  segments_.GetLivenessMap().MarkLive(location);
  const uint64_t gap_bytes = context_.geometry.GetExpectedGapBytes(location.size);
  segments_.GetGapBytes() += gap_bytes;
  context_.stats.live_bytes.Add(charge + gap_bytes);
  return charge + gap_bytes;
}

uint64_t Contents::SubtractLiveBytes(Location location) {
  const uint32_t charge = segments_.GetCharge(location);
  segments_.GetLiveBytes(context_.geometry.GetSegmentIndex(location.offset)) -= charge;
  segments_.GetLivenessMap().MarkDead(location);
  const uint64_t gap_bytes = context_.geometry.GetExpectedGapBytes(location.size);
  segments_.GetGapBytes() -= gap_bytes;
  context_.stats.live_bytes.Subtract(charge + gap_bytes);
  return charge + gap_bytes;
}

void Contents::MoveLiveBytes(Location from, Location to) {
  SubtractLiveBytes(from);
  AddLiveBytes(to);
}

void Contents::CollectGarbage() {
  dropped_locations_.clear();
  const bool has_more = context_.index.CollectGarbage(dropped_locations_);
  for (const Location& location : dropped_locations_) SubtractLiveBytes(location);
  ScheduleCompaction();
  // Without locations, the remaining work is probably waiting for readers.
  if (has_more) {
    collection_timer_->Start(dropped_locations_.empty() ? kCollectionDelay : Duration::zero());
  }
}

}  // namespace slotkv::storage
