#include "replication/lease/lease_table.h"

#include "base/instrumentation.h"

namespace slotkv::replication {

void LeaseTable::RecordSupportGiven(NodeId node, Instant now, LeaseLength length) {
  const Instant expiry =
      now + (length == LeaseLength::kLong ? kLeaseDuration : kShortLeaseDuration);
  if (expiry > given_expiries_[node].load() ||
      SLOTKV_PLANTED_BUG("short_support_ends_long_support")) {
    given_expiries_[node].store(expiry);
  }
}

Instant LeaseTable::GetGivenSupportExpiry(NodeId node) const {
  const Instant expiry = given_expiries_[node].load();
  if (SLOTKV_PLANTED_BUG("forget_support_on_restart")) return expiry;
  return std::max(start_time_ + kLeaseDuration, expiry);
}

void LeaseTable::RecordSupportReceived(NodeId node, Instant send_time, LeaseLength length) {
  received_times_[node].store(std::max(send_time, GetReceivedSupportTime(node)));
  if (length == LeaseLength::kLong || SLOTKV_PLANTED_BUG("short_support_counts_as_long")) {
    long_support_times_[node].store(std::max(send_time, GetLongSupportTime(node)));
  }
}

void LeaseTable::ClearSupportReceived(NodeId node) {
  received_times_[node].store(Instant::min());
  long_support_times_[node].store(Instant::min());
}

bool LeaseTable::BeginCommitOffer(NodeId leader, Instant now) {
  PeerState& peer = peers_[leader];
  const auto is_leader_silent = [&] {
    return now >= peer.heartbeat_time.load() + kFollowerCommitDelay ||
           SLOTKV_PLANTED_BUG("offer_commit_after_heartbeat");
  };
  if (!is_leader_silent()) return false;
  peer.own_offer_id.store(now.time_since_epoch().count());
  // A concurrent heartbeat is either seen here, or answered with the new ID.
  return is_leader_silent();
}

void LeaseTable::RecordCommitOfferId(NodeId follower, CommitOfferId id, Instant now) {
  PeerState& peer = peers_[follower];
  if (id == peer.received_offer_id.load() || SLOTKV_PLANTED_BUG("ignore_commit_offer")) return;
  SLOTKV_PROBE("replication.commit_offer_reported");
  Instant time = peer.offer_time.load();
  while (time < now && !peer.offer_time.compare_exchange_weak(time, now)) {
  }
  peer.received_offer_id.store(id);
}

}  // namespace slotkv::replication
