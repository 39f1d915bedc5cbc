#include "client/core/node_link.h"

#include <absl/strings/escaping.h>
#include <fmt/core.h>

#include <algorithm>
#include <functional>
#include <limits>

#include "base/bytes.h"
#include "base/instrumentation.h"

namespace slotkv::client {
namespace {

using protocol::ErrorCode;
using protocol::FrameHeader;
using protocol::FrameType;
using protocol::KeyStatus;

constexpr size_t kMaxQuotedBytes = 200;
constexpr std::string_view kNoSlotMap =
    "the node has no slot map; the cluster is not initialized, or etcd is unreachable";

uint64_t ToMilliseconds(Instant time) {
  return std::chrono::duration_cast<std::chrono::milliseconds>(time.time_since_epoch()).count();
}

uint64_t ToNanoseconds(Duration duration) { return std::max(duration, Duration::zero()).count(); }

// Fails `reader` for a time of over 36 years, with which sums could overflow.
Instant ConvertNodeTime(uint64_t time_ns, ByteReader& reader) {
  if (time_ns >> 60 != 0) reader.Fail();
  return Instant(Duration(time_ns));
}

std::string QuoteBytes(std::string_view bytes) {
  return '"' + absl::CHexEscape({bytes.data(), std::min(bytes.size(), kMaxQuotedBytes)}) + '"';
}

// Returns the status of an item that cannot succeed after `status`, or nullopt.
std::optional<Status> FindFinalStatus(KeyStatus status) {
  switch (status) {
    case KeyStatus::kKeyTooLarge:
      return Status::kKeyTooLarge;
    case KeyStatus::kValueTooLarge:
      return Status::kValueTooLarge;
    case KeyStatus::kDiskFull:
      return Status::kDiskFull;
    case KeyStatus::kIndexFull:
      return Status::kIndexFull;
    case KeyStatus::kConditionFailed:
      return Status::kConditionFailed;
    case KeyStatus::kTableDropped:
      return Status::kTableDropped;
    case KeyStatus::kTableReplaced:
      return Status::kTableReplaced;
    case KeyStatus::kTokenRevoked:
      return Status::kSuperseded;
    case KeyStatus::kRowSizeMismatch:
      return Status::kRowSizeMismatch;
    case KeyStatus::kResultOutOfRange:
      return Status::kResultOutOfRange;
    case KeyStatus::kInvalidUpdate:
      return Status::kInvalidItem;
    default:
      return std::nullopt;
  }
}

Status ConvertErrorCode(ErrorCode code) {
  if (code == ErrorCode::kUnauthenticated || code == ErrorCode::kTlsRequired) {
    return Status::kUnauthenticated;
  }
  if (code == ErrorCode::kPermissionDenied) return Status::kPermissionDenied;
  return code == ErrorCode::kLimitExceeded ? Status::kBatchTooLarge : Status::kProtocolError;
}

}  // namespace

NodeLink::NodeLink(std::string address, LinkContext& context)
    : address_(std::move(address)), context_(context), timer_index_(context.timers.size()) {
  context.timers.push_back({this});
}

NodeLink::~NodeLink() {
  context_.timers[timer_index_] = context_.timers.back();
  context_.timers.back().link->timer_index_ = timer_index_;
  context_.timers.pop_back();
}

void NodeLink::ScheduleTimer(Instant time) {
  Instant& timer_time = context_.timers[timer_index_].time;
  timer_time = std::min(timer_time, time);
  context_.timer_time = std::min(context_.timer_time, time);
}

void NodeLink::PrefetchLinks(std::span<NodeLink* const> links) {
  for (const NodeLink* const link : links) PrefetchObject<Access::kWrite>(link);
  for (const NodeLink* const link : links) {
    link->requests_.PrefetchRequest();
    PrefetchLine<Access::kWrite>(link->connection_.get());
  }
  for (const NodeLink* const link : links) {
    link->requests_.PrefetchItems();
    if (link->is_established_) link->connection_->PrefetchOutput();
  }
}

void NodeLink::Send(Instant now) {
  if (!HasUnsentRequests()) return;
  if (tunnel_.UsesTunnel() && is_established_ &&
      tunnel_.ProbeAddress(context_.environment, address_, now)) {
    Close();
  }
  if (HasFailed()) ScheduleTimer(now);
  if (!IsAwaitingReply()) {
    progress_time_ = now;
    ScheduleTimer(now + kProbeDelay);
  }
  if (connection_ == nullptr) {
    if (now < reconnect_time_) return;
    Connect(now);
  }
  if (is_established_) {
    if (routes_request_ && !is_awaiting_routes_) {
      QueueControlFrame({.type = FrameType::kGetRoutes, .flags = protocol::kFollowerReadsFlag},
                        AsBytes(*routes_request_));
      is_awaiting_routes_ = true;
    }
    routes_request_.reset();
    while (const Request* const request = requests_.TakeSendableRequest(now)) {
      QueueRequestFrame(*request, now);
    }
  }
  connection_->Flush();
}

void NodeLink::Connect(Instant now) {
  const NodeLink* const relay =
      tunnel_.ShouldUseTunnel(now) ? context_.observer.DrawRelay(*this) : nullptr;
  tunnel_.RecordAttempt(/*uses_tunnel=*/relay != nullptr, now);
  connection_ = context_.environment.Connect(relay != nullptr ? relay->address_ : address_, *this);
  ++context_.connecting_link_count;
  context_.environment.RefreshPassword(context_.password);
  if (relay != nullptr) {
    QueueControlFrame({.magic = protocol::kTunnelMagic, .tag = node_}, context_.password);
  }
  QueueControlFrame({.type = FrameType::kHello, .flags = protocol::kKeepAliveFlag},
                    context_.password);
}

void NodeLink::HandleTimers(Instant now) {
  const Duration timeout = GetSilenceTimeout(now);
  if (IsAwaitingReply() && now >= progress_time_ + timeout) {
    SLOTKV_PROBE("client.silent_connection_closed");
    if (HasLargeSentRequests()) {
      slow_link_timeout_ = std::min(2 * timeout, kMaxSlowLinkTimeout);
      slow_link_end_ = now + kSlowLinkPeriod;
    }
    Fail(fmt::format("no reply within {} s; the host is unreachable, or the port is not slotkv's",
                     std::chrono::duration<double>(timeout).count()));
  }
  const bool is_probe_due = IsAwaitingReply() && now >= progress_time_ + kProbeDelay;
  if (is_probe_due && is_established_ && !routes_request_) {
    RequestRoutes(std::numeric_limits<MapVersion>::max());
  }
  Send(now);
  Instant& timer_time = context_.timers[timer_index_].time;
  if (IsAwaitingReply()) {
    // The reply to a probe sets no timer, so the next probe is checked for in any case.
    timer_time = std::min(progress_time_ + GetSilenceTimeout(now),
                          (is_probe_due ? now : progress_time_) + kProbeDelay);
  } else {
    timer_time = HasUnsentRequests() ? reconnect_time_ : Instant::max();
  }
}

void NodeLink::Close() {
  if (connection_ != nullptr && !is_established_) --context_.connecting_link_count;
  connection_.reset();
  tunnel_.RecordClose();
  clock_.DiscardSamples();
  is_established_ = false;
  is_follower_ready_ = false;
  is_awaiting_routes_ = false;
  routes_request_.reset();
  requests_.RequeueSentRequests();
}

std::string NodeLink::DescribeProblem() const {
  constexpr std::string_view kNoReply =
      "no reply; the host is unreachable, or the port is not slotkv's";
  return fmt::format("{}: {}", address_, problem_.empty() ? kNoReply : problem_);
}

void NodeLink::QueueControlFrame(FrameHeader header, std::string_view body) {
  header.body_size = body.size();
  const size_t size = sizeof(header) + body.size();
  StoreBytes(StoreFixed(connection_->ReserveOutput(size), header), body);
  connection_->CommitOutput(size);
}

void NodeLink::QueueRequestFrame(const Request& request, Instant now) {
  Call& call = *request.call;
  if (call.IsCatalogRequest()) {
    return QueueControlFrame({.type = call.GetFrameType(), .tag = request.tag},
                             call.GetCatalogRequest().body);
  }
  char* const frame = connection_->ReserveOutput(request.max_frame_bytes);
  char* const body = frame + sizeof(FrameHeader);
  char* end = body;
  uint8_t flags = protocol::kTimingFlag | (serves_follower_reads_ ? request.flags : 0);
  if (request.is_get && context_.may_hedge) flags |= protocol::kHedgingFlag;
  const Instant send_time = now + context_.send_clock_offset;
  end = StoreFixed(end, protocol::RequestTiming{ToNanoseconds(send_time.time_since_epoch()),
                                                ToNanoseconds(call.deadline - now)});
  if (call.clock_check.has_revoked_results && !request.items.empty()) {
    flags |= protocol::kRepeatedGetFlag;
  }
  if (const std::optional<StartBound>& bound = call.clock_check.claim) {
    flags |= protocol::kClockFlag;
    const protocol::ClockClaim claim{ToNanoseconds(send_time - bound->min_anchor_time),
                                     ToNanoseconds(bound->max_start_time - send_time),
                                     context_.map_version};
    end = StoreFixed(end, request.HasClockClaim() ? claim : protocol::ClockClaim{});
  }
  if (!request.items.empty() && call.GetMaxTableCheckBytes() > 0) {
    flags |= protocol::GetTableChecksFlag(call.GetFrameType());
    end = call.StoreTableChecks(end, request.items);
  }
  if (call.IsWrite() && context_.has_low_write_priority) flags |= protocol::kLowPriorityFlag;
  if (call.is_delayable) flags |= protocol::kDelayableFlag;
  if (call.IsGet() && call.HasRowKeys()) flags |= protocol::kRowKeysFlag;
  if (call.IsWrite()) {
    const uint64_t time_ms = ToMilliseconds(now);
    for (const ItemIndex index : request.items) {
      end = call.StoreWrite(end, index, time_ms, context_.clock_offset_ms, context_.random);
    }
  } else if (call.IsScan()) {
    for (const ItemIndex index : request.items) end = call.StoreScan(end, index);
  } else if (call.IsStream()) {
    for (const ItemIndex index : request.items) {
      end = StoreBytes(end, call.GetStreamRequest(index).item);
    }
  } else {
    for (const ItemIndex index : request.items) end = call.StoreGet(end, index);
  }
  StoreFixed(frame, FrameHeader{.type = call.GetFrameType(),
                                .flags = flags,
                                .body_size = static_cast<uint32_t>(end - body),
                                .tag = request.tag,
                                .item_count = static_cast<uint32_t>(request.items.size())});
  connection_->CommitOutput(end - frame);
}

size_t NodeLink::OnReceive(std::string_view input) {
  progress_time_ = std::max(progress_time_, context_.environment.GetPollTime());
  if (!is_established_) tunnel_.RecordAnswer();
  std::string_view rest = input;
  while (!rest.empty()) {
    if (static_cast<uint8_t>(rest.front()) != protocol::kBatchMagic) {
      Reject(Status::kProtocolError,
             fmt::format("the port is not slotkv's client port; it sent {}", QuoteBytes(rest)));
      return 0;
    }
    if (rest.size() < sizeof(FrameHeader)) break;
    const auto header = LoadFixed<FrameHeader>(rest.data());
    const size_t frame_size = sizeof(FrameHeader) + header.body_size;
    if (header.version != protocol::kBatchVersion) {
      Reject(Status::kProtocolError, fmt::format("the node speaks protocol version {}, not {}",
                                                 header.version, protocol::kBatchVersion));
      return 0;
    }
    const bool is_within_limit = frame_size <= protocol::kMaxRequestBytes;
    if (is_within_limit && rest.size() < frame_size) break;
    if (!is_within_limit ||
        !HandleFrame(header, rest.substr(sizeof(FrameHeader), header.body_size))) {
      Reject(Status::kProtocolError, fmt::format("malformed reply of type {} and {} bytes",
                                                 static_cast<int>(header.type), frame_size));
    }
    if (connection_ == nullptr) return 0;
    rest.remove_prefix(frame_size);
  }
  if (HasUnsentRequests()) {
    Send(context_.environment.GetTime());
  } else if (!IsAwaitingReply()) {
    context_.timers[timer_index_].time = Instant::max();
  }
  return input.size() - rest.size();
}

void NodeLink::OnClose(std::string_view reason) { Fail(std::string(reason)); }

bool NodeLink::HandleFrame(const FrameHeader& header, std::string_view body) {
  switch (header.type) {
    case FrameType::kResults:
      return HandleResults(header, body);
    case FrameType::kKeepAlive:
      return body.empty();
    case FrameType::kHelloReply:
      return HandleHelloReply(header.flags, body);
    case FrameType::kRoutes:
      return HandleRoutes(body);
    case FrameType::kCatalogReply:
      return HandleCatalogReply(header.tag, body);
    case FrameType::kError:
      return HandleError(header.tag, body);
    default:
      return false;
  }
}

bool NodeLink::HandleHelloReply(uint8_t flags, std::string_view body) {
  ByteReader reader(body);
  const auto reply = reader.ReadFixed<protocol::HelloReply>();
  serves_follower_reads_ = (flags & protocol::kFollowerReadsFlag) != 0;
  uses_clock_claims_ = (flags & protocol::kClockFlag) != 0;
  const Instant node_time = ConvertNodeTime(reply.monotonic_time_ns, reader);
  if (is_established_ || !reader.IsValid()) return false;
  if (reply.map_version == 0) {
    // Its cluster is not known yet, and it could later serve another one over this connection.
    Fail(std::string(kNoSlotMap));
    return true;
  }
  if (!CheckClusterId(body.substr(sizeof(reply)))) return true;
  --context_.connecting_link_count;
  clock_.RecordSample(node_time, context_.environment.GetTime(), context_.send_clock_offset);
  is_established_ = true;
  context_.observer.OnLinkChanged(*this);
  is_rejected_ = false;
  is_of_other_cluster_ = false;
  context_.clock_offset_ms =
      std::max(context_.clock_offset_ms, ComputeClockOffset(reply.unix_time_ms));
  timestamp_lead_ms_ = reply.unix_time_ms + context_.clock_setback_ms - ToMilliseconds(node_time);
  return true;
}

bool NodeLink::HandleRoutes(std::string_view body) {
  if (!std::exchange(is_awaiting_routes_, false)) return false;
  failure_count_ = 0;
  if (body.empty()) {
    problem_ = kNoSlotMap;
    return true;
  }
  absl::StatusOr<protocol::RoutingTable> table = protocol::DecodeRoutingTable(body);
  if (!table.ok()) return false;
  context_.observer.OnRoutingTable(*std::move(table));
  return true;
}

bool NodeLink::HandleCatalogReply(uint32_t tag, std::string_view body) {
  Request* const request = requests_.FindSentRequest(tag);
  std::optional<protocol::CatalogReply> reply = DecodeRecord<protocol::CatalogReply>(body);
  if (request == nullptr || !reply) return false;
  Call& call = *request->call;
  if (std::ranges::any_of(request->items, std::bind_front(&Request::IsAwaited, request))) {
    if (!call.IsCatalogRequest()) return false;
    call.GetCatalogRequest().reply = *std::move(reply);
    if (call.GetCatalogRequest().reply.status == protocol::CatalogStatus::kUnavailable) {
      context_.observer.OnItemReturned(call, 0);
    } else {
      FinishItem(call, 0, Status::kOk);
    }
  }
  failure_count_ = 0;
  requests_.ReleaseSentRequest(*request);
  return true;
}

bool NodeLink::HandleResults(const FrameHeader& header, std::string_view body) {
  Request* const request = requests_.FindSentRequest(header.tag);
  if (request == nullptr) return false;
  failure_count_ = 0;
  if (slow_link_end_ != Instant::min() && request->backlog_bytes >= kMinSlowRequestBytes &&
      context_.environment.GetTime() < request->send_time + kSilenceTimeout) {
    slow_link_end_ = Instant::min();
  }
  const bool is_ready = (header.flags & protocol::kFollowerReadyFlag) != 0;
  if (std::exchange(is_follower_ready_, is_ready) != is_ready)
    context_.observer.OnLinkChanged(*this);
  if (Call& call = *request->call;
      request->is_get && header.item_count == request->unanswered_count && request->IsFor(call) &&
      !call.IsFinished() && request->send_time == call.start_time && !request->items.empty()) {
    context_.observer.OnGetAnswered(call);
  }
  ByteReader reader(body);
  if ((header.flags & protocol::kClockFlag) != 0) {
    const Instant node_time = ConvertNodeTime(reader.ReadFixed<uint64_t>(), reader);
    if (!reader.IsValid()) return false;
    HandleNodeTime(*request, node_time);
  }
  if ((header.flags & protocol::kOutdatedRoutesFlag) != 0) context_.observer.OnOutdatedRoutes();
  const bool rests_on_claim = uses_clock_claims_ && request->HasClockClaim();
  for (uint32_t count = header.item_count; count > 0; --count) {
    const auto result = reader.ReadFixed<protocol::ResultHeader>();
    const std::string_view payload = reader.ReadBytes(result.payload_size);
    if (!reader.IsValid() || result.item_index >= request->items.size()) return false;
    ItemIndex& index = request->items[result.item_index];
    if (index == Request::kAnswered) return false;
    if (request->IsAwaited(index)) {
      if ((result.flags & protocol::kHotSlotFlag) != 0) {
        context_.observer.OnHotSlot(request->call->GetSlot(index));
      }
      if ((result.flags & protocol::kFinalRefusalFlag) != 0)
        request->call->CloseEarlierAttempts(index);
      if (rests_on_claim && result.status <= KeyStatus::kNotFound) {
        request->call->clock_check.answering_nodes[index] = node_;
      }
      if (!HandleResult(*request, index, result.status, payload)) return false;
    }
    index = Request::kAnswered;
    --request->unanswered_count;
  }
  if (request->unanswered_count == 0) requests_.ReleaseSentRequest(*request);
  return reader.IsAtEnd();
}

bool NodeLink::HandleResult(const Request& request, ItemIndex index, KeyStatus status,
                            std::string_view payload) {
  Call& call = *request.call;
  if (call.IsCatalogRequest()) return false;
  switch (status) {
    case KeyStatus::kOk:
      if (call.IsWrite()) {
        FinishItem(call, index, Status::kOk);
      } else if (call.IsStream()) {
        call.GetStreamRequest(index).result = payload;
        call.GetStreamRequest(index).reply_time = context_.environment.GetPollTime();
        FinishItem(call, index, Status::kOk);
      } else if (call.IsScan()) {
        call.FinishWithPage(index, payload);
        if (call.IsFinished()) context_.observer.OnCallFinished(call);
      } else {
        if (call.HasExpiryTimes() && !call.TakeExpiryTime(index, payload)) return false;
        call.FinishWithValue(index, payload);
        if (call.IsFinished()) context_.observer.OnCallFinished(call);
      }
      return true;
    case KeyStatus::kNotFound:
      if (!call.IsGet()) return false;
      FinishItem(call, index, Status::kNotFound);
      return true;
    case KeyStatus::kMoved:
      if (payload.size() < sizeof(protocol::MovedPayload)) return false;
      call.RecordRefusal(index);
      context_.observer.OnSlotMoved(call, call.GetSlot(index),
                                    LoadFixed<protocol::MovedPayload>(payload.data()));
      break;
    case KeyStatus::kUnavailable:
      call.RecordRefusal(index);
      break;
    case KeyStatus::kUnknownOutcome:
      break;
    case KeyStatus::kRequestIdRejected:
      if (!call.IsWrite() || payload.size() < sizeof(uint64_t)) return false;
      SLOTKV_PROBE("client.request_id_rejected");
      call.RecordRefusal(index);
      AdoptAcceptedTime(LoadFixed<uint64_t>(payload.data()), call.GetTimestampMs(index));
      if (call.CorrectClock(index, context_.clock_offset_ms)) break;
      FinishItem(call, index, Status::kInvalidItem);  // Or kUnknownOutcome; see Call::Finish().
      return true;
    default: {
      const std::optional<Status> final_status = FindFinalStatus(status);
      if (!final_status) return false;
      // The leader has found no earlier attempt in its log, and every later leader refuses one too.
      if (status == KeyStatus::kTableDropped) call.CloseEarlierAttempts(index);
      call.RecordRefusal(index);
      FinishItem(call, index, *final_status);
      return true;
    }
  }
  ReturnItem(request, index, /*affects_other_keys=*/status == KeyStatus::kMoved);
  return true;
}

bool NodeLink::HandleError(uint32_t tag, std::string_view body) {
  if (body.empty()) return false;
  const auto code = LoadFixed<ErrorCode>(body.data());
  Request* const request = requests_.FindSentRequest(tag);
  if (request == nullptr) {
    std::string problem =
        fmt::format("the node refused the {}: {}",
                    code == ErrorCode::kUnauthenticated ? "password" : "connection",
                    QuoteBytes(body.substr(1)));
    if (code == ErrorCode::kOverloaded || code == ErrorCode::kLimitExceeded) {
      Fail(std::move(problem));
    } else if (code == ErrorCode::kWrongCluster) {
      context_.is_cluster_pinned = true;
      RejectOtherCluster(std::move(problem));
    } else {
      Reject(ConvertErrorCode(code), std::move(problem));
    }
    return true;
  }
  ByteReader reader(body.substr(1));
  const auto failed_check = code == ErrorCode::kOtherTable
                                ? reader.ReadFixed<protocol::TableCheck>()
                                : protocol::TableCheck{};
  if (!reader.IsValid()) return false;
  for (const ItemIndex index : request->items) {
    if (!request->IsAwaited(index)) continue;
    request->call->RecordRefusal(index);
    if (code == ErrorCode::kOtherTable && request->call->FindTableCheck(index) == failed_check) {
      FinishItem(*request->call, index, Status::kTableDropped);
    } else if (code == ErrorCode::kOverloaded || code == ErrorCode::kOtherTable) {
      ReturnItem(*request, index, /*affects_other_keys=*/true);
    } else {
      FinishItem(*request->call, index, ConvertErrorCode(code));
    }
  }
  requests_.ReleaseSentRequest(*request);
  return true;
}

bool NodeLink::CheckClusterId(std::string_view cluster_id) {
  if (context_.cluster_id.empty()) context_.cluster_id = cluster_id;
  if (cluster_id == context_.cluster_id) return true;
  RejectOtherCluster(fmt::format("the node belongs to cluster {}, not to cluster {}",
                                 QuoteBytes(cluster_id), QuoteBytes(context_.cluster_id)));
  return false;
}

void NodeLink::RejectOtherCluster(std::string problem) {
  Fail(std::move(problem));
  is_rejected_ = true;
  is_of_other_cluster_ = true;
}

void NodeLink::HandleNodeTime(const Request& request, Instant node_time) {
  clock_.CheckRate(node_time, request.send_time);
  if (clock_.HasSample() && request.IsClockAwaited()) {
    Call& call = *request.call;
    ClockCheck& check = call.clock_check;
    // The first reply of each node has its earliest time.
    if (check.evidence.empty() || check.evidence.back().node != node_) {
      check.evidence.push_back(
          {node_, clock_.ComputeBound(node_time, call.start_time, check.offset)});
      if (call.IsFinished()) context_.observer.OnCallFinished(call);
    }
  }
  if (!clock_.ShouldSample(node_time)) return;
  clock_.RecordSample(node_time, context_.environment.GetTime(), context_.send_clock_offset);
  // After a pause of the client's clock, a retry could not be told from a forgotten request.
  const auto lag_ms =
      static_cast<int64_t>(ComputeClockOffset(ToMilliseconds(node_time) + timestamp_lead_ms_ -
                                              context_.clock_setback_ms) -
                           context_.clock_offset_ms);
  if (lag_ms > 0) context_.clock_offset_ms += lag_ms;
}

uint64_t NodeLink::ComputeClockOffset(uint64_t node_time_ms) const {
  return node_time_ms - ToMilliseconds(context_.environment.GetTime());
}

void NodeLink::AdoptAcceptedTime(uint64_t accepted_time_ms, uint64_t rejected_time_ms) {
  const uint64_t offset_ms = ComputeClockOffset(accepted_time_ms);
  if (offset_ms > context_.clock_offset_ms || accepted_time_ms < rejected_time_ms) {
    context_.clock_setback_ms += std::max(context_.clock_offset_ms, offset_ms) - offset_ms;
    context_.clock_offset_ms = offset_ms;
  }
}

void NodeLink::ReturnItem(const Request& request, ItemIndex index, bool affects_other_keys) {
  Call& call = *request.call;
  call.RemoveAwaitedNode(index, node_);
  if (request.HasFollowerRead() && !context_.observer.IsLeader(*this, call.GetSlot(index))) {
    context_.observer.OnFollowerRefused(call, index, node_, affects_other_keys);
  } else {
    context_.observer.OnItemReturned(call, index);
  }
}

void NodeLink::FinishItem(Call& call, ItemIndex index, Status status) {
  call.Finish(index, status);
  if (call.IsFinished()) context_.observer.OnCallFinished(call);
}

void NodeLink::Fail(std::string problem) {
  // The failure of the direct attempt says more than that of a tunnel that did not open.
  if (is_established_ || !tunnel_.UsesTunnel()) problem_ = std::move(problem);
  Close();
  is_of_other_cluster_ = false;
  reconnect_time_ = context_.environment.GetTime() +
                    context_.random.DrawBackoff(failure_count_++, kMaxReconnectDelay);
  context_.observer.OnLinkChanged(*this);
  ScheduleTimer(Instant::min());
}

void NodeLink::Reject(Status status, std::string problem) {
  const bool was_established = is_established_;
  const bool may_concern_relay = tunnel_.UsesTunnel() && !was_established;
  Fail(std::move(problem));
  if (may_concern_relay) return;
  const Instant now = context_.environment.GetTime();
  if (!std::exchange(is_rejected_, true)) rejection_time_ = now;
  // Another service may have the address of a node that has failed. The items stay queued, which
  // makes the core ask the other nodes for their routing table, unless those refuse too.
  if (!was_established && now < rejection_time_ + kRejectionDelay &&
      context_.observer.DrawRelay(*this) != nullptr) {
    return;
  }
  requests_.RemoveItems([&](Call& call, ItemIndex index) {
    if (context_.observer.IsLeader(*this, call.GetSlot(index))) {
      FinishItem(call, index, status);
    } else {
      call.RemoveAwaitedNode(index, node_);
      context_.observer.OnItemReturned(call, index);
    }
    return true;
  });
}

}  // namespace slotkv::client
