#include "frontend/resp/resp_session.h"

#include <absl/strings/ascii.h>
#include <fmt/core.h>

#include "base/checksum.h"
#include "frontend/core.h"
#include "frontend/resp/command_prefetch.h"
#include "frontend/resp/conditional_commands.h"
#include "frontend/resp/scan_command.h"
#include "protocol/resp_get.h"
#include "protocol/routing_table.h"

namespace slotkv::frontend {
namespace {

using protocol::KeyStatus;
using protocol::RespWriter;
using ParseResult = protocol::RespRequestParser::Result;

constexpr std::string_view kAuthenticationError = "NOAUTH Authentication required.";
constexpr std::string_view kAmbiguousOrderError =
    "ERR the order of this command and a redirected one is unknown; it was not executed";
// Scratch space above these sizes is freed after use.
constexpr size_t kMaxRetainedReplyBytes = 16 * kKiB;
constexpr size_t kMaxRetainedArgumentCount = 1024;

// Returns the address that follows the encoded values and nulls.
char* StoreValues(char* destination, std::span<const storage::Lookup> lookups,
                  protocol::RespVersion version) {
  for (size_t index = 0; index < lookups.size(); ++index) {
    storage::PrefetchValuesAhead(lookups, index);
    destination = lookups[index].result == storage::Lookup::Result::kAbsent
                      ? StoreBytes(destination, protocol::GetRespNull(version))
                      : protocol::StoreBulkString(destination, lookups[index].value);
  }
  return destination;
}

size_t GetEncodedSizeBound(std::span<const storage::Lookup> lookups) {
  size_t bytes = lookups.size() * protocol::kMaxBulkOverheadBytes;
  for (const storage::Lookup& lookup : lookups) bytes += lookup.value.size();
  return bytes;
}

void SendLookups(io::Stream& stream, std::span<const storage::Lookup> lookups,
                 protocol::RespVersion version) {
  // A large value ends its stage, so only the last one is checked.
  const std::string_view last_value = lookups.back().value;
  const bool is_direct = last_value.size() >= io::Stream::kMinDirectWriteBytes;
  if (is_direct) lookups = lookups.first(lookups.size() - 1);
  char* const begin =
      stream.ReserveOutput(GetEncodedSizeBound(lookups) + protocol::kMaxBulkOverheadBytes);
  char* const end = StoreValues(begin, lookups, version);
  if (!is_direct) return stream.CommitOutput(end - begin);
  stream.CommitOutput(protocol::StoreBulkHeader(end, last_value.size()) - begin);
  stream.WriteDirectly(last_value);
  stream.Write(protocol::kRespLineEnd);
}

// Requires: `status` is a redirect, a refusal or kHeld.
KeyStatus ToKeyStatus(ReadStatus status) {
  return status == ReadStatus::kMoved ? KeyStatus::kMoved : KeyStatus::kUnavailable;
}

bool IsWrite(const Operation& operation) {
  return operation.type == OperationType::kPut || operation.type == OperationType::kDelete;
}

// Identifies a command that the client repeats. Requires: a name and a key.
uint32_t ComputeFingerprint(Arguments arguments) {
  constexpr size_t kMaxHashedValueBytes = 4 * kKiB;
  const uint64_t key_hash = ComputeChecksum(arguments[1]);
  uint64_t hash = key_hash;
  for (const char letter : arguments[0]) hash = 31 * hash + absl::ascii_tolower(letter);
  hash = ComputeChecksum(AsBytes(hash));
  // SETEX has its value last.
  for (const std::string_view value :
       arguments.subspan(2, std::min<size_t>(arguments.size() - 2, 2))) {
    hash = ComputeChecksum(value.substr(0, kMaxHashedValueBytes), hash + value.size());
  }
  return (hash & ~RetryDetector::kKeyMask) | (key_hash & RetryDetector::kKeyMask);
}

// Returns whether a write to the slot of `read` has started after it.
bool HasLaterWrite(const PendingRead& read) {
  for (const Operation* later = read.next_reply; later != nullptr; later = later->next_reply) {
    if (IsWrite(*later) && static_cast<const PendingWrite*>(later)->slot == read.GetSlot()) {
      return true;
    }
  }
  return false;
}

}  // namespace

size_t RespSession::ProcessInput(std::string_view input) {
  protocol::RespCommand& command = core_.GetCommand();
  const ReadStage& stage = core_.GetReadPath().GetStage();
  size_t offset = 0;  // The staged commands begin here.
  size_t prefetch_end = 0;
  connection_.GetClient().has_pipelined |= !operations_.IsEmpty();
  while (offset < input.size() && connection_.IsRunning()) {
    if (barrier_ != nullptr) {
      connection_.SetStall(Stall::kOperation);
      break;
    }
    size_t stage_end = offset;
    ParseResult result = ParseResult::kIncomplete;
    bool is_staged = true;
    while (is_staged && stage_end < input.size() && !stage.IsFull()) {
      const auto get =
          parser_.IsIdle() ? protocol::ParseRespGet(input.substr(stage_end)) : std::nullopt;
      if (get && StageKey(get->key, stage_end + get->size)) {
        stage_end += get->size;
        continue;
      }
      result = parser_.Parse(input.substr(stage_end), command);
      is_staged = result == ParseResult::kComplete && StageGet(command, stage_end + command.size);
      if (is_staged) stage_end += command.size;
    }
    if (stage.size > 0) {
      connection_.GetClient().has_pipelined |= stage.end_offsets[0] < input.size();
      offset = ExecuteStage(offset);
      if (is_staged || offset < stage_end || barrier_ != nullptr) {
        parser_.Reset();
        continue;
      }
    }
    if (result == ParseResult::kIncomplete) break;
    if (result == ParseResult::kComplete) {
      if (const size_t command_end = offset + command.size;
          offset >= prefetch_end && command_end < input.size() && IsSmallMultiGet(command) &&
          connection_.GetClient().is_authenticated) {
        ReadPath& path = core_.GetReadPath();
        const size_t size =
            PrefetchMultiGets(input.substr(offset), command, path.GetStage(), path.GetReader());
        prefetch_end = std::max(offset + size, command_end);
        continue;
      }
      if (!connection_.GetFlowControl().AdmitStep(0)) break;
      is_command_alone_ = command.size == input.size();
      connection_.GetClient().has_pipelined |= !is_command_alone_;
      if (!command.arguments.empty()) ExecuteCommand(command.arguments);
      if (connection_.GetStall() != Stall::kNone) break;
      connection_.AddWork(Connection::kItemWork);
    }
    if (result == ParseResult::kComplete || result == ParseResult::kDiscarded) {
      offset += command.size;
      continue;
    }
    if (result == ParseResult::kRefused && !connection_.GetFlowControl().AdmitStep(0)) {
      parser_.Reset();
      break;
    }
    core_.GetStats().invalid_request_count.Add();
    WriteError(command.error);
    if (result == ParseResult::kMalformed) connection_.CloseAfterReplies();
  }
  if (command.arguments.capacity() > kMaxRetainedArgumentCount) command = protocol::RespCommand();
  return offset;
}

void RespSession::RefuseRequest(Refusal refusal) {
  if (refusal == Refusal::kUnauthenticated) {
    WriteError(kAuthenticationError);
  } else if (refusal == Refusal::kOverloaded) {
    WriteError("TRYAGAIN no memory is available for this request");
  } else if (refusal == Refusal::kTlsRequired) {
    WriteError("ERR this port requires TLS");
  } else if (refusal == Refusal::kTlsDisabled) {
    WriteError("ERR TLS is off on this port");
  } else {
    WriteError("ERR max number of clients reached");
  }
  parser_.Discard();
}

void RespSession::RefuseForMemory(std::string_view input) {
  protocol::RespCommand& command = core_.GetCommand();
  protocol::RespRequestParser(GetKeyLayout).Parse(input, command);
  if (command.arguments.size() > 1) {
    order_.AddFence(protocol::ComputeSlot(command.arguments[1]), {},
                    ComputeFingerprint(command.arguments));
  } else if (input.front() != '*') {
    order_.AddFence(SlotOrder::kAllSlots, {});
  }
  // The client is still sending, so its next command may precede its read of the refusal.
  connection_.GetClient().has_pipelined = true;
  RefuseRequest(Refusal::kOverloaded);
}

void RespSession::OnOperationDone(Operation& operation) {
  if (barrier_ == &operation) barrier_ = nullptr;
  if (IsWrite(operation)) {
    const auto& write = static_cast<PendingWrite&>(operation);
    if (IsInterruption(write.status) &&
        core_.GetLoop().GetTime() >= write.arrival_time + replication::kHoldTimeout) {
      timed_out_arrival_time_ = write.arrival_time;
    }
  } else if (operation.type != OperationType::kControl && operation.type != OperationType::kScan) {
    FinishRead(static_cast<PendingRead&>(operation));
  }
  while (!operations_.IsEmpty() && operations_.GetFirst().is_done) {
    Operation& first = operations_.Pop();
    SendReply(first);
    if (!first.following_replies.empty()) connection_.GetStream().Write(first.following_replies);
    connection_.ReleaseOperation(first);
    order_.RecordAnsweredOperation();
  }
}

void RespSession::FinishRead(PendingRead& read) {
  PendingRead::State& state = read.state;
  if (state.status == ReadStatus::kUnavailable) timed_out_arrival_time_ = state.time.arrival_time;
  if (state.has_met_corruption && (read.next_reply != nullptr || !read.following_replies.empty())) {
    // Its lookup was repeated after later commands had started, so it may be out of order.
    SLOTKV_PROBE("frontend.repeated_read_refused");
    state.status = HasLaterWrite(read) ? ReadStatus::kOvertaken : ReadStatus::kUnavailable;
  }
  if (state.status == ReadStatus::kMoved || state.status == ReadStatus::kUnavailable) {
    order_.AddFence(read.GetSlot(), {ToKeyStatus(state.status), state.route.nodes[0]}, read.tag);
  }
}

void RespSession::DiscardResults() {
  while (!operations_.IsEmpty()) {
    Operation& operation = operations_.Pop();
    if (operation.is_done) connection_.ReleaseOperation(operation);
  }
}

void RespSession::StartRead(OperationType type, SlotId slot, Arguments keys, ReplyFormat format) {
  ReadPath& path = core_.GetReadPath();
  if (order_.HasWrites(slot)) return connection_.SetStall(Stall::kOperation);
  if (!PassFences(slot, /*is_write=*/false) ||
      !connection_.GetFlowControl().AdmitStep(ReadPath::GetReadBytes(keys))) {
    return;
  }
  if (type != OperationType::kExists && path.IsFlashCongested()) {
    return connection_.SetStall(Stall::kFlashQueue);
  }
  core_.GetStats().read_key_count.Add(keys.size());
  PendingRead& read = path.CreateRead(connection_, type, slot, keys);
  read.reply_format = format;
  QueueOperation(read, ComputeFingerprint(core_.GetCommand().arguments));
  if (path.StartRead(read, !HasTimedOut(slot, /*is_write=*/false))) barrier_ = &read;
}

PendingWrite* RespSession::StartWrite(const WriteRequest& request) {
  WritePath& path = core_.GetWritePath();
  if (!PassFences(request.slot, /*is_write=*/true)) return nullptr;
  if (HasTimedOut(request.slot, /*is_write=*/true)) {
    RefuseCommand(request.slot, {}, ComputeFingerprint(core_.GetCommand().arguments));
    return nullptr;
  }
  if (path.IsSlotHeld(request.slot, connection_) &&
      !connection_.GetFlowControl().CanHoldOperation()) {
    connection_.SetStall(Stall::kOperation);
    return nullptr;
  }
  const size_t largest_write_bytes = std::max(GetLargestWriteBytes(), request.mutation_bytes);
  PendingWrite* const write = path.StartWrite(connection_, request);
  if (write != nullptr) {
    QueueOperation(*write, ComputeFingerprint(core_.GetCommand().arguments));
    largest_write_bytes_ = largest_write_bytes;
  }
  return write;
}

bool RespSession::AdmitSerialCommand() {
  if (!operations_.IsEmpty()) connection_.SetStall(Stall::kOperation);
  return operations_.IsEmpty();
}

void RespSession::StartControlOperation(ControlFunction function, bool is_administrative) {
  if (!AdmitSerialCommand()) return;
  ControlOperation* const acquired = core_.AcquireControlOperation(connection_, is_administrative);
  if (acquired == nullptr) return;
  ControlOperation& operation = *acquired;
  AddBarrier(operation);
  core_.GetLoop().Post(kControlLoop, [&core = core_, &operation, function = std::move(function),
                                      version = connection_.GetClient().resp_version]() mutable {
    function(RespWriter(operation.reply, version), [&core, &operation] {
      core.GetNode().context.control_loop.Post(core.GetLoop().GetIndex(), [&operation] {
        operation.connection->CompleteOperation(operation);
      });
    });
  });
}

void RespSession::AddBarrier(Operation& operation) {
  QueueOperation(operation, /*fingerprint=*/0);
  barrier_ = &operation;
}

void RespSession::WriteReply(std::string_view reply) {
  if (operations_.IsEmpty()) return connection_.GetStream().Write(reply);
  operations_.GetLast().following_replies.append(reply);
  connection_.GetFlowControl().ChargeQueuedReplies(reply.size());
}

inline bool RespSession::StageGet(const protocol::RespCommand& command, size_t end_offset) {
  const Arguments arguments = command.arguments;
  // A staged key must lie in the input, which outlives the parsing of later commands.
  return arguments.size() == 2 && MatchesKeyword(arguments.front(), "get") &&
         command.inline_storage.empty() && StageKey(arguments[1], end_offset);
}

inline bool RespSession::StageKey(std::string_view key, size_t end_offset) {
  const ClientState& client = connection_.GetClient();
  if (!client.is_authenticated || client.is_in_transaction) return false;
  ReadStage& stage = core_.GetReadPath().GetStage();
  stage.AddKey(key, end_offset);
  const SlotId slot = stage.lookups[stage.size - 1].slot;
  if (!order_.HasWrites(slot) && !order_.IsFenced(slot)) return true;
  --stage.size;
  return false;
}

size_t RespSession::ExecuteStage(size_t begin_offset) {
  ReadPath& path = core_.GetReadPath();
  ReadStage& stage = path.GetStage();
  // Replies are ordered, so the keys that follow a bulk read gain nothing by overtaking it.
  stage.is_bulk = stage.IsFull() ||
                  (!operations_.IsEmpty() && operations_.GetLast().type == OperationType::kGet &&
                   static_cast<PendingRead&>(operations_.GetLast()).IsBulk());
  const storage::Reader::Scope scope(path.GetReader());
  size_t count = path.ResolveStage(connection_);
  size_t index = 0;
  while (index < count && barrier_ == nullptr) {
    const ReadStatus status = stage.statuses[index];
    if (status == ReadStatus::kReady) {
      index = WriteStagedValues(index, count);
      continue;
    }
    const uint32_t fingerprint =
        ComputeFingerprint(std::array<std::string_view, 2>{"get", stage.lookups[index].key});
    const SlotId slot = stage.lookups[index].slot;
    if (IsDeferred(status) &&
        (status == ReadStatus::kOnFlash || !HasTimedOut(slot, /*is_write=*/false))) {
      QueueOperation(path.DeferKey(connection_, index), fingerprint);
      if (status != ReadStatus::kOnFlash) barrier_ = &operations_.GetLast();
    } else if (status == ReadStatus::kTooLarge) {
      WriteError(FormatReadError(status, slot, kNoNode));
    } else {
      RefuseCommand(slot, {ToKeyStatus(status), stage.tickets[index].route.nodes[0]}, fingerprint);
      // The stage ends before a key that the fence applies to.
      for (size_t later = index + 1; later < count; ++later) {
        if (stage.lookups[later].slot == slot && stage.statuses[later] != status) count = later;
      }
    }
    ++index;
  }
  if (barrier_ != nullptr) path.RequestExpiries(index - 1, count);
  core_.GetStats().command_count.Add(index);
  core_.GetStats().read_key_count.Add(index);
  stage.size = 0;
  return index == 0 ? begin_offset : stage.end_offsets[index - 1];
}

size_t RespSession::WriteStagedValues(size_t begin, size_t count) {
  const ReadStage& stage = core_.GetReadPath().GetStage();
  size_t end = begin;
  while (end < count && stage.statuses[end] == ReadStatus::kReady) ++end;
  const auto lookups = std::span(stage.lookups).subspan(begin, end - begin);
  const protocol::RespVersion version = connection_.GetClient().resp_version;
  if (operations_.IsEmpty()) {
    SendLookups(connection_.GetStream(), lookups, version);
    return end;
  }
  std::string& replies = operations_.GetLast().following_replies;
  const size_t old_size = replies.size();
  replies.resize(old_size + GetEncodedSizeBound(lookups));
  replies.resize(StoreValues(replies.data() + old_size, lookups, version) - replies.data());
  connection_.GetFlowControl().ChargeQueuedReplies(replies.size() - old_size);
  return end;
}

void RespSession::ExecuteCommand(Arguments arguments) {
  // A web page can make a browser send an HTTP request here, with commands in its body.
  if (MatchesKeyword(arguments.front(), "post") || MatchesKeyword(arguments.front(), "host:")) {
    return connection_.CloseAfterReplies();
  }
  CommandCall call{*this, arguments, BeginReply()};
  const CommandSpec* const spec = ResolveCommand(arguments, call.reply);
  if (spec == nullptr) {
    core_.GetStats().invalid_request_count.Add();
  } else if (!connection_.GetClient().is_authenticated &&
             spec->access != CommandSpec::Access::kBeforeAuthentication) {
    call.reply.AddError(kAuthenticationError);
  } else if (!core_.GetAccessControl().CheckRole(connection_.GetClient(),
                                                 spec->GetRequiredRole())) {
    call.reply.AddError(fmt::format(
        "NOPERM User {} has no permissions to run the '{}' command; it needs the {} password",
        GetUserName(connection_.GetClient().role), spec->name,
        GetUserName(spec->GetRequiredRole())));
  } else if (connection_.GetClient().is_in_transaction && !IsAllowedInTransaction(*spec)) {
    call.reply.AddError(fmt::format(
        "ERR transactions are not supported, so '{}' was not executed; send it without MULTI",
        spec->name));
  } else if (spec->keys.first > 0 ||
             connection_.GetFlowControl().AdmitStep(core_.GetCommand().size)) {
    spec->handler(call);
  }
  if (connection_.GetStall() == Stall::kNone) core_.GetStats().command_count.Add();
  FinishReply();
}

bool RespSession::HasTimedOut(SlotId slot, bool is_write) const {
  if (!timed_out_arrival_time_ || connection_.GetMinArrivalTime() > *timed_out_arrival_time_) {
    return false;
  }
  const replication::ReadGate& gate = core_.GetNode().context.read_gate;
  const replication::SlotRoute route = gate.GetRoute(slot);
  if (route.kind == replication::SlotRoute::Kind::kRedirect) return false;
  if (is_write ? route.HoldsWrites() : route.kind == replication::SlotRoute::Kind::kHold)
    return true;
  const Instant now = core_.GetLoop().GetTime();
  return !gate.Validate(slot, route, replication::ReadTime::FromNodeClock(now)) ||
         gate.GetAppendTimes().GetOldestAppendTime(slot) <= now - replication::kHoldTimeout;
}

bool RespSession::PassFences(SlotId slot, bool is_write) {
  if (!order_.IsFenced(slot)) return true;
  const SlotOrder::Command command{ComputeFingerprint(core_.GetCommand().arguments),
                                   is_command_alone_,
                                   !is_write && connection_.GetClient().is_read_only};
  const std::optional<SlotRefusal> refusal = order_.CheckFences(slot, &command);
  if (!refusal.has_value()) return true;
  if (refusal->is_ambiguous) {
    SLOTKV_PROBE("frontend.ambiguous_command_failed");
    WriteError(kAmbiguousOrderError);
  } else if (refusal->status == KeyStatus::kMoved && !refusal->is_repeated) {
    // Only a refusal that the command would also get without the fence extends it.
    RefuseCommand(slot, *refusal, command.fingerprint);
  } else {
    WriteError(FormatSlotError(refusal->status, slot, refusal->leader));
  }
  return false;
}

void RespSession::RefuseCommand(SlotId slot, SlotRefusal refusal, uint32_t fingerprint) {
  order_.AddFence(slot, refusal, fingerprint);
  WriteError(FormatSlotError(refusal.status, slot, refusal.leader));
}

void RespSession::QueueOperation(Operation& operation, uint32_t fingerprint) {
  operation.tag = fingerprint;
  operations_.Push(operation);
  order_.RecordQueuedOperation();
}

RespWriter RespSession::BeginReply() {
  return {core_.GetReplyBuffer(), connection_.GetClient().resp_version};
}

void RespSession::FinishReply() {
  std::string& reply = core_.GetReplyBuffer();
  if (reply.empty()) return;
  connection_.AddWork(reply.size());
  WriteReply(reply);
  reply.clear();
  if (reply.capacity() > kMaxRetainedReplyBytes) reply.shrink_to_fit();
}

void RespSession::WriteError(std::string_view message) {
  BeginReply().AddError(message);
  FinishReply();
}

void RespSession::SendReply(const Operation& operation) {
  io::Stream& stream = connection_.GetStream();
  if (operation.type == OperationType::kControl) {
    return stream.Write(static_cast<const ControlOperation&>(operation).reply);
  }
  std::string reply;  // Only an error or a scan is long enough to allocate.
  const protocol::RespVersion version = connection_.GetClient().resp_version;
  RespWriter writer(reply, version);
  std::span<const storage::Lookup> lookups;
  if (IsWrite(operation)) {
    const auto& write = static_cast<const PendingWrite&>(operation);
    if (write.status != KeyStatus::kOk && write.status != KeyStatus::kConditionFailed) {
      writer.AddError(FormatSlotError(write.status, write.slot, write.leader));
    } else if (write.conditional != nullptr && write.conditional->has_previous_value) {
      const storage::Lookup previous{.result = storage::Lookup::Result::kCached,
                                     .value = write.conditional->previous_value};
      SendLookups(stream, {&previous, 1}, version);
    } else {
      AddWriteReply(write, writer);
    }
  } else if (operation.type == OperationType::kScan) {
    const auto& scan = static_cast<const PendingScan&>(operation);
    if (scan.status == ReadStatus::kUnavailable) {
      writer.AddError(FormatReadError(scan.status, scan.slot, kNoNode));
    } else {
      AddScanReply(scan, writer);
    }
  } else if (const auto& read = static_cast<const PendingRead&>(operation);
             read.state.status != ReadStatus::kReady) {
    writer.AddError(FormatReadError(read.state.status, read.GetSlot(), read.state.route.nodes[0]));
  } else if (read.reply_format != ReplyFormat::kDefault) {
    writer.AddInteger(GetExpiryReply(read));
  } else if (read.type == OperationType::kExists) {
    writer.AddInteger(read.lookups.size() - std::ranges::count(read.lookups,
                                                               storage::Lookup::Result::kAbsent,
                                                               &storage::Lookup::result));
  } else {
    lookups = {read.lookups.data(), read.lookups.size()};
    if (read.type == OperationType::kMultiGet) writer.BeginArray(lookups.size());
  }
  if (!reply.empty()) stream.Write(reply);
  if (!lookups.empty()) SendLookups(stream, lookups, version);
}

std::string RespSession::FormatReadError(ReadStatus status, SlotId slot, NodeId leader) {
  if (status == ReadStatus::kTooLarge) {
    return fmt::format("ERR the values of this MGET exceed the limit of {} bytes",
                       protocol::kMaxMultiGetBytes);
  }
  if (status == ReadStatus::kOvertaken) {
    return "ERR the value was unreadable, and a later write of this connection has started";
  }
  return FormatSlotError(ToKeyStatus(status), slot, leader);
}

std::string RespSession::FormatSlotError(KeyStatus status, SlotId slot, NodeId leader) {
  const protocol::SlotMap& map = core_.GetMap();
  if (status == KeyStatus::kMoved && map.FindNode(leader) != nullptr) {
    core_.GetStats().redirect_count.Add();
    const Address address = GetClientAddress(*map.FindNode(leader));
    return fmt::format("MOVED {} {}:{}", slot, address.host, address.port);
  }
  switch (status) {
    case KeyStatus::kUnknownOutcome:
      return "UNKNOWNOUTCOME the write was interrupted and may or may not take effect";
    case KeyStatus::kDiskFull:
      return "DISKFULL the data has reached the node's disk limit; nothing was written";
    case KeyStatus::kIndexFull:
      return "OOM the index has reached the node's memory limit; nothing was written";
    default:
      core_.GetStats().unavailable_count.Add();
      if (core_.IsIsolated()) return std::string(kIsolationError);
      return protocol::GetRoutedLeader(map, map.GetAssignment(slot)) == kNoNode
                 ? "CLUSTERDOWN Hash slot not served"
                 : fmt::format("TRYAGAIN slot {} is temporarily unavailable", slot);
  }
}

}  // namespace slotkv::frontend
