#include "client/stream/slot_read.h"

#include "base/instrumentation.h"

namespace slotkv::client {
namespace {

bool MayBeInLog(LogPosition position, const protocol::SlotPosition& leader) {
  // A forced recovery can lose committed entries and keys, and reuse sequences.
  if (position.epoch < leader.recovery_epoch) return SLOTKV_PLANTED_BUG("stream_ignores_recovery");
  return position.sequence < leader.committed.sequence ? position.epoch <= leader.committed.epoch
                                                       : position == leader.committed;
}

}  // namespace

SlotRead::SlotRead(ChangeItem& item, const protocol::SlotPosition& leader_position)
    : source(leader_position),
      item_(item),
      leader_position_(leader_position),
      end_sequence_(std::max(item.cursor.sequence,
                             std::min(item.end_sequence, leader_position.committed.sequence))),
      position_{item.cursor.epoch, item.cursor.sequence} {
  if (!MayBeInLog(position_, leader_position)) status_ = Status::kCursorExpired;
}

bool SlotRead::AddEntry(const StreamEntry& entry) {
  const LogPosition position = entry.header.position;
  if (!NeedsEntries() || position.sequence < GetNextSequence()) return true;
  const bool is_next =
      position.sequence == GetNextSequence() ||
      (position.sequence <= end_sequence_ && SLOTKV_PLANTED_BUG("stream_skips_gap"));
  const Epoch previous_epoch =
      position.epoch > position_.epoch ? entry.header.previous_epoch : position.epoch;
  // An epoch above the leader's may follow a forced recovery.
  const bool is_same_history =
      previous_epoch == position_.epoch && position.epoch <= leader_position_.committed.epoch;
  if (!is_next || (!is_same_history && !SLOTKV_PLANTED_BUG("stream_ignores_recovery")))
    return false;
  position_ = position;
  if (!entry.mutations.empty()) {
    for (const std::string_view bytes : {AsBytes(entry.header), entry.mutations}) {
      item_.buffer.insert(item_.buffer.end(), bytes.begin(), bytes.end());
    }
  }
  return true;
}

void SlotRead::RecordFailure(Status status) {
  if (status == Status::kTimeout) return Defer();
  status_ = status;
}

bool SlotRead::Finish() {
  item_.status = NeedsOtherSource() ? Status::kCursorExpired : status_;
  const bool continues_search =
      NeedsEntries() && (!HasAdvanced() || item_.log_search.has_found_start);
  if (item_.status != Status::kOk || !continues_search) item_.log_search = {};
  if (item_.status != Status::kOk) return true;
  const bool has_advanced = HasAdvanced();
  item_.cursor = {GetSlot(), position_.epoch, position_.sequence};
  item_.is_at_end = !NeedsEntries();
  for (ByteReader reader({item_.buffer.data(), item_.buffer.size()}); !reader.IsAtEnd();) {
    const auto header = reader.ReadFixed<protocol::StreamEntryHeader>();
    for (ByteReader mutations(reader.ReadBytes(header.mutations_size)); !mutations.IsAtEnd();) {
      const protocol::Mutation mutation = protocol::ReadMutation(mutations);
      const bool is_put = mutation.type == protocol::MutationType::kPut;
      item_.changes.push_back({header.position.sequence, mutation.key,
                               is_put ? std::optional(mutation.value) : std::nullopt,
                               ExpiryTime(std::chrono::milliseconds(mutation.expiry_time_ms))});
    }
  }
  return has_advanced;
}

}  // namespace slotkv::client
