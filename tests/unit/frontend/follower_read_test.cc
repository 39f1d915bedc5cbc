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

  void InvalidateKey(Sequence sequence, Sequence applied_sequence = 0) {
    GetGate().SetInvalidatedEntries(slot_, applied_sequence, sequence,
                                    FollowerGate::GetKeyMask("k"));
  }

  // Delivers a stamp and a heartbeat reply of the leader, without delay.
  void ReceiveStamp(uint64_t slot_time_ms) {
    const Instant now = server_process_->GetLoop(0).GetTime();
    GetNode().leases.GetPeerClocks().RecordSample({kPeer, 1}, {now, now, now});
    GetNode().GetSlotClocks().AnchorClock(slot_, 1, {milliseconds(slot_time_ms), now}, {kPeer, 1},
                                          now);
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

TEST_F(FollowerFrontendTest, LeaderlessFrameReportsItsLeaderAndRequestsNoGrant) {
  TestClient& client = Connect();
  std::string frame = EncodeGets(1, {"k", "{k}2"});
  frame[offsetof(protocol::FrameHeader, flags)] = protocol::kLeaderlessFlag;
  client.Send(frame);
  EXPECT_EQ(client.ReadResults(1, 2).at(0).status, KeyStatus::kMoved);
  world_.RunFor(milliseconds(1));
  EXPECT_EQ(GetNode().suspicion_count, 1);
  EXPECT_EQ(GetNode().grant_request_count, 0);
}

TEST_F(FollowerFrontendTest, HedgingFramesAskEachCoreOnceToKeepItsLeases) {
  TestClient& client = Connect();
  std::string frame = EncodeGets(1, {"k"});
  client.Send(frame);
  world_.RunFor(milliseconds(5));
  EXPECT_EQ(GetNode().lease_demand_count, 0);
  frame[offsetof(protocol::FrameHeader, flags)] = protocol::kHedgingFlag;
  client.Send(frame + frame);
  world_.RunFor(milliseconds(5));
  EXPECT_EQ(GetNode().lease_demand_count, server_process_->GetServingLoops().size());
}

TEST_F(FollowerFrontendTest, LateConfirmationCompletesALeaderlessReadOfAHeldSlot) {
  FollowerGate::Lease session{.is_leaderless = true};
  GetNode().SetRoute("k", RouteKind::kHold);
  GetGate().BeginGrant(slot_, session);
  TestClient& client = Connect();
  client.Send(EncodeGets(1, {"k"}));
  world_.RunFor(3 * replication::kFollowerWaitTimeout);
  EXPECT_EQ(GetNode().grant_request_count, 1);
  session.expiry = Instant::max();
  GetGate().GetSignal().NotifyChange(slot_);
  EXPECT_EQ(client.ReadResults(1, 1).at(0), (KeyResult{KeyStatus::kOk, "v1"}));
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
  InvalidateKey(2, /*applied_sequence=*/1);
  EXPECT_EQ(client.ReadReply(), EncodeBulk("v2"));
  EXPECT_THAT(client.Execute({"GET", "k"}), StartsWith("-MOVED"));
}

TEST_F(FollowerFrontendTest, FrameDoesNotWaitForAnInvalidatedKey) {
  GetGate().BeginGrant(slot_, lease_);
  InvalidateKey(1);
  TestClient& client = Connect();
  client.Send(SetFollowerReadsFlag(EncodeGets(1, {"k", "{k}2"})));
  const auto results = client.ReadResults(1, 2);
  EXPECT_EQ(results.at(0).status, KeyStatus::kUnavailable);
  EXPECT_EQ(results.at(1).status, KeyStatus::kNotFound);
  EXPECT_EQ(GetStatistic("held_reads"), 0);
}

TEST_F(FollowerFrontendTest, FrameRequestsAMissingGrantAndDoesNotWaitForIt) {
  TestClient& client = Connect();
  client.Send(SetFollowerReadsFlag(EncodeGets(1, {"k"})));
  EXPECT_EQ(client.ReadResults(1, 1).at(0).status, KeyStatus::kUnavailable);
  world_.RunFor(milliseconds(1));
  EXPECT_EQ(GetNode().grant_request_count, 1);
  EXPECT_EQ(GetStatistic("held_reads"), 0);
}

TEST_F(FollowerFrontendTest, KeyExpiresByTheClockOfTheLeader) {
  GetGate().BeginGrant(slot_, lease_);
  TestClient& client = ConnectReadOnly();
  const io::EventLoop& loop = server_process_->GetLoop(0);
  for (const int64_t leader_lead_ms : {-60'000, 60'000}) {
    const uint64_t leader_time_ms = loop.GetUnixTimeMs() + leader_lead_ms;
    ReceiveStamp(leader_time_ms);
    GetNode().entries["k"] = {.value = "v1", .expiry_time_ms = leader_time_ms + 5000};
    EXPECT_EQ(client.Execute({"GET", "k"}), EncodeBulk("v1"));
    world_.RunFor(milliseconds(5001));
    EXPECT_THAT(client.Execute({"GET", "k"}), StartsWith("-MOVED"));
  }
}

TEST_F(FollowerFrontendTest, ClockOfALeaderThatMissedItsPauseKeepsNoKeyLive) {
  GetGate().BeginGrant(slot_, lease_);
  TestClient& client = ConnectReadOnly();
  const io::EventLoop& loop = server_process_->GetLoop(0);
  const Instant pause_time = loop.GetTime();
  const uint64_t time_ms = loop.GetUnixTimeMs() + 20'000;
  ReceiveStamp(loop.GetUnixTimeMs());
  world_.RunFor(milliseconds(20'000));
  GetNode().leases.GetPeerClocks().RecordSample({kPeer, 1},
                                                {loop.GetTime(), pause_time, loop.GetTime()});

  GetNode().entries["k"] = {.value = "v1", .expiry_time_ms = time_ms - 10'000};
  EXPECT_THAT(client.Execute({"GET", "k"}), StartsWith("-MOVED"));
  GetNode().entries["k"] = {.value = "v1", .expiry_time_ms = time_ms + 10'000};
  EXPECT_EQ(client.Execute({"GET", "k"}), EncodeBulk("v1"));
  EXPECT_THAT(client.Execute({"TTL", "k"}), StartsWith("-MOVED"));
}

TEST_F(FollowerFrontendTest, OnlyTheLeaderReportsATimeToLive) {
  GetGate().BeginGrant(slot_, lease_);
  TestClient& client = ConnectReadOnly();
  const uint64_t expiry_time_ms = server_process_->GetLoop(0).GetUnixTimeMs() + 5000;
  ReceiveStamp(expiry_time_ms - 5000);
  GetNode().entries["k"] = {.value = "v1", .expiry_time_ms = expiry_time_ms};
  EXPECT_THAT(client.Execute({"PTTL", "k"}), StartsWith("-MOVED"));
  EXPECT_EQ(client.Execute({"PEXPIRETIME", "k"}), fmt::format(":{}\r\n", expiry_time_ms));
  EXPECT_EQ(client.Execute({"PTTL", "{k}absent"}), ":-2\r\n");
}

TEST_F(FollowerFrontendTest, CorruptRecordIsRedirected) {
  GetGate().BeginGrant(slot_, lease_);
  GetNode().entries["k"] = {.value = "v1", .is_on_flash = true, .corrupt_read_count = 1};
  EXPECT_THAT(ConnectReadOnly().Execute({"GET", "k"}), StartsWith("-MOVED"));
}

TEST_F(FrontendTest, BusyNodeIsNotReadyForFollowerReadsUntilItsLoadHasHalved) {
  TestClient& client = Connect();
  const auto is_ready = [&](uint32_t busy_percent) {
    GetNode().GetFrontend().ApplyLoadReport({.busy_percent = busy_percent}, 600);
    client.Send(EncodeGets(1, {"k"}));
    return client.ReadFrame().header.flags == protocol::kFollowerReadyFlag;
  };
  EXPECT_TRUE(is_ready(0));
  EXPECT_TRUE(is_ready(49));
  EXPECT_FALSE(is_ready(50));
  EXPECT_FALSE(is_ready(25));
  EXPECT_TRUE(is_ready(24));
}

TEST_F(FrontendTest, NodeWithoutStandingLeasesIsNotReadyForFollowerReads) {
  TestClient& client = Connect();
  GetNode().GetFrontend().ApplyLoadReport({}, 600);
  GetNode().GetFollowerGate().SuspendStandingLeases();
  client.Send(EncodeGets(1, {"k"}));
  EXPECT_EQ(client.ReadFrame().header.flags, 0);
}

TEST_F(FrontendTest, NodeWithUncachedValuesIsNotReadyForFollowerReads) {
  TestClient& client = Connect();
  const_cast<Counter&>(store_->GetIndex().GetPartition(1).GetStats().key_count).Add();
  GetNode().GetFrontend().ApplyLoadReport({}, 600);
  client.Send(EncodeGets(1, {"k"}));
  EXPECT_EQ(client.ReadFrame().header.flags, 0);
}

TEST_F(FrontendTest, FlagsTheResultsOfAHotSlotUntilItsRateFallsBelowASixth) {
  TestClient& client = Connect();
  const auto is_flagged = [&](const std::string& key, uint32_t slot_rate, uint32_t node_rate) {
    GetNode().GetFrontend().ApplyLoadReport(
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

TEST_F(FrontendTest, FollowerReadWithoutAClockAwaitsALaterRenewal) {
  // Both pipelined commands must arrive before the renewal.
  world_.GetNetwork().GetConditions().fragmentation_probability = 0;
  read_mode_ = replication::ReadMode::kClientClock;
  GetNode().entries["k"].value = "v1";
  GetNode().SetRoute("k", RouteKind::kRedirect);
  const SlotId slot = protocol::ComputeSlot("k");
  FollowerGate& gate = GetNode().GetFollowerGate();
  FollowerGate::Lease lease;
  const auto renew_lease = [&] {
    lease.expiry = server_process_->GetLoop(0).GetTime() + replication::kUsableReadLeaseDuration;
    gate.GetSignal().NotifyChange(slot);
  };
  gate.BeginGrant(slot, lease);
  TestClient& client = Connect();
  client.Execute({"READONLY"});
  renew_lease();
  client.Send("GET k\r\nMGET k\r\n");
  world_.RunFor(milliseconds(3));
  EXPECT_FALSE(client.HasInput());
  EXPECT_EQ(GetNode().grant_request_count, 1);
  renew_lease();
  EXPECT_EQ(client.ReadReply(), EncodeBulk("v1"));
  EXPECT_EQ(client.ReadReply(), "*1\r\n" + EncodeBulk("v1"));
  EXPECT_THAT(client.Execute({"GET", "k"}), StartsWith("-MOVED"));
}

}  // namespace
}  // namespace slotkv::frontend
