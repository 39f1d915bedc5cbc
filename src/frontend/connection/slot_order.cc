#include "frontend/connection/slot_order.h"

#include <algorithm>

#include "base/instrumentation.h"
#include "frontend/core.h"

namespace slotkv::frontend {
namespace {

using namespace std::chrono_literals;
using protocol::KeyStatus;

// Until its pauses after a refusal add up to this, a client may be sending the same pipeline.
constexpr Duration kPipelineTimeout = 500ms;
// A longer pause counts as this much, so that no single one ends a fence.
constexpr Duration kMaxCountedPause = 250ms;
// A client that shares its connection among requests retries TRYAGAIN after a longer pause.
constexpr Duration kMinRetryDelay = 50ms;
// Ends a fence of an idle connection, and of one whose input never pauses.
constexpr Duration kMaxFenceDuration = 30s;
// A merged fence takes 2 KiB, so fewer fences than fit in this much stay separate.
constexpr size_t kMinUnmergedBytes = 3 * kKiB / 2;

// Returns the node that a request for `slot` is redirected to without a fence, or kNoNode.
NodeId FindOtherLeader(const Core& core, SlotId slot) {
  const replication::SlotRoute route = core.GetNode().context.read_gate.GetRoute(slot);
  return route.kind == replication::SlotRoute::Kind::kRedirect ? route.nodes[0] : kNoNode;
}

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
  if (!HasFences()) receive_time_ = core.GetLoop().GetTime();
  Fence& fence = fences_.try_emplace(slot, Fence{RetryDetector(fingerprint)}).first->second;
  fence.allows_redirect &= refusal.status != KeyStatus::kUnavailable;
  if (refusal.status == KeyStatus::kMoved && core.GetMap().FindNode(refusal.leader) != nullptr) {
    fence.leader = core.GetMap().GetCurrentMember(refusal.leader);
  }
  fence.awaited_count = queued_count_;
  fence.is_sent = answered_count_ == queued_count_;
  fence.reply_time = core.GetLoop().GetTime();
  fence.has_blocked = false;
  fence.pause_time = pause_time_;
  if (timer_ == nullptr) timer_ = core.GetLoop().CreateTimer([this] { RemoveExpiredFences(); });
  timer_->StartIfInactive(kPipelineTimeout);
  if (ExceedsMemoryBudget()) MergeFences();
}

// The merged fence has no anchor, and lasts as if its refusal had been the latest reply.
void SlotOrder::MergeFences() {
  SLOTKV_PROBE("frontend.fences_merged");
  if (!fences_.contains(kMergedSlots)) merged_slots_ = std::make_unique<std::bitset<kSlotCount>>();
  Fence merged{.detector = RetryDetector(0),
               .reply_time = connection_.GetCore().GetLoop().GetTime(),
               .pause_time = pause_time_,
               .awaited_count = queued_count_,
               .is_sent = answered_count_ == queued_count_};
  for (const auto& [key, fence] : fences_) {
    if (key < kSlotCount) merged_slots_->set(key);
    if (fence.leader.node != kNoNode) merged.leader = fence.leader;
    if (key != kAllSlots) merged.allows_redirect &= fence.allows_redirect;
  }
  absl::erase_if(fences_, [](const auto& entry) { return entry.first != kAllSlots; });
  fences_.emplace(kMergedSlots, merged);
  fences_.rehash(0);  // Shrinks the table.
}

std::optional<SlotRefusal> SlotOrder::CheckFences(SlotId slot, const Command* command) {
  for (const SlotId key : {slot, kMergedSlots, kAllSlots}) {
    const auto entry = fences_.find(key);
    if (entry == fences_.end() || (key == kMergedSlots && !IsMerged(slot))) continue;
    Fence& fence = entry->second;
    const std::optional<SlotRefusal> refusal =
        command == nullptr ? CheckBatchRequest(slot, fence)
                           : CheckCommand(slot, fence, *command, /*is_merged=*/key == kMergedSlots);
    if (!refusal.has_value()) {
      fences_.erase(entry);
      continue;
    }
    SLOTKV_PROBE("frontend.request_fenced");
    // Clients retry a redirect at once, so it would overtake this TRYAGAIN.
    if (key == slot && refusal->status == KeyStatus::kUnavailable && !refusal->is_ambiguous) {
      fence.allows_redirect = false;
    }
    return refusal;
  }
  return std::nullopt;
}

void SlotOrder::RecordReceive(bool follows_pause) {
  const Instant now = connection_.GetCore().GetLoop().GetTime();
  if (follows_pause) pause_time_ += std::min(now - receive_time_, kMaxCountedPause);
  receive_time_ = now;
}

void SlotOrder::RecordAnsweredOperation() {
  ++answered_count_;
  if (!HasFences()) return;
  answer_time_ = connection_.GetCore().GetLoop().GetTime();
  answer_pause_time_ = pause_time_;
}

size_t SlotOrder::GetMemoryBytes() const {
  return fences_.capacity() * sizeof(decltype(fences_)::value_type) +
         (merged_slots_ == nullptr ? 0 : sizeof(*merged_slots_));
}

bool SlotOrder::UpdateReplyTime(Fence& fence) const {
  if (!fence.is_sent && answered_count_ >= fence.awaited_count) {
    fence.is_sent = true;
    fence.reply_time = answer_time_;
    fence.pause_time = answer_pause_time_;
  }
  return fence.is_sent;
}

bool SlotOrder::HasExpired(const Fence& fence) const {
  return !connection_.GetClient().has_pipelined ||
         pause_time_ > fence.pause_time + kPipelineTimeout;
}

// A native client orders no calls that overlap, and a call has one write per key.
std::optional<SlotRefusal> SlotOrder::CheckBatchRequest(SlotId slot, Fence& fence) const {
  if (UpdateReplyTime(fence) && !HasWrites(slot) &&
      connection_.GetArrivalTime() > fence.reply_time) {
    return std::nullopt;
  }
  const NodeId leader = FindOtherLeader(connection_.GetCore(), slot);
  return fence.allows_redirect && leader != kNoNode ? SlotRefusal{KeyStatus::kMoved, leader}
                                                    : SlotRefusal{};
}

std::optional<SlotRefusal> SlotOrder::CheckCommand(SlotId slot, Fence& fence,
                                                   const Command& command, bool is_merged) const {
  const Instant reply_time =
      UpdateReplyTime(fence) && !HasWrites(slot) ? fence.reply_time : Instant::max();
  const Instant min_arrival_time = connection_.GetMinArrivalTime();
  const bool is_late = min_arrival_time > reply_time;
  if (is_late && HasExpired(fence)) {
    return std::nullopt;
  }
  const Core& core = connection_.GetCore();
  const NodeId leader = FindOtherLeader(core, slot);
  const Duration age = is_late ? min_arrival_time - reply_time : Duration::zero();
  // Some clients retry only redirects, and only a retry can end the fence early.
  fence.allows_redirect |= age > kPipelineTimeout;
  const bool is_redirected = leader != kNoNode && fence.allows_redirect;
  // The retry of a follower read goes to the leader, so it cannot end this fence.
  const bool is_follower_read = leader != kNoNode && command.allows_follower;
  const RetryDetector::Verdict verdict =
      is_follower_read || (is_merged && leader != kNoNode)
          ? RetryDetector::Verdict::kSuccessor
          : fence.detector.ClassifyCommand(
                {command.fingerprint, command.is_alone, min_arrival_time,
                 connection_.GetArrivalTime()},
                {.reply_time = reply_time,
                 .min_retry_delay = fence.allows_redirect ? Duration::zero() : kMinRetryDelay,
                 .is_redirected = is_redirected,
                 .has_live_target = core.GetMap().IsResponsive(fence.leader)});
  if (verdict == RetryDetector::Verdict::kRetry) return std::nullopt;
  if (is_late && !std::exchange(fence.has_blocked, true)) fence.pause_time = pause_time_;
  // A merged fence cannot recognize the first retry. So it lets only its anchor be retried, which
  // then overtakes no command that can still run.
  if (verdict == RetryDetector::Verdict::kAmbiguous ||
      (is_merged && leader == kNoNode && !fence.detector.IsAnchor(command.fingerprint))) {
    return SlotRefusal{.is_ambiguous = true};
  }
  if (is_redirected)
    return SlotRefusal{KeyStatus::kMoved, leader, /*is_repeated=*/is_follower_read};
  const bool repeats_redirect =
      fence.allows_redirect && (fence.leader.node != kNoNode || age > kPipelineTimeout);
  const NodeId target = repeats_redirect ? SelectRedirectTarget(fence) : kNoNode;
  return target == kNoNode ? SlotRefusal{}
                           : SlotRefusal{KeyStatus::kMoved, target, /*is_repeated=*/true};
}

// ioredis retries TRYAGAIN at random nodes, and redis-py takes a node that names itself for a
// replica. So a command takes the path of the refused one, or else that through another node.
// ioredis closes its connection to a node that leads no slot, and then also retries at random
// nodes.
NodeId SlotOrder::SelectRedirectTarget(const Fence& fence) const {
  Core& core = connection_.GetCore();
  const protocol::SlotMap& map = core.GetMap();
  const auto is_other_leader = [&](NodeId node) {
    return node != core.GetNode().options.node && map.IsUp(node) &&
           core.GetLedSlots()->leaders[node];
  };
  if (is_other_leader(fence.leader.node)) return fence.leader.node;
  for (const auto& [node, info] : map.nodes) {
    if (is_other_leader(node)) return node;
  }
  return map.IsUp(fence.leader.node) ? fence.leader.node : kNoNode;
}

bool SlotOrder::ExceedsMemoryBudget() const {
  Core& core = connection_.GetCore();
  const size_t bytes = fences_.size() * sizeof(decltype(fences_)::value_type);
  if (bytes <= kMinUnmergedBytes ||
      core.GetSemaphore().GetAvailableBytes(MemoryPriority::kLow) > 0) {
    return false;
  }
  const size_t share_bytes =
      core.GetLimits().budget_bytes / std::max<size_t>(core.GetNode().CountConnections(), 1);
  return bytes > std::min(core.GetLimits().small_bytes, share_bytes);
}

void SlotOrder::RemoveExpiredFences() {
  const Instant now = connection_.GetCore().GetLoop().GetTime();
  for (auto next = fences_.begin(); next != fences_.end();) {
    const auto entry = next++;
    Fence& fence = entry->second;
    if (UpdateReplyTime(fence) && (now >= fence.reply_time + kMaxFenceDuration ||
                                   (connection_.IsAwaitingInput() && HasExpired(fence) &&
                                    now >= fence.reply_time + kPipelineTimeout))) {
      fences_.erase(entry);
    }
  }
  fences_.rehash(0);  // Shrinks the table.
  if (!fences_.contains(kMergedSlots)) merged_slots_.reset();
  if (ExceedsMemoryBudget()) MergeFences();
  if (HasFences()) timer_->Start(kPipelineTimeout);
  connection_.GetFlowControl().UpdateCharge();
}

}  // namespace slotkv::frontend
