// Decides when a node that is marked down asks to be marked up. No I/O.
#pragma once

#include <deque>

#include "base/types.h"

namespace slotkv::control {

// The node must first hear all of its peers without a gap, for a time that grows with the number of
// recent gaps. A pause or a partition is one gap, whereas a lossy link causes many.
class RejoinPolicy {
 public:
  // Call it once in every heartbeat interval, also while the node is up.
  void RecordRound(bool hears_all_peers, Instant now);
  // If `is_needed`, a slot is stopped without this node, and earlier gaps do not count.
  bool MayRejoin(Instant now, bool is_needed) const;

 private:
  bool hears_all_peers_ = false;
  std::deque<Instant> gap_end_times_;  // Of the latest gaps. Not empty if `hears_all_peers_`.
};

}  // namespace slotkv::control
