#include "io/background_share.h"

#include <gtest/gtest.h>

namespace slotkv::io {
namespace {

using namespace std::chrono_literals;

constexpr Duration kPhaseDuration = 100us;

// Returns a share that has just begun to defer urgent streams.
BackgroundShare CreateDeferringShare() {
  BackgroundShare share;
  do {
    share.RecordUrgentWork(kPhaseDuration);
    share.RecordBackgroundWork(1us);
  } while (!share.FinishRound());
  return share;
}

TEST(BackgroundShareTest, NeverDefersInALoopWithIdleRounds) {
  BackgroundShare share;
  for (int round = 0; round < 100; ++round) {
    share.RecordUrgentWork(BackgroundShare::kThreshold / BackgroundShare::kWeight);
    share.RecordBackgroundWork(1us);
    EXPECT_FALSE(share.FinishRound());
    share.RecordIdleRound();
  }
}

TEST(BackgroundShareTest, DividesASaturatedLoopByWeight) {
  BackgroundShare share = CreateDeferringShare();
  constexpr int kRoundCount = 9000;
  int urgent_round_count = 0;
  bool is_deferred = true;
  for (int round = 0; round < kRoundCount; ++round) {
    if (!is_deferred) {
      share.RecordUrgentWork(kPhaseDuration);
      ++urgent_round_count;
    }
    share.RecordBackgroundWork(kPhaseDuration);
    is_deferred = share.FinishRound();
  }
  EXPECT_NEAR(urgent_round_count, double{kRoundCount} / BackgroundShare::kWeight, 2);
}

TEST(BackgroundShareTest, StopsDeferringWithoutBackgroundWork) {
  BackgroundShare share = CreateDeferringShare();
  share.RecordUrgentWork(1s);
  EXPECT_FALSE(share.FinishRound());
}

TEST(BackgroundShareTest, BoundsTheDeferralAfterALongUrgentTask) {
  BackgroundShare share = CreateDeferringShare();
  share.RecordUrgentWork(1s);
  share.RecordBackgroundWork(BackgroundShare::kMaxDeferral - 1us);
  EXPECT_TRUE(share.FinishRound());
  share.RecordBackgroundWork(1us);
  EXPECT_FALSE(share.FinishRound());
}

}  // namespace
}  // namespace slotkv::io
