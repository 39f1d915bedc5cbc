// Every append to a partition takes a Reservation: the proof that the disk, the index and the
// memory of uncommitted entries have room for it, and what it is charged to until it commits.
#pragma once

#include <algorithm>
#include <cstdint>
#include <string_view>

#include "protocol/mutation.h"
#include "storage/format/record.h"

namespace slotkv::storage {

// Who asks to write. Leaders are refused first, so that a follower accepts what a leader admitted.
enum class WriteOrigin : uint8_t {
  kLeader,
  kFollower,
  // A slot is unavailable until this write is accepted, so it may use the space beyond the capacity
  // that keeps cleaning efficient, and exceed the memory limit of uncommitted entries.
  kPendingVoter,
};

enum class Admission : uint8_t {
  kAdmitted,
  kBusy,       // Local I/O or cleaning will make room; OnWritable() follows.
  kBacklog,    // Uncommitted entries exhaust their memory; only commits make room.
  kDiskFull,   // Not returned for an entry without puts, unless it exceeds 1/4 of a segment.
  kIndexFull,  // Returned only if a put has a key that is not in the index.
};

struct MutationCounts {
  // In both, a put with an expiry time counts twice, as it does in a footer and in the index.
  uint32_t record_count = 0;
  uint32_t put_count = 0;
  uint32_t records_bytes = 0;  // In a PendingEntry, it includes the absorbed requests.
  uint32_t max_record_bytes = 0;
  bool has_expiry = false;
};

inline MutationCounts CountMutations(std::string_view mutations) {
  MutationCounts counts;
  for (ByteReader reader(mutations); !reader.IsAtEnd();) {
    const protocol::Mutation mutation = protocol::ReadMutation(reader);
    counts.record_count += CountFooterEntries(mutation);
    if (mutation.type == protocol::MutationType::kPut)
      counts.put_count += CountFooterEntries(mutation);
    counts.has_expiry |= mutation.HasExpiry();
    counts.records_bytes += GetRecordSize(mutation);
    counts.max_record_bytes = std::max(counts.max_record_bytes, GetRecordSize(mutation));
  }
  return counts;
}

// Returns a bound on what an entry takes of a follower's disk, of its index, and of its memory for
// uncommitted entries.
inline uint32_t EstimateCreditCost(const MutationCounts& counts, size_t absorbed_bytes) {
  constexpr uint32_t kEntryBytes = 192;
  constexpr uint32_t kKeyBytes = 40;  // In a footer or in the index.
  return kEntryBytes + counts.record_count * kKeyBytes +
         (counts.records_bytes + absorbed_bytes) * 5 / 4;
}

// The result of Partition::ReserveSpace(). A granted one covers one append of the same mutations,
// before any other change of the partition. Discarding it costs nothing.
struct Reservation {
  // For an entry that is never refused: one that recovery has found, or the start of an epoch,
  // which a reconfiguration needs in order to commit anything and so make room.
  static Reservation MakeUnchecked(std::string_view mutations = {}) {
    return {.admission = Admission::kAdmitted, .counts = CountMutations(mutations)};
  }

  bool IsGranted() const { return admission == Admission::kAdmitted; }

  Admission admission = Admission::kBusy;
  bool is_from_leader = false;  // It counts towards the limits of WriteOrigin::kLeader.
  bool reserves_index = true;   // False if its puts are known to add no key.
  MutationCounts counts;
};

}  // namespace slotkv::storage
