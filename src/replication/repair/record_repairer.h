#pragma once

#include <absl/container/flat_hash_map.h>

#include <string_view>

#include "replication/core_services.h"
#include "replication/write/write_admission.h"

namespace slotkv::replication {

// The payload is the key, unless the request has kScanFlag.
struct RepairRequest {
  MessageHeader header;
  uint64_t scan_hash = 0;  // With kScanFlag: ScanCursor::next_hash, in the receiver's order.
};

// The payload is intact puts, each of which was current at or after `committed_sequence`.
struct RepairReply {
  MessageHeader header;
  Sequence committed_sequence = 0;
  uint64_t scan_hash = 0;       // With kScanFlag: that of the request.
  uint64_t next_scan_hash = 0;  // With kScanFlag: where the scan continues, or zero at its end.
};

// MessageHeader::flags of both.
inline constexpr uint8_t kScanFlag = 1;

// Repairs single corrupt records: the leader appends the key's current value again, as an ordinary
// put, which replaces the record on every replica. It reads that value itself at the request of a
// damaged follower, and obtains it from a voter if its own record is corrupt.
//
// The index has only a digest of a key of over 16 bytes, and digests differ between nodes. A
// replica identifies such a key by scanning the slot of a peer.
class RecordRepairer {
 public:
  RecordRepairer(const CoreServices& core, WriteAdmission& write_admission)
      : core_(core), write_admission_(write_admission) {}

  // Call it when `replica` becomes damaged.
  void BeginRepair(const Replica& replica);

  // Updates `replica.IsDamaged()`, and requests the records that are still corrupt. Returns whether
  // the repair is recent and does not recur, so that the replica need not be reported yet.
  // Requires: `replica.IsDamaged()`.
  bool Tick(Replica& replica);

  // Handles a kRepairRequest or kRepairReply. One of another epoch is dropped; Tick() repeats it.
  void HandleMessage(Member sender, const MessageHeader& header, std::string_view message);

 private:
  struct Repair {
    uint32_t tick_count = 0;
    uint32_t recurrence_count = 0;  // The earlier repairs that each ended shortly before the next.
    Instant end_time = Instant::min();
    uint32_t scan_count = 0;
    Member scan_source;  // Of no node unless a scan is in progress.
    uint64_t scan_hash = 0;
    uint8_t silent_tick_count = 0;  // Since the latest request of the scan.
  };

  // Returns the peer to ask in attempt `attempt_index`, or no node if none can be asked.
  Member SelectSource(const Replica& replica, uint32_t attempt_index) const;
  // Returns the replica of `header.slot` if it is still in `header.epoch`, or null.
  Replica* FindReplica(const MessageHeader& header) const;
  template <typename Message>
  void Send(Member receiver, const Message& message, std::string_view payload = {});

  void RequestKey(const Replica& replica, Member source, std::string_view key);
  void RequestScanStep(const Replica& replica, Repair& repair);
  void AnswerKeyRequest(Replica& replica, Member sender, std::string_view key);
  void AnswerScanRequest(Replica& replica, Member sender, uint64_t scan_hash);
  void HandleReply(Replica& replica, Member sender, const RepairReply& reply,
                   std::string_view puts);
  // Requires: `put` is the committed state of its key.
  void RewriteRecord(Replica& replica, const protocol::Mutation& put);

  const CoreServices core_;
  WriteAdmission& write_admission_;
  absl::flat_hash_map<SlotId, Repair> repairs_;
  size_t read_count_ = 0;  // Outstanding, for key requests.
};

}  // namespace slotkv::replication
