#pragma once

#include "replication/core_services.h"

namespace slotkv::replication {

// Tells a core's peers while its disk or index is full, so that leaders refuse puts that it would
// have to refuse. An announcement expires, so a lost one does no lasting harm.
class PressureExchange {
 public:
  explicit PressureExchange(const CoreServices& core) : core_(core) {}

  // Announces the partitions' pressure if it has changed or is due for repetition.
  void Update();

  // Returns when Update() must next be called.
  Instant GetDueTime() const { return due_time_; }

  void HandleAnnouncement(const io::PeerSender& sender, const MessageHeader& header);

 private:
  const CoreServices core_;
  uint8_t announced_flags_ = 0;
  Instant due_time_ = Instant::max();
};

}  // namespace slotkv::replication
