// A native client that reaches node kPeer through node kSelf.
#include "tests/unit/frontend/fixture.h"

namespace slotkv::frontend {
namespace {

using namespace std::chrono_literals;
using protocol::FrameType;
using protocol::KeyStatus;

std::string EncodeOpeningFrame(protocol::FrameHeader header, const std::string& password) {
  header.magic = protocol::kTunnelMagic;
  header.body_size += password.size();
  return std::string(AsBytes(header)) + password;
}

class TunnelTest : public FrontendTest {
 protected:
  TunnelTest() {
    options_.resp_topology = server::RespTopology::kSingle;
    options_.access = {{"writer"}, {"reader"}};
  }

  TestClient& OpenTunnel(const std::string& target_password) {
    GetPeerNode();
    TestClient& client = Connect();
    client.Send(EncodeOpeningFrame({.tag = kPeer}, "writer") +
                EncodeFrame(FrameType::kHello, 0, 0, target_password));
    return client;
  }
};

TEST_F(TunnelTest, RelaysLargeValuesAndPausesForAClientThatDoesNotRead) {
  TestClient& client = OpenTunnel("writer");
  ASSERT_EQ(client.ReadFrame().header.type, FrameType::kHelloReply);
  const std::string value = RepeatString("0123456789", 50'000);
  client.Send(EncodeWrites(1, {{protocol::MutationType::kPut, "a", value}}));
  EXPECT_EQ(client.ReadResults(1, 1)[0].status, KeyStatus::kOk);
  EXPECT_TRUE(GetNode().entries.empty());

  client.GetStream().PauseInput();
  const uint64_t sent_bytes = world_.GetNetwork().GetSentBytes();
  client.Send(EncodeGets(2, {"a"}));
  world_.RunFor(100ms);
  EXPECT_LT(world_.GetNetwork().GetSentBytes() - sent_bytes, value.size() / 2);
  client.GetStream().ResumeInput();
  EXPECT_TRUE(client.ReadResults(2, 1)[0].payload == value);
}

TEST_F(TunnelTest, TargetChecksThePasswordAndTheRoleItself) {
  EXPECT_EQ(OpenTunnel("wrong").ReadFrame().header.type, FrameType::kError);
  TestClient& client = OpenTunnel("reader");
  ASSERT_EQ(client.ReadFrame().header.type, FrameType::kHelloReply);
  client.Send(EncodeWrites(1, {{protocol::MutationType::kPut, "a", "1"}}));
  EXPECT_EQ(client.ReadFrame().header.type, FrameType::kError);
  EXPECT_TRUE(GetPeerNode().entries.empty());
}

TEST_F(TunnelTest, CarriesNeitherRespNorAnotherTunnel) {
  GetPeerNode();
  const std::string opening_frame = EncodeOpeningFrame({.tag = kPeer}, "writer");
  for (const std::string& request : {std::string("AUTH writer\r\nSET a 1\r\n"), opening_frame}) {
    TestClient& client = Connect();
    client.Send(opening_frame + request);
    EXPECT_EQ(client.ReadFrame().header.type, FrameType::kError);
    EXPECT_TRUE(client.WaitUntilClosed());
  }
  EXPECT_TRUE(GetPeerNode().entries.empty());
}

TEST_F(TunnelTest, InvalidOpeningFrameClosesTheConnection) {
  GetPeerNode();
  for (const std::string& frame :
       {EncodeOpeningFrame({.tag = kPeer}, "wrong"), EncodeOpeningFrame({.tag = 77}, "writer"),
        EncodeOpeningFrame({.tag = 0x10000 + kPeer}, "writer"),
        EncodeOpeningFrame({.version = 9, .tag = kPeer}, "writer"),
        EncodeOpeningFrame({.body_size = kMiB, .tag = kPeer}, "")}) {
    TestClient& client = Connect();
    client.Send(frame + EncodeFrame(FrameType::kHello, 0, 0, "writer"));
    EXPECT_TRUE(client.WaitUntilClosed());
    EXPECT_FALSE(client.HasInput());
  }
}

TEST_F(TunnelTest, CorruptOrTruncatedInputLeavesNoConnection) {
  GetPeerNode();
  simulation::Random& random = world_.GetRandom();
  for (int count = 0; count < 2000; ++count) {
    std::string input = EncodeOpeningFrame({.tag = kPeer}, "writer") +
                        EncodeFrame(FrameType::kHello, 0, 0, "writer") + EncodeGets(1, {"a"});
    input[1 + random.DrawBelow(input.size() - 1)] = static_cast<char>(random.DrawBelow(256));
    TestClient& client = Connect();
    client.Send(input.substr(0, 1 + random.DrawBelow(2 * input.size())));
    world_.RunFor(random.DrawDuration({0ms, 4ms}));
    client.Disconnect();
  }
  world_.RunFor(15s);
  EXPECT_EQ(world_.GetNetwork().GetConnectionCount(), 0);
  EXPECT_EQ(OpenTunnel("writer").ReadFrame().header.type, FrameType::kHelloReply);
}

TEST_F(TunnelTest, EndsWithEitherOfItsConnections) {
  TestClient& first = OpenTunnel("writer");
  first.ReadFrame();
  first.Disconnect();
  world_.RunFor(1s);
  EXPECT_EQ(world_.GetNetwork().GetConnectionCount(), 0);

  TestClient& second = OpenTunnel("writer");
  second.ReadFrame();
  peer_process_->Crash();
  EXPECT_TRUE(second.WaitUntilClosed());
}

TEST_F(TunnelTest, CountsAsTwoConnections) {
  options_.max_connection_count = 3;
  TestClient& first = OpenTunnel("writer");
  first.ReadFrame();
  EXPECT_TRUE(OpenTunnel("writer").WaitUntilClosed());
  first.Disconnect();
  world_.RunFor(1s);
  EXPECT_EQ(OpenTunnel("writer").ReadFrame().header.type, FrameType::kHelloReply);
}

}  // namespace
}  // namespace slotkv::frontend
