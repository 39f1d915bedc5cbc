#include "frontend/resp/resp_session.h"

#include <absl/strings/ascii.h>
#include <fmt/core.h>

#include <cstring>

#include "base/instrumentation.h"
#include "frontend/auth/authorizer.h"
#include "frontend/core.h"
#include "frontend/forwarding/key_count.h"
#include "frontend/resp/command_prefetch.h"
#include "frontend/resp/commands.h"
#include "frontend/resp/conditional_commands.h"
#include "frontend/resp/read_replies.h"
#include "frontend/resp/scan_command.h"
#include "protocol/catalog/table_view.h"
#include "protocol/resp_get.h"
#include "protocol/routing_table.h"

namespace slotkv::frontend {
namespace {

using protocol::KeyStatus;
using protocol::RespWriter;
using ParseResult = protocol::RespRequestParser::Result;

constexpr std::string_view kAuthenticationError = "NOAUTH Authentication required.";
// Scratch space above this size is freed after use.
constexpr size_t kMaxRetainedReplyBytes = 16 * kKiB;

// Requires: `status` is a redirect, a refusal or kHeld.
KeyStatus ToKeyStatus(ReadStatus status) {
  return status == ReadStatus::kMoved ? KeyStatus::kMoved : KeyStatus::kUnavailable;
}

bool IsIoredisRefresher(const ClientState& client) {
  return client.name.starts_with("ioredis-cluster(refresher)");
}

// In every mode, ioredis sends READONLY to a replica from which it loads the map.
bool ReadsFromReplicas(const ClientState& client) {
  return client.allows_follower_reads && !IsIoredisRefresher(client);
}

// Unlike earlier versions, ioredis 6.2 reloads its map when it has no primary.
bool IsIoredisBefore62(const ClientState& client) {
  const char* const version = client.library_version.c_str();
  return IsIoredisRefresher(client) &&
         (!absl::ascii_isdigit(*version) || strverscmp(version, "6.2") < 0);
}

// Commands keep their order only on one connection, so a client must have no choice of nodes.
size_t GetMaxReplicaCount(const ClientState& client) {
  if (ReadsFromReplicas(client)) return 0;
  // Without a connection to the primary, these send each command to a random node of their map.
  const bool selects_random_node = IsIoredisBefore62(client) ||
                                   client.library_name.starts_with("Glide") ||
                                   client.name == "glide_management_connection";
  return selects_random_node ? 1 : protocol::kReplicaCount - 1;
}

void AddShardReply(const Core& core, const ClientState& client, const PrimarySearch& search,
                   RespWriter& writer) {
  const protocol::SlotMap& map = core.GetMap();
  protocol::NodeList nodes = SelectShard(search, map, GetMaxReplicaCount(client));
  if (!nodes.empty() && search.format == TopologyFormat::kSlots && client.IsRedisPy()) {
    nodes = SelectShardWithStableRoles(search.source_id, map, nodes.front());
    if (ReadsFromReplicas(client)) return AddSlotsWithUnusedReplicas(map, nodes, writer);
  }
  AddSingleShard(map, core.GetNode().options.node, nodes, search.format, writer);
}

// Returns whether `operation` is for the leader of one slot.
bool IsRoutable(const Operation& operation) {
  return operation.type != OperationType::kControl && operation.type != OperationType::kScan &&
         operation.type != OperationType::kPrimarySearch;
}

// Returns whether a write to the slot of `read` has started after it.
bool HasLaterWrite(const PendingRead& read) {
  for (const Operation* later = read.next_reply; later != nullptr; later = later->next_reply) {
    if (IsWrite(later->type) && GetSlot(*later) == read.GetSlot()) {
      return true;
    }
  }
  return false;
}

// Fails a read that has repeated its lookup after later commands had started, since it may be out
// of order. Returns whether `operation` is one.
bool FailRepeatedRead(Operation& operation) {
  if (!IsKeyRead(operation.type) || operation.forwarding.is_forwarded) return false;
  auto& read = static_cast<PendingRead&>(operation);
  if (!read.state.has_met_corruption ||
      (read.next_reply == nullptr && read.following_replies.empty())) {
    return false;
  }
  SLOTKV_PROBE("frontend.repeated_read_refused");
  read.state.status = HasLaterWrite(read) ? ReadStatus::kOvertaken : ReadStatus::kUnavailable;
  return true;
}

}  // namespace

RespSession::RespSession(Connection& connection)
    : connection_(connection),
      core_(connection.GetCore()),
      forwards_commands_(core_.GetNode().ForwardsCommands()) {}

size_t RespSession::ProcessInput(std::string_view input) {
  if (connection_.GetShedder().IsActive() || !detached_command_.empty()) [[unlikely]] {
    return ShedInput(input);
  }
  protocol::RespCommand& command = core_.GetCommand();
  const ReadStage& stage = core_.GetReadPath().GetStage();
  size_t offset = 0;  // The staged commands begin here.
  size_t prefetch_end = 0;
  while (offset < input.size() && connection_.IsRunning()) {
    if (barrier_ != nullptr || (fetch_ != nullptr && !fetch_->IsDone())) {
      connection_.SetStall(Stall::kOperation);
      break;
    }
    if (multi_read_ != nullptr) {
      offset += ContinueMultiRead(input.substr(offset));
      continue;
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
      command_input_ = input.substr(offset, command.size);
      if (!command.arguments.empty()) ExecuteCommand(command.arguments);
      if (connection_.GetStall() != Stall::kNone) break;
      connection_.AddWork(Connection::kItemWork);
      if (multi_read_ != nullptr) continue;
      ConsumeFetchedKeys(1);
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
  core_.ShrinkCommand();
  return offset;
}

size_t RespSession::ShedInput(std::string_view input) {
  CommandShedder& shedder = connection_.GetShedder();
  if (multi_read_ == nullptr) {
    fetch_.reset();
    return shedder.DiscardCommands(connection_, parser_, input);
  }
  size_t offset = 1;
  if (detached_command_.empty()) {
    if (!multi_read_->IsStreaming()) {
      multi_read_->Fail("UNAVAILABLE no memory is available for this request");
    }
    offset = multi_read_->GetCommandSize();
    SetDetachedCommand(input.substr(0, offset));
  }
  shedder.Start();
  offset += shedder.DiscardCommands(connection_, parser_, input.substr(offset));
  // A stall would pause the input, so the read continues only while the client takes its reply.
  while (connection_.IsRunning()) {
    connection_.GetStream().Flush();
    if (connection_.GetFlowControl().IsOutputBlocked()) break;
    if (barrier_ != nullptr || (fetch_ != nullptr && !fetch_->IsDone())) {
      connection_.SetStall(Stall::kOperation);
    } else if (ContinueMultiRead(detached_command_) > 0) {
      SetDetachedCommand({});
      if (!connection_.IsOpen()) shedder = {};  // No error may follow a truncated reply.
      connection_.ScheduleAdvance();
      return offset;
    }
  }
  if (connection_.GetFlowControl().IsOutputBlocked() &&
      (connection_.GetStall() == Stall::kBacklog || connection_.GetStall() == Stall::kMemory)) {
    connection_.SetStall(Stall::kYield);
  }
  return offset - 1;
}

void RespSession::SetDetachedCommand(std::string_view command) {
  std::string(command).swap(detached_command_);
  connection_.ChargeOperation(detached_command_charge_, command.size(), /*is_held=*/true);
}

void RespSession::OnRepliesSent() {
  if (!detached_command_.empty() && connection_.IsRunning()) connection_.Resume();
}

void RespSession::RefuseRequest(Refusal refusal) {
  if (refusal == Refusal::kUnauthenticated) {
    WriteError(kAuthenticationError);
  } else if (refusal == Refusal::kOverloaded) {
    WriteError(fmt::format("{} no memory is available for this request", GetRefusalCode()));
  } else if (refusal == Refusal::kTlsRequired) {
    WriteError("ERR this port requires TLS");
  } else if (refusal == Refusal::kTlsDisabled) {
    WriteError("ERR TLS is off on this port");
  } else {
    WriteError("ERR max number of clients reached");
  }
  parser_.Discard();
}

void RespSession::OnOperationDone(Operation& operation) {
  if (IsRoutable(operation) && (multi_read_ != nullptr || !FailRepeatedRead(operation)) &&
      ShouldRoute(operation)) {
    GetRouter().HandleAttempt(operation, !HasTimedOutInput());
  }
  if (operation.is_done && IsQuery(operation.type)) {
    ContinueQuery(static_cast<PendingRead&>(operation));
  }
  if (barrier_ == &operation && (operation.is_done || !IsQuery(operation.type))) barrier_ = nullptr;
  while (!operations_.IsEmpty() && operations_.GetFirst().is_done) {
    Operation& first = operations_.GetFirst();
    if (multi_read_ != nullptr) {
      AddToMultiRead(static_cast<PendingRead&>(first));
    } else if (sent_reply_type_ == 0) {
      SendReply(first);
    } else if (!SendReplyRemainder(static_cast<PendingWrite&>(first))) {
      return connection_.ScheduleClose();
    }
    operations_.Pop();
    if (IsRoutable(first)) RecordTimeout(first);
    if (!first.following_replies.empty() && multi_read_ == nullptr)
      connection_.GetStream().Write(first.following_replies);
    connection_.ReleaseOperation(first);
  }
}

void RespSession::RecordTimeout(const Operation& operation) {
  const KeyStatus status = GetStatus(operation);
  if (!IsInterruption(status)) return;
  if (IsWrite(operation.type)) {
    const Instant arrival_time = static_cast<const PendingWrite&>(operation).arrival_time;
    if (core_.GetLoop().GetTime() >= arrival_time + replication::kHoldTimeout) {
      timed_out_arrival_time_ = arrival_time;
    }
  } else if (status == KeyStatus::kUnavailable) {
    timed_out_arrival_time_ = static_cast<const PendingRead&>(operation).state.time.arrival_time;
  }
}

const protocol::WriteOrigin* RespSession::FindUnansweredWrite() const {
  const Operation* operation = operations_.IsEmpty() ? nullptr : &operations_.GetFirst();
  while (operation != nullptr && !IsWrite(operation->type)) operation = operation->next_reply;
  return operation == nullptr ? nullptr
                              : &static_cast<const PendingWrite*>(operation)->write_origin;
}

void RespSession::SendReplyType(uint64_t sequence, bool has_previous_value, bool may_close) {
  if (sent_reply_type_ != 0 || operations_.IsEmpty() || !IsWrite(operations_.GetFirst().type))
    return;
  const auto& write = static_cast<const PendingWrite&>(operations_.GetFirst());
  if (write.write_origin.sequence != sequence) return;
  if (!may_close && HasVariableReplyType(write, connection_.GetClient().resp_version)) return;
  SLOTKV_PROBE("frontend.client_probed");
  sent_reply_type_ =
      GetSuccessReplyType(write, has_previous_value, connection_.GetClient().resp_version);
  connection_.GetStream().Write({&sent_reply_type_, 1});
}

bool RespSession::SendReplyRemainder(const PendingWrite& write) {
  if (write.status != KeyStatus::kOk && write.status != KeyStatus::kConditionFailed) return false;
  std::string reply;
  RespWriter writer(reply, connection_.GetClient().resp_version);
  if (write.conditional != nullptr && write.conditional->has_previous_value) {
    writer.AddBulkString(write.conditional->previous_value);
  } else {
    AddWriteReply(write, writer);
  }
  if (reply.front() != sent_reply_type_) return false;
  sent_reply_type_ = 0;
  connection_.GetStream().Write(std::string_view(reply).substr(1));
  return true;
}

void RespSession::DiscardResults() {
  fetch_.reset();
  multi_read_.reset();
  SetDetachedCommand({});
  while (!operations_.IsEmpty()) {
    Operation& operation = operations_.Pop();
    if (operation.is_done || operation.is_queued) connection_.ReleaseOperation(operation);
  }
}

CommandRouter& RespSession::GetRouter() {
  if (router_ == nullptr) router_ = std::make_unique<CommandRouter>(connection_, operations_);
  return *router_;
}

inline bool RespSession::HasForwardedCommands(SlotId slot) const {
  return router_ != nullptr && router_->HasCommands(slot) &&
         !SLOTKV_PLANTED_BUG("direct_command_overtakes_forwarded");
}

bool RespSession::ShouldRoute(const Operation& operation) const {
  // A redirect cannot follow the first byte of a successful reply.
  const bool is_probed = sent_reply_type_ != 0 && &operation == &operations_.GetFirst();
  if (IsForwarding() || is_probed)
    return router_ != nullptr || IsInterruption(GetStatus(operation));
  return router_ != nullptr && router_->HasCommands(GetSlot(operation));
}

bool RespSession::ShouldForward(SlotId slot, bool allows_follower) const {
  return HasForwardedCommands(slot) || (forwards_commands_ && !allows_follower &&
                                        core_.GetNode().context.read_gate.GetRoute(slot).kind ==
                                            replication::SlotRoute::Kind::kRedirect);
}

void RespSession::StartRead(OperationType type, SlotId slot, Arguments keys, ReplyFormat format) {
  ReadPath& path = core_.GetReadPath();
  core_.RecordKeyUse(connection_.GetClient());
  if (!connection_.GetFlowControl().AdmitStep(ReadPath::GetReadBytes(keys))) return;
  if (ShouldForward(slot, connection_.GetClient().allows_follower_reads)) {
    ForwardRead(type, slot, keys, format);
    return;
  }
  if (order_.HasWrites(slot)) return connection_.SetStall(Stall::kOperation);
  if (type != OperationType::kExists && path.IsFlashCongested()) {
    return connection_.SetStall(Stall::kFlashQueue);
  }
  core_.GetStats().read_key_count.Add(keys.size());
  PendingRead& read = path.CreateRead(connection_, type, slot, keys);
  read.reply_format = format;
  QueueOperation(read);
  if (path.StartRead(read, !HasTimedOut(slot, /*is_write=*/false))) barrier_ = &read;
}

void RespSession::StartMultiRead(Arguments items, std::optional<TableReference> table) {
  if (!AdmitSerialCommand()) return;
  multi_read_ = std::make_unique<MultiRead>(connection_, command_input_, items, std::move(table));
}

size_t RespSession::ContinueMultiRead(std::string_view input) {
  ReadStage& stage = core_.GetReadPath().GetStage();
  const size_t offset = multi_read_->FillStage(input, stage);
  if (stage.size > 0) {
    multi_read_->SetOffset(ExecuteStage(offset));
    connection_.GetFlowControl().YieldIfLargeRead(multi_read_->GetKeyCount());
    return 0;
  }
  if (!AdmitSerialCommand()) return 0;
  fetch_.reset();
  if (!multi_read_->Finish()) return 0;
  // The monitor refers to a key of the last stage.
  core_.GetRequestMonitor().FinishInput(connection_, /*was_stalled=*/true);
  return std::exchange(multi_read_, nullptr)->GetCommandSize();
}

void RespSession::AddToMultiRead(const PendingRead& read) {
  if (GetStatus(read) != KeyStatus::kOk) {
    return multi_read_->Fail(FormatSlotError(KeyStatus::kUnavailable, read.GetSlot(), kNoNode));
  }
  multi_read_->AddRead(read);
  multi_read_->AddEncodedValues(read.following_replies);
}

bool RespSession::ForwardRead(OperationType type, SlotId slot, Arguments keys, ReplyFormat format) {
  if (!GetRouter().AdmitCommand(slot)) return false;
  PendingRead& read = core_.GetReadPath().CreateRead(connection_, type, slot, keys);
  read.reply_format = format;
  QueueOperation(read);
  if (type == OperationType::kPrimarySearch) {
    ContinueQuery(read);
  } else {
    router_->AddCommand(read);
  }
  return true;
}

void RespSession::StartQuery(OperationType type, SlotId slot, Arguments arguments,
                             ReplyFormat format) {
  if (AdmitSerialCommand() &&
      connection_.GetFlowControl().AdmitStep(ReadPath::GetReadBytes(arguments)) &&
      ForwardRead(type, slot, arguments, format)) {
    barrier_ = &operations_.GetLast();
  }
}

void RespSession::ContinueQuery(PendingRead& query) {
  if (query.type == OperationType::kPrimarySearch) {
    const NodeId node = AdvancePrimarySearch(query);
    query.is_done = node == kNoNode;
    if (!query.is_done) core_.GetForwardingLinks().SendRun(node, std::array<Operation*, 1>{&query});
  } else if (query.type == OperationType::kKeyCount && query.state.status == ReadStatus::kReady &&
             AdvanceKeyCount(query)) {
    connection_.ChargeOperation(query, query.GetMemoryBytes(), /*is_held=*/false);
    router_->AddCommand(query);
  }
}

PendingWrite* RespSession::StartWrite(WriteRequest request) {
  WritePath& path = core_.GetWritePath();
  const SlotId slot = request.slot;
  core_.RecordKeyUse(connection_.GetClient());
  request.is_forwarded = ShouldForward(slot, /*allows_follower=*/false);
  // A node that stops leaves the write unanswered, so that the client sends it to another.
  if ((forwards_commands_ && (connection_.IsDrained() || path.IsStopped())) ||
      order_.IsChainInterrupted(slot)) {
    connection_.SetStall(Stall::kOperation);
    return nullptr;
  }
  if (request.is_forwarded) {
    if (!GetRouter().AdmitCommand(slot)) return nullptr;
    request.reply_bytes = 0;  // The router reserves them.
  } else if (HasTimedOut(slot, /*is_write=*/true)) {
    core_.GetDeliveryTracker().SkipCommands(connection_, 1);
    WriteError(FormatSlotError(KeyStatus::kUnavailable, slot, kNoNode));
    return nullptr;
  } else if (path.IsSlotHeld(slot, connection_) &&
             !connection_.GetFlowControl().CanHoldOperation()) {
    connection_.SetStall(Stall::kOperation);
    return nullptr;
  }
  const size_t largest_write_bytes = std::max(GetLargestWriteBytes(), request.mutation_bytes);
  PendingWrite* const write = path.StartWrite(connection_, request);
  if (write == nullptr) return nullptr;
  core_.GetDeliveryTracker().StartWrite(connection_, *write, core_.GetCommand().arguments);
  QueueOperation(*write);
  largest_write_bytes_ = largest_write_bytes;
  if (request.is_forwarded) router_->AddCommand(*write);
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
        operation.context->CompleteOperation(operation);
      });
    });
  });
}

