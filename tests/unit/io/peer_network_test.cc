#include <fmt/core.h>
#include <gmock/gmock.h>

#include "io/loop/scheduler.h"
#include "io/peer/peer_acceptor.h"
#include "tests/simulation/world/world.h"
#include "tests/unit/io/loop_environment.h"
#include "tests/unit/io/recording_handler.h"
#include "tests/unit/io/recording_peer.h"

namespace slotkv::io {
namespace {

using namespace std::chrono_literals;
using simulation::Machine;
using testing::ElementsAre;
using testing::IsEmpty;

PeerIdentity MakeIdentity(NodeId node, Incarnation incarnation = 1) {
  return {{node, incarnation}, "cluster", {{"secret"}}};
}

// A simulated process with two serving loops and a started PeerNetwork.
struct TestNode {
  TestNode(Machine& machine, const PeerIdentity& identity, const AddressBook& addresses)
      : process(machine.StartProcess(2)),
        network(PeerNetwork::Create({identity.member.node, "0.0.0.0:1", identity.security},
                                    process->GetControlLoop(), process->GetServingLoops())
                    .value()) {
    for (const LoopIndex loop : {LoopIndex{0}, LoopIndex{1}, kControlLoop}) {
      peers[loop].addresses = &addresses;
      network->GetTransport(loop).SetHandler(peers[loop]);
    }
    network->Start(identity.cluster_id, identity.member.incarnation);
  }
  ~TestNode() { process->Crash(); }

  // Returns the link between equal loops of this node and `node`.
  PeerLink& GetLink(NodeId node, LoopIndex loop = 0) {
    return network->GetTransport(loop).GetLink({node, loop});
  }

  std::unique_ptr<simulation::Process> process;
  std::unique_ptr<PeerNetwork> network;
  std::map<LoopIndex, RecordingPeer> peers;
};

struct TwoNodes {
  explicit TwoNodes(uint64_t seed = 1) : world(seed) {
    first = StartNode(first_machine, MakeIdentity(0));
    second = StartNode(second_machine, MakeIdentity(1));
  }

  std::unique_ptr<TestNode> StartNode(Machine& machine, const PeerIdentity& identity) {
    auto node = std::make_unique<TestNode>(machine, identity, addresses);
    world.RunFor(1ms);
    return node;
  }

  void RestartSecond(const PeerIdentity& identity) {
    second.reset();
    second = StartNode(second_machine, identity);
  }

  // Sends from loop 0 of `first` every 10 ms until a message arrives at `receiver`.
  bool SendUntilDelivered(TestNode& receiver, Duration timeout) {
    const size_t message_count = receiver.peers[0].messages.size();
    for (Duration elapsed{}; elapsed < timeout; elapsed += 10ms) {
      first->GetLink(1).Send("retry", "");
      world.RunFor(10ms);
      if (receiver.peers[0].messages.size() > message_count) return true;
    }
    return false;
  }

  uint64_t CountEventsDuring(Duration duration) {
    const uint64_t event_count = world.GetEventCount();
    world.RunFor(duration);
    return world.GetEventCount() - event_count;
  }

