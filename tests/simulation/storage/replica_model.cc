#include "tests/simulation/storage/replica_model.h"

#include <algorithm>

namespace slotkv::storage {

ReplicaModel::ReplicaModel(KeyValueMap contents, LogPosition position, uint64_t max_timestamp_ms)
    : base_contents_(contents),
      base_(position),
      base_timestamp_ms_(max_timestamp_ms),
      contents_(std::move(contents)),
      committed_sequence_(position.sequence),
      recovered_commit_sequence_(position.sequence),
      durable_sequence_(position.sequence) {}

LogPosition ReplicaModel::GetPosition(Sequence sequence) const {
  return sequence == base_.sequence ? base_ : GetEntry(sequence).position;
}

void ReplicaModel::Append(const protocol::LogEntry& entry) {
  for (; GetLastSequence() >= entry.position.sequence; log_.pop_back()) {
    discarded_entries_[log_.back().position] = log_.back();
  }
  durable_sequence_ = std::min(durable_sequence_, GetLastSequence());
  log_.push_back({entry.position, GetPosition(GetLastSequence()), entry.request,
                  std::string(entry.mutations), entry.type, std::string(entry.absorbed_requests)});
}

uint32_t ReplicaModel::CommitNextEntry() {
  return ApplyMutations(GetEntry(++committed_sequence_).mutations, contents_);
}

bool ReplicaModel::AdoptRecoveredState(TestNode& node, SlotId slot, const KeyValueMap& contents,
                                       const RecoveryReport& report) {
  const SlotLogState state = node.GetPartition().GetLogState(slot);
  const Sequence committed = state.committed.sequence;
  if (committed < recovered_commit_sequence_ || committed > committed_sequence_ ||
      state.committed != GetPosition(committed) || state.last.sequence < durable_sequence_ ||
      state.durable_sequence != state.last.sequence) {
    return false;
  }
  const LogPosition durable_position = GetPosition(durable_sequence_);
  for (; GetLastSequence() > committed; log_.pop_back()) {
    discarded_entries_[log_.back().position] = log_.back();
  }
  for (Sequence sequence = committed + 1; sequence <= state.last.sequence; ++sequence) {
    const protocol::LogEntry entry = node.GetPartition().GetUncommittedEntry(slot, sequence);
    const auto known = discarded_entries_.find(entry.position);
    if (known == discarded_entries_.end() || !known->second.Matches(entry) ||
        known->second.previous != GetPosition(sequence - 1)) {
      return false;
    }
    log_.push_back(known->second);
  }
  if (GetPosition(durable_sequence_) != durable_position) return false;

  // What recovery has left out must never return.
  discarded_entries_.clear();
  contents_ = base_contents_;
  for (committed_sequence_ = base_.sequence; committed_sequence_ < committed;) CommitNextEntry();
  recovered_commit_sequence_ = committed;
  durable_sequence_ = state.last.sequence;
  return contents == contents_ && AreRequestsReported(slot, report);
}

bool ReplicaModel::AreRequestsReported(SlotId slot, const RecoveryReport& report) const {
  std::vector<RecoveryReport::Request> committed_requests;
  for (Sequence sequence = base_.sequence + 1; sequence <= committed_sequence_; ++sequence) {
    const Entry& entry = GetEntry(sequence);
    const protocol::LogEntry requests{.request = entry.request,
                                      .absorbed_requests = entry.absorbed_requests};
    requests.VisitRequests([&](protocol::RequestId id) {
      committed_requests.push_back({slot, entry.type, id});
    });
  }
  auto next = committed_requests.begin();
  const auto skip_forgotten_until = [&](const protocol::RequestId& id) {
    while (next != committed_requests.end() && next->id != id &&
           next->id.timestamp_ms <= report.forgotten_timestamp_ms) {
      ++next;
    }
  };
  for (const RecoveryReport::Request& request : report.recent_requests) {
    if (request.slot != slot) continue;
    skip_forgotten_until(request.id);
    if (next == committed_requests.end() || next->id != request.id || next->type != request.type) {
      return false;
    }
    ++next;
  }
  skip_forgotten_until({.nonce = UINT64_MAX});
  return next == committed_requests.end() && base_timestamp_ms_ <= report.forgotten_timestamp_ms;
}

}  // namespace slotkv::storage
