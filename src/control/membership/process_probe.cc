#include "control/membership/process_probe.h"

#include <utility>

#include "base/checksum.h"
#include "io/peer/peer_wire.h"

namespace slotkv::control {
namespace {

constexpr Duration kProbeTimeout = std::chrono::seconds(1);

}  // namespace

ProcessProbe::ProcessProbe(io::EventLoop& loop)
    : loop_(loop), finish_timer_(loop.CreateTimer([this] { FinishProbe(); })) {}

void ProcessProbe::ProbeNodes(const protocol::SlotMap& map, const std::vector<NodeId>& nodes,
                              ResultCallback on_done) {
  cluster_checksum_ = ComputeChecksum(map.cluster_id);
  on_done_ = std::move(on_done);
  open_connection_count_ = nodes.size();
  for (const NodeId node : nodes) {
    connections_.emplace_back(*this, node, map.nodes.at(node).peer_address);
  }
  finish_timer_->Start(kProbeTimeout);
}

void ProcessProbe::FinishProbe() {
  connections_.clear();
  std::exchange(on_done_, nullptr)(std::exchange(running_nodes_, {}));
}

size_t ProcessProbe::Connection::OnReceive(std::string_view input) {
  if (input.size() < sizeof(io::PeerHello)) return 0;
  const auto hello = LoadFixed<io::PeerHello>(input.data());
  if (hello.magic == io::PeerHello::kMagic && hello.node == node_ &&
      hello.cluster_checksum == probe_.cluster_checksum_) {
    probe_.running_nodes_.insert(node_);
  }
  OnClose(absl::OkStatus());
  return 0;
}

void ProcessProbe::Connection::OnClose(const absl::Status& /*status*/) {
  stream_.reset();
  if (--probe_.open_connection_count_ == 0) probe_.finish_timer_->Start(Duration::zero());
}

}  // namespace slotkv::control
