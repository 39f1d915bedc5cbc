// Linearizable reads from followers (journal/decisions/replication/standing-read-leases.md).
//
// A *read lease* is a promise from one core of a leader to one core of a follower, the *grantee*.
// Under it the leader sends numbered messages of GrantUpdates. An update *grants* a slot with a
// *limit*: the leader commits no later entry until the grantee has confirmed an update with a
// higher limit, or the lease has ended. The grantee *invalidates* the keys of its unapplied entries
// through the limit, and answers reads of all other keys. If it cannot do that, it stops reading
// the slot and confirms the update anyway.
//
// The grantee applies the messages in order, and ends the lease if one is missing. A lease that has
// ended is never renewed, and the next one covers none of its grants. A grantee that ends a lease
// *releases* it, so that the leader need not await its expiry.
//
// Grants do not outlast their epoch. A grantee releases its grant before it answers a seal, and the
// leader answers a seal only once it has no grantee. A complete seal has one of the two answers.
#pragma once

#include <array>

#include "base/types.h"
#include "protocol/slot_map.h"

namespace slotkv::replication {

inline constexpr Duration kReadLeaseRenewalInterval = std::chrono::milliseconds(75);
// A lease ends after this long without a read under it, and without a get of a hedging client.
inline constexpr Duration kReadLeaseIdleTimeout = std::chrono::seconds(10);

// The leader's record of one grant. It counts only while its lease has `lease_serial`.
struct Grantee {
  uint32_t lease_serial = 0;  // Zero: no grant.
  uint32_t lease_index : 30 = 0;
  uint32_t is_revoked : 1 = 0;  // Its epoch has ended.
  uint32_t is_late : 1 = 0;     // It has delayed the next commit beyond the timeout.
  // The low bits of two sequences. commit sequence <= confirmed limit <= sent limit.
  uint32_t confirmed_limit_bits = 0;
  uint32_t sent_limit_bits = 0;
};
// In the order of Replica::GetVoterSequences().
using Grantees = std::array<Grantee, protocol::kReplicaCount - 1>;

}  // namespace slotkv::replication
