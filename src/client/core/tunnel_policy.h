#pragma once

#include <memory>
#include <string>

#include "client/core/environment.h"

namespace slotkv::client {

// Decides whether a NodeLink reaches its node directly, or by a *tunnel* through another node.
// While the node's client port does not answer, attempts alternate between the two.
class TunnelPolicy final : private ConnectionHandler {
 public:
  // The slots of a node that has failed have other leaders by then.
  static constexpr Duration kMinOutageDuration = std::chrono::milliseconds(1500);
  static constexpr Duration kProbeInterval = std::chrono::seconds(3);

  bool ShouldUseTunnel(Instant now) const;
  void RecordAttempt(bool uses_tunnel, Instant now);
  // The other end of the latest attempt has sent something.
  void RecordAnswer();
  void RecordClose() { probe_.reset(); }
  bool UsesTunnel() const { return uses_tunnel_; }  // In the latest attempt.

  // Connects to `address` once in kProbeInterval. Returns whether it has answered.
  bool ProbeAddress(Environment& environment, const std::string& address, Instant now);

 private:
  size_t OnReceive(std::string_view input) override;
  void OnClose(std::string_view /*reason*/) override { probe_.reset(); }
  void OnRefusal(std::string_view /*reason*/) override { probe_.reset(); }

  bool uses_tunnel_ = false;
  // The first of the direct attempts since the port last answered.
  Instant outage_start_time_ = Instant::max();
  Instant attempt_time_;  // Of the latest attempt or probe.
  ConnectionHandle probe_;
};

}  // namespace slotkv::client
