// The fences of many connections, which together exceed the memory budget.
#include <absl/strings/str_join.h>
#include <fmt/core.h>

#include "tests/unit/frontend/fixture.h"

namespace slotkv::frontend {
namespace {

using namespace std::chrono_literals;
using testing::StartsWith;

class MergedFenceTest : public FrontendTest {
 protected:
  static constexpr int kClientCount = 500;
  static constexpr int kKeyCount = 200;

  MergedFenceTest() {
    world_.GetNetwork().GetConditions().fragmentation_probability = 0;
    SetRoutes(RouteKind::kRedirect);
    std::string commands;
    for (int index = 0; index < kKeyCount / 2; ++index)
      commands += fmt::format("GET k{}\r\n", index);
    for (int index = 0; index < kClientCount; ++index) Connect().Send(commands);
    world_.RunFor(100ms);
  }

  void SetRoutes(RouteKind kind) {
    for (int index = 0; index < kKeyCount; ++index)
      GetNode().SetRoute(fmt::format("k{}", index), kind);
  }

  // Returns a command named `name` for each key.
  static std::vector<std::string> ListCommands(std::string_view name,
                                               std::string_view suffix = "") {
    std::vector<std::string> commands;
    for (int index = 0; index < kKeyCount; ++index) {
      commands.push_back(fmt::format("{} k{}{}\r\n", name, index, suffix));
    }
    return commands;
  }

  static void SendCommands(TestClient& client, const std::vector<std::string>& commands) {
    client.Send(absl::StrJoin(commands, ""));
  }
};

TEST_F(MergedFenceTest, RefusesNoCommandOfAnUnaffectedSlot) {
  TestClient& client = Connect();
  client.Send(absl::StrJoin(ListCommands("GET"), "") + "SET healthy v\r\n");
  for (int index = 0; index < kKeyCount; ++index)
    EXPECT_THAT(client.ReadReply(), StartsWith("-MOVED"));
  EXPECT_EQ(client.ReadReply(), "+OK\r\n");
}

TEST_F(MergedFenceTest, ServesAClientThatRetriesOneCommandAtATime) {
  TestClient& client = Connect();
  const std::vector<std::string> commands = ListCommands("SET", " v");
  SendCommands(client, commands);
  for (int index = 0; index < kKeyCount; ++index)
    EXPECT_THAT(client.ReadReply(), StartsWith("-MOVED"));
  SetRoutes(RouteKind::kServe);
  for (const std::string& command : commands) {
    std::string reply = "-MOVED";
    for (int attempt = 0; attempt < 2 && reply.starts_with("-MOVED"); ++attempt) {
      client.Send(command);
      reply = client.ReadReply();
    }
    EXPECT_EQ(reply, "+OK\r\n") << command;
  }
}

// The table of a connection can be twice as large as its entries.
TEST_F(MergedFenceTest, FencesStayNearTheBudget) {
  EXPECT_LT(GetStatistic("mem_clients_normal"),
            2 * GetStatistic("mem_clients_limit") + kClientCount * 5 * int64_t{kKiB});
}

// The slots arrive in the middle of a pipeline, whose client retries all commands at once.
TEST_F(MergedFenceTest, NoRetryOvertakesAnEarlierCommand) {
  TestClient& client = Connect();
  std::vector<std::string> commands = ListCommands("SET", " v");
  SendCommands(client, commands);
  world_.RunFor(50ms);
  SetRoutes(RouteKind::kServe);
  for (const std::string& command : ListCommands("DEL"))
    client.Send(commands.emplace_back(command));
  std::vector<std::string> deleted_keys;
  for (int attempt = 0; attempt < 5; ++attempt) {
    std::erase_if(commands, [&](const std::string& command) {
      const std::string reply = client.ReadReply();
      if (reply.starts_with(':')) deleted_keys.push_back(command.substr(4, command.size() - 6));
      return !reply.starts_with("-MOVED");
    });
    SendCommands(client, commands);
  }
  EXPECT_EQ(commands.size(), 0);
  EXPECT_FALSE(deleted_keys.empty());
  for (const std::string& key : deleted_keys) ASSERT_FALSE(GetNode().entries.contains(key)) << key;
}

// journal/bugs/frontend/merged-fences.md shows why this conflicts with the previous test.
TEST_F(MergedFenceTest, DISABLED_RefusesOnlyWithRetryableErrors) {
  TestClient& client = Connect();
  const std::vector<std::string> commands = ListCommands("SET", " v");
  for (int attempt = 0; attempt < 2; ++attempt) {
    SendCommands(client, commands);
    for (const std::string& command : commands) {
      ASSERT_THAT(client.ReadReply(), testing::Not(StartsWith("-ERR"))) << command;
    }
    SetRoutes(RouteKind::kServe);
  }
}

}  // namespace
}  // namespace slotkv::frontend
