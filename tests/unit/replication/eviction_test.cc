#include "replication/eviction.h"

#include <gmock/gmock.h>

#include "tests/unit/replication/fake_partition.h"

namespace slotkv::replication {
namespace {

using protocol::Configuration;

class MockHost : public ReplicatorHost {
 public:
  MOCK_METHOD(Instant, GetTime, (), (const, override));
  MOCK_METHOD(uint64_t, GetUnixTimeMs, (), (const, override));
  MOCK_METHOD(void, SchedulePoll, (Instant), (override));
  MOCK_METHOD(io::PeerLink&, GetLink, (io::PeerEndpoint), (override));
  MOCK_METHOD(void, ResumePeerInput, (), (override));
  MOCK_METHOD(void, RequestMap, (MapVersion, NodeId), (override));
  MOCK_METHOD(void, OnMapApplied, (MapVersion), (override));
  MOCK_METHOD(void, SubmitReports, (std::vector<protocol::SlotReport>), (override));
  MOCK_METHOD(void, OnStorageFailure, (const absl::Status&), (override));
};

// Node 0 has four replicas in one partition.
class EvictionTest : public testing::Test {
 protected:
  enum : SlotId { kBlockedSlot, kSecondVoterSlot, kThirdVoterSlot, kLearnerSlot };

  EvictionTest() {
    for (NodeId node = 0; node < 3; ++node) map_->nodes[node].incarnation = 1;
    AddReplica(kBlockedSlot,
               {.active = MakeConfiguration({1, 2}), .pending = MakeConfiguration({1, 0})});
    AddReplica(kSecondVoterSlot, {.active = MakeConfiguration({1, 0})});
    AddReplica(kThirdVoterSlot, {.active = MakeConfiguration({1, 2, 0})});
    AddReplica(kLearnerSlot, {.active = MakeConfiguration({1, 2})});
    context_.map = map_;
    context_.self = {0, 1};
  }

  static Configuration MakeConfiguration(const protocol::NodeList& nodes) {
    Configuration configuration{.epoch = 1};
    for (const NodeId node : nodes) configuration.voters.push_back({node, 1});
    return configuration;
  }

  void AddReplica(SlotId slot, const protocol::SlotAssignment& assignment) {
    map_->ranges.push_back({slot, slot, assignment});
    context_.GetOrCreateReplica(slot).is_in_configuration =
        assignment.GetLatestConfiguration().HasNode(0);
  }

  Replica& GetReplica(SlotId slot) const { return *context_.FindReplica(slot); }

  // Returns the slots that have been evicted so far.
  std::vector<SlotId> EvictOneReplica() {
    EvictAnotherReplica(context_, GetReplica(kBlockedSlot));
    std::vector<SlotId> slots;
    for (const protocol::SlotRange& range : map_->ranges) {
      if (GetReplica(range.first).is_evicted) slots.push_back(range.first);
    }
    return slots;
  }

  std::shared_ptr<protocol::SlotMap> map_ = std::make_shared<protocol::SlotMap>();
  FakePartition partition_{kLearnerSlot, {.log = {{1, 1}, {1, 1}, 1}, .contents = {{"k", "v"}}}};
  testing::NiceMock<MockHost> host_;
  LeaseTable leases_{Instant()};
  ReadGate read_gate_{leases_, ReadMode::kLease};
  Context context_{{.node = 0, .partitions = {&partition_}}, host_, leases_, read_gate_};
};

TEST_F(EvictionTest, EvictsLearnersThenThirdVotersAndNoOthers) {
  EXPECT_THAT(EvictOneReplica(), testing::ElementsAre(kLearnerSlot));
  EXPECT_THAT(EvictOneReplica(), testing::ElementsAre(kThirdVoterSlot, kLearnerSlot));
  EXPECT_THAT(EvictOneReplica(), testing::ElementsAre(kThirdVoterSlot, kLearnerSlot));
  TickEviction(context_, GetReplica(kThirdVoterSlot));
  EXPECT_FALSE(partition_.GetDisk().contents.empty());
  TickEviction(context_, GetReplica(kLearnerSlot));
  EXPECT_TRUE(partition_.GetDisk().contents.empty());
}

TEST_F(EvictionTest, KeepsTheReplicasOfSlotsWithAFailedVoter) {
  map_->nodes[2].state = protocol::NodeState::kDown;
  EXPECT_THAT(EvictOneReplica(), testing::IsEmpty());
}

TEST_F(EvictionTest, KeepsALearnerThatAMapNamesBeforeItIsApplied) {
  map_->ranges[kLearnerSlot].assignment.pending = MakeConfiguration({1, 2, 0});
  DropIfUnconfigured(context_, GetReplica(kLearnerSlot));
  EXPECT_FALSE(partition_.GetDisk().contents.empty());
}

TEST_F(EvictionTest, KeepsASourceOfAForcedRecovery) {
  map_->ranges[kLearnerSlot].assignment.recovery_sources = {1, 0};
  DropIfUnconfigured(context_, GetReplica(kLearnerSlot));
  EXPECT_FALSE(partition_.GetDisk().contents.empty());
}

TEST_F(EvictionTest, OnlyLearnersYieldTheFreedSpaceAndOnlyForAWhile) {
  EXPECT_FALSE(MustYieldSpace(context_, GetReplica(kLearnerSlot)));
  EvictOneReplica();
  EXPECT_TRUE(MustYieldSpace(context_, GetReplica(kLearnerSlot)));
  EXPECT_FALSE(MustYieldSpace(context_, GetReplica(kThirdVoterSlot)));
  ON_CALL(host_, GetTime).WillByDefault(testing::Return(Instant(std::chrono::seconds(2))));
  EXPECT_FALSE(MustYieldSpace(context_, GetReplica(kLearnerSlot)));
}

}  // namespace
}  // namespace slotkv::replication
