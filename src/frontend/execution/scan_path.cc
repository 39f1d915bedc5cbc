#include "frontend/execution/scan_path.h"

#include <algorithm>

#include "base/instrumentation.h"
#include "frontend/core.h"
#include "io/loop/scheduler.h"

namespace slotkv::frontend {
namespace {

using namespace std::chrono_literals;
using protocol::ScanPageHeader;
using replication::SlotRoute;

constexpr size_t kMinPageBytes = 2 * kKiB;
constexpr Duration kMaxPageDuration = 100ms;  // For a filter that few keys match.

// The pages of this many steps fill at most half of a connection's backlog.
constexpr size_t kMaxStepCount = 8;
constexpr size_t kMaxSlotsPerAdvance = 256;
constexpr Duration kRetryInterval = 1ms;

size_t GetPartitionIndex(const NodeState& node, SlotId slot) {
  return protocol::GetPartitionIndex(slot, node.options.partition_count);
}

LoopIndex GetOwnerCore(const NodeState& node, SlotId slot) {
  return protocol::GetOwnerCore(slot, node.options.partition_count, node.cores.size());
}

bool HasProgressed(const PendingScan& scan) {
  const ScanRequest& request = scan.request;
  return scan.slot != request.slot || scan.cursor.is_done ||
         (scan.cursor.next_hash ^ request.next_hash) >> (64 - request.cursor_hash_bits) != 0;
}

void ReleasePage(PendingScan& scan) {
  scan.admitted_bytes = 0;
  scan.page.shrink_to_fit();
  scan.context->ChargeOperation(scan, scan.GetMemoryBytes(), true);
}

void FinishSlot(PendingScan& scan) {
  const bool has_next_slot =
      scan.request.includes_later_slots && scan.slot + size_t{1} < kSlotCount;
  if (has_next_slot) ++scan.slot;
  scan.cursor = {.is_done = !has_next_slot};
  scan.expired_by_ms = UINT64_MAX;
}

void DiscardStep(PendingScan& scan) {
  SLOTKV_PROBE("frontend.scan_step_discarded");
  scan.page.resize(scan.step_offset);
  scan.expired_puts = std::string();
}

// Appends the matching `puts` to the page, or to `expired_puts`.
void AppendPuts(PendingScan& scan, std::string_view puts) {
  const std::optional<protocol::GlobPattern>& pattern = scan.request.pattern;
  for (ByteReader reader(puts); !reader.IsAtEnd();) {
    protocol::Mutation put = protocol::ReadMutation(reader);
    if (pattern && !pattern->Matches(put.key)) continue;
    if (put.HasExpiry() && put.expiry_time_ms <= scan.expired_by_ms) {
      if (SLOTKV_PLANTED_BUG("scan_hides_expired_key")) continue;
      protocol::AppendMutation(scan.expired_puts, {.key = put.key});
    } else {
      put.expiry_time_ms = scan.converter.ToUnixTimeMs(put.expiry_time_ms);
      protocol::AppendMutation(scan.page, put);
    }
  }
}

// A client may see an expired key as absent only once its delete has committed. Requests the
// missing deletes, and fails the step if a key was written again instead. Threads: the owner core.
void ReturnStep(PendingScan& scan) {
  const NodeState& node = scan.origin->GetNode();
  std::vector<std::string_view> expired_keys;
  for (ByteReader reader(scan.expired_puts); !reader.IsAtEnd();) {
    storage::Lookup lookup{.key = protocol::ReadMutation(reader).key, .slot = scan.slot};
    node.context.store.GetIndex().LookUp({&lookup, 1});
    if (lookup.result == storage::Lookup::Result::kAbsent) continue;
    if (!lookup.IsExpired(scan.expired_by_ms)) scan.step.status = absl::UnavailableError("");
    expired_keys.push_back(lookup.key);
  }
  const LoopIndex owner = GetOwnerCore(node, scan.slot);
  if (expired_keys.empty()) {
    scan.expired_puts = std::string();
  } else {
    node.context.write_sinks[owner]->DeleteExpiredKeys(scan.slot, expired_keys);
  }
  scan.is_on_owner = false;
  node.context.loops[owner]->Send(scan.origin->GetLoop().GetIndex(), scan);
}

// Threads: the owner core.
void ExecuteStep(PendingScan& scan) {
  const ScanRequest& request = scan.request;
  const NodeState& node = scan.origin->GetNode();
  const storage::ScanQuery query{
      .is_for_client = true,
      .includes_values = request.includes_values,
      .includes_uncached_keys = request.includes_uncached_keys,
      .key_prefix = request.key_prefix,
      .max_key_size = request.max_key_size,
      .max_entry_count =
          request.max_entry_count - std::min(scan.entry_count, request.max_entry_count - 1),
      .max_put_bytes = scan.admitted_bytes - scan.page.size()};
  node.context.store.GetPartition(GetPartitionIndex(node, scan.slot))
      .QuerySlot(scan.slot, scan.cursor, query, [&scan](const storage::ScanResult& result) {
        scan.step = result;
        AppendPuts(scan, result.puts);
        ReturnStep(scan);
      });
}

}  // namespace

void PendingScan::Run() {
  if (is_on_owner) return expired_puts.empty() ? ExecuteStep(*this) : ReturnStep(*this);
  origin->GetScanPath().FinishStep(*this);
}

ScanPath::ScanPath(Core& core)
    : core_(core),
      gate_(core.GetNode().context.read_gate),
      page_bytes_(std::max(core.GetLimits().backlog_bytes / 2 / kMaxStepCount, kMinPageBytes)),
      dispatch_timer_(
          core.GetLoop().CreateTimer(io::WorkClass::kMaintenance, [this] { DispatchScans(); })),
      retry_timer_(core.GetLoop().CreateTimer([this] {
        while (!held_scans_.IsEmpty()) QueueScan(*held_scans_.Pop());
      })) {}

uint64_t ScanPath::GetOrderId() const {
  return core_.GetNode().context.store.GetPartition(0).GetScanOrderId();
}

PendingScan* ScanPath::StartScan(RequestContext& context, ScanRequest request) {
  if (!context.GetBudget().AdmitStep(0)) return nullptr;
  if (!context.GetBudget().CanHoldOperation()) {
    context.SetStall(Stall::kOperation);
    return nullptr;
  }
  // The pool reuses no scan, so all members have their initial values.
  PendingScan& scan = pool_.Acquire(OperationType::kScan, context);
  scan.request = std::move(request);
  scan.slot = scan.request.slot;
  scan.cursor = {.next_hash = scan.request.next_hash};
  scan.page.resize(sizeof(ScanPageHeader));
  scan.origin = &core_;
  scan.required_bytes = page_bytes_;
  scan.time = gate_.GetReadTime(context.GetMinReadTime());
  scan.deadline = core_.GetLoop().GetTime() + replication::kHoldTimeout;
  context.AddOperation();
  context.AddWork(4 * RequestContext::kItemWork);
  context.ChargeOperation(scan, scan.GetMemoryBytes(), true);
  QueueScan(scan);
  return &scan;
}

PendingScan* ScanPath::StartItem(RequestContext& context, const protocol::ScanItem& item,
                                 const replication::ReadTime& time) {
  const auto [order_id, next_hash] = item.header.position;
  const bool has_restarted =
      order_id != 0 && order_id != GetOrderId() && !SLOTKV_PLANTED_BUG("scan_ignores_order");
  if (has_restarted) SLOTKV_PROBE("frontend.scan_restarted");
  PendingScan* const scan = StartScan(
      context, {.slot = item.header.slot,
                .next_hash = has_restarted ? 0 : next_hash,
                .has_restarted = has_restarted,
                .includes_values = (item.header.flags & protocol::ScanItemHeader::kValuesFlag) != 0,
                .includes_uncached_keys =
                    (item.header.flags & protocol::ScanItemHeader::kOnlyCachedFlag) == 0,
                .key_prefix = std::string(item.key_prefix),
                .max_key_size = item.header.max_key_size});
  if (scan != nullptr) scan->time = time;
  return scan;
}

void ScanPath::QueueScan(PendingScan& scan) {
  waiting_scans_.Push(&scan);
  dispatch_timer_->StartIfInactive(0ns);
}

void ScanPath::DispatchScans() {
  const Instant now = core_.GetLoop().GetTime();
  for (size_t count = 0; step_count_ < kMaxStepCount; ++count) {
    auto& queue = continuing_scans_.IsEmpty() ? waiting_scans_ : continuing_scans_;
    if (queue.IsEmpty()) return;
    if (count > 0 && core_.GetLoop().GetScheduler().ShouldYield())
      return dispatch_timer_->Start(0ns);
    AdvanceScan(*queue.Pop(), now);
  }
}

void ScanPath::AdvanceScan(PendingScan& scan, Instant now) {
  if (scan.context->IsClosed() || now >= scan.deadline) {
    if (!scan.expired_puts.empty()) DiscardStep(scan);
    return CompleteScan(scan, HasProgressed(scan) ? ReadStatus::kReady : ReadStatus::kUnavailable);
  }
  if (!scan.expired_puts.empty()) return SendToOwner(scan);
  NodeState& node = core_.GetNode();
  ReadPath& read_path = core_.GetReadPath();
  read_path.GetWaiters().GetConfirmations().MonitorAppendTimes(scan.time);
  for (size_t count = 0; count < kMaxSlotsPerAdvance; ++count) {
    scan.ticket = read_path.GetAuthority().BeginRead(scan.slot, scan.time);
    if (scan.request.led_slots != nullptr && !scan.request.led_slots->test(scan.slot)) {
      // Clients ask another node for this slot.
    } else if (scan.ticket.AllowsLookup()) {
      const uint64_t key_count = node.context.store.GetIndex()
                                     .GetPartition(GetPartitionIndex(node, scan.slot))
                                     .GetKeyCount(scan.slot);
      if (!ValidateScan(scan)) return SuspendScan(scan, /*awaits_slot=*/true);
      if (key_count > 0) return StartStep(scan);
    } else if (scan.ticket.route.kind == SlotRoute::Kind::kHold) {
      return SuspendScan(scan, /*awaits_slot=*/true);
    } else {
      scan.leader = scan.ticket.route.nodes.front();
      return CompleteScan(scan, HasProgressed(scan) ? ReadStatus::kReady : ReadStatus::kMoved);
    }
    FinishSlot(scan);
    if (scan.cursor.is_done) return CompleteScan(scan, ReadStatus::kReady);
  }
  continuing_scans_.Push(&scan);
}

bool ScanPath::AdmitPage(PendingScan& scan) {
  if (scan.admitted_bytes >= scan.required_bytes) return true;
  RequestContext& context = *scan.context;
  if (!context.GetBudget().ReserveMemory(scan.required_bytes - scan.admitted_bytes)) return false;
  scan.admitted_bytes = scan.required_bytes;
  scan.page.reserve(scan.admitted_bytes);
  scan.page_end_time = core_.GetLoop().GetTime() + kMaxPageDuration;
  context.ChargeOperation(scan, scan.GetMemoryBytes(), false);
  return true;
}

void ScanPath::AwaitPageMemory(PendingScan& scan) {
  if (HasProgressed(scan)) return CompleteScan(scan, ReadStatus::kReady);
  ReleasePage(scan);
  scan.context->GetBudget().AwaitMemory([this, &scan] {
    if (!scan.context->IsClosed() && !AdmitPage(scan)) return false;
    // Backpressure has no timeout.
    scan.deadline = core_.GetLoop().GetTime() + replication::kHoldTimeout;
    QueueScan(scan);
    return true;
  });
}

void ScanPath::StartStep(PendingScan& scan) {
  if (!AdmitPage(scan)) return AwaitPageMemory(scan);
  scan.step_offset = scan.page.size();
  SendToOwner(scan);
}

void ScanPath::SendToOwner(PendingScan& scan) {
  // Only the validation reveals a pause of this node. The time never rises, so later puts with
  // short lifetimes cannot hold the scan for ever.
  const ExpiryClock clock = core_.GetExpiryClock();
  scan.expired_by_ms =
      std::min(scan.expired_by_ms,
               clock.GetExpiredByMs(scan.slot, scan.ticket.route, scan.time.arrival_time));
  scan.converter = clock.GetConverter(scan.slot);
  ++step_count_;
  scan.is_on_owner = true;
  core_.GetLoop().Send(GetOwnerCore(core_.GetNode(), scan.slot), scan);
}

void ScanPath::FinishStep(PendingScan& scan) {
  --step_count_;
  dispatch_timer_->StartIfInactive(0ns);
  // The slot may have been dropped, and so have looked empty. A corrupt record is being repaired.
  const bool is_valid = ValidateScan(scan) || SLOTKV_PLANTED_BUG("scan_skips_validation");
  if (!is_valid || !scan.step.status.ok()) {
    DiscardStep(scan);
    return SuspendScan(scan);
  }
  if (!scan.expired_puts.empty()) return ScheduleRetry(scan);
  scan.cursor = scan.step.next_cursor;
  scan.entry_count += scan.step.entry_count;
  if (scan.cursor.is_done) FinishSlot(scan);
  const bool is_page_complete = scan.cursor.is_done || scan.step.next_put_bytes > 0 ||
                                scan.entry_count >= scan.request.max_entry_count ||
                                core_.GetLoop().GetTime() >= scan.page_end_time;
  if (is_page_complete && HasProgressed(scan)) return CompleteScan(scan, ReadStatus::kReady);
  scan.required_bytes = std::max(scan.required_bytes, scan.page.size() + scan.step.next_put_bytes);
  continuing_scans_.Push(&scan);
}

bool ScanPath::ValidateScan(const PendingScan& scan) const {
  return core_.GetReadPath().GetAuthority().ValidateRead(scan.ticket, scan.time);
}

void ScanPath::SuspendScan(PendingScan& scan, bool awaits_slot) {
  if (HasProgressed(scan)) return CompleteScan(scan, ReadStatus::kReady);
  ReleasePage(scan);
  if (awaits_slot) {
    return core_.GetReadPath().GetWaiters().AddWaiter(
        {.ticket = scan.ticket,
         .time = scan.time,
         .deadline = scan.deadline,
         .context = scan.context,
         .on_wake = [this, &scan] { QueueScan(scan); }},
        core_.GetLoop().GetTime());
  }
  ScheduleRetry(scan);
}

void ScanPath::ScheduleRetry(PendingScan& scan) {
  held_scans_.Push(&scan);
  retry_timer_->StartIfInactive(kRetryInterval);
}

void ScanPath::CompleteScan(PendingScan& scan, ReadStatus status) {
  scan.status = status;
  StoreFixed(scan.page.data(),
             ScanPageHeader{{GetOrderId(), scan.cursor.next_hash},
                            (scan.cursor.is_done ? ScanPageHeader::kLastPageFlag : 0) |
                                (scan.request.has_restarted ? ScanPageHeader::kRestartFlag : 0)});
  // A small page may wait for others, and must not keep them from being admitted.
  if (scan.page.size() < kMinUndelayedPageBytes) {
    scan.page.shrink_to_fit();
    scan.context->ChargeOperation(scan, scan.GetMemoryBytes(), false);
  }
  scan.context->CompleteOperation(scan);
}

}  // namespace slotkv::frontend
