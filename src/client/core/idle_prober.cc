#include "client/core/idle_prober.h"

#include "base/instrumentation.h"
#include "client/core/clock_verifier.h"

namespace slotkv::client {

void IdleProber::RecordGet(Instant now) {
  end_time_ = now + kDuration;
  // While such batches are frequent, their nodes are witnesses enough.
  const bool reaches_quorum = context_.links_to_send.size() >= ClockVerifier::kQuorumSize;
  if (reaches_quorum || timer_time_ == Instant::max()) timer_time_ = now + kInterval;
}

void IdleProber::QueueProbes(Instant now) {
  probed_nodes_.clear();
  timer_time_ = Instant::max();
  if (now >= end_time_) return;
  probe_time_ = now;
  call_.deadline = now + kDuration;
  for (NodeLink* const link : cluster_.links) {
    if (link == nullptr || !link->UsesClockClaims()) continue;
    timer_time_ = now + kInterval;
    if (!link->IsEstablished() || !link->GetClock().IsSilenceNear(now) ||
        link->IsSilentSince(Instant::max())) {
      continue;
    }
    SLOTKV_PROBE("client.idle_probe");
    link->GetRequests().AddClockProbe(call_);
    context_.links_to_send.push_back(link);
    probed_nodes_.push_back(link->GetNode());
  }
}

bool IdleProber::IsAwaitingReply() {
  for (; !probed_nodes_.empty(); probed_nodes_.pop_back()) {
    const NodeLink* const link = cluster_.FindLink(probed_nodes_.back());
    if (link != nullptr && link->IsSilentSince(probe_time_ + Duration(1))) return true;
  }
  return false;
}

}  // namespace slotkv::client
