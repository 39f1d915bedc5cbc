#include "tests/unit/frontend/fixture.h"

#include <fmt/core.h>

#include "base/check.h"

namespace slotkv::frontend {
namespace {

using namespace std::chrono_literals;
using protocol::FrameHeader;
using protocol::FrameType;

constexpr Duration kReadTimeout = 60s;

}  // namespace

std::string EncodeCommand(const std::vector<std::string>& arguments) {
  std::string output;
  protocol::AppendRespCommand(output,
                              std::vector<std::string_view>(arguments.begin(), arguments.end()));
  return output;
}

std::string EncodeBulk(std::string_view value) {
  return fmt::format("${}\r\n{}\r\n", value.size(), value);
}

std::string EncodeFrame(FrameType type, uint32_t tag, size_t item_count, std::string_view body) {
  const FrameHeader header{.type = type,
                           .body_size = static_cast<uint32_t>(body.size()),
                           .tag = tag,
                           .item_count = static_cast<uint32_t>(item_count)};
  return std::string(AsBytes(header)).append(body);
}

std::string EncodeGets(uint32_t tag, const std::vector<std::string>& keys) {
  std::string body;
  for (const std::string& key : keys) {
    AppendFixed(body, static_cast<uint16_t>(key.size()));
    body += key;
  }
  return EncodeFrame(FrameType::kGet, tag, keys.size(), body);
}

std::string EncodeWrites(uint32_t tag, const std::vector<protocol::Mutation>& mutations,
                         uint64_t flags) {
  std::string body;
  for (size_t index = 0; index < mutations.size(); ++index) {
    AppendFixed(body, protocol::WriteItemHeader{{1 + index, tag}, flags});
    protocol::AppendMutation(body, mutations[index]);
  }
  return EncodeFrame(FrameType::kWrite, tag, mutations.size(), body);
}

static std::string PrependToBody(std::string frame, uint8_t flag, std::string_view bytes) {
  auto header = LoadFixed<protocol::FrameHeader>(frame.data());
  header.flags |= flag;
  header.body_size += bytes.size();
  StoreFixed(frame.data(), header);
  return frame.insert(sizeof(header), bytes);
}

std::string AddTiming(std::string frame, const protocol::RequestTiming& timing) {
  return PrependToBody(std::move(frame), protocol::kTimingFlag, AsBytes(timing));
}

std::string AddClockClaim(std::string frame, const protocol::ClockClaim& claim) {
  return PrependToBody(std::move(frame), protocol::kClockFlag, AsBytes(claim));
}

std::string RepeatString(std::string_view text, size_t count) {
  std::string output;
  for (; count > 0; --count) output += text;
  return output;
}

bool TestClient::WaitUntilClosed() {
  return world_.RunUntil([&] { return is_closed_; }, kReadTimeout);
}

std::string TestClient::ReadReply() {
  using Result = protocol::RespReplyParser::Result;
  protocol::RespReplyParser parser;
  Result result = Result::kIncomplete;
  const bool has_ended = world_.RunUntil(
      [&] {
        if (result == Result::kIncomplete) result = parser.Parse(GetInput());
        return result != Result::kIncomplete || is_closed_;
      },
      kReadTimeout);
  if (result == Result::kComplete) return ReadBytes(parser.GetSize());
  throw std::runtime_error(has_ended ? "no valid reply before the close" : "timeout");
}

std::string TestClient::Execute(const std::vector<std::string>& arguments) {
  Send(EncodeCommand(arguments));
  return ReadReply();
}

Frame TestClient::ReadFrame() {
  const auto header = LoadFixed<FrameHeader>(ReadBytes(sizeof(FrameHeader)).data());
  EXPECT_EQ(header.magic, protocol::kBatchMagic);
  EXPECT_LE(sizeof(header) + header.body_size, protocol::kMaxRequestBytes);
  ++frame_count;
  return {header, ReadBytes(header.body_size)};
}

KeyResults TestClient::ReadResults(uint32_t tag, size_t count) {
  while (results_[tag].size() < count) {
    const Frame frame = ReadFrame();
    if (frame.header.type != FrameType::kResults) throw std::runtime_error(frame.body);
    ByteReader reader(frame.body);
    if ((frame.header.flags & protocol::kClockFlag) != 0) reader.ReadFixed<uint64_t>();
    for (size_t index = 0; index < frame.header.item_count; ++index) {
      const auto header = reader.ReadFixed<protocol::ResultHeader>();
      KeyResult result{header.status, std::string(reader.ReadBytes(header.payload_size))};
      EXPECT_TRUE(results_[frame.header.tag].emplace(header.item_index, std::move(result)).second);
    }
    EXPECT_TRUE(reader.IsValid() && reader.IsAtEnd());
  }
  return std::exchange(results_[tag], {});
}

size_t TestClient::OnReceive(std::string_view input) {
  input_.append(input);
  return input.size();
}

std::string TestClient::ReadBytes(size_t size) {
  if (!world_.RunUntil([&] { return GetInput().size() >= size; }, kReadTimeout)) {
    throw std::runtime_error(fmt::format("timeout while reading {} bytes", size));
  }
  std::string bytes(GetInput().substr(0, size));
  offset_ += size;
  if (offset_ > input_.size() / 2) input_.erase(0, std::exchange(offset_, 0));
  return bytes;
}

FrontendTest::FrontendTest(uint64_t seed)
    : world_(seed),
      server_process_(world_.AddMachine("node0").StartProcess(2)),
      client_process_(world_.AddMachine("client").StartProcess(1)) {}

FrontendTest::~FrontendTest() {
  if (peer_process_ != nullptr) peer_process_->Crash();
  server_process_->Crash();
  client_process_->Crash();
}

FakeNode& FrontendTest::GetNode() {
  if (node_ != nullptr) return *node_;
  store_ =
      storage::Store::Open({.partition_count = 2,
                            .memory_bytes = 8 * kMiB,
                            .disk_bytes = 16 * kMiB,
                            .max_entry_bytes = 4 * kKiB},
                           server_process_->GetFileSystem(), server_process_->GetServingLoops())
          .value();
  node_ = StartNode(*server_process_, kSelf, options_);
  return *node_;
}

FakeNode& FrontendTest::GetPeerNode() {
  if (peer_node_ != nullptr) return *peer_node_;
  peer_process_ = world_.AddMachine("node1").StartProcess(2);
  GetNode();  // Opens `store_`.
  server::FrontendOptions options = options_;
  options.node = kPeer;
  options.listen_address = "node1:7000";
  peer_node_ = StartNode(*peer_process_, kPeer, options);
  return *peer_node_;
}

std::unique_ptr<FakeNode> FrontendTest::StartNode(simulation::Process& process, NodeId node,
                                                  const server::FrontendOptions& options) {
  io::PeerNetwork& network = *networks_.emplace_back(
      io::PeerNetwork::Create({.node = node, .listen_address = fmt::format("node{}:7001", node)},
                              process.GetControlLoop(), process.GetServingLoops())
          .value());
  network.Start("test", 1);
  const std::vector request_channels = {&network.GetRequestChannel(0),
                                        &network.GetRequestChannel(1)};
  auto fake_node = std::make_unique<FakeNode>(process.GetControlLoop(), process.GetServingLoops(),
                                              options, read_mode_, store_.get(), request_channels);
  fake_node->PublishMap(5, kPeerFirstSlot);
  return fake_node;
}

TestClient& FrontendTest::Connect() {
  GetNode();
  return clients_.emplace_back(world_, client_process_->GetLoop(0));
}

int64_t FrontendTest::GetStatistic(std::string_view name) {
  TestClient& client = Connect();
  const std::string info = client.Execute({"INFO"});
  client.Disconnect();
  const std::string prefix = fmt::format("\n{}:", name);
  const size_t offset = info.find(prefix);
  SLOTKV_CHECK(offset != std::string::npos, "INFO has no field {}", name);
  return std::stoll(info.substr(offset + prefix.size()));
}

}  // namespace slotkv::frontend
