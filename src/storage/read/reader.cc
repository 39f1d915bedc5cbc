#include "storage/read/reader.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <atomic>
#include <list>
#include <tuple>
#include <utility>

#include "base/arena.h"
#include "base/check.h"
#include "base/fifo_queue.h"
#include "base/instrumentation.h"
#include "protocol/slot_hash.h"
#include "storage/index/layout.h"
#include "storage/list_pool.h"

namespace slotkv::storage {
namespace {

constexpr size_t kPageBytes = 4 * kKiB;  // A multiple of every sector size.
constexpr size_t kMaxBufferBytes = 16 * kMiB;
// An eighth of the memory is for the bookkeeping of this many bytes per queued lookup.
constexpr size_t kBookkeepingDivisor = 8;
constexpr size_t kBytesPerQueuedLookup = 256;
constexpr size_t kMaxQueuedLookupCount = 2048;
constexpr size_t kMinBulkRecordBytes = 64 * kKiB;
constexpr size_t kMaxReportCount = 64;  // In transit to other cores.
constexpr Duration kBufferRetryDelay = std::chrono::microseconds(100);

// Allocates runs of aligned pages, first fit.
class BufferPool {
 public:
  explicit BufferPool(size_t bytes) : arena_(bytes), is_page_used_(bytes / kPageBytes) {}

  size_t GetCapacity() const { return is_page_used_.size() * kPageBytes; }

  // Returns an empty span if no run is long enough.
  std::span<char> Allocate(size_t size) {
    const auto run = std::ranges::search_n(is_page_used_, GetPageCount(size), 0);
    if (run.empty()) return {};
    std::ranges::fill(run, 1);
    return arena_.GetBytes().subspan((run.begin() - is_page_used_.begin()) * kPageBytes, size);
  }

  void Free(std::span<char> buffer) {
    const size_t first_page = (buffer.data() - arena_.GetBytes().data()) / kPageBytes;
    std::fill_n(&is_page_used_[first_page], GetPageCount(buffer.size()), 0);
  }

 private:
  static ptrdiff_t GetPageCount(size_t size) { return RoundUp(size, kPageBytes) / kPageBytes; }

  Arena arena_;
  std::vector<uint8_t> is_page_used_;
};

struct Waiter {
  FlashReadHandler* handler;
  uint32_t tag;
};

// The lookups of one record share a read. A small lookup does not join a bulk read, which may have
// thousands of others before it.
using ReadId = std::tuple<RecordSource*, uint64_t /*offset*/, bool /*is_bulk*/>;

// One read of a record. Afterwards it is the task that reports the result to the owner core.
struct FlashRead final : io::Task {
  void Run() override {
    // Nothing protects the segment any more. After its reuse, the key can be at the same location
    // with another value.
    if (source->GetGeneration(location.offset) == generation ||
        SLOTKV_PLANTED_BUG("fill_cache_from_reused_segment")) {
      if (value) {
        index->FillCache(slot, key, location, *value, CachePriority::kServing);
      } else {
        source->ReportDamage(slot, key, location);
      }
    }
    is_reported.store(true, std::memory_order_release);
  }

  ReadId GetId() const { return {source, location.offset, is_bulk}; }

  RecordSource* source = nullptr;
  PartitionIndex* index = nullptr;
  SlotId slot = 0;
  IndexKey key;
  Location location;
  SegmentGeneration generation = 0;
  uint64_t segment_epoch = 0;  // Of the Scope in which the location was found.
  bool is_bulk = false;
  std::list<Waiter> waiters;
  std::span<char> buffer;
  std::optional<std::string_view> value;  // In `buffer`.
  std::atomic<bool> is_reported{false};
};

class alignas(kCacheLineBytes) CoreReader final : public Reader {
 public:
  CoreReader(io::EventLoop& loop, ReaderContext context)
      : loop_(loop),
        core_(loop.GetIndex()),
        context_(std::move(context)),
        index_domain_(context_.index->GetEpochDomain()),
        congestion_count_(
            std::min(context_.memory_bytes / kBookkeepingDivisor / kBytesPerQueuedLookup,
                     kMaxQueuedLookupCount)),
        buffers_(std::min(context_.memory_bytes - congestion_count_ * kBytesPerQueuedLookup,
                          kMaxBufferBytes)),
        retry_timer_(loop.CreateTimer(io::WorkClass::kRead, [this] { StartReads(); })) {}

  void LookUp(std::span<Lookup> lookups) override {
    context_.index->LookUp(lookups);
    CountResults(lookups);
  }

  bool LookUpAtomically(std::span<Lookup> lookups) override {
    if (!context_.index->LookUpAtomically(lookups)) {
      stats_.contended_count.Add(lookups.size());
      return false;
    }
    CountResults(lookups);
    return true;
  }

