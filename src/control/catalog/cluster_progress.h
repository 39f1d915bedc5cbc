#pragma once

#include <map>

#include "control/catalog/catalog_messages.h"
#include "protocol/slot_map.h"

namespace slotkv::control {

// The controller's conclusions from the NodeProgress of the nodes. No I/O.
class ClusterProgress {
 public:
  void RecordProgress(Member sender, NodeProgress progress);

  // Returns whether more than half of the nodes with a vote have `version` in their files.
  bool IsStoredByMajority(const protocol::SlotMap& map, protocol::CatalogVersion version) const;
  // Returns whether the loss of any one node leaves a file with `version`.
  bool IsStoredRedundantly(const protocol::SlotMap& map, protocol::CatalogVersion version) const;
  bool IsInstalledOnLiveNodes(const protocol::SlotMap& map, protocol::CatalogVersion version) const;
  // Includes the nodes that are down, since they may still answer queries later.
  bool HaveAllNodesPromised(const protocol::SlotMap& map, protocol::CatalogStamp stamp) const;
  // Returns the command that completes the task, if it is finished in every slot.
  std::optional<protocol::CatalogCommand> FindCompletion(const protocol::SlotMap& map,
                                                         protocol::SlotTaskId task_id) const;

 private:
  struct Report {
    Incarnation incarnation = 0;
    NodeProgress progress;
  };

  // Returns no progress for a process that has reported none.
  const NodeProgress& GetProgress(Member member) const;

  std::map<NodeId, Report> reports_;  // The latest of each node.
};

}  // namespace slotkv::control
