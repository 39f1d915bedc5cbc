#include "replication/context.h"

#include "protocol/slot_hash.h"

namespace slotkv::replication {
namespace {

constexpr size_t kCoreSendBytesPerSecond = 64 * kMiB;
// The cores of a node share its disk.
constexpr size_t kNodeReceiveBytesPerSecond = 64 * kMiB;
constexpr size_t kMinCoreReceiveBytesPerSecond = 4 * kMiB;

}  // namespace

Context::Context(ReplicatorOptions options, ReplicatorHost& host, const LeaseTable& leases,
                 ReadGate& read_gate)
    : options(std::move(options)),
      host(host),
      leases(leases),
      read_gate(read_gate),
      request_table(this->options.request_table_bytes),
      send_pacer(kCoreSendBytesPerSecond),
      receive_pacer(std::max(kNodeReceiveBytesPerSecond / this->options.core_count,
                             kMinCoreReceiveBytesPerSecond)),
      replicas(kSlotCount) {}

bool Context::OwnsSlot(SlotId slot) const {
  return slot < kSlotCount &&
         options.partitions[protocol::GetPartitionIndex(slot, options.partitions.size())] !=
             nullptr;
}

size_t Context::GetPartitionIndex(const Replica& replica) const {
  return protocol::GetPartitionIndex(replica.slot, options.partitions.size());
}

Replica& Context::GetOrCreateReplica(SlotId slot) {
  std::unique_ptr<Replica>& replica = replicas[slot];
  if (replica == nullptr) {
    const size_t partition_index = protocol::GetPartitionIndex(slot, options.partitions.size());
    replica = std::make_unique<Replica>(slot, *options.partitions[partition_index]);
  }
  return *replica;
}

Peer* Context::FindPeer(NodeId node, SlotId slot) {
  const protocol::NodeInfo* const info = map->FindNode(node);
  if (info == nullptr || node == self.node) return nullptr;
  return &GetPeer({node, protocol::GetOwnerCore(slot, info->partition_count, info->core_count)});
}

Peer& Context::GetPeer(io::PeerEndpoint endpoint) {
  const auto entry = peers.find(endpoint);
  if (entry != peers.end()) return entry->second;
  return peers.try_emplace(endpoint, endpoint.node, host.GetLink(endpoint)).first->second;
}

void Context::RequestPoll(Instant time) {
  if (time >= poll_time) return;
  poll_time = time;
  host.SchedulePoll(time);
}

void Context::Schedule(SlotSweep& sweep, SlotId slot, Duration delay) {
  sweep.Push(slot);
  if (sweep.HasStartTime()) return;
  sweep.LimitStartTime(host.GetTime() + delay);
  RequestPoll(sweep.GetDueTime());
}

void Context::StartSweepEarly(SlotSweep& sweep) {
  if (sweep.IsEmpty()) return;
  sweep.LimitStartTime(Instant::min());
  RequestPoll(Instant::min());
}

void Context::Report(protocol::SlotReport::Type type, const Replica& replica, Member subject) {
  if (reports.empty()) RequestPoll(Instant::min());
  reports.push_back({type, replica.slot, replica.epoch, subject});
}

}  // namespace slotkv::replication
