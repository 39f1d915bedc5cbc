#include "frontend/forwarding/tunnel_session.h"

#include "base/instrumentation.h"
#include "frontend/core.h"
#include "frontend/forwarding/request_link.h"

namespace slotkv::frontend {
namespace {

// Each direction buffers about this much, and then stops reading.
constexpr size_t kWindowBytes = 16 * kKiB;
// A connection that is not read cannot notice that its client has left.
constexpr Duration kStallTimeout = std::chrono::seconds(10);

}  // namespace

TunnelSession::TunnelSession(Connection& connection)
    : connection_(connection),
      core_(connection.GetCore()),
      stall_timer_(core_.GetLoop().CreateTimer([this] { connection_.Close(); })) {}

size_t TunnelSession::ProcessInput(std::string_view input) {
  if (!connection_.IsRunning()) return 0;
  if (!is_counted_) return ProcessOpeningFrame(input);
  if (!connection_.GetFlowControl().AdmitStep(0)) return 0;
  const bool has_room = target_ != nullptr && target_->GetOutputBytes() < kWindowBytes;
  const size_t size = has_room ? std::min(input.size(), kWindowBytes) : 0;
  if (size > 0) target_->Write(input.substr(0, size));
  if (size < input.size()) {
    connection_.SetStall(Stall::kOperation);
    stall_timer_->Start(kStallTimeout);
  }
  UpdateCharge();
  return size;
}

size_t TunnelSession::ProcessOpeningFrame(std::string_view input) {
  if (input.size() < sizeof(protocol::FrameHeader)) return 0;
  const auto header = LoadFixed<protocol::FrameHeader>(input.data());
  const size_t size = sizeof(header) + header.body_size;
  const bool is_valid = header.version == protocol::kBatchVersion && header.tag < kNoNode &&
                        size <= GetRequestSizeBound();
  if (is_valid && input.size() < size) return 0;
  NodeState& node = core_.GetNode();
  const std::string_view password = input.substr(sizeof(header), header.body_size);
  if (is_valid && core_.GetAccessControl().Authenticate(connection_, kDefaultUser, password).ok() &&
      node.CountConnections() < node.max_connection_count) {
    dial_ = DialNode(core_, static_cast<NodeId>(header.tag),
                     [this](absl::StatusOr<io::Socket> socket) { OnDialDone(std::move(socket)); });
  }
  if (dial_ == nullptr) {
    CloseConnection();
    return 0;
  }
  is_counted_ = true;
  node.tunnel_count.fetch_add(1);
  connection_.SetStall(Stall::kOperation);
  return size;
}

void TunnelSession::OnDialDone(absl::StatusOr<io::Socket> socket) {
  dial_.reset();
  if (!socket.ok()) return CloseConnection();
  SLOTKV_PROBE("frontend.tunnel_opened");
  target_ = io::AdoptSocket(core_.GetLoop(), *std::move(socket), *this);
  target_->SetWorkClass(io::WorkClass::kRead);
  target_->SetReceiveLimit(kWindowBytes);
  target_->Write(AsBytes(protocol::kTunnelMagic));
  ResumeClient();
}

size_t TunnelSession::OnReceive(std::string_view input) {
  if (!connection_.IsOpen()) return input.size();
  io::Stream& client = connection_.GetStream();
  client.Write(input);
  client.Flush();
  is_target_paused_ = client.GetOutputBytes() > 0;
  if (is_target_paused_) target_->PauseInput();
  connection_.ScheduleAdvance();
  return input.size();
}

void TunnelSession::OnRepliesSent() {
  if (std::exchange(is_target_paused_, false) && target_ != nullptr) target_->ResumeInput();
}

void TunnelSession::ResumeClient() {
  stall_timer_->Cancel();
  UpdateCharge();
  if (connection_.GetStall() == Stall::kOperation) connection_.Resume();
}

void TunnelSession::CloseTarget() {
  dial_.reset();
  target_.reset();
  stall_timer_->Cancel();
  if (std::exchange(is_counted_, false)) core_.GetNode().tunnel_count.fetch_sub(1);
  UpdateCharge();
}

void TunnelSession::CloseConnection() {
  CloseTarget();
  if (connection_.IsOpen()) connection_.CloseAfterReplies();
}

void TunnelSession::UpdateCharge() {
  const size_t bytes = target_ == nullptr ? 0 : kConnectionBytes + target_->GetMemoryBytes();
  core_.GetSemaphore().ChargeBytes(
      static_cast<int64_t>(bytes - std::exchange(charged_bytes_, bytes)));
}

}  // namespace slotkv::frontend
