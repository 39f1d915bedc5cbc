// Reads on a node whose clock can stop, as that of a paused virtual machine does.
#include "protocol/slot_hash.h"
#include "tests/unit/frontend/fixture.h"

namespace slotkv::frontend {
namespace {

using namespace std::chrono_literals;
using protocol::FrameType;
using protocol::KeyStatus;
using testing::StartsWith;

class FrozenClockTest : public FrontendTest {
 protected:
  FrozenClockTest() { read_mode_ = replication::ReadMode::kClientClock; }

  // Reads an absent key through a frame that carries the client's time.
  KeyStatus GetWithSendTime(TestClient& client,
                            const protocol::ClockClaim& claim = {.max_anchor_age_ns = UINT64_MAX}) {
    const protocol::RequestTiming timing{
        static_cast<uint64_t>(client_process_->GetLoop(0).GetTime().time_since_epoch().count())};
    client.Send(AddTiming(AddClockClaim(EncodeGets(1, {"k"}), claim), timing));
    return client.ReadResults(1, 1).at(0).status;
  }

  // The answer to a heartbeat is up to two intervals old.
  void ReadWithHeartbeats(TestClient& client, int read_count, Duration interval) {
    for (; read_count > 0; --read_count) {
      world_.RunFor(interval);
      GetNode().leases.RecordSupportReceived(
          kPeer, server_process_->GetLoop(0).GetTime() - 2 * replication::kHeartbeatInterval);
      ASSERT_EQ(GetWithSendTime(client), KeyStatus::kNotFound);
    }
  }

