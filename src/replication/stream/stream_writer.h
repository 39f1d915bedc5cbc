#pragma once

#include <optional>
#include <span>
#include <string_view>
#include <vector>

#include "io/peer/peer_transport.h"
#include "replication/messages.h"
#include "replication/stream/entry_window.h"

namespace slotkv::replication {

// The limit on what precedes the mutations in an encoded entry.
inline constexpr size_t kMaxEntryPrefixBytes =
    sizeof(StreamEntryHeader) + sizeof(SlotTimeStamp) +
    protocol::kMaxAbsorbedCount * sizeof(protocol::RequestId);

// Collects what the streams send over one link: entries into blocks, and indexes into ranges.
class StreamWriter {
 public:
  explicit StreamWriter(io::PeerLink& link) : link_(link) {}

  // Returns the index of the encoded `entry`, which must stay valid until Flush().
  StreamIndex AddEntry(std::string_view entry) {
    entries_.push_back(entry);
    return next_index_++;
  }

  // Each adds `index`, of the stream from the process `leader`, to a range.
  void AddDurableIndex(Incarnation leader, StreamIndex index) { AddIndex(durable_, leader, index); }
  void AddCommittedIndex(Incarnation leader, StreamIndex index) {
    AddIndex(committed_, leader, index);
  }

  // The next flush sends the last of these.
  void SetStampEcho(Incarnation leader, Instant stamp_time, Instant now) {
    echo_ = {{MessageType::kStampEcho}, leader, stamp_time, now};
  }
  void SetCredit(size_t credit_bytes) { durable_.credit_bytes = credit_bytes; }

  // Passes everything to the link. What the link drops is lost, as it can be in transit.
  // `tail` completes the last entry.
  void Flush(std::string_view tail = {});

 private:
  void AddIndex(StreamRange& range, Incarnation leader, StreamIndex index);
  void SendRange(StreamRange& range);
  // Sends one block from the start of `entries`, a suffix of `entries_`, and returns the remainder.
  std::span<const std::string_view> SendBlock(std::span<const std::string_view> entries,
                                              std::string_view tail);

  io::PeerLink& link_;
  StreamRange durable_{{MessageType::kDurableRange}};
  StreamRange committed_{{MessageType::kCommittedRange}};
  StreamIndex next_index_ = 0;
  std::vector<std::string_view> entries_;
  std::optional<StampEcho> echo_;
};

}  // namespace slotkv::replication
