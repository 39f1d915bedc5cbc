// The client uses only the nodes of the cluster that it first reached.
#include <gmock/gmock.h>

#include <array>

#include "tests/unit/client/fake_environment.h"

namespace slotkv::client {
namespace {

using protocol::FrameType;
using std::chrono::milliseconds;
using std::chrono::seconds;
using testing::HasSubstr;

std::string EncodeHello(std::string_view cluster_id, MapVersion version = 1) {
  return EncodeHelloReply(1, cluster_id, version);
}

// Node "n1" leads every slot. Each address answers with its element of `hello_replies_`.
class ClusterIdTest : public testing::Test {
 protected:
  void StartCore(const CoreOptions& options) { core_.emplace(options, environment_); }
  Core& GetCore() { return core_.value(); }

  void RunNodes(Duration duration) {
    for (Duration elapsed{}; elapsed < duration; elapsed += milliseconds(1)) {
      environment_.AdvanceTime(GetCore(), milliseconds(1));
      for (const auto& [address, hello_reply] : hello_replies_) {
        while (const std::optional<RequestFrame> frame = environment_.TakeFrame(address)) {
          std::string reply = hello_reply;
          if (frame->header.type == FrameType::kGetRoutes) {
            reply = EncodeRoutes(1, {"n0", "n1"}, {1});
          } else if (frame->header.type == FrameType::kWrite) {
            ++write_count_;
            reply = EncodeResult(frame->header.tag, 0, protocol::KeyStatus::kOk);
          }
          environment_.Deliver(address, reply);
        }
      }
    }
  }

  Status PutKey() {
    std::array items = {WriteItem{"key", "value"}};
    CompletionCounter completions;
    EXPECT_TRUE(GetCore().Submit({.writes = items, .timeout = seconds(1)}, completions));
    RunNodes(seconds(2));
    EXPECT_EQ(completions.count, 1);
    return items[0].status;
  }

  std::map<std::string, std::string> hello_replies_ = {{"n0", EncodeHello("own")}};
  int write_count_ = 0;
  FakeEnvironment environment_;
  std::optional<Core> core_;
};

TEST_F(ClusterIdTest, SendsNoItemToANodeThatMayBeOfAnotherCluster) {
  StartCore({.seeds = {"n0"}});
  for (const std::string& reply : {EncodeHello("other"), EncodeHello(""), EncodeHello("", 0)}) {
    hello_replies_["n1"] = reply;
    EXPECT_EQ(PutKey(), Status::kTimeout);
    EXPECT_EQ(write_count_, 0);
  }
  hello_replies_["n1"] = EncodeHello("own");
  EXPECT_EQ(PutKey(), Status::kOk);
}

TEST_F(ClusterIdTest, NamesTheCauseOnceTheClusterIsReplaced) {
  StartCore({.seeds = {"n0"}});
  RunNodes(milliseconds(10));
  hello_replies_ = {{"n0", EncodeHello("other")}, {"n1", EncodeHello("other")}};
  environment_.Close("n0");
  EXPECT_EQ(PutKey(), Status::kWrongCluster);
  EXPECT_EQ(write_count_, 0);
}

TEST_F(ClusterIdTest, RefusesSeedsThatDisagreeAlsoIfOneAnswersLater) {
  StartCore({.seeds = {"n0", "n1"}});
  RunNodes(milliseconds(100));
  hello_replies_["n1"] = EncodeHello("other");
  RunNodes(seconds(1));
  EXPECT_FALSE(GetCore().HasRoutingTable());
  EXPECT_TRUE(GetCore().HasConflictingSeeds());
  EXPECT_THAT(GetCore().DescribeSeedProblems(),
              HasSubstr(R"(n1: the node belongs to cluster "other", not to cluster "own")"));
}

TEST_F(ClusterIdTest, SilentSeedOnlyDelaysTheStart) {
  StartCore({.seeds = {"n0", "n1"}});
  RunNodes(milliseconds(250));
  EXPECT_TRUE(GetCore().HasRoutingTable());
}

TEST_F(ClusterIdTest, SeedThatKnowsNoOtherSeedAwaitsThem) {
  hello_replies_ = {{"reused", EncodeHello("other")}};
  StartCore({.seeds = {"reused", "slow0", "slow1"}});
  RunNodes(seconds(1));
  hello_replies_["slow0"] = EncodeHello("own");
  RunNodes(seconds(5));
  EXPECT_FALSE(GetCore().HasRoutingTable());
  EXPECT_TRUE(GetCore().HasConflictingSeeds());
}

TEST_F(ClusterIdTest, UnlistedSilentSeedDelaysAMajorityOnlyBriefly) {
  hello_replies_["n1"] = EncodeHello("own");
  StartCore({.seeds = {"n0", "n1", "removed"}});
  RunNodes(milliseconds(250));
  EXPECT_TRUE(GetCore().HasRoutingTable());
}

TEST_F(ClusterIdTest, UnlistedSilentSeedOnlyDelaysTheStart) {
  StartCore({.seeds = {"n0", "removed"}});
  RunNodes(NodeLink::kSilenceTimeout + milliseconds(50));
  EXPECT_TRUE(GetCore().HasRoutingTable());
}

TEST_F(ClusterIdTest, GivenClusterIdOverridesAnOutdatedSeed) {
  hello_replies_ = {{"n0", EncodeHello("other")}, {"n1", EncodeHello("own")}};
  StartCore({.seeds = {"n0", "n1"}, .cluster_id = "own"});
  EXPECT_EQ(PutKey(), Status::kOk);
}

TEST_F(ClusterIdTest, OutdatedSeedThatAnswersAloneIsNotBelievedWithAPinnedPassword) {
  const protocol::FrameHeader header{.type = FrameType::kError, .body_size = 1};
  std::string refusal(AsBytes(header));
  AppendFixed(refusal, protocol::ErrorCode::kWrongCluster);
  hello_replies_ = {{"outdated", refusal}};
  StartCore({.seeds = {"outdated", "n0"}});
  EXPECT_NE(PutKey(), Status::kOk);
  EXPECT_EQ(write_count_, 0);

  hello_replies_["n0"] = hello_replies_["n1"] = EncodeHello("own");
  RunNodes(seconds(10));
  EXPECT_EQ(PutKey(), Status::kOk);
}

}  // namespace
}  // namespace slotkv::client
