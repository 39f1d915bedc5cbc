#include "control/membership/controller_watch.h"

namespace slotkv::control {

void ControllerWatch::SetController(Member controller, Instant now) {
  if (std::exchange(controller_, controller) == controller) return;
  start_time_ = now;
  answered_time_ = Instant::min();
}

Duration ControllerWatch::GetSilence() const {
  Instant start_time = std::max({answered_time_, start_time_, liveness_.GetObservationStartTime()});
  if (liveness_.GetMap().IsCurrent(controller_)) {
    const auto entry = liveness_.GetPeers().find(controller_.node);
    if (entry == liveness_.GetPeers().end()) return Duration::zero();
    start_time =
        std::max(start_time, entry->second.add_time) - liveness_.GetTimeoutReduction(entry->second);
  }
  return liveness_.GetDetectionTime() - start_time;
}

NodeId ControllerWatch::FindRelay() const {
  if (GetSilence() < kFreshAnswerAge) return kNoNode;
  for (const auto& [node, peer] : liveness_.GetPeers()) {
    if (peer.hears_controller && liveness_.HasJustAnswered(peer)) return node;
  }
  return kNoNode;
}

}  // namespace slotkv::control
