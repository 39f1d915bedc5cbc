// The table catalog in the data directory. See docs/formats/tables.md.
//
// Each region holds a snapshot and the batches since. When the current one is full, a new
// snapshot replaces another, so a torn write leaves the previous catalog. The regions have disk
// space in advance, so a table can be dropped on a full file system.
#pragma once

#include <absl/functional/function_ref.h>

#include <optional>

#include "io/loop/event_loop.h"
#include "protocol/catalog/catalog_head.h"
#include "storage/direct_buffer.h"

namespace slotkv::control {

// Threads: the control loop. At most one operation may be in progress.
class CatalogFile {
 public:
  static constexpr char kFileName[] = "table_catalog";

  struct Snapshot {
    static auto GetFields(auto& self) { return std::tie(self.generation, self.stamp, self.bytes); }

    uint64_t generation = 0;  // The region with the higher one is current.
    protocol::CatalogStamp stamp;
    std::string bytes;
  };
  struct Contents {
    Snapshot snapshot;
    std::string cluster_id;  // It follows the snapshot in its record. Release 0.4.0 stored none.
    std::vector<protocol::CatalogBatch> batches;
  };
  using LoadCallback = Callback<void(std::optional<Contents>)>;

  CatalogFile(io::EventLoop& loop, io::FileSystem& file_system)
      : loop_(loop), file_system_(file_system) {}

  // Creates the file with the space for a small catalog, unless it exists. Call it before the loops
  // run, if the catalog must get that space before the partitions grow.
  static absl::Status ReserveSpace(io::FileSystem& file_system);

  // Passes the newest intact contents to `on_done`, possibly before it returns.
  void Load(LoadCallback on_done);
  // Starts to reserve the space for the next saves, which a new or copied file lacks. It may
  // overlap a save. Requires: Load() has finished.
  void ReserveRegions();
  // Makes the catalog `stamp` durable: by appending `batches`, if these are consecutive, lead there
  // from the stored catalog and fit, and otherwise as a snapshot. May call `on_done` before it
  // returns. Requires: Load() has finished.
  void Save(const std::string& cluster_id, protocol::CatalogStamp stamp,
            const std::vector<protocol::CatalogBatch>& batches,
            absl::FunctionRef<std::string()> encode_snapshot, io::IoCallback on_done);

 private:
  // The end of the intact records of a region.
  struct Position {
    size_t region_index = 0;
    size_t offset = 0;
    size_t max_offset = 0;  // Of the batches.
    uint64_t checksum = 0;  // Of the preceding record. It is the seed of the next checksum.
    uint64_t generation = 0;
    protocol::CatalogStamp stamp;
    std::string cluster_id;
  };
  struct LoadState {
    LoadCallback on_done;
    Position position;
    Contents contents;  // Up to `position`.
    std::optional<Contents> newest_contents;
    size_t max_snapshot_bytes = 0;
  };

  absl::Status Open();
  void ReadRecord(std::unique_ptr<LoadState> load, size_t size);
  // Returns false if the record in `buffer_` is not intact.
  bool AcceptRecord(LoadState& load) const;
  void FinishRegion(std::unique_ptr<LoadState> load);
  // Reserves `size` bytes of the regions from `region_index` on, as far as that is possible.
  void AllocateRegions(size_t region_index, size_t size, Callback<void()> on_done);
  // Writes `payload` at `position`, whose other fields already describe the result.
  void WriteRecord(Position position, std::string_view payload, io::IoCallback on_done);

  io::EventLoop& loop_;
  io::FileSystem& file_system_;
  std::optional<io::FileHandle> file_;
  Position end_{.region_index = 1};  // Of the current region.
  size_t max_snapshot_bytes_ = 0;    // Of the records that Load() has read.
  storage::DirectBuffer buffer_;     // Of the operation in progress.
};

}  // namespace slotkv::control
