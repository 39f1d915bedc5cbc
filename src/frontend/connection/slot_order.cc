#include "frontend/connection/slot_order.h"

#include <algorithm>

#include "base/instrumentation.h"
#include "frontend/core.h"

namespace slotkv::frontend {
namespace {

using namespace std::chrono_literals;
using protocol::KeyStatus;

// A fence of an idle connection is freed after one or two of these intervals.
constexpr Duration kCleanupInterval = 500ms;
// Frees a fence of a connection whose input never pauses.
constexpr Duration kMaxFenceDuration = 30s;
// A merged fence takes 2 KiB, so fewer fences than fit in this much stay separate.
constexpr size_t kMinUnmergedBytes = 3 * kKiB / 2;

}  // namespace

void SlotOrder::AddWrite(WritePart& write) {
  std::unique_ptr<WriteChain>& chain = chains_[write.slot];
  if (chain == nullptr) chain = connection_.GetCore().GetWritePath().AcquireChain();
  write.chain = chain.get();
  ++write.chain->write_count;
}

void SlotOrder::RemoveWrite(const WritePart& write) {
  WriteChain& chain = *write.chain;
  if (IsInterruption(write.status)) [[unlikely]] {
    if (!std::exchange(chain.is_interrupted, true)) ++interrupted_chain_count_;
    if (uses_fences_) AddFence(write.slot, write.status);
  }
  if (--chain.write_count > 0) return;
  if (chain.is_interrupted) --interrupted_chain_count_;
  const auto entry = chains_.find(write.slot);
  connection_.GetCore().GetWritePath().RecycleChain(std::move(entry->second));
  chains_.erase(entry);
  if (chains_.empty()) chains_.clear();  // Frees a large table.
}

void SlotOrder::AddFence(SlotId slot, KeyStatus status) {
  io::EventLoop& loop = connection_.GetCore().GetLoop();
  Fence& fence = fences_[slot];
  fence.allows_redirect &= status != KeyStatus::kUnavailable;
  fence.refusal_time = loop.GetTime();
  if (timer_ == nullptr) timer_ = loop.CreateTimer([this] { RemoveExpiredFences(); });
  timer_->StartIfInactive(kCleanupInterval);
  if (ExceedsMemoryBudget()) MergeFences();
}

void SlotOrder::MergeFences() {
  SLOTKV_PROBE("frontend.fences_merged");
  if (!fences_.contains(kMergedSlots)) merged_slots_ = std::make_unique<std::bitset<kSlotCount>>();
  Fence merged{.refusal_time = connection_.GetCore().GetLoop().GetTime()};
  for (const auto& [key, fence] : fences_) {
    if (key < kSlotCount) merged_slots_->set(key);
    merged.allows_redirect &= fence.allows_redirect;
  }
  fences_ = decltype(fences_){{kMergedSlots, merged}};
}

// A native client orders no calls that overlap, and a call has one write per key.
std::optional<SlotRefusal> SlotOrder::CheckFence(SlotId slot) {
  for (const SlotId key : {slot, kMergedSlots}) {
    const auto entry = fences_.find(key);
    if (entry == fences_.end() || (key == kMergedSlots && !IsMerged(slot))) continue;
    Fence& fence = entry->second;
    if (!HasWrites(slot) && connection_.GetArrivalTime() > fence.refusal_time) {
      fences_.erase(entry);
      continue;
    }
    SLOTKV_PROBE("frontend.request_fenced");
    const replication::SlotRoute route =
        connection_.GetCore().GetNode().context.read_gate.GetRoute(slot);
    if (fence.allows_redirect && route.kind == replication::SlotRoute::Kind::kRedirect) {
      return SlotRefusal{KeyStatus::kMoved, route.nodes[0]};
    }
    if (key == slot) fence.allows_redirect = false;
    return SlotRefusal{};
  }
  return std::nullopt;
}

size_t SlotOrder::GetMemoryBytes() const {
  return fences_.capacity() * sizeof(decltype(fences_)::value_type) +
         (merged_slots_ == nullptr ? 0 : sizeof(*merged_slots_));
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
  const Duration max_age = connection_.IsAwaitingInput() ? kCleanupInterval : kMaxFenceDuration;
  absl::erase_if(fences_,
                 [&](const auto& entry) { return now >= entry.second.refusal_time + max_age; });
  fences_.rehash(0);  // Shrinks the table.
  if (!fences_.contains(kMergedSlots)) merged_slots_.reset();
  if (ExceedsMemoryBudget()) MergeFences();
  if (HasFences()) timer_->Start(kCleanupInterval);
  connection_.GetFlowControl().UpdateCharge();
}

}  // namespace slotkv::frontend
