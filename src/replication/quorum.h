#pragma once

#include <algorithm>
#include <array>

#include "base/types.h"

namespace slotkv::replication {

// The followers that a leader needs for a commit, a lease or a confirmation. Together with the
// leader they include kActiveVoterCount voters of the active configuration, so a seal that
// intersects every such set finds each commit and each lease.
class Quorum {
 public:
  static constexpr size_t kActiveVoterCount = 2;

  // Only the leader of a pending configuration can be no active voter. See
  // reconfiguration/provisional_activation.h.
  explicit constexpr Quorum(bool is_leader_active_voter = true)
      : is_leader_active_voter_(is_leader_active_voter) {}

  // Returns whether every quorum includes one of any `answer_count` of `voter_count` active voters.
  static constexpr bool IsIntersectedBy(size_t answer_count, size_t voter_count) {
    return answer_count + kActiveVoterCount > voter_count;
  }

  // Only followers that are active voters count, here and below.
  constexpr size_t GetFollowerCount() const {
    return kActiveVoterCount - (is_leader_active_voter_ ? 1 : 0);
  }
  constexpr bool NeedsBothFollowers() const { return !is_leader_active_voter_; }

  // Returns whether `has_agreed(node)` holds for enough of `followers`.
  template <typename Predicate>
  bool IsReached(std::array<NodeId, 2> followers, Predicate has_agreed) const {
    return has_agreed(followers[0]) ? !NeedsBothFollowers() || has_agreed(followers[1])
                                    : !NeedsBothFollowers() && has_agreed(followers[1]);
  }

  // Returns the highest sequence or time that enough followers have reached. The value of a
  // missing follower must be the lowest possible.
  template <typename Value>
  Value SelectValue(const std::array<Value, 2>& follower_values) const {
    return NeedsBothFollowers() ? std::ranges::min(follower_values)
                                : std::ranges::max(follower_values);
  }

 private:
  bool is_leader_active_voter_;
};

}  // namespace slotkv::replication
