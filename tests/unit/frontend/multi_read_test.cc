// MGET across slots, SLOTKV GETROWS, and the fetches that they share with pipelined GETs.
#include <fmt/core.h>

#include "base/instrumentation.h"
#include "protocol/catalog/catalog.h"
#include "tests/unit/frontend/fixture.h"

namespace slotkv::frontend {
namespace {

using namespace std::chrono_literals;
using testing::EndsWith;
using testing::StartsWith;

class MultiReadTest : public FrontendTest {
 protected:
  MultiReadTest() {
    options_.resp_topology = server::RespTopology::kSingle;
    leader_ = &GetPeerNode();
    client_ = &Connect();
    AddRemoteKey("a", {"1"});
    GetNode().entries["c"] = {"3"};
    EXPECT_EQ(client_->Execute({"MGET", "a", "c"}), "*2\r\n$1\r\n1\r\n$1\r\n3\r\n");
    world_.RunFor(10ms);  // The link for fetches is then connected.
  }

  void AddRemoteKey(const std::string& key, const FakeNode::Entry& entry) {
    GetNode().SetRoute(key, RouteKind::kRedirect);
    leader_->entries[key] = entry;
  }
  static std::string MakeRowKey(protocol::TableId table_id, uint64_t row_id) {
    protocol::RowKeyBuffer buffer;
    return std::string(protocol::EncodeRowKey(table_id, {&row_id, 1}, buffer));
  }
  // Creates the table "items" with the remote row 7, in place of the previous one.
  protocol::TableView ReplaceTable(protocol::TableId id) {
    if (id > 1) {
      catalog_.MarkTableDropping(id - 1);
      leader_->entries.erase(MakeRowKey(id - 1, 7));
    }
    catalog_.AddTable({.id = id, .definition = {.name = "items"}});
    AddRemoteKey(MakeRowKey(id, 7), {std::to_string(id)});
    return {catalog_, 4 + id};
  }

