#include "frontend/batch/deadline_estimator.h"
#include "tests/unit/frontend/fixture.h"

namespace slotkv::frontend {
namespace {

using namespace std::chrono_literals;
using protocol::FrameType;
using protocol::KeyStatus;

constexpr Duration kTimeout = 20ms;

protocol::RequestTiming MakeTiming(Instant send_time) {
  return {static_cast<uint64_t>((send_time + 1h).time_since_epoch().count()), kTimeout.count()};
}

class DeadlineTest : public FrontendTest {
 protected:
  void SendWithTimeout(TestClient& client, const std::string& frame) {
    client.Send(AddTiming(frame, MakeTiming(world_.GetTime())));
  }
};

TEST_F(DeadlineTest, RequestsThatExpiredInTheSocketHaveNoEffect) {
  TestClient& client = Connect();
  SendWithTimeout(client, EncodeGets(1, {"k"}));
  ASSERT_EQ(client.ReadResults(1, 1).at(0).status, KeyStatus::kNotFound);

  server_process_->Pause();
  SendWithTimeout(client, EncodeWrites(2, {{protocol::MutationType::kPut, "k", "v"}}));
  SendWithTimeout(client, EncodeGets(3, {"k"}));
  world_.RunFor(2 * kTimeout);
  SendWithTimeout(client, EncodeGets(4, {"k"}));
  server_process_->Resume();

  for (const uint32_t tag : {2, 3}) {
    const Frame frame = client.ReadFrame();
    EXPECT_EQ(std::pair(frame.header.type, frame.header.tag), std::pair(FrameType::kError, tag));
    EXPECT_EQ(frame.body.at(0), static_cast<char>(protocol::ErrorCode::kOverloaded));
  }
  EXPECT_EQ(client.ReadResults(4, 1).at(0).status, KeyStatus::kNotFound);
  EXPECT_EQ(GetStatistic("expired_batches"), 2);
  EXPECT_FALSE(GetNode().entries.contains("k"));
}

TEST_F(DeadlineTest, HeldReadEndsSoonAfterItsDeadline) {
  GetNode().SetRoute("held", RouteKind::kHold);
  TestClient& client = Connect();
  const Instant start_time = world_.GetTime();
  SendWithTimeout(client, EncodeGets(1, {"held"}));
  EXPECT_EQ(client.ReadResults(1, 1).at(0).status, KeyStatus::kUnavailable);
  EXPECT_GE(world_.GetTime() - start_time, kTimeout);
  EXPECT_LT(world_.GetTime() - start_time, replication::kHoldTimeout / 10);
}

TEST_F(DeadlineTest, RestOfAGetFrameIsRefusedAfterItsDeadline) {
  constexpr size_t kKeyCount = 1000;
  GetNode().entries["k"] = {.value = std::string(64 * kKiB, 'v'), .is_on_flash = true};
  GetNode().flash_delay = 5ms;
  TestClient& client = Connect();
  SendWithTimeout(client, EncodeGets(1, std::vector<std::string>(kKeyCount, "k")));
  world_.RunFor(kTimeout + 1ms);
  const size_t flash_read_count = GetNode().flash_read_count;
  const KeyResults results = client.ReadResults(1, kKeyCount);
  EXPECT_EQ(results.at(0).status, KeyStatus::kOk);
  EXPECT_EQ(results.at(kKeyCount - 1).status, KeyStatus::kUnavailable);
  EXPECT_EQ(GetNode().flash_read_count, flash_read_count);
}

TEST(DeadlineEstimatorTest, SlowClientClockShortensNoTimeout) {
  DeadlineEstimator estimator;
  for (Duration time = 0s; time < 100s; time += 10ms) {
    ASSERT_EQ(estimator.EstimateDeadline(MakeTiming(Instant(time * 91 / 100)), Instant(time)),
              Instant(time + kTimeout));
  }
}

TEST(DeadlineEstimatorTest, ClientWhoseClockHasStoppedIsSoonServedAgain) {
  DeadlineEstimator estimator;
  estimator.EstimateDeadline(MakeTiming(Instant()), Instant());
  for (Duration time = 0s; time < 1s; time += 10ms) {
    const Instant arrival_time(60s + time);
    EXPECT_EQ(estimator.EstimateDeadline(MakeTiming(Instant(time)), arrival_time) > arrival_time,
              time >= DeadlineEstimator::kMaxDiscardDuration);
  }
}

TEST(DeadlineEstimatorTest, ZeroOrHugeTimeoutIsUnlimited) {
  DeadlineEstimator estimator;
  for (const uint64_t timeout_ns : {uint64_t{0}, UINT64_MAX}) {
    EXPECT_EQ(estimator.EstimateDeadline({UINT64_MAX, timeout_ns}, Instant(1s)), Instant::max());
  }
}

}  // namespace
}  // namespace slotkv::frontend
