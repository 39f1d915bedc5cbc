// The native batch protocol.
#include <fmt/core.h>

#include "protocol/routing_table.h"
#include "protocol/slot_hash.h"
#include "tests/unit/frontend/fixture.h"

namespace slotkv::frontend {
namespace {

using namespace std::chrono_literals;
using protocol::ErrorCode;
using protocol::FrameType;
using protocol::KeyStatus;
using protocol::MutationType;
using testing::HasSubstr;

class BatchTest : public FrontendTest {
 protected:
  static void ExpectError(TestClient& client, uint32_t tag, ErrorCode code, const char* text) {
    const Frame frame = client.ReadFrame();
    ASSERT_EQ(frame.header.type, FrameType::kError);
    EXPECT_EQ(frame.header.tag, tag);
    EXPECT_EQ(static_cast<ErrorCode>(frame.body.front()), code);
    EXPECT_THAT(frame.body, HasSubstr(text));
  }

  static void ExpectUsable(TestClient& client) {
    client.Send(EncodeGets(99, {"absent"}));
    EXPECT_EQ(client.ReadResults(99, 1), (KeyResults{{0, {KeyStatus::kNotFound}}}));
  }

  static size_t CountStatus(const KeyResults& results, KeyStatus status) {
    return std::ranges::count(results, status, [](const auto& item) { return item.second.status; });
  }

