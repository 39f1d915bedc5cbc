#include "storage/log/admission_control.h"

#include <absl/container/flat_hash_map.h>

#include "base/instrumentation.h"

namespace slotkv::storage {
namespace {

// Most waits end with a poll for another reason. This one covers the rest.
constexpr Duration kRetryDelay = std::chrono::milliseconds(2);
// Exceeds the interval at which a leader resends an entry that a follower has refused.
constexpr Duration kRefusalPressureDuration = std::chrono::seconds(1);
constexpr size_t kPutCountPerCacheStep = 16;
constexpr size_t kMinLargePutCount = 1024;
// Deletes and overwrites go on in groups while a follower has no space left.
constexpr size_t kMinSpaceCreditBytes = 16 * kKiB;

bool MayRemoveKeys(const SlotState& state) {
  return state.copy_generation != 0 ||
         std::ranges::any_of(state.GetUncommitted(), [](const auto& entry) {
           return entry->counts.record_count != entry->counts.put_count;
         });
}

}  // namespace

AdmissionControl::AdmissionControl(PartitionContext& context, SlotTable& slots, Contents& contents,
                                   LogWriter& writer, const LogSealer& sealer,
                                   const Cleaner& cleaner, SpaceBudget& space)
    : context_(context),
      slots_(slots),
      contents_(contents),
      writer_(writer),
      sealer_(sealer),
      cleaner_(cleaner),
      space_(space),
      retry_timer_(context.loop.CreateTimer([this] { context_.SchedulePoll(); })) {}

Reservation AdmissionControl::ReserveSpace(SlotId slot, std::string_view mutations,
                                           WriteOrigin origin) {
  Reservation reservation{.is_from_leader = origin == WriteOrigin::kLeader,
                          .counts = CountMutations(mutations)};
  reservation.admission = DecideAdmission(slot, mutations, origin, reservation);
  if (reservation.admission == Admission::kBusy) {
    has_waiting_writer_ = true;
    context_.AwaitProgress();
    retry_timer_->StartIfInactive(kRetryDelay);
  }
  return reservation;
}

size_t AdmissionControl::GetFollowerCredit() const {
  const size_t space_bytes =
      std::min<size_t>(space_.GetFollowerRoom(), context_.index.GetFollowerRoom());
  return std::min(std::max(space_bytes, kMinSpaceCreditBytes),
                  context_.budget.follower_uncommitted_bytes - context_.budget.uncommitted_bytes);
}

Pressure AdmissionControl::GetPressure() const {
  const bool lacks_segments = LacksSegments();
  const bool is_at_capacity = space_.IsAtCapacity(WriteOrigin::kLeader);
  return {.is_disk_full = lacks_segments || is_at_capacity,
          .is_index_full = context_.index.GetFill() != IndexFill::kNormal ||
                           context_.loop.GetTime() < index_pressure_end_time_,
          .is_repairing = lacks_segments && !is_at_capacity && cleaner_.HasDamagedSegments()};
}

void AdmissionControl::UpdateCapacityStatistic() const {
  const bool is_limit_reached = LacksSegments() && !cleaner_.HasDamagedSegments();
  context_.stats.capacity_bytes.Set(std::min(
      space_.GetLeaderCapacity(), is_limit_reached ? context_.stats.live_bytes.Get() : UINT64_MAX));
}

bool AdmissionControl::LacksSegments() const {
  return !space_.CanGrow() && cleaner_.IsStarved() &&
         space_.GetHeadroom() + space_.GetUncommittedReserve() < 0;
}

void AdmissionControl::NotifyWriters() {
  if (!std::exchange(has_waiting_writer_, false)) return;
  retry_timer_->Cancel();
  context_.listener->OnWritable();
}

Admission AdmissionControl::DecideAdmission(SlotId slot, std::string_view mutations,
                                            WriteOrigin origin, Reservation& reservation) {
  const PendingEntryPool& pool = slots_.GetPool();
  const bool is_leader = origin == WriteOrigin::kLeader;
  // A faster node's entries can keep the pool full, and must not starve this node's own writes.
  const bool is_within_own_share =
      is_leader && pool.GetLeaderMemoryBytes() < context_.budget.uncommitted_bytes / 4;
  if (pool.GetMemoryBytes() >= GetMemoryLimit(origin) && !is_within_own_share) {
    return GetBacklogResult();
  }
  if (origin == WriteOrigin::kFollower && MustYieldMemory(slot, mutations)) {
    // The other slots may keep the writer busy.
    const SlotState& state = *slots_.Find(slot);
    return state.durable_count < state.GetUncommitted().size() ? GetBacklogResult()
                                                               : Admission::kBacklog;
  }
  const MutationCounts& counts = reservation.counts;
  if (counts.has_expiry) context_.index.ExpectExpiringKeys();
  const auto size = static_cast<int64_t>(EstimateLogBytes(counts));
  const bool has_puts = counts.put_count > 0;
  // The repair of a corrupt record adds no live bytes.
  if (has_puts && space_.IsAtCapacity(origin, size) &&
      (is_leader || !IsOverwrite(slot, mutations))) {
    return contents_.IsCollecting() ? Admission::kBusy : Admission::kDiskFull;
  }
  if (has_puts) {
    const Admission admission = CheckIndex(slot, mutations, origin, reservation);
    if (admission != Admission::kAdmitted) return admission;
  }
  return CheckHeadroom(size, has_puts, origin);
}

bool AdmissionControl::IsOverwrite(SlotId slot, std::string_view mutations) const {
  const SlotState* const state = slots_.Find(slot);
  if (state == nullptr || state->copy_generation != 0)
    return false;  // A copy replaces nothing yet.
  ByteReader reader(mutations);
  const protocol::Mutation put = protocol::ReadMutation(reader);
  const auto location = context_.index.Find({slot}, MakeIndexKey(put.key, context_.digest_secret));
  return reader.IsAtEnd() && location && GetRecordSize(put) <= location->size;
}

// Why these limits cannot deadlock, whatever the entry sizes and the other nodes' limits:
// 1. A pending voter is never refused. Every pending configuration of live nodes therefore gets its
//    whole log on each voter, is activated, and commits that log.
// 2. Any other entry that a follower holds is on two voters, or is committed already. It is freed
//    without a further admission anywhere, and so is a part of a copy. An entry that a later leader
//    did not adopt is replaced, and its replacement is admitted like a pending voter's entry.
// 3. Only the entries that a node admits as a leader await an admission elsewhere. They take less
//    than the followers' limit, so once those of 1 and 2 are freed, a follower's entry is admitted.
size_t AdmissionControl::GetMemoryLimit(WriteOrigin origin) const {
  if (origin == WriteOrigin::kLeader) return context_.budget.uncommitted_bytes;
  if (origin == WriteOrigin::kPendingVoter && !SLOTKV_PLANTED_BUG("limit_pending_voter")) {
    return SIZE_MAX;
  }
  return SLOTKV_PLANTED_BUG("follower_limit_ignores_entry_size")
             ? 2 * context_.budget.uncommitted_bytes
             : context_.budget.follower_uncommitted_bytes;
}

// A hot slot would refill the pool after each commit, so the last quarter of the followers' limit
// is for slots that hold less than a quarter. The size of `mutations` stands for that of their
// entries.
bool AdmissionControl::MustYieldMemory(SlotId slot, std::string_view mutations) const {
  const size_t quarter_bytes = GetMemoryLimit(WriteOrigin::kFollower) / 4;
  if (slots_.GetPool().GetMemoryBytes() < 3 * quarter_bytes) return false;
  const SlotState* const state = slots_.Find(slot);
  return state != nullptr &&
         state->GetUncommitted().size() * GetEntryMemoryBytes(mutations.size()) >= quarter_bytes;
}

Admission AdmissionControl::CheckIndex(SlotId slot, std::string_view mutations, WriteOrigin origin,
                                       Reservation& reservation) {
  const size_t put_count = reservation.counts.put_count;
  // Every uncommitted put counts as a new key, so the usual case needs no lookup.
  PartitionIndex& index = context_.index;
  // A leader's own puts take at most a quarter of the room, or those of each node could keep the
  // others' from committing. The puts that it follows count once, or a hot slot would starve it.
  PendingEntryPool& pool = slots_.GetPool();
  const size_t reserved_count =
      pool.GetPutCount() + (origin == WriteOrigin::kLeader ? 3 * pool.GetLeaderPutCount() : 0);
  const IndexFill limit =
      origin == WriteOrigin::kLeader ? IndexFill::kNearlyFull : IndexFill::kFull;
  // An entry has one slot. A leader leaves room for a second large one, whose leader differs.
  const size_t table_count =
      (origin == WriteOrigin::kLeader ? 4 : 1) * pool.GetReservingEntryCount() + 1;
  const size_t entry_count =
      origin == WriteOrigin::kLeader && put_count >= kMinLargePutCount ? 2 : 1;
  bool has_room = index.CanInsert(reserved_count + entry_count * put_count, table_count);
  // Each call takes a few blocks from the cache. A large entry must not wait for as many timers.
  for (size_t step = 0; !has_room && step < put_count / kPutCountPerCacheStep; ++step) {
    has_room = index.CanInsert(reserved_count + entry_count * put_count, table_count);
  }
  if (has_room && index.GetFill() < limit) return Admission::kAdmitted;
  SLOTKV_PROBE("admission.index_lookup");
  size_t absent_count = contents_.CountAbsentKeys({slot}, mutations);
  const SlotState* const state = slots_.Find(slot);
  if (state != nullptr && state->copy_generation != 0) {
    absent_count =
        std::max(absent_count, contents_.CountAbsentKeys({slot, TableKind::kStaging}, mutations));
  }
  // The last call of CanInsert() decides GetFill(), so it must not count the reservations.
  const bool fits_with_reservations =
      index.CanInsert(reserved_count + entry_count * absent_count, table_count);
  const bool is_limited_by_reservations = index.GetFill() == IndexFill::kFull;
  index.CanInsert(entry_count * absent_count, 1);
  const bool is_full = index.GetFill() >= limit;
  index.CanInsert(0);  // An entry that is too large must not leave GetPressure() at kFull.
  // While new keys wait for reservations to end, clients' overwrites must not keep renewing them.
  const bool may_starve_inserts =
      origin == WriteOrigin::kLeader && is_limited_by_reservations && !is_full;
  if (absent_count == 0 && !may_starve_inserts) {
    // A followed hot slot would otherwise keep all of the room reserved.
    reservation.reserves_index =
        state == nullptr || MayRemoveKeys(*state) || reservation.counts.has_expiry;
    return Admission::kAdmitted;
  }
  if (is_full) {
    if (origin != WriteOrigin::kLeader) {
      index_pressure_end_time_ = context_.loop.GetTime() + kRefusalPressureDuration;
    }
    return contents_.IsCollecting() ? Admission::kBusy : Admission::kIndexFull;
  }
  if (fits_with_reservations) return Admission::kAdmitted;
  if (is_limited_by_reservations) {
    // The reservations may be those of the slot's own entries, which await the activation.
    const Admission admission = GetBacklogResult();
    if (admission != Admission::kBacklog || origin != WriteOrigin::kPendingVoter) return admission;
    if (state != nullptr) ReleaseNeedlessReservations(*state);
    return pool.GetPutCount() < reserved_count ? Admission::kBusy : Admission::kIndexFull;
  }
  contents_.ScheduleCollection();
  return Admission::kBusy;
}

void AdmissionControl::ReleaseNeedlessReservations(const SlotState& state) {
  absl::flat_hash_map<std::string_view, bool> is_present;  // After the entries visited so far.
  for (const auto& entry : state.GetUncommitted()) {
    bool may_add_key = entry->counts.has_expiry;
    VisitMutations(entry->GetMutations(), [&](const protocol::Mutation& mutation) {
      const auto [position, is_first] = is_present.try_emplace(mutation.key);
      if (is_first) {
        const IndexKey key = MakeIndexKey(mutation.key, context_.digest_secret);
        position->second = context_.index.Find({state.slot}, key).has_value();
      }
      const bool is_put = mutation.type == protocol::MutationType::kPut;
      may_add_key |= !std::exchange(position->second, is_put) && is_put;
    });
    if (!may_add_key) slots_.GetPool().ReleaseIndexReservation(*entry);
  }
}

Admission AdmissionControl::CheckHeadroom(int64_t size, bool has_puts, WriteOrigin origin) {
  int64_t required_bytes = size;
  // Other leaders may admit as much at the same time, and a follower's margin is one segment.
  if (origin == WriteOrigin::kLeader) {
    required_bytes += std::max<int64_t>(size - context_.geometry.segment_bytes, 0);
  }
  if (!has_puts) {
    required_bytes -= space_.GetDeleteReserve();
  } else if (origin != WriteOrigin::kLeader) {
    required_bytes -= space_.GetDeleteReserve() / 4;
  }
  if (space_.GetHeadroom() >= required_bytes) {
    if (!has_puts || !cleaner_.IsWorking() || space_.ConsumeCredit(size))
      return Admission::kAdmitted;
    SLOTKV_PROBE("admission.throttled");
    return Admission::kBusy;
  }
  if (IsSpaceExpected()) {
    space_.RequestHeadroom(required_bytes);
    return Admission::kBusy;
  }
  SLOTKV_PROBE("admission.no_segment");
  return CheckReserves(size, required_bytes, has_puts, origin);
}

Admission AdmissionControl::CheckReserves(int64_t size, int64_t required_bytes, bool has_puts,
                                          WriteOrigin origin) {
  // Only a delete can create garbage now, so one at a time may exceed the reserve. A large one
  // might not fit, and would block every later entry.
  const bool is_large = space_.IsLarge(size);
  if (!has_puts && !is_large) {
    return space_.GetUncommittedReserve() == 0 ? Admission::kAdmitted : GetBacklogResult();
  }
  const int64_t committed_headroom = space_.GetHeadroom() + space_.GetUncommittedReserve();
  if (is_large) {
    // This node's uncommitted entries may await the same decision of the entry's leader, so the
    // entry takes the space for relogging them, and half of the reserve for deletes.
    if (origin != WriteOrigin::kLeader && writer_.IsIdle() &&
        committed_headroom + space_.GetDeleteReserve() / (has_puts ? 2 : 1) >= size) {
      SLOTKV_PROBE("admission.large_entry_in_reserve");
      return Admission::kAdmitted;
    }
    if (origin != WriteOrigin::kLeader && !writer_.IsIdle()) return GetBacklogResult();
    if (space_.HasGarbageInCurrentSegment()) {
      writer_.SwitchSegmentIfIdle();
      return Admission::kBusy;
    }
  }
  if (committed_headroom >= required_bytes) return GetBacklogResult();
  // A follower must refuse, so that it drops the contents that keep those segments in use.
  if (origin == WriteOrigin::kLeader && cleaner_.HasDamagedSegments()) return Admission::kBusy;
  return Admission::kDiskFull;
}

Admission AdmissionControl::GetBacklogResult() const {
  // Durable entries can pin the only segment that the cleaner could free for the queued items.
  const bool awaits_commits = writer_.IsIdle() || (writer_.AwaitsSegment() && !IsSpaceExpected());
  return awaits_commits ? Admission::kBacklog : Admission::kBusy;
}

bool AdmissionControl::IsSpaceExpected() const {
  return space_.CanGrow() || !cleaner_.IsStarved() || sealer_.IsWorking() ||
         contents_.IsCollecting() || context_.poll_timer->IsActive();
}

}  // namespace slotkv::storage
