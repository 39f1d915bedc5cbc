// A frontend with two cores in the simulated world, and clients of both protocols.
#pragma once

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <array>
#include <optional>

#include "io/peer/peer_transport.h"
#include "protocol/batch_format.h"
#include "protocol/resp_reply.h"
#include "tests/simulation/world/world.h"
#include "tests/unit/frontend/fake_node.h"

namespace slotkv::frontend {

using RouteKind = replication::SlotRoute::Kind;

struct Frame {
  protocol::FrameHeader header;
  std::string body;
};

struct KeyResult {
  protocol::KeyStatus status;
  std::string payload;

  bool operator==(const KeyResult&) const = default;
};
using KeyResults = std::map<size_t, KeyResult>;  // By item index.

std::string EncodeCommand(const std::vector<std::string>& arguments);
std::string EncodeBulk(std::string_view value);
std::string EncodeFrame(protocol::FrameType type, uint32_t tag, size_t item_count,
                        std::string_view body);
std::string EncodeGets(uint32_t tag, const std::vector<std::string>& keys);
// Each write has the request ID {1 + its index, `tag`}.
std::string EncodeWrites(uint32_t tag, const std::vector<protocol::Mutation>& mutations,
                         uint64_t flags = 0);
std::string AddTiming(std::string frame, const protocol::RequestTiming& timing);
// Call it before AddTiming().
std::string AddClockClaim(std::string frame, const protocol::ClockClaim& claim);
std::string RepeatString(std::string_view text, size_t count);

// The Read...() methods run the world until enough has arrived, and fail the test on a timeout.
class TestClient final : private io::StreamHandler {
 public:
  TestClient(simulation::World& world, io::EventLoop& loop)
      : world_(world), stream_(loop.Connect("node0:7000", *this)) {}

  io::Stream& GetStream() { return *stream_; }
  void Send(std::string_view bytes) { stream_->Write(bytes); }
  void Disconnect() { stream_.reset(); }
  bool HasInput() const { return offset_ < input_.size(); }
  bool IsClosed() const { return is_closed_; }
  bool WaitUntilClosed();

  std::string ReadReply();  // Returns the encoded RESP reply.
  std::string Execute(const std::vector<std::string>& arguments);
  Frame ReadFrame();
  // Reads frames until `count` results of `tag` have arrived. Adds to `frame_count`.
  KeyResults ReadResults(uint32_t tag, size_t count);

  size_t frame_count = 0;

 private:
  size_t OnReceive(std::string_view input) override;
  void OnClose(const absl::Status& /*status*/) override { is_closed_ = true; }
  std::string_view GetInput() const { return std::string_view(input_).substr(offset_); }
  std::string ReadBytes(size_t size);

  simulation::World& world_;
  std::unique_ptr<io::Stream> stream_;
  std::string input_;
  size_t offset_ = 0;
  bool is_closed_ = false;
  std::map<uint32_t, KeyResults> results_;
};

class FrontendTest : public testing::Test {
 protected:
  static constexpr SlotId kPeerFirstSlot = 10000;

  explicit FrontendTest(uint64_t seed = 1);
  ~FrontendTest() override;

  // Starts the node with `options_` on the first call.
  FakeNode& GetNode();
  // Starts node `kPeer` on the first call. In the topology `kSingle`, GetNode() forwards to it.
  FakeNode& GetPeerNode();
  TestClient& Connect();
  // Returns a numeric field of INFO, through a connection of its own.
  int64_t GetStatistic(std::string_view name);

  simulation::World world_;
  server::FrontendOptions options_{.listen_address = "node0:7000",
                                   .resp_topology = server::RespTopology::kLeaders,
                                   .memory_bytes = 6 * kMiB};
  replication::ReadMode read_mode_ = replication::ReadMode::kLease;
  std::unique_ptr<simulation::Process> server_process_;
  std::unique_ptr<simulation::Process> client_process_;
  std::unique_ptr<simulation::Process> peer_process_;  // Null until GetPeerNode().
  std::unique_ptr<storage::Store> store_;

 private:
  std::unique_ptr<FakeNode> StartNode(simulation::Process& process, NodeId node,
                                      const server::FrontendOptions& options);

  std::vector<std::unique_ptr<io::PeerNetwork>> networks_;
  std::unique_ptr<FakeNode> node_;
  std::unique_ptr<FakeNode> peer_node_;
  std::deque<TestClient> clients_;
};

// Instantiate it with `testing::ValuesIn(kTopologies)`.
class TopologyParameterTest : public FrontendTest,
                              public testing::WithParamInterface<server::RespTopology> {
 protected:
  TopologyParameterTest() { options_.resp_topology = GetParam(); }
};

inline constexpr std::array kTopologies = {server::RespTopology::kSingle,
                                           server::RespTopology::kLeaders};

}  // namespace slotkv::frontend
