// Whether this node hears a working controller, directly or through a peer. It sends no message.
#pragma once

#include "control/membership/peer_liveness.h"

namespace slotkv::control {

class ControllerWatch {
 public:
  ControllerWatch(const PeerLiveness& liveness, Instant now)
      : liveness_(liveness), start_time_(now) {}

  void SetController(Member controller, Instant now);
  // `sender` has answered the heartbeat of `echo_time`, and says that it works as the controller.
  void RecordControllingAnswer(Member sender, Instant echo_time) {
    if (sender == controller_) answered_time_ = echo_time;
  }

  Member GetController() const { return controller_; }
  bool HearsController() const {
    return answered_time_ > liveness_.GetDetectionTime() - kFreshAnswerAge &&
           !liveness_.IsUnreachable(controller_.node);
  }
  // Returns for how long the controller has not been heard working, plus any reduction of its
  // timeout. Zero unless it is a peer.
  Duration GetSilence() const;
  // Returns a peer that hears the controller if this node does not, and kNoNode otherwise.
  NodeId FindRelay() const;

 private:
  const PeerLiveness& liveness_;
  Member controller_;
  Instant start_time_;  // When `controller_` was set.
  Instant answered_time_ = Instant::min();
};

}  // namespace slotkv::control
