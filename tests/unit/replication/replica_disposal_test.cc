#include "replication/reconfiguration/replica_disposal.h"

#include <gmock/gmock.h>

#include "replication/lease/grantee.h"
#include "replication/resend/origin_store.h"
#include "tests/unit/replication/fake_partition.h"
#include "tests/unit/replication/mock_host.h"

namespace slotkv::replication {
namespace {

using protocol::Configuration;

// Node 0 has four replicas in one partition.
class ReplicaDisposalTest : public testing::Test {
 protected:
  enum : SlotId { kBlockedSlot, kSecondVoterSlot, kThirdVoterSlot, kLearnerSlot };

  ReplicaDisposalTest() {
    for (NodeId node = 0; node < 3; ++node) map_->nodes[node].incarnation = 1;
    AddReplica(kBlockedSlot,
               {.active = MakeConfiguration({1, 2}), .pending = MakeConfiguration({1, 0})});
    AddReplica(kSecondVoterSlot, {.active = MakeConfiguration({1, 0})});
    AddReplica(kThirdVoterSlot, {.active = MakeConfiguration({1, 2, 0})});
    AddReplica(kLearnerSlot, {.active = MakeConfiguration({1, 2})});
    cluster_.ReplaceMap(map_, 0);
  }

  static Configuration MakeConfiguration(const protocol::NodeList& nodes) {
    Configuration configuration{.epoch = 1};
    for (const NodeId node : nodes) configuration.voters.push_back({node, 1});
    return configuration;
  }

  void AddReplica(SlotId slot, const protocol::SlotAssignment& assignment) {
    map_->ranges.push_back({slot, slot, assignment});
    replicas_.GetOrCreateReplica(slot).SetPlacement(assignment, 0, true, nullptr);
  }

  Replica& GetReplica(SlotId slot) const { return *replicas_.FindReplica(slot); }

  // Returns the slots that have been evicted so far.
  std::vector<SlotId> EvictOneReplica() {
    disposal_.EvictAnotherReplica(GetReplica(kBlockedSlot));
    std::vector<SlotId> slots;
    for (const protocol::SlotRange& range : map_->ranges) {
      if (GetReplica(range.first).IsEvicted()) slots.push_back(range.first);
    }
    return slots;
  }

