#include "frontend/connection/connection_placer.h"

#include <algorithm>
#include <tuple>
#include <utility>

namespace slotkv::frontend {
namespace {

constexpr Duration kMinUpdateInterval = std::chrono::milliseconds(50);
// A smaller difference in utilization is mostly noise.
constexpr double kUtilizationTolerance = 0.1;

}  // namespace

void ConnectionPlacer::UpdateLoads(std::span<const CoreSample> samples, Instant now) {
  if (now - update_time_ < kMinUpdateInterval) return;
  const std::chrono::duration<double> interval = now - std::exchange(update_time_, now);
  double total_utilization = 0;
  size_t connection_count = 0;
  for (size_t index = 0; index < cores_.size(); ++index) {
    CoreState& core = cores_[index];
    const Duration busy_duration = samples[index].busy_duration;
    core.utilization =
        (busy_duration - std::exchange(core.busy_duration, busy_duration)) / interval;
    total_utilization += core.utilization;
    connection_count += samples[index].connection_count;
  }
  connection_utilization_ = total_utilization / static_cast<double>(connection_count + 1);
}

size_t ConnectionPlacer::SelectCore(std::span<const CoreSample> samples, Instant now) {
  UpdateLoads(samples, now);
  const double max_utilization =
      std::ranges::min(cores_, {}, &CoreState::utilization).utilization + kUtilizationTolerance;
  const auto get_rank = [&](size_t index) {
    const double utilization = cores_[index].utilization;
    return std::tuple(utilization > max_utilization, samples[index].connection_count);
  };
  size_t selected_index = 0;
  for (size_t index = 1; index < cores_.size(); ++index) {
    if (get_rank(index) < get_rank(selected_index)) selected_index = index;
  }
  // Otherwise a burst of connections would all go to one core.
  cores_[selected_index].utilization += connection_utilization_;
  return selected_index;
}

}  // namespace slotkv::frontend
