#include "frontend/connection/slot_order.h"

#include "base/instrumentation.h"
#include "frontend/core.h"

namespace slotkv::frontend {
namespace {

using namespace std::chrono_literals;
using protocol::KeyStatus;

// For this long after a refusal or an incomplete receive, further input may be the rest of the same
// pipeline.
constexpr Duration kPipelineGapTimeout = 500ms;
// A client that shares its connection among requests retries TRYAGAIN after a longer pause.
constexpr Duration kMinRetryDelay = 50ms;
// Ends a fence of a connection whose input never pauses.
constexpr Duration kMaxFenceDuration = 30s;

}  // namespace

void SlotOrder::AddWrite(WritePart& write) {
  write.chain = &chains_[write.slot];
  ++write.chain->write_count;
}

void SlotOrder::RemoveWrite(const WritePart& write) {
  if (--write.chain->write_count == 0) chains_.erase(write.slot);
  if (chains_.empty()) chains_.clear();  // Frees a large table.
}

void SlotOrder::AddFence(SlotId slot, const SlotRefusal& refusal, uint32_t fingerprint) {
  Core& core = connection_.GetCore();
  if (GetMemoryBytes() > core.GetLimits().small_bytes &&
      core.GetSemaphore().GetAvailableBytes(MemoryPriority::kLow) <= 0) {
    SLOTKV_PROBE("frontend.fences_merged");
    fences_.clear();
    slot = kAllSlots;
  }
  const Instant now = core.GetLoop().GetTime();
  const auto [entry, is_new] = fences_.try_emplace(slot);
  Fence& fence = entry->second;
  if (is_new) fence = {.fingerprint = fingerprint, .allows_redirect = true};
  fence.allows_redirect &= refusal.status != KeyStatus::kUnavailable;
  if (refusal.status == KeyStatus::kMoved && slot != kAllSlots) fence.leader = refusal.leader;
  fence.awaited_count = queued_count_;
  fence.is_sent = answered_count_ == queued_count_;
  fence.reply_time = now;
  if (timer_ == nullptr) timer_ = core.GetLoop().CreateTimer([this] { RemoveExpiredFences(); });
  timer_->StartIfInactive(kPipelineGapTimeout);
}

std::optional<SlotRefusal> SlotOrder::CheckFences(SlotId slot, const Command* command) {
  for (const SlotId key : {slot, kAllSlots}) {
    const auto entry = fences_.find(key);
    if (entry == fences_.end()) continue;
    Fence& fence = entry->second;
    if (CanPass(slot, fence, command)) {
      fences_.erase(entry);
      continue;
    }
    SLOTKV_PROBE("frontend.request_fenced");
    // Clients retry a redirect at once, so it would overtake an earlier TRYAGAIN.
    const replication::SlotRoute route =
        connection_.GetCore().GetNode().context.read_gate.GetRoute(slot);
    if (fence.allows_redirect && route.kind == replication::SlotRoute::Kind::kRedirect) {
      return SlotRefusal{KeyStatus::kMoved, route.nodes[0]};
    }
    if (command != nullptr && fence.is_sent && connection_.GetMinArrivalTime() > fence.reply_time) {
      RecordLateCommand(fence, *command);
    }
    // ioredis retries TRYAGAIN at random nodes, and redis-py takes a node that names itself for a
    // replica. So the command takes the path of the refused one, and is redirected back.
    if (command != nullptr && fence.allows_redirect && fence.leader != kNoNode) {
      return SlotRefusal{KeyStatus::kMoved, fence.leader, /*is_repeated=*/true};
    }
    if (key == slot) fence.allows_redirect = false;
    return SlotRefusal{};
  }
  return std::nullopt;
}

void SlotOrder::RecordAnsweredOperation() {
  ++answered_count_;
  if (HasFences()) answer_time_ = connection_.GetCore().GetLoop().GetTime();
}

size_t SlotOrder::GetMemoryBytes() const {
  return fences_.capacity() * sizeof(decltype(fences_)::value_type);
}

bool SlotOrder::UpdateReplyTime(Fence& fence) const {
  if (!fence.is_sent && answered_count_ >= fence.awaited_count) {
    fence.is_sent = true;
    fence.reply_time = answer_time_;
  }
  return fence.is_sent;
}

bool SlotOrder::CanPass(SlotId slot, Fence& fence, const Command* command) const {
  if (!UpdateReplyTime(fence) || HasWrites(slot)) return false;
  // A native client orders no calls that overlap, and a call has one write per key.
  if (command == nullptr) return connection_.GetArrivalTime() > fence.reply_time;
  const Instant arrival_time = connection_.GetMinArrivalTime();
  if (arrival_time <= fence.reply_time) return false;
  return !connection_.GetClient().has_pipelined || arrival_time > GetExpiryTime(fence) ||
         IsRetry(fence, *command, arrival_time);
}

Instant SlotOrder::GetExpiryTime(const Fence& fence) const {
  const Instant late_time = fence.first_late ? fence.first_late->time : Instant::min();
  return std::max({fence.reply_time, late_time, connection_.GetStreamingTime()}) +
         kPipelineGapTimeout;
}

// A command that equals a refused one may also be a successor of a late command, and must then not
// overtake it.
bool SlotOrder::IsRetry(const Fence& fence, const Command& command, Instant arrival_time) {
  if (!fence.first_late) return command.fingerprint == fence.fingerprint;
  const RefusedCommand& first = *fence.first_late;
  const RefusedCommand& last = fence.last_late;
  // A client that waits for each reply.
  if (command.is_alone && command.fingerprint == last.fingerprint && arrival_time > last.time &&
      (last.repeat_count > 0 || last.time == first.time)) {
    return true;
  }
  // The first late command was the rest of the refused pipeline if it is closer to that in time.
  const Duration delay = arrival_time - first.time;
  if (command.fingerprint == fence.fingerprint && delay > first.time - fence.reply_time)
    return true;
  return command.fingerprint == first.fingerprint &&
         delay > (fence.allows_redirect ? Duration::zero() : kMinRetryDelay);
}

void SlotOrder::RecordLateCommand(Fence& fence, const Command& command) const {
  const bool is_repeated =
      fence.first_late && command.is_alone && command.fingerprint == fence.last_late.fingerprint;
  // Adding a tick keeps the times of two commands distinct.
  const Instant time =
      std::max(connection_.GetCore().GetLoop().GetTime(), fence.last_late.time + Duration(1));
  fence.last_late = {time, command.fingerprint, is_repeated ? fence.last_late.repeat_count + 1 : 0};
  if (!fence.first_late) fence.first_late = fence.last_late;
}

void SlotOrder::RemoveExpiredFences() {
  const Instant now = connection_.GetCore().GetLoop().GetTime();
  for (auto next = fences_.begin(); next != fences_.end();) {
    const auto entry = next++;
    Fence& fence = entry->second;
    if (UpdateReplyTime(fence) &&
        (now >= fence.reply_time + kMaxFenceDuration ||
         (connection_.IsAwaitingInput() && now >= GetExpiryTime(fence)))) {
      fences_.erase(entry);
    }
  }
  fences_.rehash(0);  // Shrinks the table.
  if (HasFences()) timer_->Start(kPipelineGapTimeout);
  connection_.GetFlowControl().UpdateCharge();
}

}  // namespace slotkv::frontend
