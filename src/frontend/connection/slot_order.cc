#include "frontend/connection/slot_order.h"

#include "base/instrumentation.h"
#include "frontend/core.h"

namespace slotkv::frontend {
namespace {

using namespace std::chrono_literals;
using protocol::KeyStatus;

// For this long after a refusal, further input may be the rest of the same pipeline.
constexpr Duration kPipelineGapTimeout = 500ms;
// Ends a fence of a connection whose input never pauses.
constexpr Duration kMaxFenceDuration = 10s;

}  // namespace

void SlotOrder::AddWrite(WritePart& write) {
  write.chain = &chains_[write.slot];
  ++write.chain->write_count;
}

void SlotOrder::RemoveWrite(const WritePart& write) {
  if (--write.chain->write_count == 0) chains_.erase(write.slot);
  if (chains_.empty()) chains_.clear();  // Frees a large table.
}

void SlotOrder::AddFence(SlotId slot, KeyStatus status, uint32_t fingerprint) {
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
  if (is_new || (UpdateReplyTime(fence) && connection_.GetMinArrivalTime() > fence.reply_time)) {
    fence = {.latest_time = now,
             .fingerprint = fingerprint,
             .latest_fingerprint = fingerprint,
             .allows_redirect = status != KeyStatus::kUnavailable};
  }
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
    if (command != nullptr && connection_.GetMinArrivalTime() > fence.latest_time) {
      fence.latest_fingerprint = command->fingerprint;
      fence.latest_time = connection_.GetCore().GetLoop().GetTime();
    }
    // Clients retry a redirect at once, so it would overtake an earlier TRYAGAIN.
    const replication::SlotRoute route =
        connection_.GetCore().GetNode().context.read_gate.GetRoute(slot);
    if (!fence.allows_redirect || route.kind != replication::SlotRoute::Kind::kRedirect) {
      return SlotRefusal{};
    }
    return SlotRefusal{KeyStatus::kMoved, route.nodes[0]};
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
  const bool is_retry = command->fingerprint == fence.fingerprint ||
                        (command->is_alone && command->fingerprint == fence.latest_fingerprint &&
                         arrival_time > fence.latest_time);
  return is_retry || !connection_.GetClient().has_pipelined ||
         arrival_time > fence.reply_time + kPipelineGapTimeout;
}

void SlotOrder::RemoveExpiredFences() {
  const Instant now = connection_.GetCore().GetLoop().GetTime();
  const Duration lifetime = connection_.IsAwaitingInput() ? kPipelineGapTimeout : kMaxFenceDuration;
  for (auto next = fences_.begin(); next != fences_.end();) {
    const auto entry = next++;
    if (UpdateReplyTime(entry->second) && now >= entry->second.reply_time + lifetime) {
      fences_.erase(entry);
    }
  }
  fences_.rehash(0);  // Shrinks the table.
  if (HasFences()) timer_->Start(kPipelineGapTimeout);
  connection_.GetFlowControl().UpdateCharge();
}

}  // namespace slotkv::frontend
