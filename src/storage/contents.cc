#include "storage/contents.h"

#include "base/instrumentation.h"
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
                           const protocol::Mutation& mutation, Location location, bool should_cache,
                           Instant write_time) {
  const SegmentIndex segment = context_.geometry.GetSegmentIndex(location.offset);
  const FooterEntry entry = MakeFooterEntry(table.slot, generation, mutation, segment, location);
  if (entry.IsTombstone()) {
    const uint64_t expiry_time_ms = context_.index.GetStats().expiring_key_count.Get() == 0
                                        ? 0
                                        : context_.index.FindExpiry(table, entry.GetKey());
    // For an absent key, an earlier tombstone covers any versions that remain on disk.
    if (!Erase(table, entry.GetKey())) return false;
    segments_.AddLogFooterEntry(segment, entry);
    if (expiry_time_ms == 0) return true;
    const Instant now = context_.loop.GetTime();
    const auto age = std::chrono::floor<std::chrono::milliseconds>(now - std::min(now, write_time));
    return expiry_time_ms + age.count() > context_.loop.GetUnixTimeMs();
  }
  location.has_expiry = mutation.HasExpiry();
  Set(table, entry.GetKey(), location, should_cache ? std::optional(mutation.value) : std::nullopt);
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
    if (mutation.type != protocol::MutationType::kPut) return;
    const auto location =
        context_.index.Find(table, MakeIndexKey(mutation.key, context_.digest_secret));
    if (!location) ++count;
    if (mutation.HasExpiry() && !(location && location->has_expiry)) ++count;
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
  AddLiveBytes({to.offset, to.size, from.has_expiry});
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
  const uint32_t charge = segments_.GetCharge(location);
  segments_.GetLiveBytes(context_.geometry.GetSegmentIndex(location.offset)) += charge;
  context_.stats.live_bytes.Add(charge);
}

void Contents::SubtractLiveBytes(Location location) {
  const uint32_t charge = segments_.GetCharge(location);
  segments_.GetLiveBytes(context_.geometry.GetSegmentIndex(location.offset)) -= charge;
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
