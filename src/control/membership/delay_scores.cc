#include "control/membership/delay_scores.h"

#include <cmath>

namespace slotkv::control {
namespace {

using protocol::kDelayInterval;
using protocol::kMinReportedDelays;
using protocol::Resource;
using Seconds = std::chrono::duration<double>;

// A delay adds to the score from this multiple of the baseline on, and fully from the second.
constexpr int kMinRatio = 3;
constexpr int kSevereRatio = 7;
// The score falls at this rate. A severe fault raises it as fast as time passes, in spite of that.
constexpr double kDecayRate = 0.25;
// Bounds the time for which a node counts as slow after its fault has ended.
constexpr Duration kMaxScore = std::chrono::milliseconds(1200);
// A node that does not run sends no report, so its next one covers the time since the last. This
// limit keeps a single stall from being a fault.
constexpr Duration kMaxReportWeight = kDelayInterval * 5 / 2;
constexpr double kMeanWeight = 0.25;  // Of the latest interval in a mean delay.
// Without a high load, a score rises at most at the rate of its delay divided by the first of
// these, and at most at the second.
constexpr Seconds kLowLoadReferenceDelay{1};
constexpr double kMaxLowLoadRate = 0.4;

Duration ScaleDuration(Duration duration, double factor) {
  return std::chrono::duration_cast<Duration>(duration * factor);
}

}  // namespace

void DelayScores::RecordDelays(const protocol::SlotMap& map, Member origin,
                               const protocol::ResourceDelays& delays, bool has_high_load,
                               Instant now) {
  const auto previous = records_.find(origin.node);
  const Duration age = previous == records_.end() ? Duration{} : now - previous->second.update_time;
  const Duration weight =
      std::clamp(std::min(age, delays[protocol::kCpu]), kDelayInterval, kMaxReportWeight);
  Record record = GetRecord(origin, now);
  Duration delay{};
  for (const Resource resource : protocol::kResources) {
    const Duration included_delay = std::exchange(delay, std::max(delay, delays[resource]));
    record.last_delays[resource] = delay;
    record.mean_delays[resource] +=
        ScaleDuration(delay - record.mean_delays[resource], kMeanWeight);
    if (delays[resource] <= kMinRatio * kMinReportedDelays[resource]) continue;
    const double ratio = Seconds(delays[resource]) /
                         std::max(included_delay, ComputeBaseline(map, origin.node, resource, now));
    const double severity = std::clamp((ratio - kMinRatio) / (kSevereRatio - kMinRatio), 0.0, 1.0);
    const double max_rate =
        has_high_load ? 1 : std::min(delays[resource] / kLowLoadReferenceDelay, kMaxLowLoadRate);
    const double rate = std::min(severity * (1 + kDecayRate), max_rate + kDecayRate);
    Duration& score = record.scores[resource];
    score = std::min(score + ScaleDuration(weight, rate), kMaxScore);
  }
  records_[origin.node] = record;
}

std::optional<Resource> DelayScores::FindSlowResource(Member member, Duration min_duration,
                                                      Instant now) const {
  const auto scores = GetRecord(member, now).scores;
  if (std::ranges::max(scores) < min_duration) return std::nullopt;
  // The queue behind a slow resource can raise the score of a later one faster than its own.
  return *std::ranges::find_if(protocol::kResources, [&](Resource resource) {
    return scores[resource] >= min_duration / 2;
  });
}

Duration DelayScores::GetMeanDelay(Member member, Resource resource, Instant now) const {
  return GetRecord(member, now).mean_delays[resource];
}

DelayScores::Record DelayScores::GetRecord(Member member, Instant now) const {
  const auto entry = records_.find(member.node);
  if (entry == records_.end() || entry->second.incarnation != member.incarnation) {
    return {member.incarnation, now};
  }
  Record record = entry->second;
  const Duration age = now - std::exchange(record.update_time, now);
  // A report may be late by half of an interval.
  const int64_t missing_count = std::max<int64_t>((age - kDelayInterval / 2) / kDelayInterval, 0);
  if (missing_count > 0) record.last_delays = {};
  const double mean_factor = std::pow(1 - kMeanWeight, missing_count);
  for (Duration& mean : record.mean_delays) mean = ScaleDuration(mean, mean_factor);
  for (Duration& score : record.scores) score -= std::min(score, ScaleDuration(age, kDecayRate));
  return record;
}

Duration DelayScores::ComputeBaseline(const protocol::SlotMap& map, NodeId excluded_node,
                                      Resource resource, Instant now) const {
  std::vector<Duration> delays;
  for (const auto& [node, info] : map.nodes) {
    if (node == excluded_node || info.state != protocol::NodeState::kUp) continue;
    const Record record = GetRecord({node, info.incarnation}, now);
    delays.push_back(std::max(record.last_delays[resource], record.mean_delays[resource]));
  }
  if (delays.empty()) return Duration::max();
  const auto median = delays.begin() + std::ssize(delays) / 2;
  std::ranges::nth_element(delays, median);
  return std::max(*median, kMinReportedDelays[resource]);
}

}  // namespace slotkv::control
