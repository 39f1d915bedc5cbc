#pragma once

#include <memory>

#include "replication/context.h"

namespace slotkv::replication {

// Makes the replica of `slot`, and the slot's route, follow the context's map. It creates the
// replica, changes its epoch or role, or deletes it.
void ApplyMapToSlot(Context& context, SlotId slot);

// Applies each new map to the slots that it affects, a few slots at a time.
class MapApplier {
 public:
  explicit MapApplier(Context& context) : context_(context) {}

  // Queues `map`, in place of any map whose application has not begun.
  void Enqueue(std::shared_ptr<const protocol::SlotMap> map) { next_map_ = std::move(map); }

  bool HasWork() const { return is_applying_ || next_map_ != nullptr; }

  // Does a bounded amount of work. Requires: HasWork().
  void Continue();

 private:
  void BeginNextMap();
  // Returns whether the slots of `range` need no visit.
  bool IsUnaffected(const protocol::SlotRange& range) const;

  Context& context_;
  std::shared_ptr<const protocol::SlotMap> previous_map_;
  std::shared_ptr<const protocol::SlotMap> next_map_;
  bool is_applying_ = false;
  std::vector<NodeId> changed_nodes_;
  size_t range_index_ = 0;
  size_t next_slot_ = 0;
};

}  // namespace slotkv::replication