  const std::string moved_payload_{AsBytes(protocol::MovedPayload{5, kPeer})};
};

TEST_F(BatchTest, PipelinedSmallFramesArePrefetchedOnceAndAnsweredSeparately) {
  world_.GetNetwork().GetConditions().fragmentation_probability = 0;
  GetNode().entries = {{"a", {"1"}}};
  TestClient& client = Connect();
  ExpectUsable(client);
  EXPECT_EQ(GetNode().prefetched_key_count, 0);
  std::string frames;
  for (uint32_t tag = 0; tag < 40; ++tag) frames += EncodeGets(tag, {"a", "absent"});
  client.Send(frames + EncodeFrame(FrameType::kGet, 40, 1, "\xFF\xFFshort"));
  for (uint32_t tag = 0; tag < 40; ++tag) {
    EXPECT_EQ(client.ReadResults(tag, 2),
              (KeyResults{{0, {KeyStatus::kOk, "1"}}, {1, {KeyStatus::kNotFound}}}));
  }
  ExpectError(client, 40, ErrorCode::kMalformed, "is not valid");
  EXPECT_EQ(GetNode().prefetched_key_count, 81);
}

TEST_F(BatchTest, EachKeyOfAGetHasItsOwnStatus) {
  FakeNode& node = GetNode();
  node.entries = {{"cached", {"1"}}, {"flash", {"2", true}}, {"", {""}}};
  node.SetRoute("moved", RouteKind::kRedirect);
  node.SetRoute("held", RouteKind::kHold);
  TestClient& client = Connect();
  client.Send(
      EncodeGets(7, {"cached", "flash", "absent", "moved", "held", std::string(1025, 'k'), ""}));
  EXPECT_EQ(client.ReadResults(7, 7), (KeyResults{{0, {KeyStatus::kOk, "1"}},
                                                  {1, {KeyStatus::kOk, "2"}},
                                                  {2, {KeyStatus::kNotFound}},
                                                  {3, {KeyStatus::kMoved, moved_payload_}},
                                                  {4, {KeyStatus::kUnavailable}},
                                                  {5, {KeyStatus::kKeyTooLarge}},
                                                  {6, {KeyStatus::kOk}}}));
}

TEST_F(BatchTest, SlotThatCannotCommitDoesNotWithholdOtherResults) {
  constexpr size_t kWriteCount = 50;
  FakeNode& node = GetNode();
  std::deque<std::string> keys;
  std::vector<protocol::Mutation> puts;
  for (size_t index = 0; index < kWriteCount; ++index) {
    puts.push_back({MutationType::kPut, keys.emplace_back(std::to_string(index)), "v"});
    node.paused_slots.insert(protocol::ComputeSlot(keys.back()));
  }
  TestClient& client = Connect();
  TestClient& closing_client = Connect();
  client.Send(EncodeWrites(7, puts));
  closing_client.Send(EncodeWrites(7, puts));
  for (size_t round = 0; round < 5; ++round) {
    KeyResults expected;
    for (size_t index = round; index < kWriteCount; index += 5) {
      node.paused_slots.erase(protocol::ComputeSlot(keys[index]));
      expected[index] = {KeyStatus::kOk};
    }
    EXPECT_EQ(client.ReadResults(7, expected.size()), expected);
    closing_client.Disconnect();
  }
  world_.RunFor(std::chrono::seconds(1));
  EXPECT_FALSE(client.HasInput());
  EXPECT_EQ(GetStatistic("write_bytes_in_flight"), 0);
}

TEST_F(BatchTest, WritesOfOneKeyKeepTheirOrderAcrossOperations) {
  const std::string large_value(100 * kKiB, 'v');
  std::vector<protocol::Mutation> puts(100, {MutationType::kPut, "key", "v"});
  puts[40].value = large_value;
  for (TestClient* const client : {&Connect(), &Connect()}) {
    GetNode().submitted_writes.clear();
    client->Send(EncodeWrites(7, puts));
    EXPECT_EQ(client->ReadResults(7, puts.size()).size(), puts.size());
    EXPECT_TRUE(std::ranges::is_sorted(GetNode().submitted_writes, {},
                                       [](const auto& write) { return write.request.nonce; }));
  }
}

TEST_F(BatchTest, EachWriteHasItsOwnStatus) {
  FakeNode& node = GetNode();
  node.entries["old"].value = "1";
  node.SetRoute("moved", RouteKind::kRedirect);
  const std::string long_key(1025, 'k');
  const std::string long_value(kMiB + 1, 'v');
  TestClient& client = Connect();
  client.Send(EncodeWrites(7,
                           {{MutationType::kPut, "new", "2"},
                            {MutationType::kDelete, "old"},
                            {MutationType::kPut, "moved", "3"},
                            {MutationType::kPut, long_key, "4"},
                            {MutationType::kPut, "long", long_value}},
                           protocol::kRetryFlag));
  EXPECT_EQ(client.ReadResults(7, 5), (KeyResults{{0, {KeyStatus::kOk}},
                                                  {1, {KeyStatus::kOk}},
                                                  {2, {KeyStatus::kMoved, moved_payload_}},
                                                  {3, {KeyStatus::kKeyTooLarge}},
                                                  {4, {KeyStatus::kValueTooLarge}}}));
  EXPECT_EQ(node.entries.size(), 1);
  EXPECT_EQ(node.entries["new"].value, "2");
  ASSERT_EQ(node.submitted_writes.size(), 3);
  for (const replication::WriteOperation& write : node.submitted_writes) {
    EXPECT_TRUE(write.is_retry);
    EXPECT_EQ(write.request.timestamp_ms, 7);
  }

  node.write_status = KeyStatus::kRequestIdRejected;
  client.Send(EncodeWrites(8, {{MutationType::kPut, "new", "3"}}));
  EXPECT_EQ(client.ReadResults(8, 1)[0],
            (KeyResult{KeyStatus::kRequestIdRejected, std::string(AsBytes(uint64_t{42}))}));
  EXPECT_FALSE(node.submitted_writes.back().is_retry);
}

TEST_F(BatchTest, RefusalOfARetryIsFinal) {
  for (const KeyStatus status :
       {KeyStatus::kDiskFull, KeyStatus::kTableReplaced, KeyStatus::kRowSizeMismatch}) {
    GetNode().write_status = status;
    TestClient& client = Connect();
    client.Send(EncodeWrites(1, {{MutationType::kPut, "k", "v"}}, protocol::kRetryFlag));
    EXPECT_EQ(LoadFixed<protocol::ResultHeader>(client.ReadFrame().body.data()).flags,
              protocol::kFinalRefusalFlag);
  }
}

TEST_F(BatchTest, CachedAndFlashResultsTakeOneFrameEach) {
  std::vector<std::string> keys;
  for (int index = 0; index < 100; ++index) {
    keys.push_back(std::to_string(index));
    GetNode().entries[keys.back()] = {std::string(512, 'v'), index % 3 == 0};
  }
  TestClient& client = Connect();
  client.Send(EncodeGets(1, keys));
  EXPECT_EQ(CountStatus(client.ReadResults(1, 100), KeyStatus::kOk), 100);
  EXPECT_EQ(client.frame_count, 2);
}

TEST_F(BatchTest, HeldSlotDelaysNoOtherKey) {
  FakeNode& node = GetNode();
  node.entries["flash"] = {"1", true};
  node.SetRoute("held", RouteKind::kHold);
  // Far more is sent to the held slot than the node can hold.
  constexpr size_t kHeldCount = 10000;
  const std::string value(300, 'v');
  TestClient& client = Connect();
  client.Send(EncodeGets(1, {"held", "flash"}));
  client.Send(EncodeWrites(2, {kHeldCount, {MutationType::kPut, "held", value}}));
  client.Send(EncodeGets(3, {kHeldCount, "held"}));
  client.Send(EncodeWrites(4, {{MutationType::kPut, "other", "2"}}));
  EXPECT_EQ(client.ReadResults(1, 1), (KeyResults{{1, {KeyStatus::kOk, "1"}}}));
  EXPECT_EQ(client.ReadResults(4, 1)[0].status, KeyStatus::kOk);
  EXPECT_LT(world_.GetTime().time_since_epoch(), replication::kHoldTimeout);

  node.SetRoute("held", RouteKind::kServe);
  const KeyResults results = client.ReadResults(2, kHeldCount);
  EXPECT_GT(CountStatus(results, KeyStatus::kOk), 0);
  EXPECT_EQ(CountStatus(results, KeyStatus::kOk), node.submitted_writes.size() - 1);
  EXPECT_EQ(CountStatus(results, KeyStatus::kOk) + CountStatus(results, KeyStatus::kUnavailable),
            kHeldCount);
}

TEST_F(BatchTest, OneConfirmationCoversAMaximalBatch) {
  read_mode_ = replication::ReadMode::kConfirm;
  TestClient& client = Connect();
  client.Send(EncodeGets(1, {protocol::kMaxBatchKeys, "absent"}));
  EXPECT_EQ(CountStatus(client.ReadResults(1, protocol::kMaxBatchKeys), KeyStatus::kNotFound),
            protocol::kMaxBatchKeys);
  EXPECT_LE(GetNode().confirmation_count, 16);
}

TEST_F(BatchTest, SendsRoutesOnlyIfTheyAreNewer) {
  TestClient& client = Connect();
  client.Send(EncodeFrame(FrameType::kGetRoutes, 1, 0, AsBytes(MapVersion{4})));
  const auto table = protocol::DecodeRoutingTable(client.ReadFrame().body);
  ASSERT_TRUE(table.ok());
  EXPECT_EQ(table->version, 5);
  EXPECT_EQ(table->leaders[kPeerFirstSlot], kPeer);
  client.Send(EncodeFrame(FrameType::kGetRoutes, 2, 0, AsBytes(MapVersion{5})));
  const Frame frame = client.ReadFrame();
  EXPECT_EQ(frame.header.type, FrameType::kRoutes);
  EXPECT_EQ(frame.body, "");
}

TEST_F(BatchTest, RequiresThePassword) {
  options_.access.read_write_passwords = {"secret"};
  TestClient& client = Connect();
  client.Send(EncodeWrites(1, {{MutationType::kPut, "a", "1"}}));
  ExpectError(client, 1, ErrorCode::kUnauthenticated, "required");
  client.Send(EncodeFrame(FrameType::kHello, 2, 0, "wrong"));
  ExpectError(client, 2, ErrorCode::kUnauthenticated, "incorrect");
  client.Send(EncodeFrame(FrameType::kHello, 3, 0, "secret"));
  const Frame frame = client.ReadFrame();
  ASSERT_EQ(frame.header.type, FrameType::kHelloReply);
  EXPECT_EQ(LoadFixed<protocol::HelloReply>(frame.body.data()).map_version, 5);
  ExpectUsable(client);
  EXPECT_TRUE(GetNode().submitted_writes.empty());
}

TEST_F(BatchTest, InvalidFrameWritesNothingAndKeepsTheConnection) {
  TestClient& client = Connect();
  const std::string items = EncodeWrites(0, {{MutationType::kPut, "a", "1"}}).substr(16);
  client.Send(EncodeFrame(FrameType::kWrite, 1, 2, items + "truncated"));
  ExpectError(client, 1, ErrorCode::kMalformed, "2 items");
  client.Send(EncodeFrame(FrameType::kResults, 2, 1, items));
  ExpectError(client, 2, ErrorCode::kMalformed, "type 131");
  client.Send(EncodeGets(3, {protocol::kMaxBatchKeys + 1, ""}));
  ExpectError(client, 3, ErrorCode::kLimitExceeded, "65536");

  const std::string oversized = EncodeFrame(FrameType::kWrite, 4, 1, std::string(5 * kMiB, 'x'));
  client.Send(oversized.substr(0, 16));
  ExpectError(client, 4, ErrorCode::kLimitExceeded, "4194304");
  client.Send(oversized.substr(16));
  ExpectUsable(client);
  EXPECT_TRUE(GetNode().submitted_writes.empty());
}

TEST_F(BatchTest, EmptyBatchGetsAnEmptyFrame) {
  TestClient& client = Connect();
  client.Send(EncodeGets(1, {}));
  const Frame frame = client.ReadFrame();
  EXPECT_EQ(frame.header.type, FrameType::kResults);
  EXPECT_EQ(frame.header.item_count, 0);
}

TEST_F(BatchTest, UnsupportedVersionClosesTheConnection) {
  TestClient& client = Connect();
  std::string frame = EncodeGets(1, {"a"});
  frame[1] = 1;
  client.Send(frame);
  ExpectError(client, 1, ErrorCode::kUnsupportedVersion, "version 1 is not supported; expected 3");
  EXPECT_TRUE(client.WaitUntilClosed());
}

}  // namespace
}  // namespace slotkv::frontend
