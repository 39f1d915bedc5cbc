#include "replication/lease/confirmation.h"

#include <gmock/gmock.h>

namespace slotkv::replication {
namespace {

using std::chrono::seconds;
using testing::ElementsAre;
using testing::IsEmpty;

// One core, and the last message that it has sent.
struct TestCore final : ReplicatorHost, io::PeerLink {
  explicit TestCore(NodeId node) : exchange(node, 0, *this, leases, published_version) {
    exchange.SetConfirmationHandler(
        [this](NodeId, Instant time) { confirmed_times.push_back(time); });
  }

  void PublishMap(const protocol::SlotMap& map) {
    published_version = map.version;
    exchange.SetMap(std::make_shared<protocol::SlotMap>(map));
  }
  void ApplyMap(const protocol::SlotMap& map) {
    PublishMap(map);
    exchange.SetAppliedVersion(map.version);
  }

  bool Send(std::string_view header, std::string_view /*payload*/) override {
    message = header;
    return true;
  }
  size_t GetBacklogBytes() const override { return 0; }
  bool IsResponsive() const override { return true; }

  Instant GetTime() const override { return now; }
  uint64_t GetUnixTimeMs() const override { return 0; }
  void SchedulePoll(Instant /*time*/) override {}
  io::PeerLink& GetLink(io::PeerEndpoint /*endpoint*/) override { return *this; }
  Duration GetBatchInterval() override { return {}; }
  bool ShouldYield() override { return false; }
  void ResumePeerInput() override {}
  void RequestMap(MapVersion version, NodeId /*source*/) override { requested_version = version; }
  void OnMapApplied(MapVersion /*version*/) override {}
  void SubmitReports(std::vector<protocol::SlotReport> /*reports*/) override {}
  void OnStorageFailure(const absl::Status& /*status*/) override {}

  Instant now;
  std::atomic<MapVersion> published_version{0};
  LeaseTable leases{Instant{}};
  ConfirmationExchange exchange;
  std::string message;
  MapVersion requested_version = 0;
  std::vector<Instant> confirmed_times;
};

class ConfirmationTest : public testing::Test {
 protected:
  ConfirmationTest() {
    for (const NodeId node : {0, 1}) {
      protocol::NodeInfo& info = map_.nodes[node];
      info.incarnation = 1;
      info.core_count = 1;
    }
    leader_.ApplyMap(map_);
    voter_.ApplyMap(map_);
  }

  void DeliverRequest(Instant time) {
    leader_.exchange.SendConfirmationRequest(1, time);
    EXPECT_TRUE(voter_.exchange.HandleMessage({{0, 1}}, leader_.message));
  }
  void DeliverReply() { EXPECT_TRUE(leader_.exchange.HandleMessage({{1, 1}}, voter_.message)); }

  protocol::SlotMap map_{.version = 5};
  TestCore leader_{0};
  TestCore voter_{1};
  const Instant time_{seconds(1)};
};

TEST_F(ConfirmationTest, ReplyCountsOnlyOnceEveryCoreHasAppliedItsMapVersion) {
  map_.version = 6;
  const protocol::SlotMap first_map = map_;
  for (const Instant time : {time_, time_ + seconds(1)}) {
    voter_.PublishMap(map_);
    DeliverRequest(time);
    DeliverReply();
    EXPECT_EQ(leader_.requested_version, map_.version++);
  }
  leader_.PublishMap(first_map);
  EXPECT_THAT(leader_.confirmed_times, IsEmpty());
  leader_.exchange.SetAppliedVersion(first_map.version);
  EXPECT_THAT(leader_.confirmed_times, ElementsAre(time_));
}

class ClockConfirmationTest : public ConfirmationTest {
 protected:
  // Confirms the clock of the leader, after it has stopped for `pause`.
  bool ConfirmClock(Duration pause) {
    arrival_time_ = leader_.now += seconds(1);
    EXPECT_FALSE(IsConfirmed());
    leader_.now += std::chrono::microseconds(1);
    voter_.now += seconds(1) + pause;
    DeliverRequest(leader_.now);
    DeliverReply();
    return IsConfirmed();
  }
  bool IsConfirmed() {
    return leader_.exchange.IsClockConfirmed(std::array<NodeId, 1>{1}, arrival_time_);
  }

  void SetUp() override {
    clocks_.SetLivePeers(std::array<NodeId, 2>{1, 2});
    ASSERT_TRUE(ConfirmClock({}));
    clocks_.RecordSample({2, 1}, {leader_.now, voter_.now, leader_.now});
  }

  PeerClocks& clocks_ = leader_.leases.GetPeerClocks();
  Instant arrival_time_;
};

TEST_F(ClockConfirmationTest, PauseThatOneVoterShowsAwaitsTheOtherPeers) {
  EXPECT_FALSE(ConfirmClock(seconds(20)));
  clocks_.DetectPause({2, 1}, voter_.now, leader_.now);
  EXPECT_TRUE(IsConfirmed());
}

TEST_F(ClockConfirmationTest, JumpOfOneVoterDelaysAWriteForOneSecond) {
  EXPECT_FALSE(ConfirmClock(seconds(20)));
  leader_.now += seconds(1);
  EXPECT_TRUE(IsConfirmed());
  EXPECT_TRUE(ConfirmClock({}));
}

TEST_F(ConfirmationTest, ReplyOfAReplacedProcessIsIgnored) {
  DeliverRequest(time_);
  map_.nodes[1].incarnation = ++map_.version;
  leader_.published_version = map_.version;
  DeliverReply();
  leader_.ApplyMap(map_);
  EXPECT_THAT(leader_.confirmed_times, IsEmpty());
}

TEST_F(ConfirmationTest, ReplyToAnEarlierProcessIsIgnored) {
  DeliverRequest(time_);
  map_.nodes[0].incarnation = ++map_.version;
  leader_.ApplyMap(map_);
  DeliverReply();
  EXPECT_THAT(leader_.confirmed_times, IsEmpty());
}

}  // namespace
}  // namespace slotkv::replication
