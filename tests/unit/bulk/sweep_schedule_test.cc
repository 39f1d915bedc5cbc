#include "bulk/dump/sweep_schedule.h"

#include <gtest/gtest.h>

namespace slotkv::bulk {
namespace {

using namespace std::chrono_literals;

TEST(SweepScheduleTest, PauseFollowsTheSweepUpToALimit) {
  SweepSchedule schedule;
  EXPECT_EQ(schedule.FinishSweep(1ms), 500ms);
  EXPECT_EQ(schedule.FinishSweep(700ms), 700ms);
  EXPECT_EQ(schedule.FinishSweep(5s), 1s);
}

TEST(SweepScheduleTest, OneFaultShortensThePauseOnceAndTemporarily) {
  SweepSchedule schedule;
  for (int count = 0; count < 10; ++count) schedule.RecordExpiry();
  for (int count = 0; count < 16; ++count) EXPECT_EQ(schedule.FinishSweep(5s), 250ms);
  EXPECT_EQ(schedule.FinishSweep(5s), 1s);
}

TEST(SweepScheduleTest, ShortLogsExpireStreamsEverMoreRarely) {
  SweepSchedule schedule;
  int expiry_count = 0;
  for (int count = 0; count < 1'000'000; ++count) {
    if (schedule.FinishSweep({}) <= 20ms) continue;
    schedule.RecordExpiry();
    ++expiry_count;
  }
  EXPECT_LT(expiry_count, 20);
}

}  // namespace
}  // namespace slotkv::bulk
