#include "replication/clock/unix_time_estimator.h"

#include <absl/container/inlined_vector.h>

#include <algorithm>

#include "protocol/limits.h"

namespace slotkv::replication {
namespace {

using namespace std::chrono_literals;

constexpr Duration kSampleLifetime = 2s;

}  // namespace

void UnixTimeEstimator::RecordSample(NodeId node, const ClockSample& sample,
                                     uint64_t peer_unix_time_ms, uint64_t own_unix_time_ms) {
  const Instant now = sample.reply_time;
  if (sample.request_time < now - kTolerance || sample.request_time > now) return;
  const Duration max_delay =
      now - sample.request_time + clocks_.GetPauses().GetMaxPauseAfter(sample.request_time);
  if (max_delay > kTolerance) return;
  const auto get_offset_ms = [elapsed_ms = GetElapsedMs(now)](uint64_t unix_time_ms) {
    return static_cast<int64_t>(std::min(unix_time_ms, protocol::kMaxExpiryMs)) - elapsed_ms;
  };
  peers_[node] = {get_offset_ms(peer_unix_time_ms), now};
  absl::erase_if(peers_,
                 [&](const auto& peer) { return now - peer.second.sample_time > kSampleLifetime; });

  const int64_t own_offset_ms = get_offset_ms(own_unix_time_ms);
  absl::InlinedVector<int64_t, 64> offsets_ms{own_offset_ms};
  for (const auto& [peer_node, peer] : peers_) offsets_ms.push_back(peer.offset_ms);
  // Silent peers count, so that the first ones to answer decide nothing.
  const size_t clock_count = std::max(offsets_ms.size(), clocks_.GetLivePeerCount() + 1);
  const size_t agreeing_count = std::ranges::count_if(offsets_ms, [&](int64_t offset_ms) {
    return std::abs(offset_ms - own_offset_ms) <= kTolerance.count();
  });
  if (2 * agreeing_count > clock_count) return offset_ms_.store(own_offset_ms);

  const size_t quorum_size = (2 * clock_count + 2) / 3;
  if (offsets_ms.size() < quorum_size) return;
  std::ranges::sort(offsets_ms);
  offset_ms_.store(std::clamp(offset_ms_.load(), offsets_ms[offsets_ms.size() - quorum_size],
                              offsets_ms[quorum_size - 1]));
}

uint64_t UnixTimeEstimator::GetUnixTimeMs(uint64_t own_unix_time_ms, Instant now) const {
  const int64_t offset_ms = offset_ms_.load();
  if (offset_ms == kNoOffset) return own_unix_time_ms;
  const uint64_t estimate_ms = std::max<int64_t>(GetElapsedMs(now) + offset_ms, 0);
  const std::chrono::milliseconds error(own_unix_time_ms - estimate_ms);
  return std::chrono::abs(error) <= kTolerance ? own_unix_time_ms : estimate_ms;
}

int64_t UnixTimeEstimator::GetElapsedMs(Instant now) const {
  return (now.time_since_epoch() + clocks_.GetPauses().GetMaxPauseAfter(Instant::min()) -
          clocks_.GetMaxJumpAfter(Instant::min())) /
         1ms;
}

}  // namespace slotkv::replication
