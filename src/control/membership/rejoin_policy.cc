#include "control/membership/rejoin_policy.h"

#include <array>
#include <utility>

namespace slotkv::control {
namespace {

using namespace std::chrono_literals;

// After one, two and more gaps within kFlapPeriod.
constexpr std::array<Duration, 6> kRejoinDelays = {200ms, 400ms, 800ms, 1600ms, 3200ms, 6400ms};
constexpr Duration kFlapPeriod = 30s;

}  // namespace

void RejoinPolicy::RecordRound(bool hears_all_peers, Instant now) {
  if (std::exchange(hears_all_peers_, hears_all_peers) || !hears_all_peers) return;
  gap_end_times_.push_back(now);
  while (gap_end_times_.size() > kRejoinDelays.size() ||
         gap_end_times_.front() < now - kFlapPeriod) {
    gap_end_times_.pop_front();
  }
}

bool RejoinPolicy::MayRejoin(Instant now, bool is_needed) const {
  return hears_all_peers_ &&
         now >= gap_end_times_.back() + kRejoinDelays.at(is_needed ? 0 : gap_end_times_.size() - 1);
}

}  // namespace slotkv::control
