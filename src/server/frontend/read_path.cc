#include "server/frontend/read_path.h"

#include <algorithm>

#include "base/check.h"
#include "server/frontend/core.h"
#include "server/frontend/follower_read.h"
#include "storage/record.h"

namespace slotkv::frontend {
namespace {

using namespace std::chrono_literals;
using replication::SlotRoute;
using storage::Lookup;

// Bounds what either protocol adds to a value.
constexpr size_t kResultOverheadBytes = 32;
// The retry interval grows with the time since a read was last held, between these limits.
constexpr Duration kMinRetryInterval = 20us;
constexpr Duration kMaxRetryInterval = 1ms;
constexpr size_t kMaxRetriesPerTask = 128;
// After this many failed version checks, a read runs on the owner core, where they cannot fail.
constexpr uint32_t kMaxContentionCount = 2;

// Returns an upper bound on the size of the value of `lookup`.
size_t GetValueCapacity(const Lookup& lookup) {
  return lookup.result == Lookup::Result::kOnFlash  ? lookup.location.size
         : lookup.result == Lookup::Result::kCached ? lookup.value.size()
                                                    : 0;
}

// The size of a value on flash is known to within the alignment of records.
bool ExceedsMultiGetLimit(std::span<const Lookup> lookups) {
  size_t bytes = 0;
  for (const Lookup& lookup : lookups) {
    bytes += GetValueCapacity(lookup);
    if (lookup.result == Lookup::Result::kOnFlash) {
      bytes -= storage::GetRecordSize({.key = lookup.key});
    }
  }
  return bytes > protocol::kMaxMultiGetBytes;
}

// Reads the clock into `unix_time_ms` when it is first needed.
bool IsExpired(const Lookup& lookup, const io::EventLoop& loop, uint64_t& unix_time_ms) {
  if (lookup.expiry_time_ms == 0) [[likely]]
    return false;
  if (unix_time_ms == 0) unix_time_ms = loop.GetUnixTimeMs();
  return lookup.IsExpired(unix_time_ms) && !SLOTKV_PLANTED_BUG("read_ignores_expiry");
}

size_t GetKeyBytes(const PendingRead& read) {
  return sizeof(read) + read.keys.size() + read.lookups.size() * sizeof(Lookup);
}

void CompleteRead(PendingRead& read) {
  read.connection->GetCore().GetRequestMonitor().RecordRead(read);
  read.connection->CompleteOperation(read);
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
  if (--state.flash_read_count > 0) return;
  if (state.status == ReadStatus::kOnFlash) state.status = ReadStatus::kReady;
  state.executor->ContinueRead(*this);
}

ReadPath::ReadPath(NodeState& node, io::EventLoop& loop, CoreStats& stats)
    : node_(node),
      loop_(loop),
      stats_(stats),
      reader_(node.context.store.GetReader(loop.GetIndex())),
      gate_(node.context.read_gate),
      pool_(node.limits.pool_bytes),
      retry_timer_(loop.CreateTimer([this] { RetryHeldReads(); })) {}

size_t ReadPath::ResolveStage(Connection& connection) {
  const size_t allowance = connection.AdmitStage();
  if (allowance == 0) return 0;
  LookUpServedKeys(connection);
  const Instant arrival_time = connection.GetArrivalTime();
  uint64_t unix_time_ms = 0;
  size_t total_bytes = 0;
  size_t ready_count = 0;
  size_t count = 0;
  while (count < stage_.size && total_bytes <= allowance) {
    Lookup& lookup = stage_.lookups[count];
    const SlotRoute route = stage_.routes[count];
    ReadStatus status = ReadStatus::kReady;
    size_t bytes = kResultOverheadBytes;
    if (lookup.key.size() > protocol::kMaxKeyBytes) {
      status = ReadStatus::kTooLarge;
    } else if (route.kind == SlotRoute::Kind::kRedirect) {
      status = ReadStatus::kMoved;
    } else if (route.kind == SlotRoute::Kind::kHold ||
               lookup.result == Lookup::Result::kContended ||
               IsExpired(lookup, loop_, unix_time_ms)) {
      status = ReadStatus::kHeld;
    } else if (!gate_.Validate(lookup.slot, route, arrival_time)) {
      status = GetUnvalidatedStatus(lookup.slot, route);
    } else if (lookup.result == Lookup::Result::kCached) {
      bytes += lookup.value.size();
    } else if (lookup.result == Lookup::Result::kAbsent) {
      lookup.value = {};
    } else if (reader_.IsCongested()) {
      if (count == 0) connection.SetStall(Stall::kFlashQueue);
      break;
    } else {
      status = ReadStatus::kOnFlash;
      bytes += sizeof(PendingRead) + lookup.key.size() + lookup.location.size;
    }
    // The key that exceeds the allowance is the last of this stage, if there is memory for it.
    if (total_bytes + bytes > allowance &&
        !(count == 0 ? connection.AdmitStep(bytes)
                     : connection.ReserveMemory(total_bytes + bytes))) {
      break;
    }
    stage_.statuses[count++] = status;
    ready_count += status == ReadStatus::kReady ? 1 : 0;
    total_bytes += bytes;
  }
  connection.AddWork(total_bytes + count * Connection::kItemWork);
  stats_.samplers.reads.RecordRequests(count, [this](size_t index) -> size_t {
    return stage_.statuses[index] == ReadStatus::kMoved ? kSlotCount : stage_.lookups[index].slot;
  });
  RequestMonitor& monitor = connection.GetCore().GetRequestMonitor();
  monitor.AddImmediateReads(ready_count, stage_.lookups.front().key);
  monitor.SampleReads(count, arrival_time, [this](size_t index) {
    return stage_.statuses[index] == ReadStatus::kMoved ? nullptr : &stage_.lookups[index];
  });
  return count;
}

PendingRead& ReadPath::DeferKey(Connection& connection, size_t index) {
  const Lookup& lookup = stage_.lookups[index];
  PendingRead& read = CreateRead(connection, OperationType::kGet, lookup.slot, {&lookup.key, 1});
  read.state.status = stage_.statuses[index];
  if (read.state.status != ReadStatus::kOnFlash) {
    HoldRead(read);
    return read;
  }
  read.lookups.front().result = lookup.result;
  read.lookups.front().location = lookup.location;
  read.lookups.front().expiry_time_ms = lookup.expiry_time_ms;
  read.state.required_bytes = lookup.location.size;
  connection.ChargeOperation(read, GetKeyBytes(read) + lookup.location.size, false);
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

PendingRead& ReadPath::CreateRead(Connection& connection, OperationType type, SlotId slot,
                                  std::span<const std::string_view> keys) {
  PendingRead& read = pool_.Acquire(type, connection);
  connection.AddOperation();
  read.state = {.origin = this,
                .executor = this,
                .allows_follower = connection.GetClient().is_read_only,
                .arrival_time = connection.GetArrivalTime()};
  read.keys.clear();
  for (const std::string_view key : keys) read.keys.append(key);
  read.lookups.resize(keys.size());
  const char* key_address = read.keys.data();
  for (size_t index = 0; index < keys.size(); key_address += keys[index++].size()) {
    read.lookups[index] = {.key = {key_address, keys[index].size()}, .slot = slot};
  }
  connection.ChargeOperation(read, GetKeyBytes(read), true);
  return read;
}

bool ReadPath::StartRead(PendingRead& read, bool may_hold) {
  AttemptRead(read);
  read.connection->AddWork(read.state.required_bytes + read.lookups.size() * Connection::kItemWork);
  ReadStatus& status = read.state.status;
  if (status != ReadStatus::kMoved) {
    stats_.samplers.reads.RecordRequests(read.lookups.size(),
                                         [&](size_t) { return read.GetSlot(); });
    read.connection->GetCore().GetRequestMonitor().SampleReads(
        read.lookups.size(), read.state.arrival_time,
        [&](size_t index) { return &read.lookups[index]; });
  }
  const bool must_wait = status == ReadStatus::kHeld || status == ReadStatus::kUnconfirmed;
  if (must_wait && !may_hold) status = ReadStatus::kUnavailable;
  ContinueRead(read);
  return must_wait && may_hold;
}

void ReadPath::LookUpServedKeys(Connection& connection) {
  const std::span<Lookup> lookups(stage_.lookups.data(), stage_.size);
  for (size_t index = 0; index < lookups.size(); ++index) {
    stage_.routes[index] = gate_.GetRoute(lookups[index].slot);
  }
  if (connection.GetClient().is_read_only) {
    for (size_t index = 0; index < lookups.size(); ++index) {
      SlotRoute& route = stage_.routes[index];
      if (route.kind != SlotRoute::Kind::kRedirect) continue;
      route = gate_.GetFollowerRoute(lookups[index].slot, lookups[index].key, route,
                                     connection.GetArrivalTime());
      stats_.follower_read_count.Add(route.kind == SlotRoute::Kind::kServe ? 1 : 0);
    }
  }
  for (size_t begin = 0; begin < lookups.size();) {
    size_t end = begin;
    while (end < lookups.size() && stage_.routes[end].kind == SlotRoute::Kind::kServe) ++end;
    if (end > begin) reader_.LookUp(lookups.subspan(begin, end - begin));
    begin = std::max(end, begin + 1);
  }
}

void ReadPath::AttemptRead(PendingRead& read) {
  PendingRead::State& state = read.state;
  SlotRoute route = gate_.GetRoute(read.GetSlot());
  if (route.kind == SlotRoute::Kind::kRedirect && state.allows_follower) {
    route = RouteFollowerRead(node_, loop_, read, route);
    if (route.kind == SlotRoute::Kind::kServe) stats_.follower_read_count.Add(read.lookups.size());
  }
  state.status = route.kind == SlotRoute::Kind::kRedirect ? ReadStatus::kMoved : ReadStatus::kHeld;
  state.leader = route.nodes.front();
  if (route.kind != SlotRoute::Kind::kServe) return;

  const storage::Reader::Scope scope(reader_);
  const std::span<Lookup> lookups(read.lookups.data(), read.lookups.size());
  if (!reader_.LookUpAtomically(lookups)) {
    ++state.contention_count;
  } else if (!gate_.Validate(read.GetSlot(), route, state.arrival_time)) {
    state.status = GetUnvalidatedStatus(read.GetSlot(), route);
  } else if (HandleExpiredKeys(read, route)) {
    return;
  } else if (read.type == OperationType::kExists) {
    state.status = ReadStatus::kReady;
  } else if (ExceedsMultiGetLimit(lookups)) {
    state.status = ReadStatus::kTooLarge;
  } else {
    state.required_bytes = 0;
    for (const Lookup& lookup : lookups) state.required_bytes += GetValueCapacity(lookup);
    if (state.required_bytes <= state.admitted_bytes ||
        (state.origin == this && AdmitValues(read, state.required_bytes))) {
      FetchValues(read);
    }
  }
}

// The time is not read again, so later puts with short lifetimes cannot hold the read for ever.
bool ReadPath::HandleExpiredKeys(PendingRead& read, SlotRoute route) {
  absl::InlinedVector<std::string_view, 4> keys;
  for (Lookup& lookup : read.lookups) {
    if (!IsExpired(lookup, loop_, read.state.unix_time_ms)) continue;
    if (SLOTKV_PLANTED_BUG("expire_without_delete")) {
      lookup.result = Lookup::Result::kAbsent;
    } else {
      keys.push_back(lookup.key);
    }
  }
  if (keys.empty()) return false;
  SLOTKV_PROBE("frontend.read_awaits_expiry");
  if (route.access == SlotRoute::Access::kFollowerRead) {
    read.state.status = ReadStatus::kMoved;
    return true;
  }
  read.state.has_met_expired_key = true;
  const LoopIndex core = loop_.GetIndex();
  if (protocol::GetOwnerCore(read.GetSlot(), node_.options.partition_count, node_.cores.size()) ==
      core) {
    node_.context.write_sinks[core]->DeleteExpiredKeys(read.GetSlot(), {keys.data(), keys.size()});
  }
  return true;
}

bool ReadPath::AdmitValues(PendingRead& read, size_t bytes) {
  if (!read.connection->ReserveMemory(bytes)) return false;
  read.state.admitted_bytes = bytes;
  read.connection->ChargeOperation(read, GetKeyBytes(read) + bytes, false);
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
      reader_.ReadFromFlash(lookup, read, index);
    }
    lookup.value = {destination, capacity};
    destination += capacity;
  }
  read.state.status = read.state.flash_read_count > 0 ? ReadStatus::kOnFlash : ReadStatus::kReady;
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
  if (state.status == ReadStatus::kUnconfirmed &&
      !std::exchange(state.has_requested_confirmation, true)) {
    node_.confirmation.Send(loop_);
  }
  if (state.admitted_bytes > 0 || state.has_met_corruption) read.values = std::vector<char>();
  state.admitted_bytes = 0;
  read.connection->ChargeOperation(read, GetKeyBytes(read), true);
  held_reads_.push_back(&read);
  const bool is_new = !state.hold_time.has_value();
  if (is_new) stats_.held_read_count.Add();
  // Contention and confirmations take microseconds; a reconfiguration takes milliseconds.
  const bool is_urgent = is_new && gate_.GetRoute(read.GetSlot()).kind != SlotRoute::Kind::kHold;
  if (is_urgent && !std::exchange(has_new_holds_, true)) retry_timer_->Start(kMinRetryInterval);
  retry_timer_->StartIfInactive(kMaxRetryInterval);
}

void ReadPath::RetryHeldReads() {
  const Instant now = loop_.GetTime();
  if (retry_index_ == retried_reads_.size()) {
    retried_reads_.clear();
    retried_reads_.swap(held_reads_);
    retry_index_ = 0;
    if (std::exchange(has_new_holds_, false)) last_hold_time_ = now;
  }
  const size_t end = std::min(retried_reads_.size(), retry_index_ + kMaxRetriesPerTask);
  while (retry_index_ < end) {
    PendingRead& read = *retried_reads_[retry_index_++];
    if (!RetryRead(read, now)) held_reads_.push_back(&read);
  }
  if (retry_index_ < retried_reads_.size()) {
    retry_timer_->Start(0ns);
  } else if (!held_reads_.empty()) {
    const Duration interval = has_new_holds_ ? 0ns : (now - last_hold_time_) / 4;
    retry_timer_->Start(std::clamp(interval, kMinRetryInterval, kMaxRetryInterval));
  }
}

bool ReadPath::RetryRead(PendingRead& read, Instant now) {
  PendingRead::State& state = read.state;
  if (!state.hold_time.has_value()) state.hold_time = now;
  if (read.connection->IsClosed() || now >= *state.hold_time + replication::kHoldTimeout) {
    state.status = ReadStatus::kUnavailable;
    CompleteRead(read);
    return true;
  }
  const LoopIndex owner =
      protocol::GetOwnerCore(read.GetSlot(), node_.options.partition_count, node_.cores.size());
  const bool should_forward =
      (state.contention_count >= kMaxContentionCount || state.has_met_expired_key) &&
      owner != loop_.GetIndex();
  // The owner core cannot admit memory, so it gets some slack for values that have grown.
  const size_t bytes = state.required_bytes + (should_forward ? state.required_bytes / 4 : 0);
  if (bytes > 0 && !AdmitValues(read, bytes)) {
    // Backpressure has no timeout. A read that met corruption keeps its timeout, because the
    // backlog may consist of replies that are queued behind it.
    if (!state.has_met_corruption) state.hold_time = now;
    read.connection->ReportMemoryWait();
    return false;
  }
  if (should_forward) {
    SLOTKV_PROBE("frontend.read_forwarded");
    state.executor = &node_.cores[owner]->GetReadPath();
    loop_.Send(owner, read);
  } else {
    AttemptRead(read);
    ContinueRead(read);
  }
  return true;
}

ReadStatus ReadPath::GetUnvalidatedStatus(SlotId slot, SlotRoute route) const {
  return gate_.GetMode() == replication::ReadMode::kConfirm && gate_.GetRoute(slot) == route
             ? ReadStatus::kUnconfirmed
             : ReadStatus::kHeld;
}

}  // namespace slotkv::frontend
