// Log entries and parts of copies that have not been applied to the index.
#pragma once

#include <absl/container/inlined_vector.h>

#include <memory>
#include <string_view>
#include <vector>

#include "protocol/mutation.h"
#include "storage/index/lookup.h"

namespace slotkv::storage {

// The frames of an entry, headers included. It has several only if it exceeds a batch.
using Placement = absl::InlinedVector<Location, 1>;

struct MutationCounts {
  // In both, a put with an expiry time counts twice, as it does in a footer and in the index.
  uint32_t record_count = 0;
  uint32_t put_count = 0;
  uint32_t records_bytes = 0;
  uint32_t max_record_bytes = 0;
  bool has_expiry = false;

  // Returns about how much of a log segment the mutations take as one entry.
  uint64_t GetLogBytes() const;
};

MutationCounts CountMutations(std::string_view mutations);

// Calls `visit(mutation)` for each of the well-formed `mutations`.
template <typename Visitor>
void VisitMutations(std::string_view mutations, Visitor visit) {
  for (ByteReader reader(mutations); !reader.IsAtEnd();) visit(protocol::ReadMutation(reader));
}

// The mutations follow the object in its allocation, so one prefetch reaches both.
struct PendingEntry {
  static std::unique_ptr<PendingEntry> Create(uint32_t capacity);
  // The default would pass a size that omits the mutations.
  static void operator delete(void* memory) { ::operator delete(memory); }

  std::string_view GetMutations() const { return {reinterpret_cast<const char*>(this + 1), size}; }

  LogPosition position;
  protocol::RequestId request;
  Placement placement;  // Complete once `is_formatted`.
  uint64_t id = 0;      // Increases within the partition.
  MutationCounts counts;
  uint32_t size = 0;  // Of the mutations.
  uint32_t capacity = 0;
  bool is_formatted = false;
};

// Recycles entries, so that a steady stream of them allocates nothing, and keeps their totals.
class PendingEntryPool {
 public:
  // Keeps unused entries only while they and the used ones take less than `cache_limit_bytes`.
  explicit PendingEntryPool(size_t cache_limit_bytes) : cache_limit_bytes_(cache_limit_bytes) {}

  std::unique_ptr<PendingEntry> Acquire(const protocol::LogEntry& source);
  void Release(std::unique_ptr<PendingEntry> entry);

  // Excludes empty entries: a reconfiguration of every slot must not block other writes.
  size_t GetMemoryBytes() const { return used_bytes_; }
  uint64_t GetLogBytes() const { return log_bytes_; }
  size_t GetPutCount() const { return put_count_; }

 private:
  std::unique_ptr<PendingEntry> TakeUnusedEntry(size_t size_class);

  const size_t cache_limit_bytes_;
  std::vector<std::vector<std::unique_ptr<PendingEntry>>> unused_entries_;  // By size class.
  size_t eviction_class_ = 0;
  size_t unused_bytes_ = 0;
  size_t used_bytes_ = 0;
  uint64_t log_bytes_ = 0;
  size_t put_count_ = 0;
  uint64_t last_id_ = 0;
};

}  // namespace slotkv::storage
