// The latest slot map in the data directory. See docs/formats/control.md.
//
// The file has two regions that are overwritten in turn, so a torn write leaves the previous map. A
// save is one durable direct write, which needs no commit of the file system's journal and does not
// block the loop that also sends the heartbeats.
#pragma once

#include "control/metadata/map_store.h"
#include "io/loop/event_loop.h"
#include "storage/direct_buffer.h"

namespace slotkv::control {

// Threads: the control loop. At most one operation may be in progress.
class MapFile {
 public:
  using LoadCallback = Callback<void(absl::StatusOr<MapPointer>)>;

  static constexpr size_t kFileBytes = 4 * kMiB;

  MapFile(io::EventLoop& loop, io::FileSystem& file_system)
      : loop_(loop), file_system_(file_system) {}

  // Gives the file its disk space, so that a save succeeds on a full file system.
  // Passes the newest intact map, or null, to `on_done`, possibly before it returns.
  void Load(LoadCallback on_done);
  // May call `on_done` before it returns. Requires: Load() has succeeded.
  void Save(const protocol::SlotMap& map, io::IoCallback on_done);

 private:
  absl::Status Open();
  // Allocates the first `size` bytes of region `index`, then the rest of the file, and reads it.
  void AllocateRegion(size_t index, size_t size, LoadCallback on_done);
  // Reads `size` bytes of region `index`, then the rest of it and the following region.
  void ReadRegion(size_t index, size_t size, LoadCallback on_done);
  // Returns whether `snapshot` is intact and newer than those before it.
  bool KeepIfNewest(std::string_view snapshot);
  void AllocateBuffer(size_t min_size);

  io::EventLoop& loop_;
  io::FileSystem& file_system_;
  io::FileHandle file_{};
  size_t next_region_index_ = 0;  // The other region holds the newest durable map.
  MapPointer loaded_map_;
  std::optional<size_t> unreadable_region_index_;
  storage::DirectBuffer buffer_;  // Of the operation in progress.
};

}  // namespace slotkv::control
