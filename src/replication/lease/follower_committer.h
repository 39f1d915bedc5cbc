#pragma once

#include <optional>
#include <span>

#include "replication/core_services.h"
#include "replication/lease/lease_table.h"
#include "replication/stream/local_log.h"

namespace slotkv::replication {

// Lets the two followers of a silent leader commit the entries that it has left in flight.
//
// A follower *offers* the entries that are durable in its log, and commits those that its *partner*
// has offered too. Every later seal adopts such an entry: it is in the log of each voter.
//
// The leader may be running without having applied the entry, and must then not serve the older
// value. A follower therefore offers only kFollowerCommitDelay after the leader's last entry and
// heartbeat, and reports the offer in its later replies (append_times.h has the leader's side).
// It also invalidates the entry, offers nothing in a pending epoch, and supports no passed lease.
class FollowerCommitter {
 public:
  // The other voters of an active configuration in which this process is a follower.
  struct Group {
    Member leader;
    Member partner;

    bool operator==(const Group&) const = default;
  };

  FollowerCommitter(const CoreServices& core, LeaseTable& leases, LocalLog& local_log)
      : core_(core), leases_(leases), local_log_(local_log) {}

  // Returns nullopt if a write could commit without the knowledge of this process and its partner.
  std::optional<Group> FindGroup(const protocol::SlotAssignment& assignment) const;

  // Call it before handling any message of `node`.
  void RecordMessage(NodeId node, Instant now);
  // Returns when every entry that this core has received from `leader` is old enough for an offer.
  Instant GetEarliestOfferTime(NodeId leader) const;

  // Describes the log of `slot` to the partner of `group`, with an offer if one is allowed.
  FollowerLog DescribeLog(const Group& group, SlotId slot);
  // Commits what `partner_log` allows, and sends the partner the entries that it lacks. Returns
  // DescribeLog() as of afterwards.
  FollowerLog MergeLog(const Group& group, Peer& partner, const FollowerLog& partner_log);
  void HandleForwardedEntry(Member sender, std::string_view message);

 private:
  // Returns null unless the log of `slot` is a prefix of that of the leader of `group`.
  Replica* FindGroupReplica(const Group& group, SlotId slot) const;
  // Returns whether the epoch of `replica` is the active one, and its leader has sent no entry
  // within kFollowerCommitDelay.
  bool IsLeaderSilent(const Group& group, const Replica& replica) const;
  void ForwardEntries(const Replica& replica, Peer& partner, Sequence first_sequence);

  const CoreServices core_;
  LeaseTable& leases_;
  LocalLog& local_log_;
  std::vector<Instant> message_times_;  // By node ID.
  size_t retained_read_count_ = 0;      // Outstanding.
};

}  // namespace slotkv::replication