void RespSession::AddBarrier(Operation& operation) {
  QueueOperation(operation);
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
  if (const NamedCredential* const credential = client.identity.credential.get()) {
    const Authorizer authorizer(*credential, core_.GetTables().GetNames());
    if (authorizer.AuthorizeKey(key, Permission::kRead) != Decision::kAllow) return false;
  }
  connection_.RestrictRowKeys(nullptr);
  ReadStage& stage = core_.GetReadPath().GetStage();
  stage.AddKey(key, end_offset);
  const SlotId slot = stage.lookups[stage.size - 1].slot;
  if (!order_.HasWrites(slot) && !HasForwardedCommands(slot)) return true;
  --stage.size;
  return false;
}

size_t RespSession::ExecuteStage(size_t begin_offset) {
  ReadPath& path = core_.GetReadPath();
  ReadStage& stage = path.GetStage();
  if (StartFetch()) {
    stage.size = 0;
    return begin_offset;
  }
  if (fetch_ != nullptr) stage.size = std::min(stage.size, fetch_->GetKeyCount());
  // Replies are ordered, so the keys that follow a bulk read gain nothing by overtaking it.
  stage.is_bulk = stage.IsFull() ||
                  (!operations_.IsEmpty() && operations_.GetLast().type == OperationType::kGet &&
                   static_cast<PendingRead&>(operations_.GetLast()).IsBulk());
  const storage::Reader::Scope scope(path.GetReader());
  stage.has_fetched_keys = fetch_ != nullptr && fetch_->IsComplete();
  size_t count = path.ResolveStage(connection_);
  stage.has_fetched_keys = false;
  if (fetch_ != nullptr) fetch_->CopyResults(stage, count);
  core_.RecordKeyUse(connection_.GetClient());
  size_t index = 0;
  size_t forwarded_count = 0;
  while (index < count && barrier_ == nullptr) {
    const ReadStatus status = stage.statuses[index];
    if (status == ReadStatus::kReady) {
      index = WriteStagedValues(index, count);
      continue;
    }
    const storage::Lookup& lookup = stage.lookups[index];
    const SlotId slot = lookup.slot;
    if (IsDeferred(status) &&
        (status == ReadStatus::kOnFlash || !HasTimedOut(slot, /*is_write=*/false))) {
      QueueOperation(path.DeferKey(connection_, index));
      if (status != ReadStatus::kOnFlash) barrier_ = &operations_.GetLast();
    } else if (status == ReadStatus::kMoved && IsForwarding()) {
      if (!ForwardRead(OperationType::kGet, slot, {&lookup.key, 1}, ReplyFormat::kDefault)) break;
      ++forwarded_count;
      // A later lookup of the slot must not be older than this one, so the stage ends before it.
      for (size_t later = index + 1; later < count; ++later) {
        if (stage.statuses[later] != status && stage.lookups[later].slot == slot) count = later;
      }
    } else {
      WriteError(FormatSlotError(ToKeyStatus(status), slot, stage.tickets[index].route.nodes[0]));
    }
    ++index;
  }
  if (barrier_ != nullptr) path.RequestExpiries(index - 1, count);
  if (const size_t fetched_count = ConsumeFetchedKeys(index); fetched_count > 0) {
    core_.GetRequestMonitor().RecordFetchedKeys(connection_, fetched_count, stage.lookups[0].key);
    forwarded_count += fetched_count;
  }
  if (multi_read_ == nullptr) core_.GetStats().command_count.Add(index);
  core_.GetStats().read_key_count.Add(index - forwarded_count);
  stage.size = 0;
  return index == 0 ? begin_offset : stage.end_offsets[index - 1];
}

