// The state of linearizable reads from followers (journal/decisions/replication/follower-reads.md).
//
// A *read lease* is a promise from one core of a leader to one core of a follower. Under it, the
// follower obtains a *grant* for each slot that clients read from it. While a grant lasts, the
// leader commits no entry that the *grantee* has not *invalidated*: a read of the entry's keys then
// waits there until the entry is applied. A grant ends when the grantee releases it, or with its
// lease. A lease that has ended is never renewed, and an unused one ends, so a follower that gets
// no reads delays no write.
//
// Grants do not outlast their epoch. A grantee releases its grant before it answers a seal, and the
// leader answers a seal only once it has no grantee. A complete seal has one of the two answers.
#pragma once

#include <absl/container/inlined_vector.h>

#include "base/types.h"
#include "io/peer/peer_transport.h"
#include "replication/lease/follower_gate.h"
#include "replication/slot_queue.h"

namespace slotkv::replication {

struct Peer;

inline constexpr Duration kReadLeaseRenewalInterval = std::chrono::milliseconds(75);
// A lease under which nothing is read for this long ends.
inline constexpr Duration kReadLeaseIdleTimeout = std::chrono::seconds(10);

// The leader's side of the latest lease to one core of a follower.
struct GivenLease {
  Member holder;
  uint64_t id = 0;  // Increases with each lease that the holder requests.
  Instant expiry = Instant::min();
  uint64_t renewal_count = 0;
  // The holder's previous lease may have failed, so this one has no grants until it is renewed.
  bool is_on_probation = false;
};

// A follower that may read a slot.
struct Grantee {
  Member member;
  Peer* peer = nullptr;
  const GivenLease* lease = nullptr;
  uint64_t lease_id = 0;
  uint64_t grant_id = 0;
  bool is_revoked = false;            // Its epoch has ended.
  Sequence invalidated_sequence = 0;  // No later entry may commit.
  Sequence requested_sequence = 0;    // Of the last kInvalidate.
  Sequence durable_sequence = 0;
};

// The follower's side of the lease from one core of a leader.
struct HeldLease {
  enum class Phase : uint8_t {
    kNone,
    kActive,  // Possibly before the first reply.
    kEnding,  // `slots` still have grants.
  };

  FollowerGate::Lease shared;
  Phase phase = Phase::kNone;
  Peer* peer = nullptr;
  Member grantor;
  SlotId first_slot = 0;  // For which the lease was requested.
  uint64_t id = 0;
  uint64_t request_count = 0;  // Identifies the request that a reply answers.
  bool is_awaiting_reply = false;
  Instant request_time;  // Of the latest request or renewal.
  Instant deadline;      // The lease ends then, unless a reply extends it.
  Instant use_time;
  Instant retry_time = Instant::min();  // No lease is requested before it.
  SlotQueue slots;                      // Includes every slot that has a grant under this lease.
};

// A follower's grant for one slot, from its request on.
struct Grant {
  struct Invalidation {
    Sequence sequence;
    FollowerGate::Bucket bucket;
  };

  Grant(HeldLease& lease, FollowerGate& gate, uint64_t id) : lease(lease), gate(gate), id(id) {}

  HeldLease& lease;
  FollowerGate& gate;
  uint64_t id;  // Increases with each request of a core.
  bool is_active = false;
  // For this many more acknowledgements, entries are invalidated only at the leader's request.
  uint16_t late_acknowledgement_count = 0;
  Sequence invalidated_sequence = 0;
  absl::InlinedVector<Invalidation, 2> invalidations;  // Of the entries that are not applied yet.
};

}  // namespace slotkv::replication