  void FreezeIsolatedNode(Duration duration) {
    GetNode().is_peer_reachable = false;
    server_process_->Freeze();
    world_.RunFor(duration);
    server_process_->Resume();
  }
};

TEST_F(FrozenClockTest, OnlyTheFirstReadsOfAConnectionNeedAConfirmation) {
  TestClient& client = Connect();
  ReadWithHeartbeats(client, 100, 250ms);
  ReadWithHeartbeats(client, 1000, 1ms);
  ReadWithHeartbeats(client, 10, 3s);
  EXPECT_EQ(GetNode().confirmation_count, 1);
  EXPECT_EQ(GetStatistic("read_confirmations"), 1);
}

TEST_F(FrozenClockTest, MoveToAnotherCoreNeedsNoConfirmation) {
  TestClient& first = Connect();
  ReadWithHeartbeats(first, 1, 1ms);
  Connect().Execute({"PING"});
  TestClient& second = Connect();
  for (TestClient* const client : {&first, &second}) ReadWithHeartbeats(*client, 10, 250ms);
  const auto confirmation_count = GetNode().confirmation_count;
  server_process_->GetMachine().SetMaxTaskTimeStep(100us);
  for (int round = 0; round < 400; ++round) {
    for (TestClient* const client : {&first, &second}) ReadWithHeartbeats(*client, 1, 200us);
  }
  EXPECT_GE(GetStatistic("moved_clients"), 1);
  EXPECT_EQ(GetNode().confirmation_count, confirmation_count);
}

TEST_F(FrozenClockTest, NoProtocolReadsUnderALeaseThatEndedDuringAPause) {
  TestClient& client = Connect();
  ReadWithHeartbeats(client, 10, 100ms);
  FreezeIsolatedNode(replication::kLeaseDuration - 2 * replication::kHeartbeatInterval);
  TestClient& released_client = Connect();
  released_client.Send(EncodeGets(1, {"k"}));
  std::vector<TestClient*> resp_clients;
  for (const char* const command : {"GET k\r\n", "MGET k\r\n", "SCAN 0\r\n"}) {
    resp_clients.emplace_back(&Connect())->Send(command);
  }
  EXPECT_EQ(GetWithSendTime(client), KeyStatus::kUnavailable);
  EXPECT_EQ(released_client.ReadResults(1, 1).at(0).status, KeyStatus::kUnavailable);
  for (TestClient* const other : resp_clients)
    EXPECT_THAT(other->ReadReply(), StartsWith("-CLUSTERDOWN this node has lost contact"));
}

TEST_F(FrozenClockTest, LeaseCoversOnlyWhatTheClientClaims) {
  constexpr uint64_t kHeartbeatIntervalNs = replication::kHeartbeatInterval.count();
  const std::pair<protocol::ClockClaim, int> claims_and_confirmation_counts[] = {
      {{UINT64_MAX, kHeartbeatIntervalNs}, 0},
      {{UINT64_MAX, 5 * kHeartbeatIntervalNs}, 1},
      {{UINT64_MAX, UINT64_MAX}, 1},
      {{kHeartbeatIntervalNs, 0}, 1},
      {{}, 1}};
  for (const auto& [claim, expected_count] : claims_and_confirmation_counts) {
    TestClient& client = Connect();
    ReadWithHeartbeats(client, 10, 100ms);
    const auto initial_count = GetNode().confirmation_count;
    EXPECT_EQ(GetWithSendTime(client, claim), KeyStatus::kNotFound);
    EXPECT_EQ(GetNode().confirmation_count - initial_count, expected_count)
        << claim.max_anchor_age_ns << ", " << claim.max_lost_time_ns;
  }
}

TEST_F(FrozenClockTest, ClaimOfAnOutdatedRoutingTableIsIgnoredAndReported) {
  TestClient& client = Connect();
  ReadWithHeartbeats(client, 10, 100ms);
  GetNode().GetReadGate().RaiseMinClaimVersion(7);
  for (const MapVersion version : {6, 7}) {
    const auto initial_count = GetNode().confirmation_count;
    const protocol::RequestTiming timing{
        static_cast<uint64_t>(client_process_->GetLoop(0).GetTime().time_since_epoch().count())};
    client.Send(AddTiming(AddClockClaim(EncodeGets(1, {"k"}), {UINT64_MAX, 0, version}), timing));
    EXPECT_EQ((client.ReadFrame().header.flags & protocol::kOutdatedRoutesFlag) != 0, version < 7);
    EXPECT_EQ(GetNode().confirmation_count - initial_count, version < 7 ? 1 : 0);
  }
}

TEST_F(FrozenClockTest, ReplyToAClaimHasATimeAfterItsArrival) {
  TestClient& client = Connect();
  for (const size_t key_count : {0, 1, 0}) {
    const Instant send_time = server_process_->GetLoop(0).GetTime();
    client.Send(AddClockClaim(EncodeGets(1, {key_count, "k"}), {}));
    const auto frame = client.ReadFrame();
    ASSERT_NE(frame.header.flags & protocol::kClockFlag, 0);
    ASSERT_EQ(frame.body.size(), sizeof(uint64_t) + key_count * sizeof(protocol::ResultHeader));
    const Instant time(Duration(LoadFixed<uint64_t>(frame.body.data())));
    EXPECT_GT(time, send_time);
    EXPECT_LT(time, server_process_->GetLoop(0).GetTime());
  }
  EXPECT_EQ(GetStatistic("clock_probes"), 2);
}

TEST_F(FrozenClockTest, ReportedTimeIncludesAPauseThatOnePeerHasShown) {
  TestClient& client = Connect();
  const auto read_lead = [&] {
    client.Send(AddClockClaim(EncodeGets(1, {}), {}));
    const Instant time(Duration(LoadFixed<uint64_t>(client.ReadFrame().body.data())));
    return std::chrono::round<std::chrono::duration<int, std::deci>>(
        time - server_process_->GetLoop(0).GetTime());
  };
  Duration peer_lead{};
  const auto record_heartbeat = [&](Duration pause) {
    const Instant now = server_process_->GetLoop(0).GetTime();
    peer_lead += pause;
    GetNode().leases.GetPeerClocks().RecordSample({kPeer, 1}, {now, now + peer_lead, now});
  };
  for (const auto& [pause, expected_lead] : std::initializer_list<std::pair<Duration, Duration>>{
           {0ms, 0ms}, {400ms, 400ms}, {0ms, 400ms}, {2h, 1400ms}}) {
    record_heartbeat(pause);
    EXPECT_EQ(read_lead(), expected_lead);
  }
}

TEST_F(FrozenClockTest, HandshakeRequestsTheTimeWithoutAClaim) {
  TestClient& client = Connect();
  client.Send(std::string(AsBytes(protocol::FrameHeader{.type = protocol::FrameType::kHello,
                                                        .flags = protocol::kKeepAliveFlag})));
  ASSERT_EQ(client.ReadFrame().header.type, protocol::FrameType::kHelloReply);
  client.Send(EncodeGets(1, {"k"}));
  EXPECT_NE(client.ReadFrame().header.flags & protocol::kClockFlag, 0);
  EXPECT_EQ(GetStatistic("clock_probes"), 0);
}

TEST_F(FrozenClockTest, ConnectionThatBeginsAfterAPauseDoesNotUseAnEarlierLease) {
  ReadWithHeartbeats(Connect(), 10, 100ms);
  FreezeIsolatedNode(10s);
  EXPECT_EQ(GetWithSendTime(Connect()), KeyStatus::kUnavailable);
}

TEST_F(FrozenClockTest, DriftOfALongConnectionHidesNoPause) {
  server_process_->GetMachine().GetClock().SetRate(1.05);
  client_process_->GetMachine().GetClock().SetRate(0.95);
  TestClient& client = Connect();
  ReadWithHeartbeats(client, 1000, 300ms);
  FreezeIsolatedNode(replication::kLeaseDuration - 2 * replication::kHeartbeatInterval);
  EXPECT_EQ(GetWithSendTime(client), KeyStatus::kUnavailable);
}

TEST_F(FrozenClockTest, EntryBecomesOverdueDuringAPauseThatTheLeaseOutlasts) {
  replication::AppendTimeTracker append_times(GetNode().GetAppendTimes());
  TestClient& client = Connect();
  ReadWithHeartbeats(client, 200, 5ms);
  const auto confirmation_count = GetNode().confirmation_count;
  append_times.RecordAppend(protocol::ComputeSlot("k"), 1, server_process_->GetLoop(0).GetTime());
  ReadWithHeartbeats(client, 2, 5ms);
  EXPECT_EQ(GetStatistic("read_confirmations"), confirmation_count);
  FreezeIsolatedNode(replication::kFollowerCommitDelay);
  EXPECT_EQ(GetWithSendTime(client), KeyStatus::kUnavailable);
}

TEST_F(FrozenClockTest, ReadsBesideAnOverdueEntryAwaitOneConfirmationInTheInput) {
  replication::AppendTimeTracker append_times(GetNode().GetAppendTimes());
  TestClient& client = Connect();
  ReadWithHeartbeats(client, 200, 5ms);
  const auto confirmation_count = GetStatistic("read_confirmations");
  append_times.RecordAppend(protocol::ComputeSlot("k"), 1, server_process_->GetLoop(0).GetTime());
  world_.RunFor(replication::kFollowerCommitDelay);
  EXPECT_EQ(GetWithSendTime(client), KeyStatus::kNotFound);
  EXPECT_EQ(GetStatistic("read_confirmations"), confirmation_count + 1);
  EXPECT_EQ(GetStatistic("held_reads"), 0);
}

TEST_F(FrozenClockTest, LeaderlessReadNeedsNoClock) {
  replication::FollowerGate::Lease lease{.is_leaderless = true, .expiry = Instant::max()};
  GetNode().SetRoute("k", RouteKind::kRedirect);
  GetNode().GetFollowerGate().BeginGrant(protocol::ComputeSlot("k"), lease);
  EXPECT_EQ(GetWithSendTime(Connect(), {}), KeyStatus::kNotFound);
}

TEST_F(FrozenClockTest, ShortPausesAddUp) {
  TestClient& client = Connect();
  ReadWithHeartbeats(client, 10, 100ms);
  const Instant lease_end_time =
      world_.GetTime() + replication::kLeaseDuration - 2 * replication::kHeartbeatInterval;
  for (Instant start_time; GetWithSendTime(client) == KeyStatus::kNotFound;) {
    ASSERT_LT(start_time, lease_end_time);
    FreezeIsolatedNode(5ms);
    start_time = world_.GetTime();
  }
}

TEST_F(FrozenClockTest, ConnectionThatClosesWhileItAwaitsAConfirmationIsFreed) {
  GetNode().is_peer_reachable = false;
  TestClient& client = Connect();
  client.Send("GET k\r\n");
  world_.RunFor(5ms);
  client.Disconnect();
  world_.RunFor(2 * replication::kHoldTimeout);
  EXPECT_EQ(GetStatistic("connected_clients"), 1);
}

TEST_F(FrontendTest, HeldReadsAreWokenByTheirRouteAndNotPolled) {
  GetNode().SetRoute("k", RouteKind::kHold);
  TestClient& client = Connect();
  client.Send(EncodeGets(1, {10, "k"}));
  world_.RunFor(10ms);
  const uint64_t event_count = world_.GetEventCount();
  world_.RunFor(2040ms);
  EXPECT_LT(world_.GetEventCount() - event_count, 100);

  const Instant change_time = world_.GetTime();
  GetNode().SetRoute("k", RouteKind::kServe);
  EXPECT_EQ(client.ReadResults(1, 10).at(9).status, KeyStatus::kNotFound);
  EXPECT_LT(world_.GetTime() - change_time, 2ms);
}

}  // namespace
}  // namespace slotkv::frontend