bool RespSession::StartFetch() {
  const bool is_ordered = multi_read_ == nullptr;
  if (fetch_ != nullptr || !IsForwarding() || HasTimedOutInput() ||
      (is_ordered && connection_.GetClient().allows_follower_reads)) {
    return false;
  }
  if (!connection_.GetFlowControl().AdmitStep(0)) return true;
  ReadPath& path = core_.GetReadPath();
  fetch_ = RemoteFetch::Start(connection_, path.GetStage(), is_ordered);
  if (fetch_ != nullptr) path.PrepareStage(connection_);
  return fetch_ != nullptr;
}

size_t RespSession::ConsumeFetchedKeys(size_t count) {
  if (fetch_ == nullptr) return 0;
  const size_t fetched_count = fetch_->ConsumeKeys(count);
  core_.GetStats().forwarded_command_count.Add(fetched_count);
  if (multi_read_ != nullptr) multi_read_->RecordCatalog(fetch_->GetCatalogMapVersion());
  if (fetch_->GetKeyCount() == 0) fetch_.reset();
  return fetched_count;
}

size_t RespSession::WriteStagedValues(size_t begin, size_t count) {
  ReadStage& stage = core_.GetReadPath().GetStage();
  size_t end = begin;
  while (end < count && stage.statuses[end] == ReadStatus::kReady) ++end;
  const auto lookups = std::span(stage.lookups).subspan(begin, end - begin);
  const protocol::RespVersion version = connection_.GetClient().resp_version;
  if (multi_read_ != nullptr) multi_read_->OmitOptimizerStates(lookups);
  if (operations_.IsEmpty()) {
    multi_read_ != nullptr ? multi_read_->AddLookups(lookups)
                           : SendLookups(connection_.GetStream(), lookups, version);
    return end;
  }
  std::string& replies = operations_.GetLast().following_replies;
  const size_t old_size = replies.size();
  AppendValues(replies, lookups, version);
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
  } else if (const std::string error = CheckPermission(*spec, arguments); !error.empty()) {
    call.reply.AddError(error);
  } else if (connection_.GetClient().is_in_transaction && !IsAllowedInTransaction(*spec)) {
    call.reply.AddError(fmt::format(
        "ERR transactions are not supported, so '{}' was not executed; send it without MULTI",
        spec->name));
  } else if (spec->keys.first > 0 || spec->handler == ExecuteGetRows ||
             connection_.GetFlowControl().AdmitStep(core_.GetCommand().size)) {
    spec->handler(call);
  }
  if (connection_.GetStall() == Stall::kNone) core_.GetStats().command_count.Add();
  FinishReply();
}

