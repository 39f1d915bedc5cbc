#include "storage/log/pending_entry.h"

#include "base/check.h"

namespace slotkv::storage {
namespace {

// The allocation's header, and the references from the slot and the log writer.
constexpr size_t kEntryOverheadBytes = 64;

}  // namespace

size_t GetEntryMemoryBytes(size_t mutation_bytes) {
  return kEntryOverheadBytes +
         TransientAllocator::RoundUpToSizeClass(sizeof(PendingEntry) + mutation_bytes);
}

void PendingEntry::operator delete(PendingEntry* entry, std::destroying_delete_t) {
  const TransientAllocator::Block block(
      reinterpret_cast<char*>(entry),
      {entry->allocator, sizeof(PendingEntry) + entry->GetPayloadBytes()});
  entry->~PendingEntry();
}

std::unique_ptr<PendingEntry> PendingEntryPool::Acquire(const protocol::LogEntry& source,
                                                        const Reservation& reservation) {
  SLOTKV_CHECK(reservation.IsGranted(), "an entry is appended without a reservation");
  const auto size = static_cast<uint32_t>(source.mutations.size());
  const size_t payload_bytes = size + source.absorbed_requests.size();
  char* const memory = allocator_.Allocate(sizeof(PendingEntry) + payload_bytes).release();
  std::unique_ptr<PendingEntry> entry(
      ::new (memory) PendingEntry{.allocator = &allocator_,
                                  .position = source.position,
                                  .request = source.request,
                                  .id = ++last_id_,
                                  .counts = reservation.counts,
                                  .size = size,
                                  .type = source.type,
                                  .absorbed_count = source.GetAbsorbedCount(),
                                  .is_from_leader = reservation.is_from_leader,
                                  .reserves_index = reservation.reserves_index});
  StoreBytes(StoreBytes(memory + sizeof(PendingEntry), source.mutations), source.absorbed_requests);
  entry->counts.records_bytes += source.absorbed_requests.size();

  const size_t allocated_bytes = GetEntryMemoryBytes(payload_bytes);
  if (entry->is_from_leader) leader_bytes_ += allocated_bytes;
  if (!source.IsEpochStart()) used_bytes_ += allocated_bytes;
  log_bytes_ += EstimateLogBytes(entry->counts);
  const size_t put_count = entry->reserves_index ? entry->counts.put_count : 0;
  put_count_ += put_count;
  if (put_count > 0) ++reserving_entry_count_;
  if (entry->is_from_leader) leader_put_count_ += put_count;
  allocator_.ShrinkToLimit(used_bytes_);
  return entry;
}

void PendingEntryPool::Release(std::unique_ptr<PendingEntry> entry) {
  const size_t allocated_bytes = GetEntryMemoryBytes(entry->GetPayloadBytes());
  if (entry->is_from_leader) leader_bytes_ -= allocated_bytes;
  if (!entry->GetLogEntry().IsEpochStart()) used_bytes_ -= allocated_bytes;
  log_bytes_ -= EstimateLogBytes(entry->counts);
  ReleaseIndexReservation(*entry);
}

void PendingEntryPool::ReleaseIndexReservation(PendingEntry& entry) {
  if (!std::exchange(entry.reserves_index, false)) return;
  put_count_ -= entry.counts.put_count;
  if (entry.counts.put_count > 0) --reserving_entry_count_;
  if (entry.is_from_leader) leader_put_count_ -= entry.counts.put_count;
}

}  // namespace slotkv::storage
