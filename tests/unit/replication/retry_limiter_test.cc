#include "tests/unit/replication/scenario_fixture.h"

namespace slotkv::replication {
namespace {

class RetryLimiterTest : public ScenarioFixture {
 protected:
  // Returns how many messages of `type` are sent in seven ticks.
  int CountMessages(MessageType type) {
    TakeMessageCounts();
    RunFor(7 * kRetryTickInterval);
    return TakeMessageCounts()[type];
  }

  void ExpectFewerRetriesDuringABacklog(MessageType type) {
    RunFor(seconds(1));
    const int unlimited_count = CountMessages(type);
    ASSERT_GE(unlimited_count, 6);
    SetBacklogBytes(ReplicatorOptions{}.link_window_bytes + 1);
    RunFor(seconds(1));
    const int limited_count = CountMessages(type);
    EXPECT_GE(limited_count, 1);
    EXPECT_LE(limited_count, unlimited_count / 3);
    SetBacklogBytes(0);
    RunFor(seconds(6));
    EXPECT_GE(CountMessages(type), 6);
  }
};

TEST_F(RetryLimiterTest, LimitsProbes) {
  SetDeliveryCount(
      [](const MessageHeader& header) { return header.type == MessageType::kAppendReply ? 0 : 1; });
  Submit(0, "k", "v2");
  ExpectFewerRetriesDuringABacklog(MessageType::kAppend);
}

TEST_F(RetryLimiterTest, LimitsRequestsForACommitNotice) {
  SetDeliveryCount([](const MessageHeader& header) {
    return header.type == MessageType::kCommitNotice ? 0 : 1;
  });
  Submit(0, "k", "v2");
  ExpectFewerRetriesDuringABacklog(MessageType::kAppendReply);
}

TEST_F(RetryLimiterTest, LimitsSeals) {
  SetDeliveryCount(
      [](const MessageHeader& header) { return header.type == MessageType::kSeal ? 0 : 1; });
  Propose({1, 2});
  ExpectFewerRetriesDuringABacklog(MessageType::kSeal);
}

}  // namespace
}  // namespace slotkv::replication
