// The read path of one core, over all partitions of the node.
#pragma once

#include <memory>
#include <optional>
#include <span>
#include <string_view>
#include <vector>

#include "base/counter.h"
#include "base/epoch_domain.h"
#include "io/loop/event_loop.h"
#include "storage/index/index.h"
#include "storage/io_scheduler.h"
#include "storage/read/record_source.h"

namespace slotkv::storage {

class FlashReadHandler {
 public:
  virtual ~FlashReadHandler() = default;

  // `value` is valid during the call. It is nullopt if the record is unreadable or corrupt; the
  // partition then starts a repair.
  virtual void OnFlashRead(uint32_t tag, std::optional<std::string_view> value) = 0;
  // Returns whether the lookups belong to a large request, which should not delay small ones.
  virtual bool IsBulk() const { return false; }
};

struct ReaderStats {
  Counter cache_hit_count;
  Counter flash_lookup_count;
  Counter absent_count;
  Counter contended_count;
  Counter flash_read_count;  // Below flash_lookup_count when lookups share reads.
};

// Threads: its core only, except for GetStats().
class Reader {
 public:
  // Keeps the values and locations that lookups return valid. It must end before the current task
  // of the event loop does, and must not be nested.
  class Scope {
   public:
    explicit Scope(Reader& reader) : reader_(reader) { reader_.BeginScope(); }
    Scope(const Scope&) = delete;
    Scope& operator=(const Scope&) = delete;
    ~Scope() { reader_.EndScope(); }

   private:
    Reader& reader_;
  };

  virtual ~Reader() = default;

  // See Index::LookUp() and Index::LookUpAtomically(). Requires: a Scope.
  virtual void LookUp(std::span<Lookup> lookups) = 0;
  virtual bool LookUpAtomically(std::span<Lookup> lookups) = 0;

  // Fetches what a LookUp() of the same keys will read into the CPU's caches. Leaves the results
  // unspecified. Requires: no Scope.
  virtual void Prefetch(std::span<Lookup> lookups) = 0;

  // Reads the value that `lookup` found on flash, even if the key changes meanwhile, and offers it
  // to the cache. Copies the key. Calls `handler` exactly once, later, outside any Scope.
  // Requires: the Scope of the lookup, or RetainLocations() until `handler` is called.
  virtual void ReadFromFlash(const Lookup& lookup, FlashReadHandler& handler, uint32_t tag) = 0;

  // Keeps the locations of the current Scope valid until the result is called, outside any Scope.
  // No segment is reused meanwhile.
  virtual Callback<void()> RetainLocations() = 0;

  // Returns whether so many flash reads are queued that callers should start no new requests. Each
  // one beyond that takes about 200 bytes outside ReaderContext::memory_bytes. Bulk requests stop
  // earlier, so that they never congest the reader for the others.
  virtual bool IsCongested(bool is_bulk) const = 0;

  virtual const ReaderStats& GetStats() const = 0;

 protected:
  virtual void BeginScope() = 0;
  virtual void EndScope() = 0;
};

struct ReaderContext {
  Index* index = nullptr;
  DigestSecret digest_secret{};
  std::vector<RecordSource*> partitions;
  // A core is inside this domain from before a lookup until its flash reads have completed. A
  // segment is reused only after a grace period of it.
  EpochDomain* segment_domain = nullptr;
  IoScheduler* scheduler = nullptr;  // This core's.
  size_t core_count = 1;
  // The physical sector. Reading a part of one is slower
  // (journal/decisions/storage/flash-read-cost.md).
  uint32_t sector_bytes = 512;
  size_t memory_bytes = 0;  // For read buffers and values in transit to other cores' caches.
};

// Returns the lowest ReaderContext::memory_bytes with which a record of `max_record_bytes` can be
// read.
size_t GetMinimumReaderBytes(size_t max_record_bytes);

std::unique_ptr<Reader> CreateReader(io::EventLoop& loop, ReaderContext context);

}  // namespace slotkv::storage
