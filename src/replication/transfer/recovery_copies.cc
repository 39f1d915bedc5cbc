#include "replication/transfer/recovery_copies.h"

#include "base/checksum.h"

namespace slotkv::replication {

uint64_t SumKeyChecksums(std::string_view puts) {
  uint64_t sum = 0;
  for (ByteReader reader(puts); !reader.IsAtEnd();) {
    sum += ComputeChecksum(protocol::ReadMutation(reader).key);
  }
  return sum;
}

bool RecoveryCopies::AdmitCopy(const protocol::SlotAssignment& assignment, const Replica& replica,
                               std::optional<uint64_t> key_sum) {
  const bool is_damaged = replica.partition.IsDamaged(replica.slot);
  // It may have omitted a record that the activated voters have.
  if (is_damaged && key_sum && !assignment.IsRecoveryForced()) return false;
  const auto entry = copies_.find(replica.slot);
  if (is_damaged && entry != copies_.end() &&
      entry->second.recovery_epoch == assignment.recovery_epoch) {
    if (assignment.IsRecoveryForced()) return entry->second.key_sum == key_sum;
    // The voter that got the first copy succeeds this leader, and sends the further ones.
    if (entry->second.was_damaged) return false;
  }
  if (assignment.IsRecoveryForced()) {
    copies_[replica.slot] = {assignment.recovery_epoch, key_sum, is_damaged};
  } else {
    copies_.erase(replica.slot);
  }
  return true;
}

}  // namespace slotkv::replication