std::string RespSession::CheckPermission(const CommandSpec& spec, Arguments arguments) {
  const Identity& identity = connection_.GetClient().identity;
  AccessControl& access = core_.GetAccessControl();
  if (!access.CheckRole(connection_.GetClient(), spec.GetRequiredRole())) {
    return fmt::format(
        "NOPERM User {} has no permissions to run the '{}' command; it needs the {} password",
        identity.GetName(), spec.name, GetUserName(spec.GetRequiredRole()));
  }
  connection_.RestrictRowKeys(nullptr);
  if (identity.credential == nullptr) return {};
  const Authorizer authorizer(*identity.credential, core_.GetTables().GetNames());
  const Decision decision = authorizer.AuthorizeCommand(spec, arguments);
  if (decision == Decision::kAllowUnlessRow)
    connection_.RestrictRowKeys(&core_.GetTables().GetNames());
  if (decision <= Decision::kAllowUnlessRow) return {};
  if (decision == Decision::kDeny) access.CountDenial();
  return fmt::format("{} {}", decision == Decision::kDeny ? "NOPERM" : GetRefusalCode(),
                     authorizer.DescribeRefusal(decision));
}

bool RespSession::HasTimedOutInput() const {
  return timed_out_arrival_time_ && connection_.GetMinArrivalTime() <= *timed_out_arrival_time_;
}

