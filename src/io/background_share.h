#pragma once

#include <algorithm>

#include "base/types.h"

namespace slotkv::io {

// Decides when the urgent streams of a saturated loop wait for its background work
// (journal/overload.md).
//
// Urgent work adds credit, and background work uses it up. An idle loop has none, so reads keep
// their priority below saturation. Above kThreshold, background work has priority until it has had
// its share of the time or has nothing left to do.
class BackgroundShare {
 public:
  // Background time per unit of urgent time, when both have a backlog.
  static constexpr int kWeight = 2;
  static constexpr Duration kThreshold = std::chrono::milliseconds(100);
  static constexpr Duration kMaxDeferral = std::chrono::milliseconds(4);

  void RecordUrgentWork(Duration duration) {
    credit_ = std::min(credit_ + kWeight * duration, kThreshold + kMaxDeferral);
  }

  void RecordBackgroundWork(Duration duration) {
    credit_ = std::max(credit_ - duration, Duration::zero());
    has_background_work_ = true;
  }

  void RecordIdleRound() { credit_ = Duration::zero(); }

  // Returns whether urgent streams must wait during the next round.
  bool FinishRound() {
    if (!has_background_work_) credit_ = std::min(credit_, kThreshold);
    has_background_work_ = false;
    return credit_ > kThreshold;
  }

 private:
  Duration credit_{};
  bool has_background_work_ = false;  // In this round.
};

}  // namespace slotkv::io