  void Prefetch(std::span<Lookup> lookups) override {
    const Scope scope(*this);
    context_.index->LookUp(lookups);
    for (size_t index = 0; index < lookups.size(); ++index) PrefetchValuesAhead(lookups, index);
  }

  void ReadFromFlash(const Lookup& lookup, FlashReadHandler& handler, uint32_t tag) override {
    const size_t partition = protocol::GetPartitionIndex(lookup.slot, context_.partitions.size());
    RecordSource* const source = context_.partitions[partition];
    const bool is_bulk = handler.IsBulk() || lookup.location.size >= kMinBulkRecordBytes;
    const auto [found, is_new] =
        reads_by_id_.try_emplace({source, lookup.location.offset, is_bulk});
    if (is_new) {
      const ReadIterator read = read_pool_.AppendTo(reads_);
      read->source = source;
      read->index = &context_.index->GetPartition(partition);
      read->slot = lookup.slot;
      read->key = MakeIndexKey(lookup.key, context_.digest_secret);
      read->location = lookup.location;
      read->generation = source->GetGeneration(lookup.location.offset);
      read->segment_epoch = scope_epoch_;
      found->second = read;
      read->is_bulk = is_bulk;
      (is_bulk ? unstarted_bulk_reads_ : unstarted_reads_).Push(read);
    }
    *waiter_pool_.AppendTo(found->second->waiters) = {&handler, tag};
    ++waiter_count_;
    if (is_new) StartReads();
  }

  // A read that never starts keeps the core in the segment domain.
  Callback<void()> RetainLocations() override {
    const ReadIterator read = read_pool_.AppendTo(reads_);
    read->segment_epoch = scope_epoch_;
    return [this, read] {
      read_pool_.Recycle(reads_, read);
      ReleaseSegments();
    };
  }

  bool IsCongested(bool is_bulk) const override {
    return waiter_count_ >=
           (is_bulk ? congestion_count_ - congestion_count_ / 2 : congestion_count_);
  }

  const ReaderStats& GetStats() const override { return stats_; }

 private:
  using ReadIterator = std::list<FlashRead>::iterator;

  // While reads are outstanding, the core is in the segment domain already.
  void BeginScope() override {
    index_domain_.Enter(core_);
    if (reads_.empty()) context_.segment_domain->Enter(core_);
    scope_epoch_ = context_.segment_domain->GetEpoch();
  }

  void EndScope() override {
    // The values have been copied by now, so their headers are in the CPU's cache.
    std::ranges::for_each(hit_values_, RecordCacheHit);
    hit_values_.clear();
    index_domain_.Leave(core_);
    ReleaseSegments();
  }

  // Protects only what the oldest read needs, so that a stream of reads blocks no reuse for long.
  void ReleaseSegments() {
    if (reads_.empty()) {
      context_.segment_domain->Leave(core_);
    } else {
      context_.segment_domain->Retain(core_, reads_.front().segment_epoch);
    }
  }

  void CountResults(std::span<const Lookup> lookups) {
    const size_t first_hit_count = hit_values_.size();
    for (const Lookup& lookup : lookups) {
      if (lookup.result == Lookup::Result::kCached) hit_values_.push_back(lookup.value);
    }
    const size_t hit_count = hit_values_.size() - first_hit_count;
    stats_.cache_hit_count.Add(hit_count);
    if (hit_count == lookups.size()) return;
    for (const Lookup& lookup : lookups) {
      if (lookup.result == Lookup::Result::kOnFlash) stats_.flash_lookup_count.Add();
      if (lookup.result == Lookup::Result::kAbsent) stats_.absent_count.Add();
      if (lookup.result == Lookup::Result::kContended) stats_.contended_count.Add();
    }
  }

  // Each queue gets buffers in order, so that small records do not starve a large one. Bulk reads
  // stop at half of the buffers. They come first only while they have none.
  void StartReads() {
    RecycleReports();
    if (bulk_bytes_ == 0 && !unstarted_bulk_reads_.IsEmpty() &&
        !StartFirstRead(unstarted_bulk_reads_))
      return;
    while (!unstarted_reads_.IsEmpty()) {
      if (!StartFirstRead(unstarted_reads_)) return;
    }
    while (!unstarted_bulk_reads_.IsEmpty() && bulk_bytes_ < buffers_.GetCapacity() / 2) {
      if (!StartFirstRead(unstarted_bulk_reads_)) return;
    }
  }

