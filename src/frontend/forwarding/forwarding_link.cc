#include "frontend/forwarding/forwarding_link.h"

#include <algorithm>

#include "base/instrumentation.h"
#include "frontend/core.h"

namespace slotkv::frontend {
namespace {

using namespace std::chrono_literals;
using protocol::KeyStatus;

// A held read occupies the leader's side of the link, so it soon returns to wait on this side.
constexpr Duration kReadAttemptTimeout = 1s;
constexpr Duration kWriteAttemptTimeout = replication::kHoldTimeout;
// After a timeout, the rest of a long pipeline fails within this period, without one of its own.
constexpr Duration kSilencePeriod = 1s;

// Requires: a write that has reserved memory for a reply has a rule.
void AppendReplyBody(Operation& operation, std::string_view bytes, size_t remaining_bytes) {
  const auto append_to = [&](auto& body) {
    body.reserve(body.size() + remaining_bytes);
    body.insert(body.end(), bytes.begin(), bytes.end());
  };
  if (IsWrite(operation.type)) {
    append_to(static_cast<PendingWrite&>(operation).rule->previous_value);
  } else {
    append_to(static_cast<PendingRead&>(operation).values);
  }
}

void FinishAttempt(Operation& operation, const ForwardedReply& reply) {
  operation.forwarding.required_bytes = reply.required_bytes;
  if (IsWrite(operation.type)) {
    auto& write = static_cast<PendingWrite&>(operation);
    write.status = reply.status;
    write.leader = reply.leader;
    write.is_duplicate = (reply.flags & ForwardedReply::kDuplicateFlag) != 0;
    write.deleted_key_count = reply.status == KeyStatus::kOk ? reply.result : 0;
    write.accepted_timestamp_ms = reply.status == KeyStatus::kRequestIdRejected ? reply.result : 0;
    if (write.conditional != nullptr) {
      write.rule->has_previous_value = (reply.flags & ForwardedReply::kPreviousValueFlag) != 0;
    }
  } else {
    PendingRead::State& state = static_cast<PendingRead&>(operation).state;
    state.status = reply.status == KeyStatus::kOk      ? ReadStatus::kReady
                   : reply.status == KeyStatus::kMoved ? ReadStatus::kMoved
                                                       : ReadStatus::kUnavailable;
    state.route.nodes.fill(reply.leader);
    state.catalog_map_version = reply.result;
  }
  operation.context->CompleteOperation(operation);
}

}  // namespace

ForwardingLink::ForwardingLink(Core& core, NodeId node)
    : RequestLink(core, node),
      nonce_state_(core.GetLoop().GetRandom()),
      send_timer_(core.GetLoop().CreateTimer(io::WorkClass::kRead, [this] { SendRequests(); })) {}

void ForwardingLink::SendRun(std::span<Operation* const> run) {
  for (Operation* const operation : run) {
    operation->is_queued = false;
    operation->forwarding.is_forwarded = true;
    if (IsWrite(operation->type)) {
      static_cast<PendingWrite*>(operation)->has_successor =
          operation != run.back() && !SLOTKV_PLANTED_BUG("forwarded_failure_not_logged");
    }
    unsent_requests_.push_back({operation, operation != run.front()});
  }
  send_timer_->StartIfInactive(Duration::zero());
}

void ForwardingLink::SendRequests() {
  if (stream_ == nullptr) {
    if (!IsDialing() && !unsent_requests_.empty()) StartDial();
    if (!IsDialing() || IsNodeDown() || core_.GetLoop().GetTime() < silence_end_time_) {
      RefuseUnsentRequests();
    }
    return;
  }
  const Instant now = core_.GetLoop().GetTime();
  while (!unsent_requests_.empty()) {
    const Request request = unsent_requests_.front();
    if (!pieces_ && request.operation->context->IsClosed()) {
      unsent_requests_.pop_front();
      FinishAttempt(*request.operation, {});
      continue;
    }
    if (!pieces_) EncodeRequest(request, now);
    if (!WritePieces()) break;
    pieces_.reset();
    unsent_requests_.pop_front();
    sent_operations_.emplace_hint(sent_operations_.end(), next_tag_++, request.operation);
  }
  stream_->Flush();
  if (!pieces_) {
    if (request_prefix_.capacity() > kKiB) std::string().swap(request_prefix_);
  } else if (stream_->GetOutputBytes() == 0) {
    send_timer_->Start(Duration::zero());
  }
  UpdateCharge(request_prefix_.capacity());
}

void ForwardingLink::EncodeRequest(const Request& request, Instant now) {
  Operation& operation = *request.operation;
  const bool is_resp3 =
      operation.context->GetClient().resp_version == protocol::RespVersion::kResp3;
  ForwardedHeader header{.type = operation.type,
                         .reply_format = operation.reply_format,
                         .slot = GetSlot(operation),
                         .tag = next_tag_,
                         .max_reply_bytes = operation.forwarding.reserved_bytes};
  header.flags = (request.continues_run ? ForwardedHeader::kContinuesRunFlag : 0) |
                 (is_resp3 ? ForwardedHeader::kResp3Flag : 0);
  header.timing.send_time_ns = now.time_since_epoch().count();
  request_prefix_.resize(sizeof(header));
  const protocol::TableId table_id =
      IsWrite(operation.type) ? static_cast<PendingWrite&>(operation).last_authorized_table_id
                              : static_cast<PendingRead&>(operation).state.last_authorized_table_id;
  if (table_id != protocol::kMaxTableId) {
    header.flags |= ForwardedHeader::kTableIdFlag;
    AppendFixed(request_prefix_, table_id);
  }
  auto& [prefix, expected_value, contents] = pieces_.emplace();
  if (IsWrite(operation.type)) {
    auto& write = static_cast<PendingWrite&>(operation);
    if (!write.is_retry || SLOTKV_PLANTED_BUG("forward_retry_with_new_id")) AssignRequestId(write);
    if (write.conditional != nullptr) {
      write.rule->previous_value.clear();
      expected_value = write.rule->expected_value;
    }
    header.timing.timeout_ns = kWriteAttemptTimeout.count();
    AppendFixed(request_prefix_, EncodeWriteFields(write));
    contents = write.mutations;
  } else {
    auto& read = static_cast<PendingRead&>(operation);
    read.values.clear();
    header.timing.timeout_ns = kReadAttemptTimeout.count();
    header.key_count = read.lookups.size();
    for (const storage::Lookup& lookup : read.lookups) {
      AppendFixed(request_prefix_, static_cast<uint16_t>(lookup.key.size()));
    }
    contents = read.keys;
  }
  prefix = request_prefix_;
  header.body_size = prefix.size() - sizeof(header) + expected_value.size() + contents.size();
  StoreFixed(request_prefix_.data(), header);
}

void ForwardingLink::AssignRequestId(PendingWrite& write) {
  // The sequence has a random start and an odd increment, so its period is 2^64.
  constexpr uint64_t kNonceIncrement = 0x9e3779b97f4a7c15;
  do {
    nonce_state_ += kNonceIncrement;
  } while (nonce_state_ == 0);
  write.request = {nonce_state_, write.accepted_timestamp_ms != 0 ? write.accepted_timestamp_ms
                                                                  : core_.GetRequestTimeMs()};
}

bool ForwardingLink::WritePieces() {
  const size_t max_bytes = core_.GetLimits().small_bytes;
  for (std::string_view& piece : *pieces_) {
    const size_t size =
        std::min(piece.size(), max_bytes - std::min(max_bytes, stream_->GetOutputBytes()));
    if (size > 0) stream_->Write(piece.substr(0, size));
    piece.remove_prefix(size);
    if (!piece.empty()) return false;
  }
  return true;
}

std::optional<size_t> ForwardingLink::ReceiveReplies(std::string_view input) {
  std::string_view remainder = input;
  while (remainder.size() >= (reply_ ? 1 : sizeof(ForwardedReply))) {
    if (!ReceiveReply(remainder)) return std::nullopt;
  }
  return input.size() - remainder.size();
}

bool ForwardingLink::ReceiveReply(std::string_view& input) {
  if (!reply_) {
    reply_ = LoadFixed<ForwardedReply>(input.data());
    input.remove_prefix(sizeof(ForwardedReply));
  }
  const auto entry = sent_operations_.find(reply_->tag);
  if (entry == sent_operations_.end()) return false;
  Operation& operation = *entry->second;
  const uint32_t reserved_bytes = operation.forwarding.reserved_bytes;
  const size_t max_required_bytes = reserved_bytes == 0 ? 0 : 2 * protocol::kMaxMultiGetBytes;
  if (reply_->body_size > reserved_bytes || reply_->required_bytes > max_required_bytes) {
    return false;
  }
  if (const std::string_view bytes = input.substr(0, reply_->body_size); !bytes.empty()) {
    AppendReplyBody(operation, bytes, reply_->body_size);
    input.remove_prefix(bytes.size());
    reply_->body_size -= bytes.size();
  }
  if (reply_->body_size == 0) {
    sent_operations_.erase(entry);
    FinishAttempt(operation, *std::exchange(reply_, std::nullopt));
  }
  return true;
}

void ForwardingLink::RefuseUnsentRequests() {
  pieces_.reset();
  for (const Request& request : std::exchange(unsent_requests_, {})) {
    FinishAttempt(*request.operation, {});
  }
}

void ForwardingLink::OnFailure(bool was_silent) {
  if (was_silent) silence_end_time_ = core_.GetLoop().GetTime() + kSilencePeriod;
  reply_.reset();
  for (const auto& [tag, operation] : std::exchange(sent_operations_, {})) {
    FinishAttempt(*operation, {.status = KeyStatus::kUnknownOutcome});
  }
  RefuseUnsentRequests();
}

}  // namespace slotkv::frontend
