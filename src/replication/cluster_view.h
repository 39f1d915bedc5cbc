#pragma once

#include <memory>
#include <utility>

#include "protocol/slot_map.h"

namespace slotkv::replication {

// The slot map that one core is applying or has applied, and this process's identity in it.
class ClusterView {
 public:
  // False until the node has registered. GetMap() and GetAssignment() require it.
  bool HasMap() const { return map_ != nullptr; }
  const protocol::SlotMap& GetMap() const { return *map_; }
  const protocol::SlotAssignment& GetAssignment(SlotId slot) const {
    return map_->GetAssignment(slot);
  }
  Member GetSelf() const { return self_; }

  // Returns the previous map. Requires: `map` names this process as the incarnation of `node`.
  std::shared_ptr<const protocol::SlotMap> ReplaceMap(std::shared_ptr<const protocol::SlotMap> map,
                                                      NodeId node) {
    self_ = map->GetCurrentMember(node);
    return std::exchange(map_, std::move(map));
  }

 private:
  std::shared_ptr<const protocol::SlotMap> map_;
  Member self_;
};

}  // namespace slotkv::replication