  // Returns false if the read has to wait for a buffer.
  bool StartFirstRead(FifoQueue<ReadIterator>& queue) {
    const ReadIterator read = queue.GetFirst();
    const size_t skipped_bytes = read->location.offset % context_.sector_bytes;
    const size_t size = RoundUp(skipped_bytes + read->location.size, context_.sector_bytes);
    read->buffer = buffers_.Allocate(size);
    if (read->buffer.empty()) {
      SLOTKV_PROBE("reader.waits_for_buffer");
      SLOTKV_CHECK(size <= buffers_.GetCapacity(), "memory_bytes {} cannot hold a read of {}",
                   context_.memory_bytes, size);
      // Other cores finish with their reports silently.
      if (!reports_.empty()) retry_timer_->StartIfInactive(kBufferRetryDelay);
      return false;
    }
    queue.Pop();
    if (read->is_bulk) bulk_bytes_ += RoundUp(size, kPageBytes);
    stats_.flash_read_count.Add();
    context_.scheduler->Read(
        read->is_bulk ? IoClass::kBulkLookup : IoClass::kLookup, read->source->GetFile(),
        read->location.offset - skipped_bytes, read->buffer,
        [this, read](const absl::Status& status) { CompleteRead(read, status); });
    return true;
  }

  std::optional<std::string_view> ParseValue(const FlashRead& read) const {
    const std::string_view record(read.buffer.data() + read.location.offset % context_.sector_bytes,
                                  read.location.size);
    const auto mutation = ParseRecord(record, read.generation, read.location.offset);
    if (!mutation || mutation->type != protocol::MutationType::kPut ||
        MakeIndexKey(mutation->key, context_.digest_secret) != read.key) {
      return std::nullopt;
    }
    return mutation->value;
  }

  void CompleteRead(ReadIterator read, const absl::Status& status) {
    read->value = status.ok() ? ParseValue(*read) : std::nullopt;
    read->is_reported.store(false, std::memory_order_relaxed);
    if (read->is_bulk) bulk_bytes_ -= RoundUp(read->buffer.size(), kPageBytes);
    reads_by_id_.erase(read->GetId());
    std::list<FlashRead> completed;
    completed.splice(completed.end(), reads_, read);
    ReleaseSegments();

    // A handler may start more reads.
    while (!read->waiters.empty()) {
      const Waiter waiter = read->waiters.front();
      waiter_pool_.Recycle(read->waiters, read->waiters.begin());
      --waiter_count_;
      waiter.handler->OnFlashRead(waiter.tag, read->value);
    }
    ReportToOwner(completed, read);
    StartReads();
  }

  // Lends the buffer to the owner core instead of copying the value. If the owner is slow, reports
  // are dropped: a later read of the record repeats them.
  void ReportToOwner(std::list<FlashRead>& list, ReadIterator read) {
    const LoopIndex owner =
        protocol::GetOwnerCore(read->slot, context_.partitions.size(), context_.core_count);
    if (owner == core_) {
      read->Run();
    } else if (reports_.size() < kMaxReportCount && report_bytes_ < buffers_.GetCapacity() / 4) {
      report_bytes_ += RoundUp(read->buffer.size(), kPageBytes);
      reports_.splice(reports_.end(), list, read);
      loop_.Send(owner, *read);
      return;
    } else {
      SLOTKV_PROBE("reader.report_dropped");
    }
    Recycle(list, read);
  }

  void RecycleReports() {
    for (auto next = reports_.begin(); next != reports_.end();) {
      const ReadIterator report = next++;
      if (!report->is_reported.load(std::memory_order_acquire)) continue;
      report_bytes_ -= RoundUp(report->buffer.size(), kPageBytes);
      Recycle(reports_, report);
    }
  }

  void Recycle(std::list<FlashRead>& list, ReadIterator read) {
    buffers_.Free(read->buffer);
    read_pool_.Recycle(list, read);
  }

  io::EventLoop& loop_;
  LoopIndex core_;
  ReaderContext context_;
  EpochDomain& index_domain_;
  uint64_t scope_epoch_ = 0;                  // Of the segment domain.
  std::vector<std::string_view> hit_values_;  // Of the current Scope.
  size_t congestion_count_;
  size_t waiter_count_ = 0;
  BufferPool buffers_;
  std::unique_ptr<io::Timer> retry_timer_;
  std::list<FlashRead> reads_;  // Outstanding, oldest first.
  FifoQueue<ReadIterator> unstarted_reads_;
  FifoQueue<ReadIterator> unstarted_bulk_reads_;
  size_t bulk_bytes_ = 0;  // The buffers of the bulk reads in progress.
  absl::flat_hash_map<ReadId, ReadIterator> reads_by_id_;
  std::list<FlashRead> reports_;  // Sent to other cores.
  size_t report_bytes_ = 0;
  ListPool<FlashRead> read_pool_;
  ListPool<Waiter> waiter_pool_;
  ReaderStats stats_;
};

}  // namespace

size_t GetMinimumReaderBytes(size_t max_record_bytes) {
  const size_t buffer_bytes = RoundUp(max_record_bytes, kPageBytes) + kPageBytes;
  return buffer_bytes + buffer_bytes / (kBookkeepingDivisor - 1) + 1;
}

std::unique_ptr<Reader> CreateReader(io::EventLoop& loop, ReaderContext context) {
  return std::make_unique<CoreReader>(loop, std::move(context));
}

}  // namespace slotkv::storage
