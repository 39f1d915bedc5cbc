#include "io/peer/link_delay.h"

#include <algorithm>
#include <numeric>
#include <utility>

namespace slotkv::io {

void LinkDelay::RecordRequest(Instant now, Duration max_hold) {
  min_request_time_ = std::min(min_request_time_, now);
  last_request_time_ = now;
  last_due_time_ = now + max_hold;
  first_due_time_ = std::min(first_due_time_.value_or(Instant::max()), last_due_time_);
}

void LinkDelay::RecordReply(Instant request_time, Instant now, Duration hold) {
  if (!first_due_time_ || request_time < min_request_time_ || request_time > now) return;
  min_request_time_ = request_time + Duration(1);
  const Duration round_trip = std::max(now - request_time - hold, Duration::zero());
  min_round_trip_ = std::min(min_round_trip_, round_trip);
  longest_wait_ = std::max({longest_wait_, round_trip, now - *first_due_time_});
  first_due_time_ =
      request_time >= last_request_time_ ? std::nullopt : std::optional(last_due_time_);
}

void LinkDelay::FinishInterval(Instant now) {
  const Duration wait =
      std::max(std::exchange(longest_wait_, {}), now - first_due_time_.value_or(now));
  delays_[next_index_] = wait - std::min(wait, min_round_trip_);
  next_index_ = (next_index_ + 1) % delays_.size();
}

Duration LinkDelay::GetMeanDelay() const {
  return std::reduce(delays_.begin(), delays_.end()) / std::ssize(delays_);
}

Duration ComputeOwnDelay(std::vector<Duration> link_delays) {
  if (link_delays.size() < 2) return {};
  const auto median = link_delays.begin() + (std::ssize(link_delays) - 1) / 2;
  std::ranges::nth_element(link_delays, median);
  return *median;
}

}  // namespace slotkv::io
