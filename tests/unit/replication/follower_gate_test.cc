#include "replication/lease/follower_gate.h"

#include <gtest/gtest.h>

#include <thread>

namespace slotkv::replication {
namespace {

// The simulator has one thread, so only this test runs a reader beside the owner core.
TEST(FollowerGateTest, ConcurrentReaderSeesEveryCommitBeforeItsArrival) {
  constexpr SlotId kSlot = 7;
  constexpr uint64_t kCommitCount = 200'000;
  FollowerGate gate(/*is_enabled=*/true);
  FollowerGate::Lease lease;
  lease.expiry = Instant::max();
  std::atomic<uint64_t> committed_value{0};  // At the leader.
  std::atomic<uint64_t> applied_value{0};    // In the follower's index.

  const std::jthread owner([&] {
    gate.BeginGrant(kSlot, lease);
    for (uint64_t value = 1; value <= kCommitCount; ++value) {
      const bool releases_grant = value % 4 == 0;
      if (releases_grant) {
        gate.EndGrant(kSlot);
      } else {
        gate.SetInvalidatedEntries(kSlot, value - 1, value, FollowerGate::GetKeyMask("k"));
      }
      committed_value = value;
      applied_value = value;
      gate.SetInvalidatedEntries(kSlot, value, value, 0);
      if (releases_grant) gate.BeginGrant(kSlot, lease);
    }
  });

  for (uint64_t last_value = 0; last_value < kCommitCount;) {
    const uint64_t minimum_value = committed_value;
    const uint16_t version = gate.GetVersion(kSlot);
    if (!FollowerGate::IsGranted(version) || gate.IsInvalidated(kSlot, "k")) continue;
    const uint64_t value = applied_value;
    if (!gate.Validate(kSlot, version, ReadTime::FromNodeClock(Instant()))) continue;
    ASSERT_GE(value, minimum_value);
    last_value = value;
  }
}

}  // namespace
}  // namespace slotkv::replication
