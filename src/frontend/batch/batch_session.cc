#include "frontend/batch/batch_session.h"

#include <fmt/core.h>

#include "base/check.h"
#include "frontend/auth/authorizer.h"
#include "frontend/batch/frame_prefetch.h"
#include "frontend/core.h"
#include "protocol/catalog/table_view.h"
#include "protocol/routing_table.h"

namespace slotkv::frontend {
namespace {

using protocol::ErrorCode;
using protocol::FrameHeader;
using protocol::FrameType;
using protocol::KeyStatus;
using protocol::ResultHeader;

// A frame of deferred results ends with the result that exceeds this size.
constexpr size_t kMaxResultFrameBytes = 256 * kKiB;

// Sets the expiry time of the mutation of `item`, and returns the rest of its options as a rule.
replication::ConditionalWrite ApplyOptions(protocol::WriteItem& item) {
  using Retention = replication::ConditionalWrite::Retention;
  const protocol::ExpiryMode mode = item.options.expiry_mode;
  // The leader computes a relative time.
  item.mutation.expiry_time_ms =
      mode == protocol::ExpiryMode::kRelative
          ? protocol::kMaxExpiryMs
          : std::min<uint64_t>(item.options.expiry_ms, protocol::kMaxExpiryMs);
  return {.condition = item.options.condition,
          .retention =
              mode == protocol::ExpiryMode::kKeep ? Retention::kExpiryTime : Retention::kNothing,
          .expected_value = item.expected_value};
}

uint64_t ReadWitnessTimeNs(Core& core, const Connection& connection) {
  const auto& clocks = core.GetNode().context.read_gate.GetLeases().GetPeerClocks();
  return (connection.GetArrivalTime() + clocks.SumSuspectedPauses()).time_since_epoch().count();
}

}  // namespace

struct BatchSession::Result {
  std::string_view GetPayload() const {
    if (status == KeyStatus::kMoved) return AsBytes(moved);
    return status == KeyStatus::kRequestIdRejected ? AsBytes(accepted_timestamp_ms) : value;
  }
  size_t GetEncodedSize() const {
    return sizeof(ResultHeader) + GetPayload().size() + GetSuffix().size();
  }
  std::string_view GetSuffix() const { return expiry_time_ms ? AsBytes(*expiry_time_ms) : ""; }
  void AddExpiryTime(const storage::Lookup& lookup, const ExpiryClock& clock) {
    if (status != KeyStatus::kOk) return;
    expiry_time_ms = clock.GetConverter(lookup.slot).ToUnixTimeMs(lookup.expiry_time_ms);
  }