  simulation::World world;
  simulation::Network& network = world.GetNetwork();
  Machine& first_machine = world.AddMachine("first");
  Machine& second_machine = world.AddMachine("second");
  AddressBook addresses = {{0, "first:1"}, {1, "second:1"}};
  std::unique_ptr<TestNode> first;
  std::unique_ptr<TestNode> second;
};

class PeerNetworkTest : public testing::Test, public TwoNodes {};

TEST_F(PeerNetworkTest, ConnectionRunsInTheClassThatTheHandlerSelects) {
  second_machine.SetMaxTaskTimeStep(10us);
  const Scheduler& scheduler = second->process->GetServingLoops()[0]->GetScheduler();
  ASSERT_TRUE(SendUntilDelivered(*second, 1s));
  EXPECT_EQ(scheduler.GetClassDuration(WorkClass::kMaintenance), 0ns);
  second->peers[0].work_class = WorkClass::kMaintenance;
  ASSERT_TRUE(SendUntilDelivered(*second, 1s));
  ASSERT_TRUE(SendUntilDelivered(*second, 1s));
  EXPECT_GT(scheduler.GetClassDuration(WorkClass::kMaintenance), 0ns);
}

TEST_F(PeerNetworkTest, BothDirectionsShareOneConnectionThatIsFreeWhenIdle) {
  const std::string largest = MakePattern(kMaxPeerMessageBytes);
  PeerLink& link = first->network->GetTransport(1).GetLink({1, kControlLoop});
  EXPECT_TRUE(link.Send("head", "tail") && link.Send("", "") && link.Send("", largest));
  EXPECT_FALSE(link.IsResponsive());
  world.RunFor(1s);
  const RecordingPeer& receiver = second->peers[kControlLoop];
  EXPECT_TRUE(receiver.messages == std::vector<std::string>({"headtail", "", largest}));
  EXPECT_EQ(receiver.last_sender.member, (Member{0, 1}));
  EXPECT_EQ(receiver.last_sender.loop, 1);

  EXPECT_TRUE(second->network->GetTransport(kControlLoop).GetLink({0, 1}).Send("reply", ""));
  world.RunFor(1s);
  EXPECT_THAT(first->peers[1].messages, ElementsAre("reply"));
  EXPECT_THAT(first->peers[1].connected_endpoints, ElementsAre(PeerEndpoint{1, kControlLoop}));
  EXPECT_EQ(CountEventsDuring(1h), 0);
  EXPECT_EQ(network.GetConnectionCount(), 1);
  EXPECT_TRUE(link.IsResponsive());
}

TEST(PeerNetworkSeedTest, ControlLoopsKeepOneConnectionAndOnlyWhileTheyUseIt) {
  for (uint64_t seed = 0; seed < 20; ++seed) {
    TwoNodes nodes(seed);
    constexpr size_t kMessageCount = 60;
    for (size_t index = 0; index < kMessageCount; ++index) {
      ASSERT_TRUE(nodes.first->GetLink(1, kControlLoop).Send("message", ""));
      ASSERT_TRUE(nodes.second->GetLink(0, kControlLoop).Send("message", ""));
      nodes.world.RunFor(1s);
    }
    ASSERT_EQ(nodes.network.GetConnectionCount(), 1) << "seed " << seed;
    nodes.world.RunFor(1min);
    ASSERT_EQ(nodes.network.GetConnectionCount(), 0) << "seed " << seed;
    ASSERT_EQ(nodes.CountEventsDuring(1h), 0) << "seed " << seed;
    ASSERT_TRUE(nodes.first->GetLink(1, kControlLoop).Send("message", ""));
    nodes.world.RunFor(1s);
    ASSERT_EQ(nodes.first->peers[kControlLoop].messages.size(), kMessageCount);
    ASSERT_EQ(nodes.second->peers[kControlLoop].messages.size(), kMessageCount + 1);
  }
}

TEST(PeerNetworkSeedTest, SimultaneousDialsLoseAndReorderNothing) {
  for (uint64_t seed = 0; seed < 100; ++seed) {
    TwoNodes nodes(seed);
    std::vector<std::string> expected_messages;
    for (int index = 0; index < 300; ++index) {
      const std::string& message = expected_messages.emplace_back(std::to_string(index));
      ASSERT_TRUE(nodes.first->GetLink(1).Send(message, ""));
      ASSERT_TRUE(nodes.second->GetLink(0).Send(message, ""));
      if (index > 200) nodes.world.RunFor(nodes.world.GetRandom().DrawDuration({0us, 100us}));
    }
    nodes.world.RunFor(10s);
    ASSERT_EQ(nodes.first->peers[0].messages, expected_messages) << "seed " << seed;
    ASSERT_EQ(nodes.second->peers[0].messages, expected_messages) << "seed " << seed;
    ASSERT_EQ(nodes.network.GetConnectionCount(), 2) << "seed " << seed;
  }
}

TEST_F(PeerNetworkTest, RefusesAnotherSecretClusterOrNode) {
  for (const PeerIdentity& identity :
       {PeerIdentity{{1, 2}, "cluster", {{"other secret"}}},
        PeerIdentity{{1, 2}, "other cluster", {{"secret"}}}, MakeIdentity(2), MakeIdentity(0, 2)}) {
    RestartSecond(identity);
    EXPECT_FALSE(SendUntilDelivered(*second, 1s));
    EXPECT_THAT(first->peers[0].connected_endpoints, IsEmpty());
    EXPECT_THAT(second->peers[0].connected_endpoints, IsEmpty());
  }
  RestartSecond(MakeIdentity(1));
  EXPECT_TRUE(SendUntilDelivered(*second, 200ms));
}

TEST_F(PeerNetworkTest, RefusesUnknownLoopsAndDropsMessagesForUnknownNodes) {
  EXPECT_FALSE(first->GetLink(7).Send("lost", ""));
  first->network->GetTransport(0).GetLink({1, 2}).Send("lost", "");
  world.RunFor(10s);
  EXPECT_THAT(first->peers[0].connected_endpoints, IsEmpty());
  EXPECT_EQ(CountEventsDuring(1h), 0);
}

TEST_F(PeerNetworkTest, ReconnectsWithoutAnotherSend) {
  ASSERT_TRUE(SendUntilDelivered(*second, 10ms));
  second.reset();
  world.RunFor(1s);
  RestartSecond(MakeIdentity(1, 2));
  world.RunFor(200ms);
  EXPECT_EQ(first->peers[0].connected_endpoints.size(), 2);
}

TEST_F(PeerNetworkTest, ReplacesASilentConnectionAfterTwoSeconds) {
  ASSERT_TRUE(SendUntilDelivered(*second, 10ms));
  world.RunFor(1s);
  network.BlackHoleConnections(first_machine);
  EXPECT_FALSE(SendUntilDelivered(*second, 1900ms));
  EXPECT_TRUE(SendUntilDelivered(*second, 200ms));
  EXPECT_EQ(network.GetConnectionCount(), 1);
}

TEST_F(PeerNetworkTest, ReplacesBothSilentConnectionsOfALinkAfterTwoSeconds) {
  ASSERT_TRUE(first->GetLink(1).Send("dial", "") && second->GetLink(0).Send("dial", ""));
  world.RunFor(1s);
  ASSERT_EQ(network.GetConnectionCount(), 2);
  network.BlackHoleConnections(first_machine);
  EXPECT_TRUE(SendUntilDelivered(*second, 2100ms));
}

TEST_F(PeerNetworkTest, RepliesOnTheConnectionThatReplacedASilentOne) {
  ASSERT_TRUE(SendUntilDelivered(*second, 10ms));
  world.RunFor(1s);
  network.BlackHoleConnections(first_machine);
  ASSERT_TRUE(second->GetLink(0).Send("lost", ""));
  world.RunFor(2100ms);
  EXPECT_TRUE(SendUntilDelivered(*second, 10ms));
}

TEST_F(PeerNetworkTest, KeepsConnectionThroughOneWayTrafficAndAPauseOfTheSender) {
  for (int index = 0; index < 1000; ++index) ASSERT_TRUE(SendUntilDelivered(*second, 10ms));
  first->process->Pause();
  world.RunFor(1min);
  first->process->Resume();
  EXPECT_TRUE(SendUntilDelivered(*second, 10ms));
  EXPECT_EQ(first->peers[0].connected_endpoints.size(), 1);
}

TEST_F(PeerNetworkTest, PausedReceiverBoundsTheBacklogAndLosesNothing) {
  ASSERT_TRUE(SendUntilDelivered(*second, 10ms));
  second->peers[0].is_refusing = true;
  PeerLink& link = first->GetLink(1);
  const std::string payload = MakePattern(100 * kKiB);
  size_t message_count = 1;
  for (; link.Send("", payload); ++message_count) world.RunFor(1ms);
  world.RunFor(1min);
  EXPECT_FALSE(link.IsResponsive());
  EXPECT_LT(link.GetBacklogBytes(), PeerNetworkOptions().max_backlog_bytes + 2 * payload.size());

  second->peers[0].is_refusing = false;
  second->network->GetTransport(0).ResumeInput();
  world.RunFor(1s);
  EXPECT_EQ(second->peers[0].messages.size(), message_count);
  EXPECT_TRUE(link.IsResponsive());
  EXPECT_EQ(first->peers[0].connected_endpoints.size(), 1);
}

TEST_F(PeerNetworkTest, PausedLinksTakeTurns) {
  RecordingPeer& receiver = second->peers[0];
  receiver.max_message_count = 0;
  for (const LoopIndex loop : {0, 1}) {
    PeerLink& link = first->network->GetTransport(loop).GetLink({1, 0});
    for (int count = 0; count < 10; ++count) ASSERT_TRUE(link.Send(std::to_string(loop), ""));
  }
  world.RunFor(1s);
  while (++receiver.max_message_count <= 10) {
    second->network->GetTransport(0).ResumeInput();
    world.RunFor(1ms);
  }
  EXPECT_EQ(std::ranges::count(receiver.messages, "0"), 5);
}

TEST_F(PeerNetworkTest, NewerIncarnationReplacesTheOlderOnEveryLoop) {
  ASSERT_TRUE(SendUntilDelivered(*second, 10ms));
  const auto clone = StartNode(world.AddMachine("clone"), MakeIdentity(1, 2));
  addresses[1] = "clone:1";
  clone->GetLink(0, 1).Send("from loop 1", "");
  world.RunFor(10ms);
  EXPECT_TRUE(SendUntilDelivered(*clone, 50ms));

  for (const LoopIndex loop : {LoopIndex{0}, kControlLoop}) {
    second->GetLink(0, loop).Send("stale", "");
    world.RunFor(1s);
    EXPECT_THAT(first->peers[loop].messages, IsEmpty());
  }
  EXPECT_EQ(second->peers[0].messages.size(), 1);
}

TEST_F(PeerNetworkTest, LowerIncarnationIsAdmittedOnEveryLoopOnlyIfTheMapNamesIt) {
  RestartSecond(MakeIdentity(1, 100));
  ASSERT_TRUE(SendUntilDelivered(*second, 1s));
  RestartSecond(MakeIdentity(1, 2));
  world.RunFor(20s);
  second->GetLink(0, kControlLoop).Send("heartbeat", "");
  EXPECT_FALSE(SendUntilDelivered(*second, 1s));
  first->peers[kControlLoop].current_member = {1, 2};
  second->GetLink(0, kControlLoop).Send("heartbeat", "");
  EXPECT_TRUE(SendUntilDelivered(*second, 1s));
}

TEST(PeerHelloTest, RefusalOfAnOldPeerNamesBothProtocolVersions) {
  simulation::World world(1);
  const auto process = world.AddMachine("node0").StartProcess(1);
  PeerHello hello = MakeHello(MakeIdentity(0), process->GetControlLoop());
  ASSERT_EQ(CheckHello(MakeIdentity(1), hello), absl::OkStatus());
  hello.version = 1;
  EXPECT_EQ(CheckHello(MakeIdentity(1), hello),
            absl::FailedPreconditionError("the peer protocol version is 1, expected 3"));
}

// Plays node 0 over a plain stream.
class RawPeerTest : public PeerNetworkTest {
 protected:
  void Dial() {
    raw_ = {};
    raw_.stream = GetLoop().Connect("second:1", raw_);
    world.RunFor(10ms);
  }

