#pragma once

#include <deque>
#include <optional>
#include <string>
#include <string_view>

#include "replication/core_services.h"
#include "replication/replica.h"

namespace slotkv::replication {

// The leader's end of one copy of a slot, during which writes go on.
//
// The copy is a stream of mutations: the scanned values and, in log order, every entry that commits
// meanwhile. No entry precedes a scanned value that is older. Once both are exhausted, the receiver
// therefore has the slot as of the leader's commit position.
//
// Each method that sends returns false if the link has dropped a message, which ends the copy.
class CopySender {
 public:
  CopySender(const CoreServices& core, const RequestTable& request_table, Peer& peer, uint64_t id)
      : core_(core), request_table_(request_table), peer_(peer), id_(id) {}

  uint64_t GetId() const { return id_; }
  storage::ScanCursor GetCursor() const { return cursor_; }
  // Returns the highest timestamp of the requests for which the ended copy had no room, or zero.
  uint64_t GetOmittedTimestampMs() const { return omitted_timestamp_ms_; }
  // Returns whether nothing more should be sent until the receiver replies.
  bool AwaitsReply() const;
  // Returns whether the scan, and not the link or the receiver, limits the rate of the copy.
  bool IsLimitedByScan() const;
  // Writers should wait while the buffer is full. If they do not, it overflows.
  bool HasBufferOverflowed() const { return buffered_bytes_ > 4 * peer_.link_window_bytes; }
  bool IsBufferFull() const { return buffered_bytes_ > peer_.link_window_bytes / 4; }

  // Call it for each entry that commits.
  void BufferMutations(std::string_view mutations);

  // Sends one chunk of them, and more while the link has room. After the last scan and the last
  // mutation, ends the copy. Requires: no scan is outstanding.
  bool SendBufferedMutations(const Replica& replica);
  // Sends the result of a scan from GetCursor(), followed by the buffered mutations.
  bool SendScannedValues(const Replica& replica, std::string_view puts,
                         storage::ScanCursor next_cursor);

  // Handles a reply. Returns the copy's commit sequence if the receiver has installed it.
  std::optional<Sequence> AcknowledgeChunk(uint64_t chunk_index);

 private:
  bool SendChunk(const Replica& replica, MessageType type, std::string_view payload);

  const CoreServices& core_;
  const RequestTable& request_table_;
  Peer& peer_;
  uint64_t id_;
  storage::ScanCursor cursor_;
  uint64_t sent_chunk_count_ = 0;
  uint64_t acknowledged_chunk_count_ = 0;
  std::deque<std::string> buffered_chunks_;
  size_t buffered_bytes_ = 0;
  uint64_t omitted_timestamp_ms_ = 0;
  std::optional<Sequence> end_sequence_;  // Set once kCopyEnd is sent.
};

// Returns where the next scan of a copy takes its values from.
storage::ScanSource SelectScanSource(const protocol::SlotAssignment& assignment,
                                     const Replica& replica);

}  // namespace slotkv::replication
