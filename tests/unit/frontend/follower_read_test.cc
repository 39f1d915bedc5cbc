#include "protocol/routing_table.h"
#include "protocol/slot_hash.h"
#include "tests/unit/frontend/fixture.h"

namespace slotkv::frontend {
namespace {

using protocol::FrameType;
using protocol::KeyStatus;
using replication::FollowerGate;
using std::chrono::milliseconds;
using testing::StartsWith;

std::string SetFollowerReadsFlag(std::string frame) {
  frame[offsetof(protocol::FrameHeader, flags)] = protocol::kFollowerReadsFlag;
  return frame;
}

// The node follows the slot of "k", whose value is "v1", and has no grant yet.
class FollowerFrontendTest : public FrontendTest {
 protected:
  void SetUp() override {
    GetNode().entries["k"].value = "v1";
    GetNode().SetRoute("k", RouteKind::kRedirect);
    lease_.expiry = Instant::max();
  }

  FollowerGate& GetGate() { return GetNode().GetFollowerGate(); }

  TestClient& ConnectReadOnly() {
    TestClient& client = Connect();
    EXPECT_EQ(client.Execute({"READONLY"}), "+OK\r\n");
    return client;
  }

  void InvalidateKey(Sequence sequence) {
    GetGate().Invalidate(FollowerGate::GetBucket("k"));
    GetGate().SetInvalidatedSequence(slot_, sequence);
  }

