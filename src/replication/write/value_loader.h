#pragma once

#include <absl/container/flat_hash_map.h>

#include <optional>
#include <string_view>

#include "base/fifo_queue.h"
#include "replication/core_services.h"
#include "replication/replica.h"
#include "storage/read/reader.h"

namespace slotkv::replication {

// Reads the values that writes need from flash. Such a write leaves its slot's queue for a *load*.
// Only the later writes of its key, and those of its RESP connection to its slot, wait behind it
// (journal/decisions/replication/row-updates.md). Threads: the owner core.
class ValueLoader final : private storage::FlashReadHandler {
 public:
  struct LoadedValue {
    storage::Location location;
    std::optional<std::string_view> value;  // nullopt if the record is unreadable.
  };

  // `on_release` must decide its writes, which are of one slot, before that slot's held ones.
  ValueLoader(const CoreServices& core, Callback<void(WriteQueue)> on_release)
      : core_(core), on_release_(std::move(on_release)) {}

  // Returns whether `operation` has to wait behind a write of a load.
  bool IsBlocked(const WriteOperation& operation) const {
    return !loads_.empty() && loads_.contains(SelectLoad(operation));
  }
  // Takes a write that is blocked, or whose key is on flash.
  void AddWrite(WriteOperation& operation);

  // Returns null unless `on_release` is running for a read of the record that `lookup` has found.
  // No segment is reused between the start of a read and that call, so an equal location proves
  // that the key is unchanged, whichever node has led the slot meanwhile.
  const LoadedValue* FindValue(const storage::Lookup& lookup) const;

  // Releases the loads whose first write has passed its deadline.
  void Poll(Instant now);

 private:
  // The slot and a hash of the key. Keys that collide only wait for each other.
  using LoadId = uint64_t;
  using ConnectionAndSlot = std::pair<uint64_t, SlotId>;

  struct Read {
    LoadId load_id;
    storage::Location location;
  };

  LoadId SelectLoad(const WriteOperation& operation) const;
  // Returns false if the key of the load's first write is no longer on flash.
  bool StartRead(LoadId load_id);
  void StartQueuedReads();
  void ReleaseLoad(LoadId load_id);
  void OnFlashRead(uint32_t tag, std::optional<std::string_view> value) override;
  bool IsBulk() const override;

  const CoreServices core_;
  Callback<void(WriteQueue)> on_release_;
  absl::flat_hash_map<LoadId, WriteQueue> loads_;
  // The one load that has writes of this RESP connection to this slot.
  absl::flat_hash_map<ConnectionAndSlot, LoadId> connection_loads_;
  absl::flat_hash_map<uint32_t, Read> reads_;  // By tag.
  FifoQueue<LoadId> unstarted_loads_;          // Some may have been released.
  uint32_t next_tag_ = 0;
  std::optional<LoadedValue> loaded_value_;
  LoadId loaded_id_ = 0;  // Of `loaded_value_`.
  Instant deadline_check_time_;
};

}  // namespace slotkv::replication