  FakeNode* leader_ = nullptr;
  TestClient* client_ = nullptr;
  protocol::Catalog catalog_;
};

class FetchClockTest : public FrontendTest {};

TEST_F(FetchClockTest, LeaseAloneDoesNotCoverAFetch) {
  options_.resp_topology = server::RespTopology::kSingle;
  GetNode().SetRoute("a", RouteKind::kRedirect);
  read_mode_ = replication::ReadMode::kClientClock;
  FakeNode& leader = GetPeerNode();
  TestClient& client = Connect();
  for (int count = 0; count < 10; ++count) {
    leader.leases.RecordSupportReceived(kSelf, peer_process_->GetLoop(0).GetTime());
    world_.RunFor(100ms);
    leader.confirmation_count = 0;
    EXPECT_EQ(client.Execute({"MGET", "a", "c"}), "*2\r\n$-1\r\n$-1\r\n");
    EXPECT_GT(leader.confirmation_count, 0);
  }
}

TEST_F(MultiReadTest, ReturnsLocalRemoteAndAbsentKeysOfEverySize) {
  for (const size_t key_count : {12, 3000}) {
    std::vector<std::string> command = {"MGET"};
    std::string expected_reply = fmt::format("*{}\r\n", key_count);
    for (size_t index = 0; index < key_count; ++index) {
      const size_t id = index % 11 == 10 ? 1 : index;
      const std::string& key = command.emplace_back(fmt::format("$key{}", id));
      const FakeNode::Entry entry{fmt::format("{:{}}", id, id % 100 == 4 ? 40'000 : 600),
                                  id % 3 == 0};
      if (id % 2 == 0) GetNode().SetRoute(key, RouteKind::kRedirect);
      if (id % 5 != 0) leader_->entries[key] = GetNode().entries[key] = entry;
      expected_reply += id % 5 == 0 ? "$-1\r\n" : EncodeBulk(entry.value);
    }
    client_->Send(EncodeCommand(command) + "PING\r\n");
    EXPECT_TRUE(client_->ReadReply() == expected_reply);
    EXPECT_EQ(client_->ReadReply(), "+PONG\r\n");
  }
}

TEST_F(MultiReadTest, RunsBetweenTheWritesOfItsPipeline) {
  client_->Send("SET a 2\r\nSET c 4\r\nMGET \"a\" c\r\nSET a 5\r\n");
  for (const char* const reply : {"+OK", "+OK", "*2\r\n$1\r\n2\r\n$1\r\n4", "+OK"}) {
    EXPECT_THAT(client_->ReadReply(), StartsWith(reply));
  }
}

TEST_F(MultiReadTest, UnavailableSlotFailsTheWholeCommand) {
  leader_->SetRoute("a", RouteKind::kHold);
  GetNode().leases.RecordSupportReceived(kPeer, world_.GetTime() + 1000h);
  EXPECT_THAT(client_->Execute({"MGET", "c", "a", "c"}), StartsWith("-UNAVAILABLE"));
  EXPECT_EQ(client_->Execute({"PING"}), "+PONG\r\n");
}

TEST_F(MultiReadTest, FailureWithinALongReplyClosesTheConnection) {
  leader_->SetRoute("a", RouteKind::kHold);
  GetNode().entries["c"].value.resize(kMiB);
  client_->Send(EncodeCommand({"MGET", "c", "a"}));
  EXPECT_TRUE(client_->WaitUntilClosed());
}

TEST_F(MultiReadTest, FetchesPipelinedGetsTogether) {
  std::string pipeline;
  for (int index = 0; index < 50; ++index) {
    AddRemoteKey(std::to_string(index), {std::to_string(index)});
    pipeline += EncodeCommand({"GET", std::to_string(index)});
  }
  leader_->lookup_call_count = 0;
  client_->Send(pipeline);
  for (int index = 0; index < 50; ++index) {
    EXPECT_EQ(client_->ReadReply(), EncodeBulk(std::to_string(index)));
  }
  EXPECT_LT(leader_->lookup_call_count, 20);
}

TEST_F(MultiReadTest, FetchKeepsTheOrderOfPipelinedGetsOfOneSlot) {
  const auto has_reordered_reads = [this] {
    std::string pipeline = "GET {a}1\r\nGET {a}2\r\n";
    for (int index = 0; index < 20; ++index) {
      AddRemoteKey(std::to_string(index), {});
      pipeline += fmt::format("GET {}\r\n", index);
    }
    client_->Send(pipeline);
    for (int version = 10'000; version < 12'000; ++version) {
      leader_->entries["{a}1"] = {.value = std::to_string(version),
                                  .is_contended = version < 10'200};
      leader_->entries["{a}2"].value = std::to_string(version);
      world_.RunFor(10us);
    }
    std::vector<std::string> replies(22);
    for (std::string& reply : replies) reply = client_->ReadReply();
    return replies[1].substr(replies[1].size() - 7) < replies[0].substr(replies[0].size() - 7);
  };
  EXPECT_FALSE(has_reordered_reads());
  const instrumentation::ScopedPlantedBug bug("fetch_reorders_slot");
  EXPECT_TRUE(has_reordered_reads());
}

TEST_F(MultiReadTest, HedgesToAnotherReplicaWhileTheLeaderIsPaused) {
  peer_process_->Pause();
  const Instant start_time = world_.GetTime();
  client_->Send(EncodeCommand({"MGET", "c", "a"}));
  world_.RunFor(2ms);
  EXPECT_GT(GetNode().grant_request_count + GetStatistic("total_batches_processed"), 0);
  peer_process_->Resume();
  EXPECT_THAT(client_->ReadReply(), EndsWith(EncodeBulk("1")));
  EXPECT_LT(world_.GetTime() - start_time, 50ms);
}

TEST_F(MultiReadTest, GetRowsReturnsRowsAndNamesInvalidArguments) {
  GetNode().tables = leader_->tables = ReplaceTable(1);
  GetNode().entries[MakeRowKey(1, UINT64_MAX)] = {"last"};
  for (const char* const table : {"items", "items@1"}) {
    EXPECT_EQ(client_->Execute({"SLOTKV", "GETROWS", table, "7", "8", "18446744073709551615"}),
              "*3\r\n$1\r\n1\r\n$-1\r\n$4\r\nlast\r\n");
  }
  EXPECT_EQ(client_->Execute({"SLOTKV", "GETROWS", "items", "-1"}), "*1\r\n$4\r\nlast\r\n");
  for (const std::string table : {"users", "users@1", "items@", "items@0"}) {
    EXPECT_EQ(client_->Execute({"SLOTKV", "GETROWS", table, "7"}),
              "-ERR no such table '" + table + "'\r\n");
  }
  for (const std::string id : {"", "-", "-9223372036854775809", "7x", "18446744073709551616"}) {
    EXPECT_THAT(client_->Execute({"SLOTKV", "GETROWS", "items", "7", id}),
                StartsWith("-ERR row ID '" + id + "' is not"));
  }
  std::vector<std::string> command = {"SLOTKV", "GETROWS", "items"};
  command.resize(command.size() + protocol::kMaxBatchKeys + 1, "8");
  EXPECT_THAT(client_->Execute(command), testing::HasSubstr("exceeds the limit of 65536"));
  command.pop_back();
  EXPECT_TRUE(client_->Execute(command) == "*65536\r\n" + RepeatString("$-1\r\n", 65536));
}

TEST_F(MultiReadTest, GetRowsAwaitsTheCatalogOfTheNodesThatHaveReadItsRows) {
  GetNode().tables = ReplaceTable(1);
  const auto read_while_behind = [this](protocol::TableId id) {
    leader_->tables = ReplaceTable(id);
    client_->Send(EncodeCommand({"SLOTKV", "GETROWS", "items", "7"}));
    world_.RunFor(50ms);
    GetNode().tables = leader_->tables;
    return client_->ReadReply();
  };
  EXPECT_EQ(read_while_behind(2), "*1\r\n$1\r\n2\r\n");
  world_.RunFor(40s);  // The idle link closes, so the next read is forwarded.
  EXPECT_EQ(read_while_behind(3), "*1\r\n$1\r\n3\r\n");
  const instrumentation::ScopedPlantedBug bug("get_rows_trusts_old_catalog");
  EXPECT_EQ(read_while_behind(4), "*1\r\n$-1\r\n");
}

TEST_F(MultiReadTest, GetRowsSendsNoRowBeforeItKnowsItsVersion) {
  constexpr uint32_t kRowBytes = 8 * kKiB;
  std::vector<std::string> command = {"SLOTKV", "GETROWS", "items"};
  const auto add_table = [&](protocol::TableId id) {
    catalog_.AddTable({.id = id, .definition = {.name = "items", .dimension = kRowBytes / 4}});
    AddRemoteKey(MakeRowKey(id, 7), {std::string(kRowBytes, static_cast<char>('0' + id))});
    return protocol::TableView(catalog_, 10 * id);
  };
  GetNode().tables = add_table(1);
  catalog_.MarkTableDropping(1);
  leader_->tables = add_table(2);
  command.resize(command.size() + 100, "7");
  client_->Send(EncodeCommand(command));
  world_.RunFor(50ms);
  GetNode().tables = leader_->tables;
  EXPECT_TRUE(client_->ReadReply() ==
              "*100\r\n" + RepeatString(EncodeBulk(std::string(kRowBytes, '2')), 100));
}

TEST_F(MultiReadTest, GetRowsOmitsOptimizerStateOfRowsThatArriveWithoutTheCatalog) {
  catalog_.AddTable({.id = 1,
                     .definition = {.name = "items",
                                    .dtype = protocol::ElementType::kFloat32,
                                    .dimension = 1,
                                    .optimizer = {protocol::Optimizer::Type::kAdagrad}}});
  AddRemoteKey(MakeRowKey(1, 7), {"row_sums"});
  GetNode().tables = leader_->tables = protocol::TableView(catalog_, 5);
  peer_process_->Pause();
  client_->Send(EncodeCommand({"SLOTKV", "GETROWS", "items", "7"}));
  world_.RunFor(10ms);
  GetNode().tables = protocol::TableView();
  peer_process_->Resume();
  world_.RunFor(50ms);
  GetNode().tables = leader_->tables;
  EXPECT_EQ(client_->ReadReply(), "*1\r\n$4\r\nrow_\r\n");
}

}  // namespace
}  // namespace slotkv::frontend
