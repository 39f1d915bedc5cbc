#include "replication/table/legacy_key_access.h"

#include "protocol/slot_hash.h"
#include "replication/table/established_leader.h"

namespace slotkv::replication {

void AccessLegacyKey(const CoreServices& core, WriteAdmission& write_admission,
                     std::string_view key, bool should_delete, LegacyValueCallback on_done) {
  const SlotId slot = protocol::ComputeSlot(key);
  Replica* const replica = FindEstablishedLeader(core, slot);
  if (replica == nullptr) return on_done(std::nullopt);
  const auto encode_mutation = [&](protocol::MutationType type) {
    std::string mutation;
    protocol::AppendMutation(mutation, {type, key});
    return mutation;
  };
  if (replica->partition.AddsKeys(slot, encode_mutation(protocol::MutationType::kPut))) {
    return on_done("");
  }
  if (should_delete) {
    // The limit keeps the retries for a slot without a quorum from filling its log.
    constexpr Sequence kMaxUncommittedEntryCount = 256;
    if (const storage::SlotLogState log = replica->GetLogState();
        log.last.sequence - log.committed.sequence < kMaxUncommittedEntryCount) {
      write_admission.AppendIfAdmitted(*replica, encode_mutation(protocol::MutationType::kDelete));
    }
    return on_done(std::nullopt);
  }
  replica->partition.ReadCurrentPut(slot, key,
                                    [on_done = std::move(on_done)](std::string_view put) mutable {
                                      if (put.empty()) return on_done(std::nullopt);
                                      ByteReader reader(put);
                                      on_done(std::string(protocol::ReadMutation(reader).value));
                                    });
}

}  // namespace slotkv::replication
