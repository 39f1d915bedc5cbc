// Log entries and parts of copies that have not been applied to the index.
#pragma once

#include <absl/container/inlined_vector.h>

#include <memory>
#include <new>
#include <string_view>

#include "base/transient_allocator.h"
#include "protocol/mutation.h"
#include "storage/format/footer.h"
#include "storage/index/lookup.h"
#include "storage/reservation.h"

namespace slotkv::storage {

// The frames of an entry, headers included. It has several only if it exceeds a batch.
using Placement = absl::InlinedVector<Location, 1>;

// Returns about how much of a log segment the mutations of `counts` take as one entry.
inline uint64_t EstimateLogBytes(const MutationCounts& counts) {
  return sizeof(FrameHeader) + sizeof(SlotMark) + counts.records_bytes +
         uint64_t{counts.record_count} * sizeof(FooterEntry);
}

// Calls `visit(mutation)` for each of the well-formed `mutations`.
template <typename Visitor>
void VisitMutations(std::string_view mutations, Visitor visit) {
  for (ByteReader reader(mutations); !reader.IsAtEnd();) visit(protocol::ReadMutation(reader));
}

// The mutations and the absorbed requests follow the object in its allocation, so one prefetch
// reaches them too.
struct PendingEntry {
  // Returns the memory to `allocator`.
  static void operator delete(PendingEntry* entry, std::destroying_delete_t);

  std::string_view GetMutations() const { return {reinterpret_cast<const char*>(this + 1), size}; }

  std::string_view GetAbsorbedRequests() const {
    return {GetMutations().end(), absorbed_count * sizeof(protocol::RequestId)};
  }
  size_t GetPayloadBytes() const { return size + GetAbsorbedRequests().size(); }
  protocol::LogEntry GetLogEntry() const {
    return {position, request, GetMutations(), type, GetAbsorbedRequests()};
  }

  TransientAllocator* allocator = nullptr;
  LogPosition position;
  protocol::RequestId request;
  Placement placement;  // Complete once `is_formatted`.
  uint64_t id = 0;      // Increases within the partition.
  MutationCounts counts;
  uint32_t size = 0;  // Of the mutations.
  protocol::EntryType type{};
  uint8_t absorbed_count = 0;
  bool is_formatted = false;
  bool is_from_leader = false;  // This node admitted it as its slot's leader.
  bool reserves_index = true;   // False if its puts are known to add no key.
};

// Returns what an entry with `mutation_bytes` adds to PendingEntryPool::GetMemoryBytes().
size_t GetEntryMemoryBytes(size_t mutation_bytes);

// Recycles entries, so that a steady stream of them allocates nothing, and keeps their totals.
class PendingEntryPool {
 public:
  // Keeps unused entries only while they and the used ones take less than `cache_limit_bytes`.
  // `resource` provides `region_bytes` more.
  PendingEntryPool(size_t region_bytes, size_t cache_limit_bytes,
                   std::pmr::memory_resource* resource)
      : allocator_(region_bytes, cache_limit_bytes, resource) {}

  std::unique_ptr<PendingEntry> Acquire(const protocol::LogEntry& source,
                                        const Reservation& reservation);
  void Release(std::unique_ptr<PendingEntry> entry);
  void ReleaseIndexReservation(PendingEntry& entry);

  // Excludes the starts of epochs: a reconfiguration of every slot must not block other writes.
  size_t GetMemoryBytes() const { return used_bytes_; }
  size_t GetLeaderMemoryBytes() const { return leader_bytes_; }
  uint64_t GetLogBytes() const { return log_bytes_; }
  // Of the entries that reserve index memory.
  size_t GetPutCount() const { return put_count_; }
  size_t GetLeaderPutCount() const { return leader_put_count_; }
  size_t GetReservingEntryCount() const { return reserving_entry_count_; }

 private:
  TransientAllocator allocator_;
  size_t used_bytes_ = 0;
  size_t leader_bytes_ = 0;
  uint64_t log_bytes_ = 0;
  size_t put_count_ = 0;
  size_t leader_put_count_ = 0;
  size_t reserving_entry_count_ = 0;
  uint64_t last_id_ = 0;
};

}  // namespace slotkv::storage
