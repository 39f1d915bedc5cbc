// The reply of each RESP command.
#include <fmt/core.h>

#include "frontend/resp/topology.h"
#include "protocol/slot_hash.h"
#include "tests/unit/frontend/fixture.h"

namespace slotkv::frontend {
namespace {

using namespace std::chrono_literals;
using protocol::KeyStatus;
using testing::AllOf;
using testing::HasSubstr;
using testing::Not;
using testing::StartsWith;

class RespCommandTest : public FrontendTest {
 protected:
  struct Step {
    std::string inline_command;
    std::string expected_reply;  // Without its last line end.
  };

  static void RunSteps(TestClient& client, const std::vector<Step>& steps) {
    for (const Step& step : steps) {
      client.Send(step.inline_command + "\r\n");
      EXPECT_EQ(client.ReadReply(), step.expected_reply + "\r\n") << step.inline_command;
    }
  }
};

TEST_F(RespCommandTest, ReadsAndWritesKeys) {
  RunSteps(Connect(), {{"GET a", "$-1"},
                       {"set a 1", "+OK"},
                       {"GeT a", "$1\r\n1"},
                       {R"(SET "" "")", "+OK"},
                       {R"(GET "")", "$0\r\n"},
                       {"MSET {t}a 1 {t}b 22 {t}a 3", "+OK"},
                       {"MGET {t}a {t}x {t}b", "*3\r\n$1\r\n3\r\n$-1\r\n$2\r\n22"},
                       {"EXISTS {t}a {t}a {t}x", ":2"},
                       {"DEL {t}a {t}a {t}x", ":1"},
                       {"UNLINK {t}b", ":1"},
                       {"EXISTS {t}b", ":0"}});
}

TEST_F(RespCommandTest, RefusesInvalidCommandsWithoutWriting) {
  const std::string cross_slot = "-CROSSSLOT Keys in request don't hash to the same slot";
  RunSteps(
      Connect(),
      {{"GET", "-ERR wrong number of arguments for 'get' command"},
       {"MSET a 1 a", "-ERR wrong number of arguments for 'mset' command"},
       {"PING a b", "-ERR wrong number of arguments for 'ping' command"},
       {"CLIENT", "-ERR wrong number of arguments for 'client' command"},
       {"CLIENT ID 1", "-ERR wrong number of arguments for 'client|id' command"},
       {"SET a 1 IFGT 0",
        "-ERR syntax error: option 'IFGT' is not supported, lacks its argument or conflicts with "
        "another"},
       {"SET a 1 EX 0", "-ERR invalid expire time in 'set' command"},
       {"PEXPIRE a 72057594037927936",
        "-ERR invalid expire time in 'pexpire' command: 72057594037927936 exceeds the limit of "
        "72057594037927935"},
       {"MSET a 1 b 2", cross_slot},
       {"DEL a b", cross_slot},
       {"EXISTS a b", cross_slot},
       {R"(INCR "a\r\n")", R"(-ERR unknown command 'INCR', with args beginning with: 'a\r\n' )"},
       {"CONFIG SET a b", "-ERR unknown subcommand 'SET'. Try COMMAND DOCS config."},
       {"SELECT 1", "-ERR SELECT is not allowed in cluster mode"},
       {"SELECT x", "-ERR value is not an integer or out of range"},
       {"INFO" + RepeatString(" a", 256),
        "-ERR 'info' with 257 arguments exceeds the limit of 256 arguments"}});
  EXPECT_TRUE(GetNode().submitted_writes.empty());
}

TEST_F(RespCommandTest, RefusesEveryCommandOfATransaction) {
  const auto format_refusal = [](std::string_view name) {
    return fmt::format(
        "-ERR transactions are not supported, so '{}' was not executed; send it without MULTI",
        name);
  };
  RunSteps(Connect(),
           {{"MULTI", "+OK"},
            {"SET a 1", format_refusal("set")},
            {"GET a", format_refusal("get")},
            {"MULTI", "-ERR MULTI calls can not be nested"},
            {"EXEC now", "-ERR wrong number of arguments for 'exec' command"},
            {"CLIENT SETNAME name", format_refusal("client|setname")},
            {"EXEC", "-EXECABORT transactions are not supported; no command was executed"},
            {"EXEC", "-ERR EXEC without MULTI"},
            {"MULTI", "+OK"},
            {"DEL a", format_refusal("del")},
            {"DISCARD", "+OK"},
            {"DISCARD", "-ERR DISCARD without MULTI"},
            {"CLIENT GETNAME", "$-1"},
            {"GET a", "$-1"}});
  EXPECT_TRUE(GetNode().submitted_writes.empty());
}

TEST_F(RespCommandTest, AnswersConnectionCommands) {
  TestClient& client = Connect();
  RunSteps(client, {{"\r\nPING", "+PONG"},
                    {"PING 'a b'", "$3\r\na b"},
                    {"ECHO x", "$1\r\nx"},
                    {"SELECT 0", "+OK"},
                    {"READWRITE", "+OK"},
                    {"READONLY", "+OK"},
                    {"CLIENT ID", ":1"},
                    {"CLIENT GETNAME", "$-1"},
                    {"CLIENT SETNAME 'a b'",
                     "-ERR Client names cannot contain spaces, newlines or special characters."},
                    {"CLIENT SETNAME ranker", "+OK"},
                    {"CLIENT GETNAME", "$6\r\nranker"},
                    {"CLIENT SETINFO LIB-NAME library", "+OK"},
                    {"CLIENT SETINFO colour red", "-ERR Unrecognized option 'colour'"},
                    {"CONFIG GET APPENDO* nothing", "*2\r\n$10\r\nappendonly\r\n$3\r\nyes"},
                    {"CLUSTER KEYSLOT foo", ":12182"}});
  EXPECT_THAT(
      client.Execute({"CLIENT", "INFO"}),
      AllOf(HasSubstr("name=ranker "), HasSubstr("flags=r"), HasSubstr("lib-name=library")));
}

TEST_F(RespCommandTest, HelloChangesOnlyLaterReplies) {
  GetNode().entries["{t}a"] = {.value = "1", .is_on_flash = true};
  TestClient& client = Connect();
  client.Send("MGET {t}a {t}b\r\nHELLO 3 SETNAME name\r\nGET b\r\n");
  EXPECT_EQ(client.ReadReply(), "*2\r\n$1\r\n1\r\n$-1\r\n");
  EXPECT_THAT(client.ReadReply(), AllOf(StartsWith("%7\r\n"), HasSubstr("proto\r\n:3\r\n")));
  EXPECT_EQ(client.ReadReply(), "_\r\n");
  RunSteps(client, {{"HELLO 4", "-NOPROTO unsupported protocol version"},
                    {"HELLO 2 AUTH default", "-ERR Syntax error in HELLO option 'AUTH'"},
                    {"CONFIG GET save", "%1\r\n$4\r\nsave\r\n$0\r\n"},
                    {"CLIENT GETNAME", "$4\r\nname"}});
}

TEST_F(RespCommandTest, RequiresThePassword) {
  options_.access.read_write_passwords = {"secret"};
  const std::string no_auth = "-NOAUTH Authentication required.";
  const std::string wrong = "-WRONGPASS invalid username-password pair or user is disabled.";
  RunSteps(Connect(), {{"GET a", no_auth},
                       {"SET a 1", no_auth},
                       {"SLOTKV ADMIN {}", no_auth},
                       {"HELLO 3", "-NOAUTH HELLO requires an earlier AUTH or its own AUTH option"},
                       {"AUTH secre", wrong},
                       {"AUTH secreT", wrong},
                       {"AUTH ''", wrong},
                       {"AUTH other secret", wrong},
                       {"HELLO 3 AUTH default secret SETNAME 'a b'",
                        "-ERR Client names cannot contain spaces, newlines or special characters."},
                       {"CLUSTER SLOTS", no_auth},
                       {"AUTH secret", "+OK"},
                       {"GET a", "$-1"}});
  TestClient& client = Connect();
  EXPECT_THAT(client.Execute({"HELLO", "3", "AUTH", "default", "secret"}), StartsWith("%7"));
  world_.RunFor(10s);
  EXPECT_EQ(client.Execute({"GET", "a"}), "_\r\n");
}

TEST_F(RespCommandTest, DescribesCommands) {
  TestClient& client = Connect();
  EXPECT_THAT(client.Execute({"COMMAND", "INFO", "MSET"}),
              StartsWith("*1\r\n*10\r\n$4\r\nmset\r\n:-3\r\n*1\r\n+write\r\n:1\r\n:-1\r\n:2\r\n"));
  EXPECT_THAT(client.Execute({"COMMAND", "DOCS", "cluster"}), HasSubstr("cluster|keyslot"));
  const std::string count = client.Execute({"COMMAND", "COUNT"}).substr(1);
  EXPECT_THAT(client.Execute({"COMMAND"}), StartsWith("*" + count));
  RunSteps(client, {{"COMMAND INFO incr", "*1\r\n$-1"},
                    {"COMMAND GETKEYS MSET a 1 b 2", "*2\r\n$1\r\na\r\n$1\r\nb"},
                    {"COMMAND GETKEYS PING", "-ERR The command has no key arguments"},
                    {"COMMAND GETKEYS INCR a", "-ERR Invalid command specified"}});
}

TEST_F(RespCommandTest, TopologyFollowsTheMap) {
  TestClient& client = Connect();
  const std::string name = client.Execute({"CLUSTER", "MYID"}).substr(5, 40);
  EXPECT_THAT(
      client.Execute({"CLUSTER", "SLOTS"}),
      StartsWith("*2\r\n*3\r\n:0\r\n:9999\r\n*4\r\n$5\r\nnode0\r\n:7000\r\n" + EncodeBulk(name) +
                 "*0\r\n*3\r\n:10000\r\n:16383\r\n*4\r\n$5\r\nnode1\r\n"));
  EXPECT_EQ(client.Execute({"ROLE"}), "*3\r\n$6\r\nmaster\r\n:0\r\n*0\r\n");
  EXPECT_THAT(client.Execute({"CLUSTER", "NODES"}),
              HasSubstr(name + " node0:7000@7001 myself,master - 0 0 1 connected 0-9999\n"));
  EXPECT_THAT(client.Execute({"CLUSTER", "INFO"}),
              HasSubstr("cluster_state:ok\r\ncluster_slots_assigned:16384\r\n"));
  GetNode().PublishMap(6, 100);
  EXPECT_THAT(client.Execute({"CLUSTER", "SLOTS"}), StartsWith("*2\r\n*3\r\n:0\r\n:99\r\n"));
  EXPECT_THAT(client.Execute({"CLUSTER", "SHARDS"}),
              HasSubstr("slots\r\n*2\r\n:100\r\n:16383\r\n"));
}

TEST_F(RespCommandTest, TopologyNamesTheSuccessorOnceTheNodeRedirectsToIt) {
  TestClient& client = Connect();
  GetNode().PublishMap(6, 1);  // Slot 0 holds the empty key.
  GetNode().ChangeMap([](protocol::SlotMap& map) {
    map.ranges.front().assignment.pending = {2, {{kPeer, 1}, {kSelf, 1}}};
  });
  world_.RunFor(100ms);
  EXPECT_THAT(client.Execute({"CLUSTER", "SLOTS"}), HasSubstr("node0"));
  GetNode().SetRoute("", replication::SlotRoute::Kind::kRedirect);
  world_.RunFor(10ms);
  EXPECT_EQ(client.Execute({"GET", ""}), "-MOVED 0 node1:7000\r\n");
  EXPECT_THAT(client.Execute({"CLUSTER", "SLOTS"}), Not(HasSubstr("node0")));
  // The handover is abandoned.
  GetNode().SetRoute("", replication::SlotRoute::Kind::kServe);
  GetNode().PublishMap(8, 1);
  world_.RunFor(10ms);
  EXPECT_THAT(client.Execute({"CLUSTER", "SLOTS"}), HasSubstr("node0"));
}

TEST_F(RespCommandTest, CountsOnlyTheKeysOfLedSlots) {
  TestClient& client = Connect();
  for (const SlotId slot : {0, 1, kPeerFirstSlot - 1, kPeerFirstSlot + 0}) {
    storage::PartitionIndex& index = store_->GetIndex().GetPartition(slot % 2);
    ASSERT_TRUE(index.CanInsert(1));
    index.Set({slot}, storage::MakeIndexKey("key", {}), {.offset = 4096, .size = 8}, std::nullopt,
              storage::CachePriority::kServing);
  }
  EXPECT_EQ(client.Execute({"DBSIZE"}), ":3\r\n");
  EXPECT_THAT(
      client.Execute({"INFO", "KEYSPACE", "cpu"}),
      AllOf(HasSubstr("db0:keys=3,"), HasSubstr("used_cpu_sys:"), Not(HasSubstr("Server"))));
  EXPECT_EQ(GetStatistic("key_count"), 4);
}

TEST_F(RespCommandTest, ForwardsAdministrationRequests) {
  TestClient& client = Connect();
  client.Send("SLOTKV ADMIN {}\r\nPING\r\n");
  EXPECT_EQ(client.ReadReply(), EncodeBulk("reply to {}"));
  EXPECT_EQ(client.ReadReply(), "+PONG\r\n");
  RunSteps(client, {{"SLOTKV ADMIN invalid", "-ERR line 1  line 2"},
                    {"SLOTKV ADMIN unavailable", "-TRYAGAIN etcd is unreachable"}});
}

TEST_F(RespCommandTest, RedirectsToTheLeader) {
  GetNode().SetRoute("foo", RouteKind::kRedirect);
  const std::string moved = "-MOVED 12182 node1:7000";
  RunSteps(Connect(), {{"GET foo", moved}, {"MGET foo", moved}, {"SET foo 1", moved}});
}

TEST_F(RespCommandTest, OnlyAWriteThatWasNeverAppendedIsRetryable) {
  TestClient& client = Connect();
  for (const auto& [status, code] :
       {std::pair(KeyStatus::kUnknownOutcome, "-UNKNOWNOUTCOME "),
        std::pair(KeyStatus::kUnavailable, "-TRYAGAIN "),
        std::pair(KeyStatus::kDiskFull, "-DISKFULL "), std::pair(KeyStatus::kIndexFull, "-OOM ")}) {
    GetNode().write_status = status;
    EXPECT_THAT(client.Execute({"SET", "a", "1"}), StartsWith(code));
  }
}

TEST_F(RespCommandTest, QuitClosesAfterEarlierReplies) {
  GetNode().write_delay = 1s;
  TestClient& client = Connect();
  client.Send("SET a 1\r\nQUIT\r\nSET b 2\r\n");
  EXPECT_EQ(client.ReadReply(), "+OK\r\n");
  EXPECT_EQ(client.ReadReply(), "+OK\r\n");
  EXPECT_TRUE(client.WaitUntilClosed());
  EXPECT_EQ(GetNode().submitted_writes.size(), 1);
}

TEST_F(RespCommandTest, IgnoresTheBodyOfAnHttpRequest) {
  TestClient& client = Connect();
  client.Send("POST / HTTP/1.1\r\nHost: node0\r\n\r\nSET a 1\r\n");
  EXPECT_TRUE(client.WaitUntilClosed());
  EXPECT_TRUE(GetNode().submitted_writes.empty());
}

}  // namespace
}  // namespace slotkv::frontend
