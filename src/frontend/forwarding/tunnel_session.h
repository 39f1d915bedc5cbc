#pragma once

#include <memory>

#include "frontend/connection/connection.h"
#include "io/peer/request_channel.h"
#include "protocol/batch_format.h"

namespace slotkv::frontend {

// Relays the bytes of a native client to the peer port of a node whose client port it cannot reach.
// That *target* serves them as a new client, so it checks the password and the role itself. Every
// failure closes the connection without a reply. See docs/formats/batch-protocol.md.
class TunnelSession final : public Session, private io::StreamHandler {
 public:
  explicit TunnelSession(Connection& connection);

  size_t ProcessInput(std::string_view input) override;
  // The stream to the target does not move to another core.
  bool IsBetweenRequests() const override { return false; }
  size_t GetRequestSizeBound() const override { return FlowControl::kUnauthenticatedBytes; }
  void RefuseRequest(Refusal /*refusal*/) override { CloseConnection(); }
  void OnOperationDone(Operation& operation) override { connection_.ReleaseOperation(operation); }
  void OnRepliesSent() override;
  void DiscardResults() override { CloseTarget(); }

 private:
  // Returns how many bytes are consumed.
  size_t ProcessOpeningFrame(std::string_view input);
  void OnDialDone(absl::StatusOr<io::Socket> socket);
  void ResumeClient();
  void CloseTarget();
  void CloseConnection();
  void UpdateCharge();

  // These concern `target_`.
  size_t OnReceive(std::string_view input) override;
  void OnOutputDrained() override { ResumeClient(); }
  void OnClose(const absl::Status& /*status*/) override { CloseConnection(); }

  Connection& connection_;
  Core& core_;
  std::unique_ptr<io::PendingDial> dial_;
  std::unique_ptr<io::Stream> target_;
  bool is_counted_ = false;  // In NodeState::tunnel_count.
  bool is_target_paused_ = false;
  size_t charged_bytes_ = 0;
  std::unique_ptr<io::Timer> stall_timer_;
};

}  // namespace slotkv::frontend
