#pragma once

#include <algorithm>
#include <cstdint>

#include "base/types.h"

namespace slotkv::io {

// Finds how many reads one core may have in a device for their mean latency to meet a target
// (journal/decisions/storage/io-scheduler.md). Cores that share a device observe the same latency,
// so they converge on equal depths without communicating, as delay-based congestion control does in
// a network.
class DepthController {
 public:
  static constexpr uint32_t kMinDepth = 4;
  static constexpr uint32_t kInitialDepth = 128;
  static constexpr uint32_t kMaxDepth = 512;

  explicit DepthController(uint32_t initial_depth = kInitialDepth) : depth_(initial_depth) {}

  uint32_t GetDepth() const { return static_cast<uint32_t>(depth_); }

  // `is_limited` tells whether other reads were waiting for this one to complete. Without such
  // reads, the latency says nothing about the depth.
  void RecordRead(Duration latency, Duration target_latency, bool is_limited) {
    total_latency_ += latency;
    total_target_latency_ += target_latency;
    is_limited_ |= is_limited;
    if (++read_count_ < GetDepth()) return;
    if (is_limited_) {
      const double ratio = std::chrono::duration<double>(total_target_latency_) /
                           std::max(total_latency_, Duration(1));
      // The constant term is what makes the depths of the cores converge.
      const double target_depth = depth_ * std::min(ratio, 2.0) + 1;
      depth_ = std::clamp<double>((depth_ + target_depth) / 2, kMinDepth, kMaxDepth);
    }
    total_latency_ = total_target_latency_ = {};
    read_count_ = 0;
    is_limited_ = false;
  }

 private:
  double depth_;
  // Since the last adjustment.
  Duration total_latency_{};
  Duration total_target_latency_{};
  uint32_t read_count_ = 0;
  bool is_limited_ = false;
};

}  // namespace slotkv::io
