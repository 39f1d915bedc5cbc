// Judges the link to one peer from the heartbeats of the last 32 rounds. No I/O.
#pragma once

#include <bit>

#include "control/messages.h"

namespace slotkv::control {

// Lost packets make answers late, whereas a connection that keeps breaking loses whole heartbeats.
class LinkQuality {
 public:
  // Call it once in every heartbeat interval.
  void RecordRound(bool has_fresh_answer) {
    late_rounds_ = late_rounds_ << 1 | (has_fresh_answer ? 0 : 1);
    loss_rounds_ <<= 1;
  }

  void RecordPeriodicHeartbeat(const Heartbeat& heartbeat) {
    if (heartbeat.round_index <= peer_round_index_) return;
    if (peer_round_index_ != 0 && heartbeat.round_index > peer_round_index_ + 1) loss_rounds_ |= 1;
    peer_round_index_ = heartbeat.round_index;
    peer_loss_count_ = heartbeat.loss_count;
  }

  uint8_t GetLossCount() const { return std::popcount(loss_rounds_); }

  bool IsLossy() const {
    const uint32_t gap_count = std::popcount(late_rounds_ & ~(late_rounds_ >> 1));
    return std::max<uint32_t>({gap_count, GetLossCount(), peer_loss_count_}) >= kMinLossyCount;
  }

 private:
  static constexpr uint32_t kMinLossyCount = 3;

  uint32_t late_rounds_ = 0;  // Bit i is set if the peer's answer was not fresh i rounds ago.
  uint32_t loss_rounds_ = 0;  // Bit i is set if a heartbeat was found missing i rounds ago.
  uint32_t peer_round_index_ = 0;
  uint32_t peer_loss_count_ = 0;
};

}  // namespace slotkv::control
