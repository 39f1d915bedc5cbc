#include "frontend/execution/read_path.h"

#include <algorithm>

#include "base/check.h"
#include "frontend/core.h"
#include "io/loop/scheduler.h"
#include "protocol/catalog/table_view.h"
#include "storage/format/record.h"

namespace slotkv::frontend {
namespace {

using namespace std::chrono_literals;
using replication::ReadScope;
using replication::ReadTicket;
using replication::SlotRoute;
using storage::Lookup;

// Bounds what either protocol adds to a value.
constexpr size_t kResultOverheadBytes = 32;
// The retry interval grows with the time since a read was last held, between these limits.
constexpr Duration kMinRetryInterval = 20us;
constexpr Duration kMaxRetryInterval = 1ms;
// A follower probes the leader for which a read has waited this long.
constexpr Duration kLeaderSuspicionDelay = 1ms;
// After this many failed version checks, a read runs on the owner core, where they cannot fail.
constexpr uint32_t kMaxContentionCount = 2;
// Each queued flash read takes about 200 bytes, which no budget covers.
constexpr size_t kMaxFlashReadsPerRequest = 1024;
// An MGET whose keys take this much fetches its values only after its input has been freed.
constexpr size_t kMinDeferredKeyBytes = kMiB;
// What a record has beside its key and its value, at most.
constexpr size_t kMaxRecordOverheadBytes = 32;

// Returns an upper bound on the size of the value of `lookup`.
size_t GetValueCapacity(const Lookup& lookup) {
  if (lookup.result == Lookup::Result::kCached) return lookup.value.size();
  if (lookup.result != Lookup::Result::kOnFlash) return 0;
  return lookup.location.size - std::min<size_t>(lookup.location.size, lookup.key.size());
}

// The size of a value on flash is known to within the alignment of records, so a lower bound
// counts.
bool ExceedsMultiGetLimit(std::span<const Lookup> lookups) {
  size_t bytes = 0;
  for (const Lookup& lookup : lookups) {
    size_t overhead_bytes = 0;
    if (lookup.result == Lookup::Result::kOnFlash) {
      const protocol::Mutation put{.expiry_time_ms = lookup.expiry_time_ms};
      overhead_bytes = sizeof(uint64_t) + put.GetEncodedSize() + storage::kRecordAlignment - 1;
    }
    bytes += GetValueCapacity(lookup) - std::min(GetValueCapacity(lookup), overhead_bytes);
  }
  return bytes > protocol::kMaxMultiGetBytes;
}

ReadScope GetReadScope(RequestContext& context) {
  return context.GetClient().allows_follower_reads ? ReadScope::kFollower
                                                   : ReadScope::kLeaderlessFollower;
}

size_t GetKeyBytes(const PendingRead& read) {
  return sizeof(read) + read.keys.size() + read.lookups.size() * sizeof(Lookup);
}

void CompleteRead(PendingRead& read) {
  read.context->GetCore().GetRequestMonitor().RecordRead(read);
  if (read.keys.size() >= kMinDeferredKeyBytes && read.state.status == ReadStatus::kReady) {
    // The reply needs no key, and may be as large as the values.
    for (Lookup& lookup : read.lookups) lookup.key = {};
    std::string().swap(read.keys);
  }
  // A result that waits for earlier replies counts against the backlog, which limits such results.
  read.context->ChargeOperation(read, read.charged_bytes, /*is_held=*/false);
  read.context->CompleteOperation(read);
}

}  // namespace

void PendingRead::Run() {
  ReadPath& path = *state.executor;
  if (&path != state.origin) path.AttemptRead(*this);
  path.ContinueRead(*this);
}

void PendingRead::OnFlashRead(uint32_t lookup_index, std::optional<std::string_view> value) {
  if (value.has_value()) {
    std::string_view& destination = lookups[lookup_index].value;
    SLOTKV_CHECK(value->size() <= destination.size());
    StoreBytes(values.data() + (destination.data() - values.data()), *value);
    destination = destination.substr(0, value->size());
  } else {
    SLOTKV_PROBE("frontend.corrupt_record");
    state.has_met_corruption = true;
    state.status = ReadStatus::kHeld;
  }
  if (--state.flash_read_count > 0) return state.executor->StartFlashReads(*this, 1);
  if (release_locations) std::exchange(release_locations, nullptr)();
  if (state.status == ReadStatus::kOnFlash) {
    size_t value_bytes = 0;
    for (const Lookup& lookup : lookups) value_bytes += lookup.value.size();
    state.status =
        value_bytes > protocol::kMaxMultiGetBytes ? ReadStatus::kTooLarge : ReadStatus::kReady;
  }
  state.executor->ContinueRead(*this);
}

ReadPath::ReadPath(NodeState& node, io::EventLoop& loop, CoreStats& stats)
    : node_(node),
      loop_(loop),
      stats_(stats),
      reader_(node.context.store.GetReader(loop.GetIndex())),
      gate_(node.context.read_gate),
      waiters_(node, loop, stats, authority_),
      pool_(node.limits.pool_bytes),
      retry_timer_(loop.CreateTimer(io::WorkClass::kRead, [this] { RetryScheduledReads(); })) {}

bool ReadPath::ResolveReplyTime(PendingRead& read) const {
  PendingRead::State& state = read.state;
  const ExpiryClock clock(gate_, loop_);
  const uint64_t expiry_time_ms = read.lookups.front().expiry_time_ms;
  if (read.ReportsTimeToLive()) {
    // A follower knows its leader's time only to within a heartbeat interval.
    state.needs_leader = state.route.IsLedElsewhere();
    state.reply_time_ms = clock.GetTimeToLiveMs(read.GetSlot(), expiry_time_ms);
    return !state.needs_leader;
  }
  if (expiry_time_ms != 0) {
    state.reply_time_ms = clock.GetConverter(read.GetSlot()).ToUnixTimeMs(expiry_time_ms);
  }
  return true;
}

inline ReadPath::Verdict ReadPath::DecideRead(const ReadTicket& ticket,
                                              const replication::ReadTime& time,
                                              std::span<const Lookup> lookups,
                                              uint64_t& expired_by_ms) {
  if (ticket.route.kind == SlotRoute::Kind::kRedirect) return Verdict::kMoved;
  if (ticket.route.kind == SlotRoute::Kind::kHold) return Verdict::kAwaitsSlot;
  if (lookups.front().result == Lookup::Result::kContended) return Verdict::kContended;
  if (!authority_.ValidateRead(ticket, time)) return Verdict::kAwaitsSlot;
  for (const Lookup& lookup : lookups) {
    if (lookup.expiry_time_ms == 0) [[likely]] {
      continue;
    }
    const ExpiryClock clock(gate_, loop_);
    expired_by_ms =
        std::min(expired_by_ms, clock.GetExpiredByMs(ticket.slot, ticket.route, time.arrival_time));
    if (lookup.IsExpired(expired_by_ms) && !SLOTKV_PLANTED_BUG("read_ignores_expiry")) {
      return Verdict::kExpired;
    }
  }
  return Verdict::kValid;
}

size_t ReadPath::ResolveStage(RequestContext& context, const replication::ReadTime& time) {
  const size_t allowance = context.GetBudget().AdmitStage();
  if (allowance == 0) return 0;
  stage_.time = time;
  BeginStageReads(context);
  if (StallForConfirmation(context)) return 0;
  LookUpServedKeys();
  size_t total_bytes = 0;
  size_t ready_count = 0;
  size_t follower_count = 0;
  size_t count = 0;
  while (count < stage_.size && total_bytes <= allowance) {
    Lookup& lookup = stage_.lookups[count];
    const ReadTicket& ticket = stage_.tickets[count];
    uint64_t expired_by_ms = UINT64_MAX;
    const Verdict verdict = DecideRead(ticket, time, {&lookup, 1}, expired_by_ms);
    ReadStatus status = ReadStatus::kReady;
    size_t bytes = kResultOverheadBytes;
    if (lookup.key.size() > protocol::kMaxKeyBytes) {
      status = ReadStatus::kTooLarge;
    } else if (verdict != Verdict::kValid) {
      // The next stage begins with this key, and stalls.
      if (verdict == Verdict::kAwaitsSlot && count > 0 && ExpectsConfirmation(count)) break;
      status = verdict == Verdict::kMoved ? ReadStatus::kMoved : ReadStatus::kHeld;
    } else if (context.RequiresOrdinaryKey(lookup.key)) [[unlikely]] {
      status = ReadStatus::kHeld;  // Only AttemptRead() checks that.
    } else if (lookup.result == Lookup::Result::kCached) {
      bytes += lookup.value.size();
    } else if (lookup.result == Lookup::Result::kAbsent) {
      lookup.value = {};
    } else if (reader_.IsCongested(stage_.is_bulk)) {
      if (count == 0) context.SetStall(Stall::kFlashQueue);
      break;
    } else {
      status = ReadStatus::kOnFlash;
      bytes += sizeof(PendingRead) + lookup.key.size() + lookup.location.size;
    }
    // The key that exceeds the allowance is the last of this stage, if there is memory for it.
    if (total_bytes + bytes > allowance &&
        !(count == 0 ? context.GetBudget().AdmitStep(bytes)
                     : context.GetBudget().ReserveMemory(total_bytes + bytes))) {
      break;
    }
    stage_.statuses[count++] = status;
    ready_count += status == ReadStatus::kReady ? 1 : 0;
    follower_count += ticket.route.access == SlotRoute::Access::kFollowerRead ? 1 : 0;
    total_bytes += bytes;
  }
  stats_.follower_read_count.Add(follower_count);
  context.AddWork(total_bytes + count * RequestContext::kItemWork);
  stats_.samplers.reads.RecordRequests(count, [this](size_t index) -> size_t {
    return stage_.statuses[index] == ReadStatus::kMoved ? kSlotCount : stage_.lookups[index].slot;
  });
  RequestMonitor& monitor = context.GetCore().GetRequestMonitor();
  monitor.AddImmediateReads(ready_count, stage_.lookups.front().key);
  monitor.SampleReads(count, time.arrival_time, [this](size_t index) {
    return stage_.statuses[index] == ReadStatus::kMoved ? nullptr : &stage_.lookups[index];
  });
  return count;
}

void ReadPath::PrepareStage(RequestContext& context) {
  if (gate_.GetMode() == replication::ReadMode::kLease) return;
  stage_.time = gate_.GetReadTime(context.GetMinReadTime());
  for (size_t index = 0; index < stage_.size; ++index) {
    stage_.tickets[index] = authority_.BeginRead(stage_.lookups[index].slot, stage_.time);
  }
  RequestStageConfirmations(0, loop_.GetTime());
}

PendingRead& ReadPath::DeferKey(RequestContext& context, size_t index, Instant deadline) {
  const Lookup& lookup = stage_.lookups[index];
  PendingRead& read = CreateRead(context, OperationType::kGet, lookup.slot, {&lookup.key, 1});
  read.state.status = stage_.statuses[index];
  read.state.time = stage_.time;
  read.state.is_bulk = stage_.is_bulk;
  read.state.client_deadline = deadline;
  if (read.state.status != ReadStatus::kOnFlash) {
    // Otherwise its first retry finds what it waits for.
    const SlotRoute route = gate_.GetRoute(lookup.slot);
    if (route.kind == SlotRoute::Kind::kHold && route == stage_.tickets[index].route) {
      read.state.awaited_route = route;
    }
    HoldRead(read);
    return read;
  }
  read.lookups.front().result = lookup.result;
  read.lookups.front().location = lookup.location;
  read.lookups.front().expiry_time_ms = lookup.expiry_time_ms;
  read.state.required_bytes = lookup.location.size;
  context.ChargeOperation(read, GetKeyBytes(read) + lookup.location.size, false);
  FetchValues(read);
  return read;
}

void ReadPath::RequestExpiries(size_t begin, size_t end) {
  for (size_t index = begin; index < end; ++index) {
    const Lookup& lookup = stage_.lookups[index];
    if (stage_.statuses[index] != ReadStatus::kHeld || lookup.expiry_time_ms == 0) continue;
    const LoopIndex owner =
        protocol::GetOwnerCore(lookup.slot, node_.options.partition_count, node_.cores.size());
    loop_.Post(owner, [sink = node_.context.write_sinks[owner], slot = lookup.slot,
                       key = std::string(lookup.key)] {
      const std::string_view key_view = key;
      sink->DeleteExpiredKeys(slot, {&key_view, 1});
    });
  }
}

size_t ReadPath::GetReadBytes(std::span<const std::string_view> keys) {
  size_t bytes = sizeof(PendingRead) + keys.size() * sizeof(Lookup);
  for (const std::string_view key : keys) bytes += key.size();
  return bytes;
}

PendingRead& ReadPath::CreateRead(RequestContext& context, OperationType type, SlotId slot,
                                  std::span<const std::string_view> keys) {
  PendingRead& read = pool_.Acquire(type, context);
  context.AddOperation();
  read.state = {.origin = this,
                .executor = this,
                .scope = GetReadScope(context),
                .is_bulk = keys.size() > ReadStage::kCapacity,
                .time = gate_.GetReadTime(context.GetMinReadTime())};
  read.keys.clear();
  read.keys.reserve(GetReadBytes(keys) - sizeof(PendingRead) - keys.size() * sizeof(Lookup));
  for (const std::string_view key : keys) read.keys.append(key);
  read.lookups.resize(keys.size());
  const char* key_address = read.keys.data();
  for (size_t index = 0; index < keys.size(); key_address += keys[index++].size()) {
    read.lookups[index] = {.key = {key_address, keys[index].size()}, .slot = slot};
    if (IsKeyRead(type) && context.RequiresOrdinaryKey(keys[index])) {
      read.state.last_authorized_table_id = context.GetLastAuthorizedTableId();
    }
  }
  context.ChargeOperation(read, GetKeyBytes(read), true);
  return read;
}

bool ReadPath::StartRead(PendingRead& read, bool may_hold) {
  const bool is_deferred = may_hold && read.type == OperationType::kMultiGet &&
                           GetKeyBytes(read) >= kMinDeferredKeyBytes;
  if (is_deferred) {
    read.state.required_bytes =
        protocol::kMaxMultiGetBytes + read.lookups.size() * kMaxRecordOverheadBytes;
  } else {
    AttemptRead(read);
  }
  read.context->AddWork(read.state.required_bytes +
                        read.lookups.size() * RequestContext::kItemWork);
  ReadStatus& status = read.state.status;
  if (status != ReadStatus::kMoved) {
    stats_.samplers.reads.RecordRequests(read.lookups.size(),
                                         [&](size_t) { return read.GetSlot(); });
    read.context->GetCore().GetRequestMonitor().SampleReads(
        read.lookups.size(), read.state.time.arrival_time,
        [&](size_t index) { return &read.lookups[index]; });
  }
  const bool must_wait = status == ReadStatus::kHeld;
  if (must_wait && !may_hold) status = ReadStatus::kUnavailable;
  // Admitted values keep the reserve of the request, so no other maximal one starts meanwhile.
  if (is_deferred && AdmitValues(read, read.state.required_bytes)) {
    ScheduleRetry(read);
  } else {
    ContinueRead(read);
  }
  return must_wait && may_hold;
}

void ReadPath::BeginStageReads(RequestContext& context) {
  confirmations_.MonitorAppendTimes(stage_.time);
  const ReadScope scope = stage_.has_fetched_keys ? ReadScope::kLeader : GetReadScope(context);
  const std::span<const Lookup> lookups(stage_.lookups.data(), stage_.size);
  for (size_t index = 0; index < lookups.size(); ++index) {
    stage_.tickets[index] =
        authority_.BeginRead(lookups[index].slot, stage_.time, scope, lookups.subspan(index, 1));
  }
}

Instant ReadPath::RequestStageConfirmation(size_t index, Instant now) {
  return confirmations_.RequestConfirmation(stage_.tickets[index], stage_.time.arrival_time, now);
}

bool ReadPath::IsUnconfirmed(size_t index) const {
  return authority_.NeedsConfirmation(stage_.tickets[index], stage_.time);
}

void ReadPath::RequestStageConfirmations(size_t begin, Instant now) {
  for (size_t index = begin; index < stage_.size; ++index) {
    const SlotRoute route = stage_.tickets[index].route;
    const bool has_same_voters =
        index > 0 && route.HasSupporters() && route.nodes == stage_.tickets[index - 1].route.nodes;
    if (!has_same_voters && IsUnconfirmed(index)) RequestStageConfirmation(index, now);
  }
}

bool ReadPath::ExpectsConfirmation(size_t index) {
  if (!stage_.tickets[index].AllowsLookup()) return false;
  const Instant now = loop_.GetTime();
  return now < RequestStageConfirmation(index, now);
}

bool ReadPath::StallForConfirmation(RequestContext& context) {
  const auto& tickets = stage_.tickets;
  if (!IsUnconfirmed(0)) return false;
  const Instant now = loop_.GetTime();
  const Instant deadline = RequestStageConfirmation(0, now);
  if (now >= deadline) return false;
  RequestStageConfirmations(1, now);
  context.SetStall(Stall::kConfirmation);
  // A connection outlives its operations.
  Operation& placeholder = pool_.Acquire(OperationType::kGet, context);
  context.AddOperation();
  const auto resume_context = [&context, &placeholder] {
    context.ReleaseOperation(placeholder);
    if (context.GetStall() == Stall::kConfirmation) return context.Resume();
    context.ScheduleAdvance();
  };
  waiters_.AddWaiter({tickets.front(), stage_.time, deadline, &context, resume_context}, now);
  return true;
}

void ReadPath::LookUpServedKeys() {
  const std::span<Lookup> lookups(stage_.lookups.data(), stage_.size);
  if (std::ranges::all_of(std::span(stage_.tickets).first(stage_.size),
                          &ReadTicket::AllowsLookup)) {
    return reader_.LookUp(lookups);
  }
  // One call overlaps the cache misses of all keys.
  absl::InlinedVector<Lookup, ReadStage::kCapacity> served_lookups;
  for (size_t index = 0; index < lookups.size(); ++index) {
    if (stage_.tickets[index].AllowsLookup()) served_lookups.push_back(lookups[index]);
  }
  if (served_lookups.empty()) return;
  reader_.LookUp({served_lookups.data(), served_lookups.size()});
  const Lookup* result = served_lookups.data();
  for (size_t index = 0; index < lookups.size(); ++index) {
    if (stage_.tickets[index].AllowsLookup()) lookups[index] = *result++;
  }
}

void ReadPath::AttemptRead(PendingRead& read) {
  PendingRead::State& state = read.state;
  const SlotRoute slot_route = gate_.GetRoute(read.GetSlot());
  confirmations_.MonitorAppendTimes(state.time);
  const std::span<Lookup> lookups(read.lookups.data(), read.lookups.size());
  const bool is_restricted = state.last_authorized_table_id != protocol::kMaxTableId;
  state.needs_leader |= is_restricted;
  const ReadScope scope =
      state.has_met_corruption || state.needs_leader ? ReadScope::kLeader : state.scope;
  ReadTicket ticket =
      authority_.BeginRead(read.GetSlot(), state.time, scope, lookups, &state.progress);
  const bool is_served = ticket.AllowsLookup();
  if (!is_served && ticket.obstacle != ReadTicket::Obstacle::kNone) {
    // `slot_route` precedes the ticket, so it can be of an earlier role.
    const bool should_wait =
        PrepareFollowerWait(node_, loop_, read, ticket) || !slot_route.IsLedElsewhere();
    ticket.route = should_wait ? SlotRoute{} : slot_route;
    // The leader's connection to this node can stall while its clients still get replies.
    if (!should_wait || loop_.GetTime() >= state.time.arrival_time + kLeaderSuspicionDelay) {
      hedge_reporter_.ReportSuspectedLeaders(lookups.first(1));
    }
  }
  const SlotRoute route = ticket.route;
  if (is_served && route.IsLedElsewhere()) stats_.follower_read_count.Add(lookups.size());
  const storage::Reader::Scope reader_scope(reader_);
  if (is_served && !reader_.LookUpAtomically(lookups)) {
    lookups.front().result = Lookup::Result::kContended;
  }
  Verdict verdict = DecideRead(ticket, state.time, lookups, state.expired_by_ms);
  if (verdict == Verdict::kExpired && SLOTKV_PLANTED_BUG("expire_without_delete")) {
    lookups.front().result = Lookup::Result::kAbsent;
    verdict = Verdict::kValid;
  }
  state.status = ReadStatus::kHeld;
  state.route = route;
  if (is_restricted && verdict == Verdict::kValid && !CheckOrdinaryKeys(read)) return;
  if (verdict == Verdict::kMoved) {
    state.status = ReadStatus::kMoved;
  } else if (verdict == Verdict::kAwaitsSlot) {
    state.awaited_route = is_served ? route : slot_route;
    state.has_requested_confirmation |= route.HasSupporters();
  } else if (verdict == Verdict::kContended) {
    ++state.contention_count;
  } else if (verdict == Verdict::kExpired) {
    HandleExpiredKeys(read, route);
  } else if (read.type == OperationType::kExists) {
    if (ResolveReplyTime(read)) state.status = ReadStatus::kReady;
  } else if (ExceedsMultiGetLimit(lookups)) {
    state.status = ReadStatus::kTooLarge;
  } else {
    state.required_bytes = 0;
    for (const Lookup& lookup : lookups) state.required_bytes += GetValueCapacity(lookup);
    if (state.required_bytes > state.max_value_bytes) {
      state.status = ReadStatus::kUnavailable;
    } else if (state.required_bytes <= state.admitted_bytes ||
               (state.origin == this && AdmitValues(read, state.required_bytes))) {
      FetchValues(read);
    }
  }
}

// Only the owner core of the leader is sure to know the table of every row that it stores.
bool ReadPath::CheckOrdinaryKeys(PendingRead& read) const {
  const LoopIndex core = loop_.GetIndex();
  if (protocol::GetOwnerCore(read.GetSlot(), node_.options.partition_count, node_.cores.size()) !=
      core) {
    read.state.contention_count = kMaxContentionCount;
    return false;
  }
  const protocol::NameIndex& names = node_.context.write_sinks[core]->GetTables().GetNames();
  const bool has_row = std::ranges::any_of(read.lookups, [&](const Lookup& lookup) {
    return names.MayBelongToLaterTable(lookup.key, read.state.last_authorized_table_id);
  });
  if (has_row) read.state.status = ReadStatus::kUnavailable;
  return !has_row;
}

// `expired_by_ms` never rises, so later puts with short lifetimes cannot hold the read for ever.
void ReadPath::HandleExpiredKeys(PendingRead& read, SlotRoute route) {
  SLOTKV_PROBE("frontend.read_awaits_expiry");
  if (route.access == SlotRoute::Access::kFollowerRead) {
    read.state.needs_leader = true;
    return;
  }
  read.state.has_met_expired_key = true;
  const LoopIndex core = loop_.GetIndex();
  if (protocol::GetOwnerCore(read.GetSlot(), node_.options.partition_count, node_.cores.size()) !=
      core) {
    return;
  }
  absl::InlinedVector<std::string_view, 4> keys;
  for (const Lookup& lookup : read.lookups) {
    if (lookup.IsExpired(read.state.expired_by_ms)) keys.push_back(lookup.key);
  }
  node_.context.write_sinks[core]->DeleteExpiredKeys(read.GetSlot(), {keys.data(), keys.size()});
}

bool ReadPath::AdmitValues(PendingRead& read, size_t bytes) {
  if (bytes <= read.state.admitted_bytes) return true;
  if (!read.context->GetBudget().ReserveMemory(bytes)) return false;
  read.state.admitted_bytes = bytes;
  read.context->ChargeOperation(read, GetKeyBytes(read) + bytes, false);
  return true;
}

void ReadPath::FetchValues(PendingRead& read) {
  if (read.values.size() < read.state.required_bytes) read.values.resize(read.state.required_bytes);
  char* destination = read.values.data();
  for (size_t index = 0; index < read.lookups.size(); ++index) {
    Lookup& lookup = read.lookups[index];
    const size_t capacity = GetValueCapacity(lookup);
    storage::PrefetchValuesAhead(read.lookups, index);
    if (lookup.result == Lookup::Result::kCached) {
      StoreBytes(destination, lookup.value);
    } else if (lookup.result == Lookup::Result::kOnFlash) {
      ++read.state.flash_read_count;
    }
    lookup.value = {destination, capacity};
    destination += capacity;
  }
  read.state.status = read.state.flash_read_count > 0 ? ReadStatus::kOnFlash : ReadStatus::kReady;
  if (read.state.flash_read_count == 0) return;
  if (read.state.flash_read_count > kMaxFlashReadsPerRequest) {
    read.release_locations = reader_.RetainLocations();
  }
  read.state.next_flash_index = 0;
  StartFlashReads(read, kMaxFlashReadsPerRequest);
}

void ReadPath::StartFlashReads(PendingRead& read, size_t count) {
  for (uint32_t& index = read.state.next_flash_index; index < read.lookups.size() && count > 0;
       ++index) {
    if (read.lookups[index].result != Lookup::Result::kOnFlash) continue;
    reader_.ReadFromFlash(read.lookups[index], read, index);
    --count;
  }
}

void ReadPath::ContinueRead(PendingRead& read) {
  PendingRead::State& state = read.state;
  if (state.status == ReadStatus::kOnFlash) return;
  if (state.origin != this) {
    state.executor = state.origin;
    loop_.Send(state.origin->loop_.GetIndex(), read);
  } else if (IsDeferred(state.status)) {
    HoldRead(read);
  } else {
    CompleteRead(read);
  }
}

void ReadPath::HoldRead(PendingRead& read) {
  PendingRead::State& state = read.state;
  if (state.admitted_bytes > 0 || state.has_met_corruption) read.values = std::vector<char>();
  state.admitted_bytes = 0;
  read.context->ChargeOperation(read, GetKeyBytes(read), true);
  const Instant now = loop_.GetTime();
  const bool is_new = !state.hold_time.has_value();
  const Instant hold_time = state.hold_time.emplace(state.hold_time.value_or(now));
  if (is_new) stats_.held_read_count.Add();
  if (const std::optional<SlotRoute> route = std::exchange(state.awaited_route, std::nullopt)) {
    const ReadTicket ticket{*route, read.GetSlot()};
    const Duration timeout = route->IsLedElsewhere() && !authority_.IsLeaderless(ticket)
                                 ? replication::kFollowerWaitTimeout
                                 : replication::kHoldTimeout;
    return waiters_.AddWaiter({.ticket = ticket,
                               .time = state.time,
                               .deadline = std::min(hold_time + timeout, state.client_deadline),
                               .context = read.context,
                               .on_wake = [this, &read] { RetryRead(read, loop_.GetTime()); }},
                              now);
  }
  if (is_new && !std::exchange(has_new_holds_, true)) retry_timer_->Start(kMinRetryInterval);
  ScheduleRetry(read);
}

void ReadPath::ScheduleRetry(PendingRead& read) {
  scheduled_reads_.push_back(&read);
  retry_timer_->StartIfInactive(kMaxRetryInterval);
}

void ReadPath::RetryScheduledReads() {
  const Instant now = loop_.GetTime();
  if (retry_index_ == retried_reads_.size()) {
    retried_reads_.clear();
    retried_reads_.swap(scheduled_reads_);
    retry_index_ = 0;
    if (std::exchange(has_new_holds_, false)) last_hold_time_ = now;
  }
  while (retry_index_ < retried_reads_.size()) {
    RetryRead(*retried_reads_[retry_index_++], now);
    if (loop_.GetScheduler().ShouldYield()) break;
  }
  if (retry_index_ < retried_reads_.size()) {
    retry_timer_->Start(0ns);
  } else if (!scheduled_reads_.empty()) {
    const Duration interval = has_new_holds_ ? 0ns : (now - last_hold_time_) / 4;
    retry_timer_->Start(std::clamp(interval, kMinRetryInterval, kMaxRetryInterval));
  }
}

void ReadPath::RetryRead(PendingRead& read, Instant now) {
  PendingRead::State& state = read.state;
  if (read.context->IsClosed() || now >= state.client_deadline ||
      now >= state.hold_time.value_or(now) + replication::kHoldTimeout) {
    state.status = ReadStatus::kUnavailable;
    return CompleteRead(read);
  }
  const LoopIndex owner =
      protocol::GetOwnerCore(read.GetSlot(), node_.options.partition_count, node_.cores.size());
  const bool should_forward =
      (state.contention_count >= kMaxContentionCount || state.has_met_expired_key) &&
      owner != loop_.GetIndex();
  // The owner core cannot admit memory, so it gets some slack for values that have grown.
  const size_t bytes = state.required_bytes + (should_forward ? state.required_bytes / 4 : 0);
  if (!AdmitValues(read, bytes)) {
    // Backpressure has no timeout. A read that met corruption keeps its timeout, because the
    // backlog may consist of replies that are queued behind it.
    if (state.has_met_corruption) return ScheduleRetry(read);
    return read.context->GetBudget().AwaitMemory([this, &read, bytes] {
      if (!read.context->IsClosed() && !AdmitValues(read, bytes)) return false;
      RetryRead(read, read.state.hold_time.emplace(loop_.GetTime()));
      return true;
    });
  }
  if (should_forward) {
    SLOTKV_PROBE("frontend.read_forwarded");
    authority_.PrepareForOtherCore(read.GetSlot(), state.time, state.progress);
    state.executor = &node_.cores[owner]->GetReadPath();
    loop_.Send(owner, read);
  } else {
    AttemptRead(read);
    ContinueRead(read);
  }
}

}  // namespace slotkv::frontend
