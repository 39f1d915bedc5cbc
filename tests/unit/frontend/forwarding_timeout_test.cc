// The commands that arrived with one that has timed out.
#include "tests/unit/frontend/fixture.h"

namespace slotkv::frontend {
namespace {

using namespace std::chrono_literals;
using testing::StartsWith;

class ForwardingTimeoutTest : public FrontendTest {};

TEST_F(ForwardingTimeoutTest, CommandForAnotherLeaderIsRetried) {
  options_.resp_topology = server::RespTopology::kSingle;
  FakeNode& leader = GetPeerNode();
  GetNode().SetRoute("c", RouteKind::kHold);
  GetNode().SetRoute("a", RouteKind::kRedirect);
  leader.SetRoute("a", RouteKind::kHold);
  TestClient& client = Connect();
  client.Send("GET c\r\nMGET d e\r\nSET a 1\r\n");
  EXPECT_THAT(client.ReadReply(), StartsWith("-UNAVAILABLE"));
  EXPECT_THAT(client.ReadReply(), StartsWith("*2"));
  world_.RunFor(100ms);
  leader.SetRoute("a", RouteKind::kServe);
  EXPECT_EQ(client.ReadReply(), "+OK\r\n");
}

}  // namespace
}  // namespace slotkv::frontend