  const SlotId slot_ = protocol::ComputeSlot("k");
  FollowerGate::Lease lease_;
};

TEST_F(FollowerFrontendTest, OnlyAReadOnlyConnectionReadsFromAFollower) {
  GetGate().BeginGrant(slot_, lease_);
  TestClient& client = ConnectReadOnly();
  EXPECT_EQ(client.Execute({"GET", "k"}), EncodeBulk("v1"));
  EXPECT_EQ(client.Execute({"MGET", "k", "{k}2"}), "*2\r\n" + EncodeBulk("v1") + "$-1\r\n");
  EXPECT_EQ(client.Execute({"EXISTS", "k"}), ":1\r\n");
  EXPECT_THAT(client.Execute({"SET", "k", "v2"}), StartsWith("-MOVED"));
  EXPECT_EQ(client.Execute({"READWRITE"}), "+OK\r\n");
  EXPECT_THAT(client.Execute({"GET", "k"}), StartsWith("-MOVED"));
  EXPECT_EQ(GetStatistic("follower_reads"), 4);
}

TEST_F(FollowerFrontendTest, OnlyAFlaggedFrameReadsFromAFollower) {
  GetGate().BeginGrant(slot_, lease_);
  TestClient& client = Connect();
  client.Send(EncodeFrame(FrameType::kHello, 0, 0, {}));
  EXPECT_EQ(client.ReadFrame().header.flags, protocol::kFollowerReadsFlag);
  client.Send(SetFollowerReadsFlag(EncodeGets(1, {"k"})) + EncodeGets(2, {"k"}));
  EXPECT_EQ(client.ReadResults(1, 1).at(0), (KeyResult{KeyStatus::kOk, "v1"}));
  EXPECT_EQ(client.ReadResults(2, 1).at(0).status, KeyStatus::kMoved);
}

TEST_F(FollowerFrontendTest, OnlyAFlaggedFrameGetsTheFollowers) {
  TestClient& client = Connect();
  const std::string request = EncodeFrame(FrameType::kGetRoutes, 1, 0, AsBytes(MapVersion{0}));
  client.Send(request + SetFollowerReadsFlag(request));
  EXPECT_TRUE(protocol::DecodeRoutingTable(client.ReadFrame().body).value().followers.empty());
  const protocol::RoutingTable table =
      protocol::DecodeRoutingTable(client.ReadFrame().body).value();
  EXPECT_EQ(table.followers.at(0), (protocol::Followers{kPeer, kNoNode}));
  EXPECT_EQ(table.followers.at(kPeerFirstSlot), (protocol::Followers{kSelf, kNoNode}));
}

TEST_F(FollowerFrontendTest, ReadsRequestOneGrantAndWaitForIt) {
  TestClient& first = ConnectReadOnly();
  TestClient& second = ConnectReadOnly();
  for (TestClient* const client : {&first, &second}) client->Send(EncodeCommand({"GET", "k"}));
  world_.RunFor(milliseconds(3));
  EXPECT_EQ(GetNode().grant_request_count, 1);
  GetGate().BeginGrant(slot_, lease_);
  EXPECT_EQ(first.ReadReply(), EncodeBulk("v1"));
  EXPECT_EQ(second.ReadReply(), EncodeBulk("v1"));
}

TEST_F(FollowerFrontendTest, ReadIsRedirectedWithoutAGrantOrItsLease) {
  TestClient& client = ConnectReadOnly();
  EXPECT_THAT(client.Execute({"GET", "k"}), StartsWith("-MOVED"));
  GetGate().BeginGrant(slot_, lease_);
  lease_.expiry = Instant::min();
  EXPECT_THAT(client.Execute({"GET", "k"}), StartsWith("-MOVED"));
}

TEST_F(FollowerFrontendTest, InvalidatedKeyAwaitsOnlyTheWritesBeforeItsRead) {
  GetGate().BeginGrant(slot_, lease_);
  TestClient& client = ConnectReadOnly();
  InvalidateKey(1);
  client.Send(EncodeCommand({"GET", "k"}));
  world_.RunFor(milliseconds(3));
  EXPECT_FALSE(client.HasInput());
  InvalidateKey(2);
  GetNode().entries["k"].value = "v2";
  GetGate().SetAppliedSequence(slot_, 1);
  EXPECT_EQ(client.ReadReply(), EncodeBulk("v2"));
  EXPECT_THAT(client.Execute({"GET", "k"}), StartsWith("-MOVED"));
}

TEST_F(FollowerFrontendTest, CorruptRecordIsRedirected) {
  GetGate().BeginGrant(slot_, lease_);
  GetNode().entries["k"] = {.value = "v1", .is_on_flash = true, .corrupt_read_count = 1};
  EXPECT_THAT(ConnectReadOnly().Execute({"GET", "k"}), StartsWith("-MOVED"));
}

TEST_F(FrontendTest, FlagsTheResultsOfAHotSlotUntilItsRateFallsBelowASixth) {
  TestClient& client = Connect();
  const auto is_flagged = [&](const std::string& key, uint32_t slot_rate, uint32_t node_rate) {
    GetNode().GetFrontend().UpdateHotSlots(
        {.rates = {node_rate}, .slots = {{protocol::ComputeSlot("k"), {slot_rate}}}}, 600);
    client.Send(EncodeGets(1, {key}));
    return LoadFixed<protocol::ResultHeader>(client.ReadFrame().body.data()).flags ==
           protocol::kHotSlotFlag;
  };
  EXPECT_FALSE(is_flagged("k", 599, 599));
  EXPECT_FALSE(is_flagged("k", 600, 3000));
  EXPECT_TRUE(is_flagged("k", 600, 2400));
  EXPECT_FALSE(is_flagged("other", 600, 2400));
  EXPECT_TRUE(is_flagged("k", 100, 2400));
  EXPECT_FALSE(is_flagged("k", 99, 99));
}

TEST_F(FrontendTest, ConfirmModeAnswersNoReadOnAFollower) {
  read_mode_ = replication::ReadMode::kConfirm;
  GetNode().SetRoute("k", RouteKind::kRedirect);
  TestClient& client = Connect();
  client.Execute({"READONLY"});
  EXPECT_THAT(client.Execute({"GET", "k"}), StartsWith("-MOVED"));
  EXPECT_EQ(GetNode().grant_request_count, 0);
}

}  // namespace
}  // namespace slotkv::frontend
