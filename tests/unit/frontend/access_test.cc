// Roles, changes of the access policy, and the limits of unauthenticated connections.
#include "frontend/auth/access_control.h"
#include "frontend/resp/command_table.h"
#include "tests/unit/frontend/fixture.h"

namespace slotkv::frontend {
namespace {

using namespace std::chrono_literals;
using protocol::FrameType;
using testing::HasSubstr;
using testing::StartsWith;

class AccessTest : public FrontendTest {
 protected:
  AccessTest() { options_.access = {{"writer"}, {"reader"}, {"operator"}}; }

  TestClient& ConnectAs(const std::string& password) {
    TestClient& client = Connect();
    EXPECT_EQ(client.Execute({"AUTH", password}), "+OK\r\n");
    return client;
  }

  void SetPolicy(const server::ClientAccessPolicy& policy) {
    GetNode().GetFrontend().SetAccessPolicy(policy);
    world_.RunFor(1ms);
  }
};

TEST_F(AccessTest, ReadOnlyRoleCannotRunAnyWriteCommand) {
  TestClient& client = ConnectAs("reader");
  const std::string table = client.Execute({"COMMAND"});
  protocol::RespReplyParser parser;
  parser.Parse(table);
  size_t write_command_count = 0;
  for (const protocol::RespValue& value : parser.GetValues()) {
    const CommandSpec* const spec = FindCommand(value.text);
    if (spec == nullptr || spec->access != CommandSpec::Access::kWrite) continue;
    std::vector<std::string> arguments(std::abs(spec->arity), "1");
    arguments.front() = value.text;
    EXPECT_THAT(client.Execute(arguments), StartsWith("-NOPERM")) << value.text;
    ++write_command_count;
  }
  EXPECT_GE(write_command_count, 4);
  EXPECT_EQ(client.Execute({"GET", "1"}), "$-1\r\n");
}

TEST_F(AccessTest, ReadOnlyBatchClientContinuesAfterARefusedWrite) {
  TestClient& client = Connect();
  client.Send(EncodeFrame(FrameType::kHello, 1, 0, "reader") +
              EncodeWrites(2, {{protocol::MutationType::kPut, "a", std::string(100'000, 'v')}}) +
              EncodeGets(3, {"a"}));
  EXPECT_EQ(client.ReadFrame().header.type, FrameType::kHelloReply);
  const Frame refusal = client.ReadFrame();
  EXPECT_EQ(refusal.header.tag, 2);
  EXPECT_EQ(refusal.body.front(), static_cast<char>(protocol::ErrorCode::kPermissionDenied));
  EXPECT_EQ(client.ReadResults(3, 1).at(0).status, protocol::KeyStatus::kNotFound);
}

TEST_F(AccessTest, UserNameMustMatchThePassword) {
  TestClient& client = ConnectAs("operator");
  EXPECT_THAT(client.Execute({"AUTH", "admin", "writer"}), StartsWith("-WRONGPASS"));
  EXPECT_THAT(client.Execute({"CLIENT", "INFO"}), HasSubstr("role=admin"));
  EXPECT_THAT(client.Execute({"HELLO", "3", "AUTH", "read-only", "reader"}), StartsWith("%"));
  EXPECT_THAT(client.Execute({"SET", "a", "v"}), StartsWith("-NOPERM"));
}

TEST_F(AccessTest, NewPolicyChangesRolesAndClosesRevokedConnections) {
  options_.access = {{"old", "new"}};
  TestClient& old_client = ConnectAs("old");
  TestClient& new_client = ConnectAs("new");
  EXPECT_THAT(new_client.Execute({"CLIENT", "INFO"}), HasSubstr("role=admin"));
  SetPolicy({.read_write_passwords = {"new"}, .admin_passwords = {"operator"}});
  old_client.Send(EncodeCommand({"SET", "a", "v"}));
  EXPECT_TRUE(old_client.WaitUntilClosed());
  EXPECT_FALSE(old_client.HasInput());
  EXPECT_EQ(new_client.Execute({"GET", "a"}), "$-1\r\n");
  EXPECT_THAT(new_client.Execute({"SLOTKV", "ADMIN", "{}"}), StartsWith("-NOPERM"));
}

TEST_F(AccessTest, RevokedClientThatKeepsSendingSeesTheEndAfterItsReplies) {
  TestClient& client = ConnectAs("writer");
  GetNode().write_delay = 20ms;
  client.Send(EncodeCommand({"SET", "a", "v"}));
  world_.RunFor(5ms);
  SetPolicy({{"new"}});
  for (int count = 0; count < 10 && !client.IsClosed(); ++count) {
    client.Send(EncodeCommand({"SET", "b", "v"}));
    world_.RunFor(4ms);
  }
  EXPECT_TRUE(client.IsClosed());
  EXPECT_EQ(client.ReadReply(), "+OK\r\n");
  EXPECT_FALSE(GetNode().entries.contains("b"));
}

TEST_F(AccessTest, FirstPasswordClosesTheConnectionsThatHadNone) {
  options_.access = {};
  TestClient& client = Connect();
  EXPECT_EQ(client.Execute({"PING"}), "+PONG\r\n");
  SetPolicy({{"writer"}});
  EXPECT_TRUE(client.WaitUntilClosed());
  EXPECT_THAT(Connect().Execute({"PING"}), StartsWith("-NOAUTH"));
}

TEST_F(AccessTest, RepeatedWrongPasswordsCloseTheConnection) {
  TestClient& client = ConnectAs("reader");
  client.Send(RepeatString(EncodeCommand({"AUTH", "guess"}), AccessControl::kMaxFailureCount) +
              EncodeCommand({"AUTH", "operator"}));
  for (size_t count = 0; count < AccessControl::kMaxFailureCount; ++count) {
    EXPECT_THAT(client.ReadReply(), StartsWith("-WRONGPASS"));
  }
  EXPECT_TRUE(client.WaitUntilClosed());
  EXPECT_FALSE(client.HasInput());
}

TEST_F(AccessTest, OnlyAuthenticatedConnectionsExhaustTheLimit) {
  options_.max_connection_count = 4;
  TestClient& first_client = ConnectAs("reader");
  for (size_t count = 0; count < 20; ++count) {
    Connect();
    world_.RunFor(1ms);
  }
  for (size_t count = 1; count < options_.max_connection_count; ++count) ConnectAs("reader");
  EXPECT_THAT(Connect().Execute({"AUTH", "reader"}), HasSubstr("max number of clients"));
  EXPECT_EQ(first_client.Execute({"PING"}), "+PONG\r\n");
}

TEST_F(AccessTest, UnauthenticatedBuffersCannotStallOtherClients) {
  TestClient& client = ConnectAs("writer");
  std::vector<TestClient*> holders;
  for (size_t count = 0; count < 1000; ++count) {
    holders.push_back(&Connect());
    holders.back()->Send("*2\r\n$4\r\nAUTH\r\n$3600\r\n" + std::string(3500, 'x'));
    world_.RunFor(100us);
  }
  world_.RunFor(10ms);
  EXPECT_TRUE(holders.front()->IsClosed());
  EXPECT_FALSE(holders.back()->IsClosed());
  EXPECT_EQ(client.Execute({"SET", "a", "v"}), "+OK\r\n");
  EXPECT_THAT(client.Execute({"INFO", "stats"}), HasSubstr("memory_stalls:0\r\n"));
}

}  // namespace
}  // namespace slotkv::frontend