  std::shared_ptr<protocol::SlotMap> map_ = std::make_shared<protocol::SlotMap>();
  FakePartition partition_{kLearnerSlot, {.log = {{1, 1}, {1, 1}, 1}, .contents = {{"k", "v"}}}};
  testing::NiceMock<MockHost> host_;
  const ReplicatorOptions options_{.node = 0, .partitions = {&partition_}};
  PollTimer poll_timer_{host_};
  ClusterView cluster_;
  ReplicaTable replicas_{options_.partitions, nullptr};
  PeerTable peers_{host_, cluster_, options_.link_window_bytes};
  ReplicaSweeps sweeps_{poll_timer_};
  CommitWindow window_{poll_timer_};
  ReportQueue reports_{host_, poll_timer_};
  PeerClocks peer_clocks_;
  SlotClockTable clocks_{peer_clocks_};
  const CoreServices core_{options_, host_,   poll_timer_, cluster_, replicas_,
                           peers_,   sweeps_, window_,     reports_, origins_,
                           grants_,  clocks_, peer_clocks_};
  OriginStore origins_{core_};
  FollowerGate follower_gate_{/*is_enabled=*/false};
  GrantHolder grants_{core_, follower_gate_};
  SpaceReservations learner_space_{core_};
  ReplicaDisposal disposal_{core_, learner_space_, [](SlotId) {}};
};

TEST_F(ReplicaDisposalTest, EvictsLearnersThenThirdVotersAndNoOthers) {
  EXPECT_THAT(EvictOneReplica(), testing::ElementsAre(kLearnerSlot));
  EXPECT_THAT(EvictOneReplica(), testing::ElementsAre(kThirdVoterSlot, kLearnerSlot));
  EXPECT_THAT(EvictOneReplica(), testing::ElementsAre(kThirdVoterSlot, kLearnerSlot));
  disposal_.TickEviction(GetReplica(kThirdVoterSlot));
  EXPECT_FALSE(partition_.GetDisk().contents.empty());
  disposal_.TickEviction(GetReplica(kLearnerSlot));
  EXPECT_TRUE(partition_.GetDisk().contents.empty());
}

TEST_F(ReplicaDisposalTest, RefusalBesideDamagedSegmentsEvictsEveryDamagedReplica) {
  GetReplica(kThirdVoterSlot).MarkDamaged();
  GetReplica(kLearnerSlot).MarkDamaged();
  partition_.SetDiskFull(true);
  disposal_.DropOutdatedContents(GetReplica(kThirdVoterSlot), {1, 1});
  EXPECT_FALSE(GetReplica(kLearnerSlot).IsEvicted()) << "live data has filled the disk";

  partition_.SetRepairing(true);
  disposal_.DropOutdatedContents(GetReplica(kThirdVoterSlot), {1, 1});
  EXPECT_TRUE(GetReplica(kLearnerSlot).IsEvicted());
  EXPECT_FALSE(GetReplica(kSecondVoterSlot).IsEvicted());
  EXPECT_FALSE(partition_.GetDisk().contents.empty());
}

TEST_F(ReplicaDisposalTest, KeepsTheReplicasOfSlotsWithAFailedVoter) {
  map_->nodes[2].state = protocol::NodeState::kDown;
  EXPECT_THAT(EvictOneReplica(), testing::IsEmpty());
}

TEST_F(ReplicaDisposalTest, KeepsALearnerThatAMapNamesBeforeItIsApplied) {
  map_->ranges[kLearnerSlot].assignment.pending = MakeConfiguration({1, 2, 0});
  disposal_.DropIfUnconfigured(GetReplica(kLearnerSlot));
  EXPECT_FALSE(partition_.GetDisk().contents.empty());
}

TEST_F(ReplicaDisposalTest, KeepsASourceOfAForcedRecovery) {
  map_->ranges[kLearnerSlot].assignment.recovery_sources = {1, 0};
  disposal_.DropIfUnconfigured(GetReplica(kLearnerSlot));
  EXPECT_FALSE(partition_.GetDisk().contents.empty());
}

TEST_F(ReplicaDisposalTest, VoterDropsItsContentsOnlyIfTheyLackACommitAndBlockTheActivation) {
  Replica& replica = GetReplica(kLearnerSlot);
  protocol::SlotAssignment& assignment = map_->ranges[kLearnerSlot].assignment;
  assignment.active = MakeConfiguration({1, 2, 0});
  replica.SetPlacement(assignment, 0, true, nullptr);
  replica.BeginEpoch(assignment, cluster_.GetSelf());
  partition_.SetDiskFull(true);
  const auto is_dropped_at = [&](Sequence commit_sequence) {
    disposal_.DropOutdatedContents(replica, {1, commit_sequence});
    return replica.IsInstalling();
  };
  EXPECT_FALSE(is_dropped_at(2));
  assignment.active = MakeConfiguration({1, 2});
  assignment.pending = MakeConfiguration({1, 0});
  EXPECT_FALSE(is_dropped_at(2)) << "kThirdVoterSlot can be evicted first";
  EvictOneReplica();
  EXPECT_FALSE(is_dropped_at(1));
  map_->nodes[2].state = protocol::NodeState::kDown;
  EXPECT_FALSE(is_dropped_at(2)) << "node 1 may have the only other replica";
  map_->nodes[2].state = protocol::NodeState::kUp;
  assignment.pending = MakeConfiguration({1, 2});
  EXPECT_FALSE(is_dropped_at(2)) << "the activation does not wait for node 0";
  assignment.pending = MakeConfiguration({1, 0});
  assignment.active = MakeConfiguration({1, 2, 0});
  disposal_.RecordHolder(replica, 2);
  assignment.recovery_sources = {2};
  assignment.active.epoch = 0;
  EXPECT_FALSE(is_dropped_at(2)) << "etcd may have lost the activation of the log's epoch";
  assignment.recovery_sources = {};
  assignment.active.epoch = 1;
  EXPECT_TRUE(is_dropped_at(2));
}

TEST_F(ReplicaDisposalTest, OnlyLearnersYieldTheFreedSpaceAndOnlyForAWhile) {
  EXPECT_FALSE(disposal_.MustYieldSpace(GetReplica(kLearnerSlot)));
  EvictOneReplica();
  EXPECT_TRUE(disposal_.MustYieldSpace(GetReplica(kLearnerSlot)));
  EXPECT_FALSE(disposal_.MustYieldSpace(GetReplica(kThirdVoterSlot)));
  ON_CALL(host_, GetTime).WillByDefault(testing::Return(Instant(std::chrono::seconds(2))));
  EXPECT_FALSE(disposal_.MustYieldSpace(GetReplica(kLearnerSlot)));
}

}  // namespace
}  // namespace slotkv::replication
