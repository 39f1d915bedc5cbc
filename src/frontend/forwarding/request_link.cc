#include "frontend/forwarding/request_link.h"

#include "base/instrumentation.h"
#include "frontend/core.h"

namespace slotkv::frontend {
namespace {

using namespace std::chrono_literals;

// Counting ticks, not time, keeps a pause of this process from counting against the node.
constexpr Duration kTickInterval = 500ms;
constexpr int kMaxSilentTickCount = (replication::kHoldTimeout + 1s) / kTickInterval;
constexpr int kMaxIdleTickCount = 30s / kTickInterval;
constexpr size_t kReceiveBytes = 32 * kKiB;  // Keeps the task that handles replies short.

}  // namespace

std::unique_ptr<io::PendingDial> DialNode(Core& core, NodeId node,
                                          io::RequestChannel::DialCallback on_done) {
  const protocol::NodeInfo* const info = core.GetMap().FindNode(node);
  const NodeState& self = core.GetNode();
  if (info == nullptr || self.context.request_channels.empty()) return nullptr;
  const LoopIndex loop = core.GetLoop().GetIndex();
  const auto target_loop = static_cast<LoopIndex>((loop + self.options.node) % info->core_count);
  return self.context.request_channels[loop]->DialPeer({node, target_loop}, info->peer_address,
                                                       std::move(on_done));
}

RequestLink::RequestLink(Core& core, NodeId node)
    : core_(core),
      node_(node),
      tick_timer_(core.GetLoop().CreateTimer([this] { CheckProgress(); })) {}

void RequestLink::CheckNodeState() {
  if (IsNodeDown()) FailLink();
}

bool RequestLink::IsNodeDown() const {
  const protocol::NodeInfo* const info = core_.GetMap().FindNode(node_);
  return info == nullptr || info->state == protocol::NodeState::kDown;
}

void RequestLink::StartDial() {
  dial_ = DialNode(core_, node_,
                   [this](absl::StatusOr<io::Socket> socket) { OnDialDone(std::move(socket)); });
}

void RequestLink::FailLink(bool was_silent) {
  dial_.reset();
  stream_.reset();
  tick_timer_->Cancel();
  UpdateCharge();
  OnFailure(was_silent);
}

void RequestLink::UpdateCharge(size_t extra_bytes) {
  const size_t bytes = stream_ == nullptr ? 0 : stream_->GetMemoryBytes() + extra_bytes;
  core_.GetPeerSemaphore().ChargeBytes(
      static_cast<int64_t>(bytes - std::exchange(charged_bytes_, bytes)));
}

size_t RequestLink::OnReceive(std::string_view input) {
  silent_tick_count_ = idle_tick_count_ = 0;
  const std::optional<size_t> size = ReceiveReplies(input);
  if (!size) FailLink();
  return size.value_or(0);
}

void RequestLink::OnDialDone(absl::StatusOr<io::Socket> socket) {
  dial_.reset();
  if (!socket.ok()) return FailLink(absl::IsDeadlineExceeded(socket.status()));
  stream_ = io::AdoptSocket(core_.GetLoop(), *std::move(socket), *this);
  stream_->SetWorkClass(io::WorkClass::kRead);
  stream_->SetReceiveLimit(kReceiveBytes);
  silent_tick_count_ = idle_tick_count_ = 0;
  tick_timer_->Start(kTickInterval);
  OnConnected();
}

void RequestLink::CheckProgress() {
  if (!HasRequests()) {
    if (++idle_tick_count_ >= kMaxIdleTickCount) return FailLink();
  } else if (++silent_tick_count_ > kMaxSilentTickCount) {
    SLOTKV_PROBE("frontend.silent_link_closed");
    return FailLink(/*was_silent=*/true);
  }
  tick_timer_->Start(kTickInterval);
}

}  // namespace slotkv::frontend
