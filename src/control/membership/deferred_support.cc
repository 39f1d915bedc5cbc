#include "control/membership/deferred_support.h"

#include "base/instrumentation.h"

namespace slotkv::control {

void DeferredSupport::DiscardSupersededSupport(const protocol::SlotMap& previous_map,
                                               const protocol::SlotMap& map) {
  for (const auto& [node, info] : previous_map.nodes) {
    if (map.IsCurrent({node, info.incarnation})) continue;
    leases_.ClearSupportReceived(node);
    echo_times_.erase(node);
  }
}

void DeferredSupport::OnMapApplied(MapVersion version) {
  applied_version_ = std::max(applied_version_, version);
  for (auto& [node, echo_times] : echo_times_) ReleaseSupport(node, echo_times);
}

void DeferredSupport::RecordAnswer(NodeId node, MapVersion map_version, Instant echo_time,
                                   replication::LeaseLength length) {
  EchoTimes& echo_times = echo_times_[node];
  echo_times[{map_version, length}] = echo_time;
  ReleaseSupport(node, echo_times);
}

void DeferredSupport::ReleaseSupport(NodeId node, EchoTimes& echo_times) {
  while (!echo_times.empty()) {
    const auto [map_version, length] = echo_times.begin()->first;
    if (map_version > applied_version_ && !SLOTKV_PLANTED_BUG("support_before_map_applied")) return;
    leases_.RecordSupportReceived(node, echo_times.begin()->second, length);
    echo_times.erase(echo_times.begin());
  }
}

}  // namespace slotkv::control
