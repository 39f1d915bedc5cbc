#include "client/core/tunnel_policy.h"

#include <algorithm>

#include "base/bytes.h"
#include "protocol/batch_format.h"

namespace slotkv::client {

bool TunnelPolicy::ShouldUseTunnel(Instant now) const {
  return !uses_tunnel_ && outage_start_time_ <= now - kMinOutageDuration;
}

void TunnelPolicy::RecordAttempt(bool uses_tunnel, Instant now) {
  uses_tunnel_ = uses_tunnel;
  attempt_time_ = now;
  outage_start_time_ = std::min(outage_start_time_, now);
}

void TunnelPolicy::RecordAnswer() {
  if (!uses_tunnel_) outage_start_time_ = Instant::max();
}

bool TunnelPolicy::ProbeAddress(Environment& environment, const std::string& address, Instant now) {
  if (outage_start_time_ == Instant::max()) return true;
  if (now < attempt_time_ + kProbeInterval) return false;
  attempt_time_ = now;
  probe_.reset();
  probe_ = environment.Connect(address, *this);
  // It has no items. A node with a password answers it with an error, which serves as well.
  const protocol::FrameHeader request{.type = protocol::FrameType::kGet};
  StoreFixed(probe_->ReserveOutput(sizeof(request)), request);
  probe_->CommitOutput(sizeof(request));
  probe_->Flush();
  return false;
}

size_t TunnelPolicy::OnReceive(std::string_view input) {
  if (input.starts_with(AsBytes(protocol::kBatchMagic))) outage_start_time_ = Instant::max();
  probe_.reset();
  return 0;
}

}  // namespace slotkv::client
