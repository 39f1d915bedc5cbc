#include "frontend/stream/stream_path.h"

#include "base/checksum.h"
#include "base/instrumentation.h"
#include "frontend/core.h"
#include "io/loop/scheduler.h"

namespace slotkv::frontend {
namespace {

using protocol::StreamItemType;

// A partition starts its background reads in order, so more would delay those of a catch-up.
constexpr size_t kMaxRunningCount = 8;

size_t GetMaxResultBytes(const protocol::StreamItem& item) {
  if (item.ControlsCut()) return sizeof(uint64_t);
  return item.ReadsPositions() ? item.GetQueryCount() * sizeof(protocol::SlotPosition)
                               : sizeof(protocol::StreamPageHeader) + item.header.max_page_bytes;
}

}  // namespace

StreamPath::StreamPath(Core& core)
    : core_(core),
      timer_(core.GetLoop().CreateTimer(io::WorkClass::kMaintenance, [this] { RunQueuedWork(); })) {
}

StreamOperation* StreamPath::StartItem(RequestContext& context, std::string_view request,
                                       const replication::ReadTime& time) {
  ByteReader reader(request);
  const size_t result_bytes = GetMaxResultBytes(protocol::ReadStreamItem(reader));
  if (!context.GetBudget().AdmitStep(sizeof(StreamOperation) + request.size() + result_bytes)) {
    return nullptr;
  }
  // The pool reuses no operation, so all members have their initial values.
  StreamOperation& operation = pool_.Acquire(OperationType::kStream, context);
  operation.request = request;
  reader = ByteReader(operation.request);
  operation.item = protocol::ReadStreamItem(reader);
  operation.result.reserve(result_bytes);
  operation.origin = &core_;
  operation.time = time;
  operation.deadline = core_.GetLoop().GetTime() + replication::kHoldTimeout;
  context.AddOperation();
  context.AddWork(4 * RequestContext::kItemWork);
  context.ChargeOperation(operation, operation.GetMemoryBytes(), /*is_held=*/false);
  if (operation.item.ControlsCut()) {
    // Writes wait for this round trip, so it bypasses the queue.
    AppendFixed(operation.result, ControlCut(operation.item.header, context.GetClient()));
    ++running_count_;
    core_.GetLoop().Send(core_.GetLoop().GetIndex(), operation);
  } else {
    QueueOperation(operation);
  }
  return &operation;
}

void StreamPath::FinishOperation(StreamOperation& operation) {
  --running_count_;
  if (!waiting_operations_.IsEmpty()) timer_->StartIfInactive({});
  CompleteOperation(operation, ReadStatus::kReady);
}

void StreamPath::RunInBackground(Callback<void()> step) {
  background_steps_.Push(std::move(step));
  timer_->StartIfInactive({});
}

uint64_t StreamPath::ControlCut(const protocol::StreamItemHeader& header,
                                const ClientState& client) {
  replication::CutGate& gate = core_.GetNode().context.read_gate.GetCutGate();
  const Instant now = core_.GetLoop().GetTime();
  if (header.type == StreamItemType::kHoldWrites) {
    const replication::CutClaim claim{ComputeChecksum(client.identity.GetName()), client.source_id,
                                      header.argument};
    const uint64_t token = core_.GetLoop().GetRandom() | 1;
    return gate.HoldWrites(now, core_.GetLoop().GetUnixTimeMs(), claim, token) ? token : 0;
  }
  const replication::CutGate::Serial serial = gate.FindSerial(header.argument);
  if (header.type == StreamItemType::kReleaseWrites) {
    return gate.ReleaseWrites(serial, now) ? header.argument : 0;
  }
  gate.EndCut(serial, now);
  return 0;
}

void StreamPath::QueueOperation(StreamOperation& operation) {
  waiting_operations_.Push(&operation);
  timer_->StartIfInactive({});
}

void StreamPath::RunQueuedWork() {
  do {
    if (!background_steps_.IsEmpty()) {
      background_steps_.Pop()();
    } else if (!waiting_operations_.IsEmpty() && running_count_ < kMaxRunningCount) {
      DispatchOperation(*waiting_operations_.Pop());
    } else {
      return;
    }
  } while (!core_.GetLoop().GetScheduler().ShouldYield());
  timer_->StartIfInactive({});
}

void StreamPath::DispatchOperation(StreamOperation& operation) {
  const Instant now = core_.GetLoop().GetTime();
  if (operation.context->IsClosed() || now >= operation.deadline) {
    return CompleteOperation(operation, ReadStatus::kUnavailable);
  }
  const protocol::StreamItem& item = operation.item;
  if (item.ReadsPositions()) {
    operation.unanswered_queries = UINT64_MAX >> (64 - item.GetQueryCount());
    if (item.header.type == StreamItemType::kLeaderPositions && !SelectLedSlots(operation, now)) {
      return;
    }
  } else {
    operation.result.resize(sizeof(protocol::StreamPageHeader));
    operation.log_cursor = {item.header.argument};
  }
  ++running_count_;
  SendToOwner(operation, core_);
}

// A committed position only rises, so a read that is valid now stays so on the owner core.
bool StreamPath::SelectLedSlots(StreamOperation& operation, Instant now) {
  ReadPath& read_path = core_.GetReadPath();
  read_path.GetWaiters().GetConfirmations().MonitorAppendTimes(operation.time);
  for (size_t index = 0; index < operation.item.GetQueryCount(); ++index) {
    const replication::ReadTicket ticket =
        read_path.GetAuthority().BeginRead(operation.item.GetQuery(index).slot, operation.time);
    if (read_path.GetAuthority().ValidateRead(ticket, operation.time) ||
        (ticket.AllowsLookup() && SLOTKV_PLANTED_BUG("position_skips_validation"))) {
      continue;
    }
    operation.unanswered_queries.reset(index);
    if (index > 0) continue;
    if (ticket.route.IsLedElsewhere()) {
      operation.leader = ticket.route.nodes.front();
      CompleteOperation(operation, ReadStatus::kMoved);
    } else if (!operation.is_held && !operation.context->GetBudget().CanHoldOperation()) {
      CompleteOperation(operation, ReadStatus::kUnavailable);
    } else {
      operation.context->ChargeOperation(operation, operation.GetMemoryBytes(), /*is_held=*/true);
      read_path.GetWaiters().AddWaiter(
          {.ticket = ticket,
           .time = operation.time,
           .deadline = operation.deadline,
           .context = operation.context,
           .on_wake = [this, &operation] { QueueOperation(operation); }},
          now);
    }
    return false;
  }
  return true;
}

void StreamPath::CompleteOperation(StreamOperation& operation, ReadStatus status) {
  operation.status = status;
  // A small result waits for others, as a held one so that they can be admitted.
  const bool is_held = operation.result.size() < kMinUndelayedPageBytes &&
                       operation.context->GetBudget().CanHoldOperation();
  if (is_held) operation.result.shrink_to_fit();
  operation.context->ChargeOperation(operation, operation.GetMemoryBytes(), is_held);
  operation.context->CompleteOperation(operation);
}

}  // namespace slotkv::frontend
