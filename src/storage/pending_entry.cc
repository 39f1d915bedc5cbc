#include "storage/pending_entry.h"

#include "base/prefetch.h"
#include "storage/footer.h"

namespace slotkv::storage {
namespace {

size_t GetAllocatedBytes(const PendingEntry& entry) {
  // The headers of two allocations, and the references from the slot and the log writer.
  constexpr size_t kOverheadBytes = 80;
  return sizeof(entry) + kOverheadBytes + entry.mutations.capacity();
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

std::unique_ptr<PendingEntry> PendingEntryPool::Acquire(const protocol::LogEntry& source) {
  const size_t size = source.mutations.size();
  auto entry = unused_entries_.empty() ? std::make_unique<PendingEntry>() : TakeUnusedEntry();
  if (size == 0 || entry->mutations.capacity() > 4 * size + 256) {
    entry->mutations = std::vector<char>();
  }
  entry->mutations.assign(source.mutations.begin(), source.mutations.end());
  entry->position = source.position;
  entry->request = source.request;
  entry->placement.clear();
  entry->id = ++last_id_;
  entry->counts = CountMutations(source.mutations);
  entry->is_formatted = false;

  if (size > 0) used_bytes_ += GetAllocatedBytes(*entry);
  log_bytes_ += entry->counts.GetLogBytes();
  put_count_ += entry->counts.put_count;
  while (!unused_entries_.empty() && used_bytes_ + unused_bytes_ > cache_limit_bytes_) {
    TakeUnusedEntry();
  }
  return entry;
}

void PendingEntryPool::Release(std::unique_ptr<PendingEntry> entry) {
  const size_t allocated_bytes = GetAllocatedBytes(*entry);
  if (!entry->mutations.empty()) used_bytes_ -= allocated_bytes;
  log_bytes_ -= entry->counts.GetLogBytes();
  put_count_ -= entry->counts.put_count;
  if (used_bytes_ + unused_bytes_ + allocated_bytes > cache_limit_bytes_) return;
  unused_bytes_ += allocated_bytes;
  unused_entries_.push_back(std::move(entry));
}

std::unique_ptr<PendingEntry> PendingEntryPool::TakeUnusedEntry() {
  auto entry = std::move(unused_entries_.back());
  unused_entries_.pop_back();
  unused_bytes_ -= GetAllocatedBytes(*entry);
  // An entry two calls ahead, and the buffer of the next one.
  if (unused_entries_.size() >= 2) {
    PrefetchObject(unused_entries_.end()[-2].get());
    const std::vector<char>& buffer = unused_entries_.back()->mutations;
    PrefetchBuffer(buffer.data(), buffer.capacity());
  }
  return entry;
}

}  // namespace slotkv::storage
