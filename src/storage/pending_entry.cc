#include "storage/pending_entry.h"

#include <bit>

#include "base/prefetch.h"
#include "storage/footer.h"

namespace slotkv::storage {
namespace {

size_t GetAllocatedBytes(const PendingEntry& entry) {
  // The allocation's header, and the references from the slot and the log writer.
  constexpr size_t kOverheadBytes = 64;
  return sizeof(entry) + kOverheadBytes + entry.capacity;
}

struct SizeClass {
  size_t index;
  uint32_t capacity;
};

// Capacities are multiples of 64 bytes, with four per power of two from 256 on.
SizeClass GetSizeClass(uint32_t size) {
  const uint32_t shift = std::bit_width(std::max(size, 257U) - 1) - 3;
  const uint32_t step_count = (size + (1U << shift) - 1) >> shift;
  return {4 * (shift - 6) + step_count, step_count << shift};
}

}  // namespace

uint64_t MutationCounts::GetLogBytes() const {
  return sizeof(FrameHeader) + sizeof(SlotMark) + records_bytes +
         uint64_t{record_count} * sizeof(FooterEntry);
}

MutationCounts CountMutations(std::string_view mutations) {
  MutationCounts counts;
  VisitMutations(mutations, [&](const protocol::Mutation& mutation) {
    counts.record_count += CountFooterEntries(mutation);
    if (mutation.type == protocol::MutationType::kPut)
      counts.put_count += CountFooterEntries(mutation);
    counts.has_expiry |= mutation.HasExpiry();
    counts.records_bytes += GetRecordSize(mutation);
    counts.max_record_bytes = std::max(counts.max_record_bytes, GetRecordSize(mutation));
  });
  return counts;
}

std::unique_ptr<PendingEntry> PendingEntry::Create(uint32_t capacity) {
  void* const memory = ::operator new(sizeof(PendingEntry) + capacity);
  return std::unique_ptr<PendingEntry>(::new (memory) PendingEntry{.capacity = capacity});
}

std::unique_ptr<PendingEntry> PendingEntryPool::Acquire(const protocol::LogEntry& source) {
  const size_t size = source.mutations.size();
  const SizeClass size_class = GetSizeClass(size);
  if (size_class.index >= unused_entries_.size()) unused_entries_.resize(size_class.index + 1);
  auto entry = unused_entries_[size_class.index].empty() ? PendingEntry::Create(size_class.capacity)
                                                         : TakeUnusedEntry(size_class.index);
  StoreBytes(reinterpret_cast<char*>(entry.get() + 1), source.mutations);
  entry->size = size;
  entry->position = source.position;
  entry->request = source.request;
  entry->placement.clear();
  entry->id = ++last_id_;
  entry->counts = CountMutations(source.mutations);
  entry->is_formatted = false;

  if (size > 0) used_bytes_ += GetAllocatedBytes(*entry);
  log_bytes_ += entry->counts.GetLogBytes();
  put_count_ += entry->counts.put_count;
  while (unused_bytes_ > 0 && used_bytes_ + unused_bytes_ > cache_limit_bytes_) {
    eviction_class_ = (eviction_class_ + 1) % unused_entries_.size();
    if (!unused_entries_[eviction_class_].empty()) TakeUnusedEntry(eviction_class_);
  }
  return entry;
}

void PendingEntryPool::Release(std::unique_ptr<PendingEntry> entry) {
  const size_t allocated_bytes = GetAllocatedBytes(*entry);
  if (entry->size > 0) used_bytes_ -= allocated_bytes;
  log_bytes_ -= entry->counts.GetLogBytes();
  put_count_ -= entry->counts.put_count;
  if (used_bytes_ + unused_bytes_ + allocated_bytes > cache_limit_bytes_) return;
  unused_bytes_ += allocated_bytes;
  const size_t size_class = GetSizeClass(entry->size).index;
  unused_entries_[size_class].push_back(std::move(entry));
}

std::unique_ptr<PendingEntry> PendingEntryPool::TakeUnusedEntry(size_t size_class) {
  auto& entries = unused_entries_[size_class];
  auto entry = std::move(entries.back());
  entries.pop_back();
  unused_bytes_ -= GetAllocatedBytes(*entry);
  if (!entries.empty()) {
    PrefetchBuffer<Access::kWrite>(entries.back().get(), sizeof(PendingEntry) + entry->capacity);
  }
  return entry;
}

}  // namespace slotkv::storage
