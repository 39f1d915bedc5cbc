#pragma once

#include <map>
#include <string>
#include <vector>

#include "tests/simulation/storage/test_node.h"

namespace slotkv::storage {

// The specification of one generation of a slot.
class ReplicaModel {
 public:
  struct Entry {
    LogPosition position;
    LogPosition previous;
    protocol::RequestId request;
    std::string mutations;
    protocol::EntryType type{};
    std::string absorbed_requests;

    bool Matches(const protocol::LogEntry& entry) const {
      return entry.position == position && entry.request == request &&
             entry.mutations == mutations && entry.type == type &&
             entry.absorbed_requests == absorbed_requests;
    }
  };

  ReplicaModel() = default;
  ReplicaModel(KeyValueMap contents, LogPosition position, uint64_t max_timestamp_ms);

  const KeyValueMap& GetContents() const { return contents_; }
  LogPosition GetPosition(Sequence sequence) const;
  const Entry& GetEntry(Sequence sequence) const { return log_.at(sequence - base_.sequence - 1); }
  Sequence GetBaseSequence() const { return base_.sequence; }
  Sequence GetCommittedSequence() const { return committed_sequence_; }
  Sequence GetLastSequence() const { return base_.sequence + log_.size(); }

  void Append(const protocol::LogEntry& entry);
  void SetDurableSequence(Sequence sequence) { durable_sequence_ = sequence; }
  // Returns the number of deleted keys.
  uint32_t CommitNextEntry();

  // Adopts the state that `node` has recovered for `slot`. Returns false, and may be left in any
  // state, if a crash of this replica must not lead to it.
  bool AdoptRecoveredState(TestNode& node, SlotId slot, const KeyValueMap& contents,
                           const RecoveryReport& report);

 private:
  bool AreRequestsReported(SlotId slot, const RecoveryReport& report) const;

  KeyValueMap base_contents_;
  LogPosition base_;
  uint64_t base_timestamp_ms_ = 0;
  std::vector<Entry> log_;
  std::map<LogPosition, Entry> discarded_entries_;  // They may return until replaced on disk.
  KeyValueMap contents_;
  Sequence committed_sequence_ = 0;
  Sequence recovered_commit_sequence_ = 0;
  Sequence durable_sequence_ = 0;
};

}  // namespace slotkv::storage