bool RespSession::HasTimedOut(SlotId slot, bool is_write) const {
  if (!HasTimedOutInput()) return false;
  const replication::ReadGate& gate = core_.GetNode().context.read_gate;
  const replication::SlotRoute route = gate.GetRoute(slot);
  if (route.kind == replication::SlotRoute::Kind::kRedirect) return false;
  if (is_write ? route.HoldsWrites() : route.kind == replication::SlotRoute::Kind::kHold)
    return true;
  const Instant now = core_.GetLoop().GetTime();
  return !gate.Validate(slot, route, replication::ReadTime::FromNodeClock(now)) ||
         gate.GetAppendTimes().GetOldestAppendTime(slot) <= now - replication::kHoldTimeout;
}

void RespSession::QueueOperation(Operation& operation) {
  operation.tag = next_tag_++;
  operations_.Push(operation);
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
  if (multi_read_ != nullptr) return multi_read_->Fail(message);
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
  if (IsWrite(operation.type)) {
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
    if (scan.status == ReadStatus::kReady) {
      AddScanReply(scan, writer);
    } else {
      writer.AddError(FormatSlotError(KeyStatus::kUnavailable, scan.slot, kNoNode));
    }
  } else if (const auto& read = static_cast<const PendingRead&>(operation);
             read.type == OperationType::kPrimarySearch) {
    AddShardReply(core_, connection_.GetClient(), LoadFixed<PrimarySearch>(read.keys.data()),
                  writer);
  } else if (read.state.status == ReadStatus::kOvertaken) {
    writer.AddError(
        "ERR the value was unreadable, and a later write of this connection has started");
  } else if (GetStatus(read) != KeyStatus::kOk) {
    writer.AddError(FormatSlotError(GetStatus(read), read.GetSlot(), read.state.route.nodes[0]));
  } else if (read.type == OperationType::kKeyCount) {
    AddKeyCountReply(read, writer);
  } else if (read.forwarding.is_forwarded) {
    stream.Write({read.values.data(), read.values.size()});
  } else {
    lookups = BeginReadReply(read, writer);
  }
  if (!reply.empty()) stream.Write(reply);
  if (!lookups.empty()) SendLookups(stream, lookups, version);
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
    case KeyStatus::kPossibleResend:
      return "UNKNOWNOUTCOME this write may repeat one whose reply was lost";
    case KeyStatus::kDiskFull:
      return "DISKFULL the data has reached the node's disk limit; nothing was written";
    case KeyStatus::kTableDropped:
      return "ERR the key is a row of a dropped table; nothing was written";
    case KeyStatus::kTableReplaced:
      return "ERR the key is a row of a replaced table version; nothing was written";
    case KeyStatus::kIndexFull:
      return "OOM the index has reached the node's memory limit; nothing was written";
    default:
      core_.GetStats().unavailable_count.Add();
      if (forwards_commands_) {
        if (router_ == nullptr || !router_->HasAbandonedNode()) {
          return fmt::format("UNAVAILABLE slot {} is not served now; the command had no effect",
                             slot);
        }
        return std::string(map.version == 0 ? kNoMapError : kIsolationError);
      }
      if (core_.IsIsolated()) return std::string(kIsolationError);
      return protocol::GetRoutedLeader(map, map.GetAssignment(slot)) == kNoNode
                 ? "CLUSTERDOWN Hash slot not served"
                 : fmt::format("TRYAGAIN slot {} is temporarily unavailable", slot);
  }
}

}  // namespace slotkv::frontend
