#include "replication/stream/pressure_exchange.h"

namespace slotkv::replication {
namespace {

constexpr Duration kAnnouncementLifetime = 5 * kRetryTickInterval;

}  // namespace

void PressureExchange::Update() {
  uint8_t flags = 0;
  const auto& partitions = core_.options.partitions;
  for (size_t index = core_.options.core; index < partitions.size();
       index += core_.options.core_count) {
    const storage::Pressure pressure = partitions[index]->GetPressure();
    if (pressure.is_disk_full) flags |= kDiskFullFlag;
    if (pressure.is_index_full) flags |= kIndexFullFlag;
    if (pressure.is_repairing) flags |= kRepairingFlag;
  }
  if (flags == 0 && announced_flags_ == 0) return;
  const Instant now = core_.host.GetTime();
  if (flags == announced_flags_ && now < due_time_) return;

  announced_flags_ = flags;
  due_time_ = flags == 0 ? Instant::max() : now + kRetryTickInterval;
  core_.poll_timer.RequestPoll(due_time_);
  core_.peers.VisitPeers([flags](Peer& peer) {
    SendMessage(peer, MessageHeader{.type = MessageType::kPressure, .flags = flags});
  });
}

void PressureExchange::HandleAnnouncement(const io::PeerSender& sender,
                                          const MessageHeader& header) {
  Peer& peer = core_.peers.GetPeer({sender.member.node, sender.loop});
  peer.pressure.GetMutable() = {{.is_disk_full = (header.flags & kDiskFullFlag) != 0,
                                 .is_index_full = (header.flags & kIndexFullFlag) != 0,
                                 .is_repairing = (header.flags & kRepairingFlag) != 0},
                                core_.host.GetTime() + kAnnouncementLifetime};
}

}  // namespace slotkv::replication
