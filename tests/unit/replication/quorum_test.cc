#include "replication/quorum.h"

#include <gtest/gtest.h>

#include <bit>

namespace slotkv::replication {
namespace {

TEST(QuorumTest, SealOfTwoVotersIntersectsEveryCommitAndLease) {
  // Bits 0 and 1 of a mask are the followers, and bit 2 is the third active voter.
  for (const bool is_leader_active_voter : {true, false}) {
    const Quorum quorum(is_leader_active_voter);
    for (unsigned follower_mask = 0; follower_mask < 4; ++follower_mask) {
      SCOPED_TRACE(testing::Message() << is_leader_active_voter << " " << follower_mask);
      const auto has_agreed = [&](NodeId node) { return (follower_mask >> node & 1) != 0; };
      const unsigned voter_mask = follower_mask | (is_leader_active_voter ? 4 : 0);
      const bool is_reached = std::popcount(voter_mask) >= 2;
      EXPECT_EQ(quorum.IsReached({0, 1}, has_agreed), is_reached);
      EXPECT_EQ(quorum.SelectValue<bool>({has_agreed(0), has_agreed(1)}), is_reached);
      for (unsigned seal_mask = 0; seal_mask < 8 && is_reached; ++seal_mask) {
        EXPECT_TRUE(!Quorum::IsIntersectedBy(std::popcount(seal_mask), 3) ||
                    (seal_mask & voter_mask) != 0);
      }
    }
  }
}

}  // namespace
}  // namespace slotkv::replication