  // Returns the dialer's part of the handshake.
  std::string MakeHandshake(PeerRole role = PeerRole::kDialer) {
    const PeerHandshake handshake{ByteReader(raw_.received).ReadFixed<PeerHello>(),
                                  MakeHello(MakeIdentity(0), GetLoop())};
    std::string bytes(AsBytes(handshake.dialer));
    AppendFixed(bytes, ComputeProof(MakeIdentity(0), {handshake, "secret"}, role));
    return bytes;
  }

  // Returns whether the node closes the connection in response to `bytes`.
  bool IsClosedAfter(std::string_view bytes) {
    raw_.stream->Write(bytes);
    world.RunFor(10ms);
    return !raw_.close_statuses.empty();
  }

  EventLoop& GetLoop() { return first->process->GetLoop(0); }

  RecordingHandler raw_;
};

TEST_F(RawPeerTest, RefusesAReplayedReflectedOrDamagedHandshake) {
  Dial();
  const std::string handshake = MakeHandshake();
  EXPECT_FALSE(IsClosedAfter(handshake));
  Dial();
  EXPECT_TRUE(IsClosedAfter(handshake));
  Dial();
  EXPECT_TRUE(IsClosedAfter(MakeHandshake(PeerRole::kAcceptor)));
  for (size_t index = 0; index < handshake.size(); ++index) {
    Dial();
    std::string damaged = MakeHandshake();
    damaged[index] ^= 1;
    EXPECT_TRUE(IsClosedAfter(damaged)) << "byte " << index;
    EXPECT_EQ(raw_.received.size(), sizeof(PeerHello)) << "the acceptor must send no proof";
  }
  EXPECT_EQ(second->peers[0].connected_endpoints.size(), 1);
}

TEST_F(RawPeerTest, DialerRefusesAnAcceptorWithoutTheSecret) {
  addresses[1] = "first:2";
  ASSERT_TRUE(GetLoop()
                  .Listen(addresses[1],
                          [this](Socket socket) {
                            raw_.stream = GetLoop().Adopt(std::move(socket), raw_);
                            raw_.stream->Write(AsBytes(MakeHello(MakeIdentity(1), GetLoop())));
                            raw_.stream->Write(AsBytes(PeerProof{}));
                          })
                  .ok());
  first->GetLink(1).Send("confidential", "");
  world.RunFor(1s);
  EXPECT_THAT(raw_.close_statuses, testing::Not(IsEmpty()));
  EXPECT_THAT(raw_.received, testing::Not(testing::HasSubstr("confidential")));
  EXPECT_THAT(first->peers[0].connected_endpoints, IsEmpty());
}

TEST_F(RawPeerTest, ClosesOnADamagedOrOversizedFrame) {
  std::string frame(sizeof(FrameHeader) + 5, '\0');
  StoreFrame(frame.data(), "hello", "");
  constexpr uint32_t kOversize = kMaxPeerMessageBytes + 1;
  std::vector<std::string> invalid_frames = {
      std::string(AsBytes(FrameHeader{kOversize, ~kOversize}))};
  for (size_t index = 0; index < frame.size(); ++index)
    invalid_frames.emplace_back(frame)[index] ^= 4;
  for (const std::string& invalid_frame : invalid_frames) {
    Dial();
    ASSERT_FALSE(IsClosedAfter(MakeHandshake() + frame));
    EXPECT_TRUE(IsClosedAfter(invalid_frame));
  }
  EXPECT_EQ(second->peers[0].messages, std::vector<std::string>(invalid_frames.size(), "hello"));
}

TEST_F(RawPeerTest, BoundsTheNumberAndDurationOfHandshakes) {
  std::vector<RecordingHandler> dialers(PeerNetworkOptions().max_handshake_count + 10);
  const auto count_closed_dialers = [&] {
    return std::ranges::count_if(dialers,
                                 [](auto& dialer) { return !dialer.close_statuses.empty(); });
  };
  for (RecordingHandler& dialer : dialers) dialer.stream = GetLoop().Connect("second:1", dialer);
  world.RunFor(10ms);
  EXPECT_EQ(count_closed_dialers(), 10);
  EXPECT_TRUE(SendUntilDelivered(*second, 10ms));
  world.RunFor(PeerAcceptor::kHandshakeTimeout);
  EXPECT_EQ(count_closed_dialers(), dialers.size());
}

void InjectRandomFault(TwoNodes& nodes, Incarnation incarnation) {
  switch (nodes.world.GetRandom().DrawBelow(8)) {
    case 0:
      return nodes.network.ResetConnections(nodes.first_machine, 0.5);
    case 1:
      return nodes.network.BlackHoleConnections(nodes.first_machine, 0.5);
    case 2:
      return nodes.network.PartitionOneWay(nodes.first_machine, nodes.second_machine);
    case 3:
      return nodes.network.PartitionOneWay(nodes.second_machine, nodes.first_machine);
    case 4:
      nodes.second_machine.LosePower();
      [[fallthrough]];
    case 5:
      return nodes.RestartSecond(MakeIdentity(1, incarnation));
    default:
      return nodes.network.HealAll();
  }
}

// Returns the number of events of the execution.
uint64_t RunFaultScenario(uint64_t seed) {
  SCOPED_TRACE(fmt::format("seed {}", seed));
  TwoNodes nodes(seed);
  simulation::Random& random = nodes.world.GetRandom();
  nodes.network.GetConditions().loss_probability = 0.01;
  for (int step = 0; step < 200; ++step) {
    if (random.DrawBool(0.1)) InjectRandomFault(nodes, step + 2);
    if (random.DrawBool(0.5)) nodes.first->GetLink(1).Send(std::to_string(step), "");
    if (random.DrawBool(0.5)) nodes.second->GetLink(0).Send(std::to_string(step), "");
    nodes.world.RunFor(random.DrawDuration({0ms, random.DrawBool(0.5) ? 1ms : 200ms}));
  }
  nodes.network.HealAll();
  for (TestNode* node : {nodes.first.get(), nodes.second.get()}) {
    const std::vector<std::string>& messages = node->peers[0].messages;
    EXPECT_EQ(std::set(messages.begin(), messages.end()).size(), messages.size());
  }
  nodes.world.RunFor(1s);
  EXPECT_TRUE(nodes.SendUntilDelivered(*nodes.second, 5s));
  nodes.world.RunFor(10s);
  EXPECT_EQ(nodes.CountEventsDuring(1h), 0);
  return nodes.world.GetEventCount();
}

TEST(PeerNetworkSeedTest, DuplicatesNothingAndRecoversFromRandomFaults) {
  for (uint64_t seed = 0; seed < 300; ++seed) RunFaultScenario(seed);
}

TEST(PeerNetworkSeedTest, EqualSeedsGiveEqualExecutions) {
  EXPECT_EQ(RunFaultScenario(1), RunFaultScenario(1));
  EXPECT_NE(RunFaultScenario(1), RunFaultScenario(2));
}

class PeerLoopTest : public LoopTest {};

TEST_P(PeerLoopTest, DeliversInOrderBetweenServingLoops) {
  auto& addresses = CreateState<AddressBook>();
  auto& peers = CreateState<std::array<RecordingPeer, 2>>();
  auto& networks = CreateState<std::array<std::unique_ptr<PeerNetwork>, 2>>();
  const std::array loops = {&GetLoop(0), &GetLoop(1)};
  std::vector<std::string> messages;
  for (size_t size = 0; size < 2000; ++size) messages.push_back(MakePattern(size));
  // Both nodes share the loops; node `i` uses loop `i`.
  environment_->RunOnLoop(kControlLoop, [&] {
    for (const NodeId node : {0, 1}) {
      addresses[node] = fmt::format("localhost:{}", ReservePort());
      networks[node] =
          PeerNetwork::Create({node, addresses[node]}, GetLoop(kControlLoop), loops).value();
      peers[node].addresses = &addresses;
      networks[node]->GetTransport(node).SetHandler(peers[node]);
      networks[node]->Start("cluster", 1);
    }
    for (const NodeId node : {0, 1}) {
      GetLoop(kControlLoop).Post(node, [&, node] {
        const NodeId other = 1 - node;
        PeerLink& link = networks[node]->GetTransport(node).GetLink({other, other});
        for (const std::string& message : messages) EXPECT_TRUE(link.Send(message, ""));
      });
    }
  });
  for (const NodeId node : {0, 1}) {
    EXPECT_TRUE(environment_->WaitUntil(node, [&] { return peers[node].messages == messages; }));
  }
}

SLOTKV_TEST_BOTH_ENVIRONMENTS(PeerLoopTest);

}  // namespace
}  // namespace slotkv::io