  KeyStatus status;
  std::string_view value;
  protocol::MovedPayload moved;
  uint64_t accepted_timestamp_ms;
  std::optional<uint64_t> expiry_time_ms;  // It follows the payload.
  uint8_t flags;
};

size_t BatchSession::ProcessInput(std::string_view input) {
  ReadPath& path = core_.GetReadPath();
  size_t offset = 0;
  size_t prefetch_end = 0;
  while (offset < input.size() && connection_.IsRunning()) {
    if (remaining_bytes_ == 0) {
      if (offset >= prefetch_end && connection_.GetClient().is_authenticated) {
        prefetch_end =
            offset + PrefetchSmallFrames(input.substr(offset), path.GetStage(), path.GetReader());
      }
      const size_t size = BeginFrame(input.substr(offset));
      if (size == 0 && remaining_bytes_ == 0) break;
      offset += size;
      continue;
    }
    const std::string_view items = input.substr(offset, remaining_bytes_);
    const size_t size = is_discarding_                       ? items.size()
                        : header_.type == FrameType::kWrite  ? ProcessWrites(items)
                        : header_.type == FrameType::kStream ? ProcessStreamItem(items)
                        : HasFrameExpired()                  ? RefuseReads(items)
                        : header_.type == FrameType::kScan   ? ProcessScans(items)
                                                             : ProcessGets(items);
    remaining_bytes_ -= size;
    offset += size;
  }
  return offset;
}

// A client cannot tell a node that does not read its requests from a dead link. It would send them
// again, when the slot may have forgotten their IDs.
void BatchSession::OnInputPaused() {
  if (!connection_.GetClient().expects_keep_alive) return;
  if (keep_alive_timer_ == nullptr) {
    keep_alive_timer_ = core_.GetLoop().CreateTimer([this] {
      if (!connection_.IsOpen() || connection_.IsRunning()) return;
      if (io::Stream& stream = connection_.GetStream(); stream.GetOutputBytes() == 0) {
        stream.Write(AsBytes(FrameHeader{.type = FrameType::kKeepAlive}));
        stream.Flush();
      }
      keep_alive_timer_->Start(protocol::kKeepAliveInterval);
    });
  }
  keep_alive_timer_->StartIfInactive(protocol::kKeepAliveInterval);
}

void BatchSession::RefuseRequest(Refusal refusal) {
  switch (refusal) {
    case Refusal::kUnauthenticated:
      return FailFrame({ErrorCode::kUnauthenticated, "authentication is required"});
    case Refusal::kOverloaded:
      return FailFrame({ErrorCode::kOverloaded,
                        fmt::format("no memory is available for a frame of {} bytes; retry later",
                                    GetRequestSizeBound())});
    case Refusal::kTlsRequired:
      return FailFrame({ErrorCode::kTlsRequired, "this port requires TLS"});
    case Refusal::kTlsDisabled:
      SLOTKV_CHECK(false, "a TLS handshake is answered in RESP");
    case Refusal::kTooManyConnections:
      return FailFrame(
          {ErrorCode::kOverloaded, fmt::format("the node has reached its limit of {} connections",
                                               core_.GetNode().max_connection_count)});
  }
}

void BatchSession::OnOperationDone(Operation& operation) {
  if (operation.type == OperationType::kCatalog) return FinishCatalogRequest(operation);
  results_.Push(operation);
  const auto entry = operation_counts_.find(operation.tag);
  if (--entry->second > 0) {
    const bool is_large_page =
        (operation.type == OperationType::kScan &&
         static_cast<PendingScan&>(operation).page.size() >= kMinUndelayedPageBytes) ||
        (operation.type == OperationType::kStream && !operation.is_held);
    return is_large_page ? FlushResults() : core_.ScheduleFlush(connection_);
  }
  operation_counts_.erase(entry);
  if (operation_counts_.empty()) operation_counts_.clear();  // Frees a large table.
  FlushResults();
}

template <typename Visitor>
void BatchSession::VisitResults(Operation& operation, Visitor visit) const {
  if (operation.type != OperationType::kPut && operation.type != OperationType::kDelete) {
    return visit(operation.item_index, GetResult(operation));
  }
  auto& write = static_cast<PendingWrite&>(operation);
  VisitWriteResults(write, ~write.answered_parts, visit);
}

template <typename Visitor>
void BatchSession::VisitWriteResults(PendingWrite& write, WritePartSet parts, Visitor visit) const {
  for (size_t index = 0; index < write.GetPartCount(); ++index) {
    const WritePart& part = write.GetPart(index);
    if (parts[index]) visit(part.frame_item_index, GetWriteResult(part));
  }
}

void BatchSession::OnWritePartsDone(PendingWrite& write, WritePartSet parts) {
  size_t body_size = 0;
  VisitWriteResults(write, parts,
                    [&](size_t, const Result& result) { body_size += result.GetEncodedSize(); });
  char* destination = BeginResults(write.tag, parts.count(), body_size);
  VisitWriteResults(write, parts, [&](size_t item_index, const Result& result) {
    destination = StoreResult(destination, item_index, result);
  });
  CommitResults(body_size);
}

void BatchSession::FlushResults() {
  while (!results_.IsEmpty()) {
    const uint32_t tag = results_.GetFirst().tag;
    size_t operation_count = 0;
    size_t result_count = 0;
    size_t body_size = 0;
    for (Operation* operation = &results_.GetFirst();
         operation != nullptr && operation->tag == tag && body_size < kMaxResultFrameBytes;
         operation = operation->next_reply) {
      VisitResults(*operation, [&](size_t, const Result& result) {
        body_size += result.GetEncodedSize();
        ++result_count;
      });
      ++operation_count;
    }
    char* destination = BeginResults(tag, result_count, body_size);
    for (; operation_count > 0; --operation_count) {
      Operation& operation = results_.Pop();
      VisitResults(operation, [&](size_t item_index, const Result& result) {
        destination = StoreResult(destination, item_index, result);
      });
      connection_.ReleaseOperation(operation);
    }
    CommitResults(body_size);
  }
}

void BatchSession::DiscardResults() {
  while (!results_.IsEmpty()) connection_.ReleaseOperation(results_.Pop());
}

size_t BatchSession::BeginFrame(std::string_view input) {
  if (input.size() < sizeof(FrameHeader) || !connection_.GetFlowControl().AdmitStep(0)) return 0;
  header_ = LoadFixed<FrameHeader>(input.data());
  connection_.AddWork(Connection::kItemWork);
  if (const auto error = protocol::CheckRequestHeader(header_)) {
    FailFrame(*error);
    return 0;
  }
  if (!connection_.GetClient().is_authenticated && header_.type != FrameType::kHello) {
    RefuseRequest(Refusal::kUnauthenticated);
    return 0;
  }
  if (const Role role = GetRequiredRole(header_.type);
      !core_.GetAccessControl().CheckRole(connection_.GetClient(), role)) {
    FailFrame({ErrorCode::kPermissionDenied,
               fmt::format("the request needs the {} password", GetUserName(role))});
    return 0;
  }
  const size_t frame_size = GetRequestSizeBound();
  if (input.size() < frame_size) return 0;
  const std::string_view body = input.substr(sizeof(FrameHeader), header_.body_size);
  if (const auto error = protocol::CheckRequestBody(header_, body)) {
    FailFrame(*error);
    return 0;
  }
  const NamedCredential* const credential = connection_.GetClient().identity.credential.get();
  connection_.RestrictRowKeys(nullptr);
  if (credential != nullptr && !AuthorizeFrame(*credential, body)) return 0;
  if (header_.type == FrameType::kHello) {
    ExecuteHello(body);
    return frame_size;
  }
  if (protocol::IsCatalogRequest(header_.type)) {
    StartCatalogRequest(body);
    return frame_size;
  }
  if (header_.type == FrameType::kGetRoutes) {
    return ExecuteGetRoutes(LoadFixed<MapVersion>(body.data())) ? frame_size : 0;
  }
  connection_.GetClient().allows_follower_reads =
      (header_.flags & protocol::kFollowerReadsFlag) != 0;
  ByteReader reader(body);
  const protocol::RequestTiming timing = protocol::ReadRequestTiming(header_, reader);
  deadline_ = connection_.GetClient().deadline_estimator.EstimateDeadline(
      timing, connection_.GetArrivalTime());
  if (connection_.GetSliceTime() >= deadline_) {
    SLOTKV_PROBE("frontend.frame_expired");
    core_.GetStats().expired_batch_count.Add();
    FailFrame({ErrorCode::kOverloaded, "timeout expired"});
    return 0;
  }
  const protocol::ClockClaim claim = protocol::ReadClockClaim(header_, reader);
  if (!CheckTables(protocol::ReadTableChecks(header_, reader), credential)) return 0;
  const bool has_claim = (header_.flags & protocol::kClockFlag) != 0;
  reports_time_ |= has_claim || connection_.GetClient().expects_keep_alive;
  CoreStats& stats = core_.GetStats();
  (has_claim && header_.item_count == 0 ? stats.clock_probe_count : stats.batch_count).Add();
  if ((header_.flags & protocol::kHedgingFlag) != 0 && header_.type != FrameType::kWrite) {
    core_.GetReadPath().GetHedgeReporter().ReportHedgingClient(connection_.GetArrivalTime());
  }
  if ((header_.flags & protocol::kRepeatedGetFlag) != 0) stats.repeated_batch_count.Add();
  connection_.GetFlowControl().SetThrottled(header_.type == FrameType::kWrite &&
                                            (header_.flags & protocol::kLowPriorityFlag) != 0 &&
                                            core_.GetNode().is_serving_lookups);
  if (header_.item_count == 0) {
    BeginResults(header_.tag, 0, 0);
    CommitResults(0);
  }
  read_time_ = ComputeReadTime(timing, claim);
  remaining_bytes_ = reader.GetRemainder().size();
  item_index_ = 0;
  is_discarding_ = false;
  return frame_size - remaining_bytes_;
}

bool BatchSession::AuthorizeFrame(const NamedCredential& credential, std::string_view body) {
  const Authorizer authorizer(credential, core_.GetTables().GetNames());
  const Decision decision = authorizer.AuthorizeFrame(header_, body);
  if (decision == Decision::kAllowUnlessRow)
    connection_.RestrictRowKeys(&core_.GetTables().GetNames());
  if (decision <= Decision::kAllowUnlessRow) return true;
  if (decision == Decision::kDeny) core_.GetAccessControl().CountDenial();
  FailFrame({decision == Decision::kDeny ? ErrorCode::kPermissionDenied : ErrorCode::kOverloaded,
             authorizer.DescribeRefusal(decision)});
  return false;
}

bool BatchSession::CheckTables(std::string_view checks, const NamedCredential* credential) {
  const protocol::TableView& tables = core_.GetTables();
  for (ByteReader reader(checks); !reader.IsAtEnd();) {
    const auto check = reader.ReadFixed<protocol::TableCheck>();
    const KeyStatus status = tables.CompareTable(check);
    if (status == KeyStatus::kOk) continue;
    if (status == KeyStatus::kUnavailable) {
      FailFrame({ErrorCode::kOverloaded,
                 fmt::format("the node does not know table ID {} yet", check.table_id)});
      return false;
    }
    // The frame has no item of a hidden table, and a refusal would confirm a guess of its name.
    if (credential != nullptr && Authorizer(*credential, tables.GetNames())
                                         .AuthorizeKey(protocol::EncodeRowKeyPrefix(check.table_id),
                                                       Permission::kRead) != Decision::kAllow) {
      continue;
    }
    FailFrame({ErrorCode::kOtherTable, fmt::format("{}table ID {} belongs to another table",
                                                   AsBytes(check), check.table_id)});
    return false;
  }
  return true;
}

replication::ReadTime BatchSession::ComputeReadTime(const protocol::RequestTiming& timing,
                                                    const protocol::ClockClaim& claim) {
  const replication::ReadGate& gate = core_.GetNode().context.read_gate;
  if (gate.GetMode() != replication::ReadMode::kClientClock || timing.send_time_ns == 0) {
    return gate.GetReadTime(connection_.GetArrivalTime());
  }
  has_outdated_routes_ =
      claim.max_anchor_age_ns > 0 && claim.map_version < gate.GetMinClaimVersion();
  return connection_.GetClient().clock.ConvertSendTime(
      timing.send_time_ns, has_outdated_routes_ ? protocol::ClockClaim{} : claim,
      connection_.GetArrivalTime());
}

size_t BatchSession::ProcessGets(std::string_view items) {
  connection_.GetFlowControl().RecordUnorderedRead();
  ReadPath& path = core_.GetReadPath();
  ReadStage& stage = path.GetStage();
  for (ByteReader reader(items); !reader.IsAtEnd() && !stage.IsFull();) {
    const std::string_view key = protocol::ReadGetItem(reader);
    stage.AddKey(key, items.size() - reader.GetRemainder().size());
  }
  if ((header_.flags & protocol::kLeaderlessFlag) != 0) [[unlikely]] {
    path.GetHedgeReporter().ReportSuspectedLeaders({stage.lookups.data(), stage.size});
  }
  stage.is_bulk = header_.item_count > ReadStage::kCapacity;
  const storage::Reader::Scope scope(path.GetReader());
  const size_t count = path.ResolveStage(connection_, read_time_);
  if ((header_.flags & protocol::kRowKeysFlag) != 0) CheckStageTables(count);
  if (is_peer_) RefuseLargeValues(count);
  DeferKeys(count);
  // A large value ends its stage, so only the last one is checked.
  const bool includes_expiry = header_.type == FrameType::kGetWithExpiry;
  const bool is_direct = !includes_expiry && count > 0 &&
                         stage.statuses[count - 1] == ReadStatus::kReady &&
                         stage.lookups[count - 1].value.size() >= io::Stream::kMinDirectWriteBytes;
  if (includes_expiry) {
    WriteStageResults<true>(count);
  } else {
    WriteStageResults<false>(is_direct ? count - 1 : count);
  }
  if (is_direct) WriteLargeValue(item_index_ + count - 1, stage.lookups[count - 1].value);
  core_.GetStats().read_key_count.Add(count);
  connection_.GetFlowControl().YieldIfLargeRead(header_.item_count);
  item_index_ += count;
  stage.size = 0;
  return count == 0 ? 0 : stage.end_offsets[count - 1];
}

size_t BatchSession::ProcessWrites(std::string_view items) {
  WritePath& path = core_.GetWritePath();
  absl::InlinedVector<PlainWrite, WritePath::kMaxBatchSize> writes;
  const size_t max_memory_bytes = connection_.GetFlowControl().GetWriteGroupLimit();
  size_t memory_bytes = 0;
  std::array<size_t, WritePath::kMaxBatchSize> item_ends;
  for (ByteReader reader(items); !reader.IsAtEnd() && writes.size() < WritePath::kMaxBatchSize;) {
    auto [header, options, expected_value, mutation, update] = protocol::ReadWriteItem(reader);
    const bool has_only_time_to_live = options.expiry_mode == protocol::ExpiryMode::kRelative &&
                                       options.condition == protocol::WriteCondition::kNone;
    if (has_only_time_to_live) mutation.expiry_time_ms = protocol::kMaxExpiryMs;
    memory_bytes += sizeof(PendingWrite) + mutation.GetEncodedSize();
    if (((header.flags & protocol::kOptionsFlag) != 0 && !has_only_time_to_live) ||
        mutation.key.size() > protocol::kMaxKeyBytes || memory_bytes > max_memory_bytes) {
      break;
    }
    item_ends[writes.size()] = items.size() - reader.GetRemainder().size();
    writes.push_back({mutation, header.request, protocol::ComputeSlot(mutation.key),
                      static_cast<uint16_t>(item_index_ + writes.size()),
                      (header.flags & protocol::kRetryFlag) != 0,
                      header.flags & protocol::kCatalogCheckMask, update, options.expiry_ms,
                      (header_.flags & protocol::kDelayableFlag) != 0});
  }
  // A loop of its own overlaps the cache misses of the routes.
  const auto is_held = [&](const PlainWrite& write) {
    return path.IsSlotHeld(write.slot, connection_) ||
           connection_.GetSlotOrder().IsFenced(write.slot);
  };
  writes.erase(std::ranges::find_if(writes, is_held), writes.end());
  if (writes.empty()) return ProcessSingleWrite(items);
  if (!path.StartWrites(connection_, writes, deadline_,
                        [this](PendingWrite& write) { AddOperation(write, item_index_); })) {
    return 0;
  }
  item_index_ += writes.size();
  return item_ends[writes.size() - 1];
}

size_t BatchSession::ProcessSingleWrite(std::string_view items) {
  ByteReader reader(items);
  protocol::WriteItem item = protocol::ReadWriteItem(reader);
  const protocol::Mutation& mutation = item.mutation;
  const SlotId slot = protocol::ComputeSlot(mutation.key);
  WritePath& path = core_.GetWritePath();
  SlotOrder& order = connection_.GetSlotOrder();
  Result refusal{KeyStatus::kOk};
  if (mutation.key.size() > protocol::kMaxKeyBytes) {
    refusal.status = KeyStatus::kKeyTooLarge;
  } else if (std::max(mutation.value.size(), item.expected_value.size()) >
             (item.update.IsSet() ? protocol::kMaxOperandBytes : protocol::kMaxValueBytes)) {
    refusal.status = KeyStatus::kValueTooLarge;
  } else if (const std::optional<SlotRefusal> fence = order.CheckFence(slot)) {
    refusal = fence->status == KeyStatus::kMoved ? GetMovedResult(slot, fence->leader)
                                                 : Result{fence->status};
  } else if (path.IsSlotHeld(slot, connection_) &&
             !connection_.GetFlowControl().CanHoldOperation()) {
    refusal.status = KeyStatus::kUnavailable;
    order.AddFence(slot, refusal.status);
  }

  if (refusal.status == KeyStatus::kOk) {
    const bool is_put = mutation.type == protocol::MutationType::kPut;
    std::optional<replication::ConditionalWrite> rule;
    if ((item.header.flags & protocol::kOptionsFlag) != 0) {
      rule = ApplyOptions(item);
      if (!NeedsEvaluation(*rule, mutation, core_)) rule.reset();
    }
    WriteRequest request{is_put ? OperationType::kPut : OperationType::kDelete, slot,
                         mutation.GetEncodedSize(), rule ? &*rule : nullptr};
    PendingWrite* const write = path.StartWrite(connection_, request);
    if (write == nullptr) return 0;
    write->AddMutation(mutation);
    if (mutation.HasExpiry() && item.options.expiry_mode == protocol::ExpiryMode::kRelative) {
      write->time_to_live_ms = item.options.expiry_ms;
    }
    write->frame_item_index = item_index_;
    write->request = item.header.request;
    write->catalog_checks = item.header.flags & protocol::kCatalogCheckMask;
    write->update = item.update;
    write->client_deadline = deadline_;
    write->is_delayable = (header_.flags & protocol::kDelayableFlag) != 0;
    write->is_retry = (item.header.flags & protocol::kRetryFlag) != 0;
    AddOperation(*write, item_index_);
  } else {
    if (!connection_.GetFlowControl().AdmitStep(0)) return 0;
    connection_.AddWork(Connection::kItemWork);
    const size_t body_size = refusal.GetEncodedSize();
    StoreResult(BeginResults(header_.tag, 1, body_size), item_index_, refusal);
    CommitResults(body_size);
  }
  ++item_index_;
  return items.size() - reader.GetRemainder().size();
}

size_t BatchSession::ProcessScans(std::string_view items) {
  ByteReader reader(items);
  const protocol::ScanItem item = protocol::ReadScanItem(reader);
  PendingScan* const scan = core_.GetScanPath().StartItem(connection_, item, read_time_);
  if (scan == nullptr) return 0;
  AddOperation(*scan, item_index_++);
  scan->needs_table_check = (item.header.flags & protocol::ScanItemHeader::kTableFlag) != 0;
  return items.size() - reader.GetRemainder().size();
}

size_t BatchSession::ProcessStreamItem(std::string_view items) {
  ByteReader reader(items);
  const uint8_t flags = protocol::ReadStreamItem(reader).header.flags;
  items.remove_suffix(reader.GetRemainder().size());
  Operation* const operation = core_.GetStreamPath().StartItem(connection_, items, read_time_);
  if (operation == nullptr) return 0;
  AddOperation(*operation, item_index_++);
  operation->needs_table_check = (flags & protocol::StreamItemHeader::kTableFlag) != 0;
  return items.size();
}

bool BatchSession::HasFrameExpired() const {
  // BeginFrame() has checked the first items, so a small frame does not read the clock again.
  return item_index_ > 0 && core_.GetLoop().GetTime() >= deadline_;
}

size_t BatchSession::RefuseReads(std::string_view items) {
  const size_t count = std::min<size_t>(header_.item_count - item_index_, ReadStage::kCapacity);
  const size_t body_size = count * sizeof(ResultHeader);
  if (!connection_.GetFlowControl().AdmitStep(body_size)) return 0;
  connection_.AddWork(Connection::kItemWork + body_size);
  char* destination = BeginResults(header_.tag, count, body_size);
  ByteReader reader(items);
  for (size_t index = 0; index < count; ++index) {
    if (header_.type == FrameType::kScan) {
      protocol::ReadScanItem(reader);
    } else {
      protocol::ReadGetItem(reader);
    }
    destination = StoreResult(destination, item_index_++, {KeyStatus::kUnavailable});
  }
  CommitResults(body_size);
  return items.size() - reader.GetRemainder().size();
}

void BatchSession::CheckStageTables(size_t count) {
  ReadStage& stage = core_.GetReadPath().GetStage();
  const protocol::TableView& tables = core_.GetTables();
  for (size_t index = 0; index < count; ++index) {
    storage::Lookup& lookup = stage.lookups[index];
    const KeyStatus refusal = tables.CheckRead(lookup.key, lookup.value);
    if (refusal == KeyStatus::kOk || SLOTKV_PLANTED_BUG("get_skips_table_check")) continue;
    ReadStatus& status = stage.statuses[index];
    if (refusal == KeyStatus::kTableDropped && status != ReadStatus::kOnFlash) {
      status = ReadStatus::kTableDropped;
    } else if (status == ReadStatus::kReady) {
      status = ReadStatus::kUnavailable;
    }
  }
}

void BatchSession::RefuseLargeValues(size_t count) {
  ReadStage& stage = core_.GetReadPath().GetStage();
  for (size_t index = 0; index < count; ++index) {
    ReadStatus& status = stage.statuses[index];
    const storage::Lookup& lookup = stage.lookups[index];
    if ((status == ReadStatus::kReady && lookup.value.size() > kMaxFetchedValueBytes) ||
        (status == ReadStatus::kOnFlash && lookup.location.size > kMaxFetchedValueBytes)) {
      status = ReadStatus::kUnavailable;
    }
  }
}

void BatchSession::DeferKeys(size_t count) {
  ReadPath& path = core_.GetReadPath();
  for (size_t index = 0; index < count; ++index) {
    ReadStatus& status = path.GetStage().statuses[index];
    if (!IsDeferred(status)) continue;
    if (const auto& ticket = path.GetStage().tickets[index]; ticket.AwaitsGrantUpdate()) {
      // The client would attribute the wait to this follower, and can ask the leader instead.
      core_.GetStats().follower_refusal_count.Add();
      path.GetHedgeReporter().ReportRefusal(ticket, path.GetStage().time.arrival_time);
      status = ReadStatus::kUnavailable;
    } else if (status == ReadStatus::kOnFlash || connection_.GetFlowControl().CanHoldOperation()) {
      AddOperation(path.DeferKey(connection_, index, deadline_), item_index_ + index);
    } else {
      SLOTKV_PROBE("frontend.hold_limit_reached");
      status = ReadStatus::kUnavailable;
    }
  }
}

template <bool kIncludesExpiry>
void BatchSession::WriteStageResults(size_t count) {
  const ReadStage& stage = core_.GetReadPath().GetStage();
  const auto get_result = [&](size_t index) {
    Result result = GetReadResult(stage.statuses[index], stage.lookups[index],
                                  stage.tickets[index].route.nodes[0]);
    if (kIncludesExpiry) result.AddExpiryTime(stage.lookups[index], core_.GetExpiryClock());
    return result;
  };
  size_t result_count = 0;
  size_t body_size = 0;
  for (size_t index = 0; index < count; ++index) {
    if (IsDeferred(stage.statuses[index])) continue;
    body_size += get_result(index).GetEncodedSize();
    ++result_count;
  }
  if (result_count == 0) return;
  const HotSlots hot_slots = core_.GetNode().hot_slots.load();
  char* destination = BeginResults(header_.tag, result_count, body_size);
  for (size_t index = 0; index < count; ++index) {
    storage::PrefetchValuesAhead({stage.lookups.data(), count}, index);
    if (IsDeferred(stage.statuses[index])) continue;
    char* const header = destination;
    destination = StoreResult(destination, item_index_ + index, get_result(index));
    if (!hot_slots.IsEmpty() && hot_slots.Contains(stage.lookups[index].slot)) {
      header[offsetof(ResultHeader, flags)] = protocol::kHotSlotFlag;
    }
  }
  CommitResults(body_size);
}

void BatchSession::WriteLargeValue(size_t item_index, std::string_view value) {
  const auto size = static_cast<uint32_t>(value.size());
  io::Stream& stream = connection_.GetStream();
  StoreResultsPrefix(stream.ReserveOutput(GetResultsPrefixSize()), header_.tag, 1,
                     sizeof(ResultHeader) + size);
  stream.CommitOutput(GetResultsPrefixSize());
  stream.Write(AsBytes(ResultHeader{static_cast<uint16_t>(item_index), KeyStatus::kOk, 0, size}));
  stream.WriteDirectly(value);
}

void BatchSession::ExecuteHello(std::string_view password) {
  if (const absl::Status status =
          core_.GetAccessControl().Authenticate(connection_, kDefaultUser, password);
      !status.ok()) {
    return WriteError({absl::IsUnauthenticated(status) ? ErrorCode::kUnauthenticated
                       : absl::IsUnavailable(status)   ? ErrorCode::kOverloaded
                                                       : ErrorCode::kWrongCluster,
                       std::string(status.message())});
  }
  connection_.GetClient().expects_keep_alive = (header_.flags & protocol::kKeepAliveFlag) != 0;
  const protocol::HelloReply reply{core_.GetRequestTimeMs(), core_.GetMap().version,
                                   ReadWitnessTimeNs(core_, connection_)};
  const bool serves_followers = core_.GetNode().context.read_gate.GetFollowerGate().IsEnabled();
  FrameHeader header{.type = FrameType::kHelloReply,
                     .flags = serves_followers ? protocol::kFollowerReadsFlag : uint8_t{0},
                     .tag = header_.tag};
  if (core_.GetNode().context.read_gate.GetMode() == replication::ReadMode::kClientClock) {
    header.flags |= protocol::kClockFlag;
  }
  std::string body(AsBytes(reply));
  body += core_.GetMap().cluster_id;
  header.body_size = body.size();
  connection_.GetStream().Write(AsBytes(header));
  connection_.GetStream().Write(body);
}

bool BatchSession::ExecuteGetRoutes(MapVersion known_version) {
  std::string_view body;
  if (core_.GetMap().version > known_version) {
    const std::string* const table = connection_.AdmitTopology(
        header_.flags == protocol::kFollowerReadsFlag ? TopologyFormat::kRoutingTableWithFollowers
                                                      : TopologyFormat::kRoutingTable);
    if (table == nullptr) return false;
    body = *table;
  }
  WriteReply(FrameType::kRoutes, header_.tag, body);
  return true;
}

void BatchSession::StartCatalogRequest(std::string_view body) {
  if (!core_.GetCatalogPath().StartRequest(connection_, header_, body,
                                           connection_.GetClient().identity.credential)) {
    WriteReply(FrameType::kCatalogReply, header_.tag, EncodeCatalogOverloadReply());
  }
}

void BatchSession::FinishCatalogRequest(Operation& operation) {
  const auto& request = static_cast<CatalogOperation&>(operation);
  if (request.is_denied) {
    WriteReply(FrameType::kError, request.tag,
               static_cast<char>(ErrorCode::kPermissionDenied) + request.reply);
  } else {
    WriteReply(FrameType::kCatalogReply, request.tag, request.reply);
  }
  connection_.ReleaseOperation(operation);
}

void BatchSession::AddOperation(Operation& operation, size_t item_index) {
  operation.tag = header_.tag;
  operation.item_index = item_index;
  operation.needs_table_check = (header_.flags & protocol::kRowKeysFlag) != 0;
  if (header_.type == FrameType::kGetWithExpiry)
    operation.reply_format = ReplyFormat::kValueWithExpiry;
  ++operation_counts_[header_.tag];
}

BatchSession::Result BatchSession::CheckTable(const Operation& operation, std::string_view key,
                                              const Result& result) const {
  if (!operation.needs_table_check || result.status == KeyStatus::kMoved ||
      SLOTKV_PLANTED_BUG("deferred_read_skips_table_check")) {
    return result;
  }
  const KeyStatus refusal = core_.GetTables().CheckRow(key);
  return refusal == KeyStatus::kOk ? result : Result{refusal};
}

BatchSession::Result BatchSession::GetResult(const Operation& operation) const {
  if (operation.type == OperationType::kGet) {
    const auto& read = static_cast<const PendingRead&>(operation);
    if (is_peer_ && read.lookups.front().value.size() > kMaxFetchedValueBytes) {
      return {KeyStatus::kUnavailable};
    }
    Result result =
        GetReadResult(read.state.status, read.lookups.front(), read.state.route.nodes[0]);
    if (read.reply_format == ReplyFormat::kValueWithExpiry)
      result.AddExpiryTime(read.lookups.front(), core_.GetExpiryClock());
    const std::string_view key = read.lookups.front().key;
    if (read.needs_table_check && core_.GetTables().IsRowServed(key)) {
      result.value = core_.GetTables().GetRowLayout(key).OmitOptimizerState(result.value);
    }
    return CheckTable(read, key, result);
  }
  if (operation.type == OperationType::kStream) {
    const auto& stream = static_cast<const StreamOperation&>(operation);
    return stream.status == ReadStatus::kReady
               ? CheckTable(stream, stream.item.key_prefix, {KeyStatus::kOk, stream.result})
               : GetReadResult(stream.status, {.slot = stream.item.header.slot}, stream.leader);
  }
  const auto& scan = static_cast<const PendingScan&>(operation);
  if (scan.status == ReadStatus::kReady) {
    return CheckTable(scan, scan.request.key_prefix, {KeyStatus::kOk, scan.page});
  }
  return GetReadResult(scan.status, {.slot = scan.slot}, scan.leader);
}

inline BatchSession::Result BatchSession::GetWriteResult(const WritePart& write) const {
  if (write.status == KeyStatus::kMoved) return GetMovedResult(write.slot, write.leader);
  const bool is_final_refusal =
      write.is_retry &&
      (write.status == KeyStatus::kDiskFull || write.status == KeyStatus::kIndexFull ||
       write.status == KeyStatus::kTableReplaced || write.status == KeyStatus::kRowSizeMismatch);
  return {.status = write.status,
          .accepted_timestamp_ms = write.accepted_timestamp_ms,
          .flags = is_final_refusal ? protocol::kFinalRefusalFlag : uint8_t{0}};
}

inline BatchSession::Result BatchSession::GetReadResult(ReadStatus status,
                                                        const storage::Lookup& lookup,
                                                        NodeId leader) const {
  if (status == ReadStatus::kReady) [[likely]] {
    const bool is_absent = lookup.result == storage::Lookup::Result::kAbsent;
    return {is_absent ? KeyStatus::kNotFound : KeyStatus::kOk, lookup.value};
  }
  if (status == ReadStatus::kMoved) return GetMovedResult(lookup.slot, leader);
  if (status == ReadStatus::kTableDropped) return {KeyStatus::kTableDropped};
  return {status == ReadStatus::kTooLarge ? KeyStatus::kKeyTooLarge : KeyStatus::kUnavailable};
}

BatchSession::Result BatchSession::GetMovedResult(SlotId slot, NodeId leader) const {
  return {.status = KeyStatus::kMoved,
          .moved = {protocol::GetRedirectVersion(core_.GetMap(), slot, leader), leader}};
}

inline char* BatchSession::StoreResult(char* destination, size_t item_index, const Result& result) {
  if (result.status == KeyStatus::kMoved) core_.GetStats().redirect_count.Add();
  if (result.status == KeyStatus::kUnavailable) core_.GetStats().unavailable_count.Add();
  const std::string_view payload = result.GetPayload();
  const ResultHeader header{static_cast<uint16_t>(item_index), result.status, result.flags,
                            static_cast<uint32_t>(payload.size() + result.GetSuffix().size())};
  destination = StoreBytes(StoreFixed(destination, header), payload);
  return result.GetSuffix().empty() ? destination : StoreBytes(destination, result.GetSuffix());
}

char* BatchSession::StoreResultsPrefix(char* destination, uint32_t tag, size_t item_count,
                                       size_t body_size) const {
  const FrameHeader header{
      .type = FrameType::kResults,
      .flags = static_cast<uint8_t>(core_.GetReadPath().GetHedgeReporter().GetResultFlags() |
                                    (reports_time_ ? protocol::kClockFlag : 0) |
                                    (has_outdated_routes_ ? protocol::kOutdatedRoutesFlag : 0)),
      .body_size = static_cast<uint32_t>(GetResultsPrefixSize() - sizeof(FrameHeader) + body_size),
      .tag = tag,
      .item_count = static_cast<uint32_t>(item_count)};
  destination = StoreFixed(destination, header);
  if (is_peer_) return StoreFixed(destination, uint64_t{core_.GetCatalogMapVersion()});
  return reports_time_ ? StoreFixed(destination, ReadWitnessTimeNs(core_, connection_))
                       : destination;
}

char* BatchSession::BeginResults(uint32_t tag, size_t item_count, size_t body_size) {
  char* const frame = connection_.GetStream().ReserveOutput(GetResultsPrefixSize() + body_size);
  return StoreResultsPrefix(frame, tag, item_count, body_size);
}

void BatchSession::CommitResults(size_t body_size) {
  connection_.GetStream().CommitOutput(GetResultsPrefixSize() + body_size);
}

void BatchSession::WriteReply(FrameType type, uint32_t tag, std::string_view body) {
  const FrameHeader header{
      .type = type, .body_size = static_cast<uint32_t>(body.size()), .tag = tag};
  const size_t size = sizeof(header) + body.size();
  StoreBytes(StoreFixed(connection_.GetStream().ReserveOutput(size), header), body);
  connection_.GetStream().CommitOutput(size);
}

void BatchSession::WriteError(const protocol::FrameError& error) {
  if (error.code != ErrorCode::kOverloaded) core_.GetStats().invalid_request_count.Add();
  WriteReply(FrameType::kError, header_.tag, static_cast<char>(error.code) + error.message);
}

void BatchSession::FailFrame(const protocol::FrameError& error) {
  WriteError(error);
  remaining_bytes_ = GetRequestSizeBound();
  is_discarding_ = true;
  if (error.is_fatal) connection_.CloseAfterReplies();
}

}  // namespace slotkv::frontend
