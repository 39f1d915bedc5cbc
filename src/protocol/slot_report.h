#pragma once

#include "base/types.h"

namespace slotkv::protocol {

// What a replica tells the controller. Delivery is best effort: the replica repeats a report for as
// long as it applies. The controller ignores one whose `epoch` is not the slot's latest.
struct SlotReport {
  enum class Type : uint8_t {
    // The pending leader `subject` has completed the reconfiguration: activate `epoch`.
    kActivate = 1,
    // The learner `subject` has caught up with the latest leader and can become a voter.
    kLearnerReady = 2,
    // The voter `subject` needs a full copy, or has no room for the entries that an activation
    // awaits. Remove it if two other voters remain.
    kVoterLagging = 3,
    // The pending leader cannot obtain the highest log from the retained entries of `subject`.
    // Publish a pending configuration that `subject` leads.
    kLeaderLagging = 4,
    // The voter `subject` holds a corrupt record or an entry that no other voter has room for, or
    // needs its space for an unavailable slot. Remove it if two other voters remain, and do not let
    // it lead.
    kDamaged = 5,
    // The preferred leader `subject` has caught up and has the active leader's cached values.
    kSuccessorReady = 6,
    // `subject`, which is no active voter, has refused an entry or a copy for lack of space.
    kNoSpace = 7,
  };

  Type type = Type::kActivate;
  SlotId slot = 0;
  Epoch epoch = 0;
  Member subject;

  bool operator==(const SlotReport&) const = default;
};

}  // namespace slotkv::protocol
