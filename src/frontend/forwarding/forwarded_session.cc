#include "frontend/forwarding/forwarded_session.h"

#include "base/instrumentation.h"
#include "frontend/core.h"
#include "frontend/forwarding/key_count.h"
#include "frontend/forwarding/primary_search.h"
#include "frontend/resp/read_replies.h"
#include "frontend/resp/scan_command.h"

namespace slotkv::frontend {
namespace {

// What the estimate of a value may include beside its key.
constexpr size_t kMaxRecordOverheadBytes = 64;

}  // namespace

using protocol::KeyStatus;
using replication::SlotRoute;

ForwardedSession::ForwardedSession(Connection& connection)
    : connection_(connection),
      core_(connection.GetCore()),
      start_timer_(
          core_.GetLoop().CreateTimer(io::WorkClass::kRead, [this] { StartUnblockedReads(); })) {}

size_t ForwardedSession::ProcessInput(std::string_view input) {
  const Instant now = connection_.GetSliceTime();
  std::string_view remainder = input;
  while (remainder.size() >= sizeof(header_) && connection_.IsRunning()) {
    header_ = LoadFixed<ForwardedHeader>(remainder.data());
    const bool is_valid = IsValidHeader(header_);
    if (is_valid &&
        (remainder.size() < GetRequestSizeBound() || !connection_.GetFlowControl().AdmitStep(0))) {
      break;
    }
    if (!is_valid || !ExecuteRequest(remainder.substr(sizeof(header_), header_.body_size), now)) {
      core_.GetStats().invalid_request_count.Add();
      connection_.CloseAfterReplies();
    }
    if (!connection_.IsRunning()) break;
    connection_.AddWork(Connection::kItemWork);
    remainder.remove_prefix(GetRequestSizeBound());
  }
  core_.ShrinkCommand();
  return input.size() - remainder.size();
}

bool ForwardedSession::ExecuteRequest(std::string_view body, Instant now) {
  last_authorized_table_id_ = protocol::kMaxTableId;
  if ((header_.flags & ForwardedHeader::kTableIdFlag) != 0) {
    if (body.size() < sizeof(protocol::TableId)) return false;
    last_authorized_table_id_ = LoadFixed<protocol::TableId>(body.data());
    body.remove_prefix(sizeof(protocol::TableId));
  }
  std::optional<ForwardedWrite> write;
  std::vector<std::string_view>& keys = core_.GetCommand().arguments;
  if (IsWrite(header_.type)) write = DecodeWrite(header_, body);
  if (IsWrite(header_.type) ? !write : !DecodeKeys(header_, body, keys)) return false;
  if ((header_.flags & ForwardedHeader::kContinuesRunFlag) == 0) {
    first_run_tag_ = header_.tag;
    is_run_interrupted_ = false;
    last_waiting_read_ = nullptr;
  }
  const Instant deadline = connection_.GetClient().deadline_estimator.EstimateDeadline(
      header_.timing, connection_.GetArrivalTime());
  std::optional<SlotRefusal> refusal = CheckSlot();
  // The requests of a node whose clock has stopped seem expired at first. It retries the others,
  // but a refused search would change the primary of its client, or leave it without one.
  const bool has_expired = now >= deadline && header_.type != OperationType::kPrimarySearch;
  if (has_expired || (is_run_interrupted_ && !SLOTKV_PLANTED_BUG("continue_refused_run"))) {
    refusal = refusal.value_or(SlotRefusal{});
  }
  if (refusal) {
    is_run_interrupted_ = true;
    SendHeader({.tag = header_.tag, .status = refusal->status, .leader = refusal->leader});
  } else if (write) {
    StartWrite(*write, deadline);
  } else if (IsKeyRead(header_.type)) {
    StartRead(keys, deadline);
  } else {
    return StartQuery(keys);
  }
  return true;
}

std::optional<SlotRefusal> ForwardedSession::CheckSlot() {
  if (header_.type == OperationType::kPrimarySearch) {
    return core_.GetNode().is_port_closed ? std::optional(SlotRefusal{}) : std::nullopt;
  }
  const SlotId slot = header_.slot;
  const SlotRoute route = core_.GetNode().context.read_gate.GetRoute(slot);
  if (route.kind == SlotRoute::Kind::kRedirect) {
    return SlotRefusal{KeyStatus::kMoved, route.nodes[0]};
  }
  const bool is_write = IsWrite(header_.type);
  if (!core_.HasLease(slot, connection_.GetArrivalTime()) ||
      (is_write && (route.HoldsWrites() || core_.GetWritePath().IsStopped()))) {
    return SlotRefusal{};
  }
  return is_write ? connection_.GetSlotOrder().CheckFence(slot) : std::nullopt;
}

void ForwardedSession::StartWrite(const ForwardedWrite& forwarded, Instant deadline) {
  const replication::WriteOperation& source = forwarded.operation;
  WriteRequest request{.type = header_.type,
                       .slot = header_.slot,
                       .mutation_bytes = source.mutations.size(),
                       .rule = forwarded.has_rule ? &forwarded.rule : nullptr};
  ByteReader reader(source.mutations);
  const std::string_view key = protocol::ReadMutation(reader).key;
  const size_t record_bytes = EstimateValue(core_, key, /*min_value_bytes=*/0, request);
  // A refusal by the replicator would cancel the later writes of all clients to this slot.
  if (forwarded.has_rule && NeedsValueReservation(forwarded.rule) &&
      record_bytes > header_.max_reply_bytes + key.size() + kMaxRecordOverheadBytes &&
      header_.max_reply_bytes < protocol::kMaxValueBytes) {
    is_run_interrupted_ = true;
    return SendHeader({.tag = header_.tag, .required_bytes = static_cast<uint32_t>(record_bytes)});
  }
  request.reply_bytes = forwarded.has_rule && forwarded.rule.returns_value
                            ? std::min<size_t>(header_.max_reply_bytes, protocol::kMaxValueBytes)
                            : 0;
  PendingWrite* const write = core_.GetWritePath().StartWrite(connection_, request);
  if (write == nullptr) return;
  AddOperation(*write);
  // The link's backlog would let one slot that cannot commit stall it. The core's window remains.
  if (write->charged_bytes <= core_.GetLimits().small_bytes) {
    connection_.ChargeOperation(*write, write->charged_bytes, /*is_held=*/true);
  }
  write->mutations = {write->buffer.get(), StoreBytes(write->buffer.get(), source.mutations)};
  write->request = source.request;
  write->SetOrigin(forwarded.origin);
  write->resp_position = source.resp_position;
  write->is_retry = source.is_retry;
  write->last_authorized_table_id = last_authorized_table_id_;
  write->has_successor = source.has_successor;
  write->time_to_live_ms = source.time_to_live_ms;
  write->unix_expiry_time_ms = source.unix_expiry_time_ms;
  write->client_deadline = deadline;
  if (forwarded.has_rule) write->rule->max_value_bytes = request.reply_bytes;
}

void ForwardedSession::StartRead(std::span<const std::string_view> keys, Instant deadline) {
  ReadPath& path = core_.GetReadPath();
  FlowControl& flow = connection_.GetFlowControl();
  if (!flow.CanHoldOperation()) return connection_.SetStall(Stall::kOperation);
  if (!flow.AdmitStep(ReadPath::GetReadBytes(keys))) return;
  if (header_.type != OperationType::kExists && path.IsFlashCongested()) {
    return connection_.SetStall(Stall::kFlashQueue);
  }
  core_.GetStats().read_key_count.Add(keys.size());
  PendingRead& read = path.CreateRead(connection_, header_.type, header_.slot, keys);
  AddOperation(read);
  read.state.client_deadline = deadline;
  read.state.last_authorized_table_id = last_authorized_table_id_;
  read.state.max_value_bytes =
      header_.max_reply_bytes -
      std::min<size_t>(header_.max_reply_bytes, GetReplyOverheadBytes(keys.size()));
  PendingRead* const predecessor = std::exchange(last_waiting_read_, &read);
  if (predecessor == nullptr || SLOTKV_PLANTED_BUG("forwarded_read_overtakes_held_read")) {
    return StartReads(read);
  }
  SLOTKV_PROBE("frontend.forwarded_read_queued");
  predecessor->next_reply = &read;
  queued_reads_.emplace(read.tag, &read);
}

void ForwardedSession::StartReads(PendingRead& first) {
  for (PendingRead* read = &first; read != nullptr;) {
    queued_reads_.erase(read->tag);
    auto* const successor = static_cast<PendingRead*>(std::exchange(read->next_reply, nullptr));
    if (core_.GetReadPath().StartRead(*read, /*may_hold=*/true)) {
      read->next_reply = successor;
      return;
    }
    if (last_waiting_read_ == read) last_waiting_read_ = nullptr;
    read = successor;
  }
}

void ForwardedSession::StartUnblockedReads() {
  for (PendingRead* const read : std::exchange(unblocked_reads_, {})) StartReads(*read);
}

bool ForwardedSession::StartQuery(std::span<const std::string_view> arguments) {
  const std::string_view state = arguments.front();
  if (header_.type == OperationType::kPrimarySearch) {
    if (state.size() != sizeof(PrimarySearch)) return false;
    StartPinQuery(LoadFixed<PrimarySearch>(state.data()).source_id);
  } else if (header_.type == OperationType::kKeyCount) {
    if (state.size() != sizeof(KeyCount)) return false;
    auto count = LoadFixed<KeyCount>(state.data());
    CountServedSlots(core_, connection_.GetArrivalTime(), count);
    connection_.AddWork(FlowControl::kSliceWork);
    SendBody(header_.tag, header_.max_reply_bytes, AsBytes(count));
  } else {
    absl::StatusOr<ScanRequest> request = DecodeClusterScan(core_, arguments);
    if (!request.ok()) return false;
    PendingScan* const scan = core_.GetScanPath().StartScan(connection_, *std::move(request));
    if (scan != nullptr) AddOperation(*scan);
  }
  return true;
}

void ForwardedSession::StartPinQuery(uint64_t source_id) {
  ControlOperation* const operation =
      core_.AcquireControlOperation(connection_, /*is_administrative=*/false);
  if (operation == nullptr) return;
  AddOperation(*operation);
  core_.GetLoop().Post(kControlLoop, [&core = core_, operation, source_id] {
    operation->reply.assign(core.GetNode().primary_pins.IsPinned(source_id) ? 1 : 0, '\1');
    core.GetNode().context.control_loop.Post(core.GetLoop().GetIndex(), [operation] {
      operation->context->CompleteOperation(*operation);
    });
  });
}

void ForwardedSession::AddOperation(Operation& operation) const {
  operation.tag = header_.tag;
  operation.reply_format = header_.reply_format;
  operation.forwarding.reserved_bytes = header_.max_reply_bytes;
  operation.forwarding.is_resp3 = (header_.flags & ForwardedHeader::kResp3Flag) != 0;
}

void ForwardedSession::OnOperationDone(Operation& operation) {
  if (IsWrite(operation.type)) {
    SendWriteReply(static_cast<PendingWrite&>(operation));
  } else if (operation.type == OperationType::kControl) {
    SendBody(operation.tag, operation.forwarding.reserved_bytes,
             static_cast<ControlOperation&>(operation).reply);
  } else {
    SendReadReply(operation);
  }
  if (&operation == last_waiting_read_) last_waiting_read_ = nullptr;
  if (operation.next_reply != nullptr) {
    unblocked_reads_.push_back(static_cast<PendingRead*>(operation.next_reply));
    start_timer_->StartIfInactive(Duration::zero());
  }
  connection_.ReleaseOperation(operation);
}

void ForwardedSession::DiscardResults() {
  unblocked_reads_.clear();
  for (const auto& [tag, read] : std::exchange(queued_reads_, {})) {
    connection_.ReleaseOperation(*read);
  }
}

void ForwardedSession::SendWriteReply(const PendingWrite& write) {
  is_run_interrupted_ |=
      InterruptsChain(write) && static_cast<int32_t>(write.tag - first_run_tag_) >= 0;
  ForwardedReply reply{.tag = write.tag, .status = write.status, .leader = write.leader};
  reply.flags = write.is_duplicate ? ForwardedReply::kDuplicateFlag : 0;
  reply.result =
      write.status == KeyStatus::kOk ? write.deleted_key_count : write.accepted_timestamp_ms;
  std::string_view value;
  if (write.conditional != nullptr && write.status == KeyStatus::kUnavailable) {
    reply.required_bytes = write.rule->refused_value_bytes;
  } else if (write.conditional != nullptr && write.rule->has_previous_value) {
    value = write.rule->previous_value;
    reply.flags |= ForwardedReply::kPreviousValueFlag;
    reply.body_size = value.size();
  }
  SendHeader(reply);
  if (!value.empty()) connection_.GetStream().Write(value);
}

void ForwardedSession::SendReadReply(const Operation& operation) {
  std::string prefix;
  protocol::RespWriter writer(prefix, operation.forwarding.is_resp3
                                          ? protocol::RespVersion::kResp3
                                          : protocol::RespVersion::kResp2);
  const size_t max_bytes = operation.forwarding.reserved_bytes;
  ForwardedReply refusal{.tag = operation.tag};
  if (operation.type == OperationType::kScan) {
    const auto& scan = static_cast<const PendingScan&>(operation);
    if (scan.status != ReadStatus::kReady) return SendHeader(refusal);
    AddScanReply(scan, writer);
    return SendBody(operation.tag, max_bytes, prefix);
  }
  const auto& read = static_cast<const PendingRead&>(operation);
  const ReadStatus status = read.state.status;
  // After corruption, the lookup was repeated, possibly after those of the read's successors.
  if ((status == ReadStatus::kReady || status == ReadStatus::kTooLarge) &&
      !read.state.has_met_corruption) {
    const std::span<const storage::Lookup> lookups = BeginReadReply(read, writer);
    const size_t size = prefix.size() + GetEncodedSize(lookups, writer.GetVersion());
    if (!BeginBody(operation.tag, max_bytes, size)) return;
    if (!prefix.empty()) connection_.GetStream().Write(prefix);
    if (!lookups.empty()) SendLookups(connection_.GetStream(), lookups, writer.GetVersion());
    return;
  }
  if (status == ReadStatus::kMoved) {
    refusal.status = KeyStatus::kMoved;
    refusal.leader = read.state.route.nodes[0];
  } else if (read.state.required_bytes > read.state.max_value_bytes) {
    refusal.required_bytes = read.state.required_bytes + GetReplyOverheadBytes(read.lookups.size());
  }
  SendHeader(refusal);
}

bool ForwardedSession::BeginBody(uint32_t tag, size_t max_bytes, size_t size) {
  ForwardedReply reply{.tag = tag};
  if (size <= max_bytes) {
    reply.status = KeyStatus::kOk;
    reply.body_size = size;
    reply.result = core_.GetCatalogMapVersion();
  } else {
    reply.required_bytes = size;
  }
  SendHeader(reply);
  return size <= max_bytes;
}

void ForwardedSession::SendBody(uint32_t tag, size_t max_bytes, std::string_view body) {
  if (BeginBody(tag, max_bytes, body.size()) && !body.empty()) connection_.GetStream().Write(body);
}

}  // namespace slotkv::frontend
