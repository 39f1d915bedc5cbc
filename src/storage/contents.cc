#include "storage/contents.h"

#include "storage/pending_entry.h"

namespace slotkv::storage {
namespace {

constexpr Duration kCollectionDelay = std::chrono::microseconds(500);

}  // namespace

Contents::Contents(PartitionContext& context, SegmentTable& segments)
    : context_(context),
      segments_(segments),
      collection_timer_(context.loop.CreateTimer([this] { CollectGarbage(); })) {}

bool Contents::ApplyRecord(TableId table, ReplicaGeneration generation,
                           const protocol::Mutation& mutation, Location location,
                           bool should_cache) {
  const SegmentIndex segment = context_.geometry.GetSegmentIndex(location.offset);
  const FooterEntry entry = MakeFooterEntry(table.slot, generation, mutation, segment, location);
  if (!entry.IsTombstone()) {
    Set(table, entry.GetKey(), location,
        should_cache ? std::optional(mutation.value) : std::nullopt);
  } else if (!Erase(table, entry.GetKey())) {
    return false;  // An earlier tombstone covers any versions that remain on disk.
  }
  segments_.AddLogFooterEntry(segment, entry);
  return entry.IsTombstone();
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
  }
  return entry;
}

void Contents::PrefetchKeys(TableId table, std::string_view mutations) const {
  ByteReader reader(mutations);
  for (size_t i = 0; i < kPrefetchGroupSize && !reader.IsAtEnd(); ++i) {
    const std::string_view key = protocol::ReadMutation(reader).key;
    // The digest of a longer key costs more than the cache misses.
    if (key.size() < IndexKey::kDigestSizeCode) {
      context_.index.Prefetch(table, MakeIndexKey(key, context_.digest_secret));
    }
  }
}

size_t Contents::CountAbsentKeys(TableId table, std::string_view mutations) const {
  size_t count = 0;
  VisitMutations(mutations, [&](const protocol::Mutation& mutation) {
    count += mutation.type == protocol::MutationType::kPut &&
             !context_.index.Find(table, MakeIndexKey(mutation.key, context_.digest_secret));
  });
  return count;
}

void Contents::Set(TableId table, const IndexKey& key, Location location,
                   std::optional<std::string_view> value) {
  if (const auto previous = context_.index.Set(table, key, location, value)) {
    SubtractLiveBytes(*previous);
  }
  AddLiveBytes(location);
}

bool Contents::Erase(TableId table, const IndexKey& key) {
  const auto previous = context_.index.Erase(table, key);
  if (previous) SubtractLiveBytes(*previous);
  return previous.has_value();
}

void Contents::Relocate(TableId table, const IndexKey& key, Location from, Location to) {
  if (!context_.index.Relocate(table, key, from, to)) return;
  SubtractLiveBytes(from);
  AddLiveBytes(to);
}

void Contents::DropTable(TableId table) {
  context_.index.DropTable(table);
  ScheduleCollection();
}

void Contents::PromoteStagingTable(SlotId slot) {
  context_.index.PromoteStagingTable(slot);
  ScheduleCollection();
}

void Contents::ScheduleCollection() { collection_timer_->StartIfInactive(Duration::zero()); }

void Contents::AddLiveBytes(Location location) {
  const uint32_t charge = segments_.GetCharge(location.size);
  segments_[context_.geometry.GetSegmentIndex(location.offset)].live_bytes += charge;
  context_.stats.live_bytes.Add(charge);
}

void Contents::SubtractLiveBytes(Location location) {
  const uint32_t charge = segments_.GetCharge(location.size);
  segments_[context_.geometry.GetSegmentIndex(location.offset)].live_bytes -= charge;
  context_.stats.live_bytes.Subtract(charge);
}

void Contents::CollectGarbage() {
  dropped_locations_.clear();
  const bool has_more = context_.index.CollectGarbage(dropped_locations_);
  for (const Location& location : dropped_locations_) SubtractLiveBytes(location);
  // Without locations, the remaining work is probably waiting for readers.
  if (has_more) {
    collection_timer_->Start(dropped_locations_.empty() ? kCollectionDelay : Duration::zero());
  }
}

}  // namespace slotkv::storage
