// Keeps the writes of one connection in order within each slot, also when one is refused.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <bitset>
#include <memory>
#include <optional>

#include "frontend/execution/operation.h"

namespace slotkv::frontend {

class Connection;

struct SlotRefusal {
  protocol::KeyStatus status = protocol::KeyStatus::kUnavailable;
  NodeId leader = kNoNode;
};

// Returns whether a client repeats a request that has ended with `status`, or reads its result.
constexpr bool IsInterruption(protocol::KeyStatus status) {
  return status == protocol::KeyStatus::kMoved || status == protocol::KeyStatus::kUnavailable ||
         status == protocol::KeyStatus::kUnknownOutcome;
}

// Returns whether the result of `write` cancels the later writes of its WriteChain.
inline bool InterruptsChain(const WritePart& write) {
  return IsInterruption(write.status) ||
         (write.has_successor && write.status == protocol::KeyStatus::kRequestIdRejected);
}

// A client retries a refused write, so the later writes to that slot must be refused too. A
// WriteChain cancels those that have started. A *fence* refuses the others that had arrived by the
// time of the refusal. Threads: the connection's core.
class SlotOrder {
 public:
  explicit SlotOrder(Connection& connection) : connection_(connection) {}

  bool HasWrites() const { return !chains_.empty(); }
  bool HasWrites(SlotId slot) const { return HasWrites() && chains_.contains(slot); }
  // Returns whether a new write to `slot` is known to be cancelled until the earlier ones end.
  bool IsChainInterrupted(SlotId slot) const {
    return interrupted_chain_count_ > 0 && HasWrites(slot) && chains_.at(slot)->is_interrupted;
  }
  void AddWrite(WritePart& write);
  void RemoveWrite(const WritePart& write);

  // Makes each interrupted write add a fence. RESP has none: its CommandRouter retries in order.
  void EnableFences() { uses_fences_ = true; }
  bool HasFences() const { return !fences_.empty(); }
  bool IsFenced(SlotId slot) const {
    return HasFences() && (fences_.contains(slot) || IsMerged(slot));
  }
  // Requires: IsInterruption(status).
  void AddFence(SlotId slot, protocol::KeyStatus status);
  // Returns the answer to a write to `slot`, or nullopt if it may start.
  std::optional<SlotRefusal> CheckFence(SlotId slot);

  size_t GetMemoryBytes() const;

 private:
  struct Fence {
    Instant refusal_time;
    bool allows_redirect = true;  // A redirected write would overtake one that got kUnavailable.
  };

  // The key of the one fence that replaces those of `merged_slots_` when memory is exhausted.
  static constexpr SlotId kMergedSlots = kSlotCount;

  bool IsMerged(SlotId slot) const {
    return fences_.contains(kMergedSlots) && merged_slots_->test(slot);
  }
  void MergeFences();
  bool ExceedsMemoryBudget() const;
  void RemoveExpiredFences();

  Connection& connection_;
  absl::flat_hash_map<SlotId, std::unique_ptr<WriteChain>> chains_;
  uint32_t interrupted_chain_count_ = 0;
  bool uses_fences_ = false;
  absl::flat_hash_map<SlotId, Fence> fences_;
  std::unique_ptr<std::bitset<kSlotCount>> merged_slots_;
  std::unique_ptr<io::Timer> timer_;
};

}  // namespace slotkv::frontend
