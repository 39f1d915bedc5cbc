#include "control/metadata/map_file.h"

#include <spdlog/spdlog.h>

#include "base/check.h"
#include "protocol/slot_map_codec.h"

namespace slotkv::control {
namespace {

constexpr char kFileName[] = "slot_maps";
constexpr size_t kRegionCount = 2;
constexpr size_t kBlockBytes = 4 * kKiB;
// More than etcd accepts in one request.
constexpr size_t kRegionBytes = MapFile::kFileBytes / kRegionCount;
using SnapshotSize = uint32_t;
constexpr size_t kFramingBytes = sizeof(SnapshotSize);

}  // namespace

void MapFile::Load(LoadCallback on_done) {
  if (const absl::Status status = Open(); !status.ok()) return on_done(status);
  AllocateRegion(0, kBlockBytes, std::move(on_done));
}

// An allocation that fails keeps the blocks that it got, so the regions grow in turn.
void MapFile::AllocateRegion(size_t index, size_t size, LoadCallback on_done) {
  auto on_allocated = [=, this, on_done = std::move(on_done)](const absl::Status& status) mutable {
    if (!status.ok()) {
      // The blocks that the file already has may suffice.
      spdlog::warn("{}: {}", kFileName, std::string(status.message()));
    } else if (index + 1 < kRegionCount) {
      return AllocateRegion(index + 1, size, std::move(on_done));
    } else if (size < kRegionBytes) {
      return AllocateRegion(0, std::min(2 * size, kRegionBytes), std::move(on_done));
    }
    ReadRegion(0, sizeof(SnapshotSize), std::move(on_done));
  };
  loop_.Allocate(file_, index * kRegionBytes, size, std::move(on_allocated));
}

absl::Status MapFile::Open() {
  const absl::StatusOr<io::FileHandle> file = file_system_.OpenFile(kFileName, kFileBytes);
  if (file.ok()) file_ = *file;
  return file.status();
}

void MapFile::ReadRegion(size_t index, size_t size, LoadCallback on_done) {
  if (index == kRegionCount) {
    buffer_ = {};
    if (unreadable_region_index_) {
      // That region may hold the newest map. Writing it repairs its sectors.
      next_region_index_ = *unreadable_region_index_;
    }
    return on_done(std::move(loaded_map_));
  }
  AllocateBuffer(size);
  loop_.Read(file_, index * kRegionBytes, buffer_.GetSpan(),
             [this, index, on_done = std::move(on_done)](absl::Status status) mutable {
               if (!status.ok()) {
                 spdlog::warn("ignoring region {} of {}: {}", index, kFileName,
                              std::string(status.message()));
                 unreadable_region_index_ = index;
                 return ReadRegion(index + 1, sizeof(SnapshotSize), std::move(on_done));
               }
               const size_t snapshot_size = LoadFixed<SnapshotSize>(buffer_.data());
               const size_t end = std::min(kFramingBytes + snapshot_size, kRegionBytes);
               if (end > buffer_.size()) return ReadRegion(index, end, std::move(on_done));
               if (snapshot_size > 0 &&
                   KeepIfNewest(buffer_.GetView().substr(sizeof(SnapshotSize), snapshot_size))) {
                 next_region_index_ = 1 - index;
               }
               ReadRegion(index + 1, sizeof(SnapshotSize), std::move(on_done));
             });
}

bool MapFile::KeepIfNewest(std::string_view snapshot) {
  absl::StatusOr<protocol::SlotMap> map = protocol::DecodeSlotMap(snapshot);
  if (!map.ok()) {
    // A restarted node is no voter, so this is as safe as a restart on an old disk.
    spdlog::warn("ignoring a stored slot map: {}", map.status().ToString());
    return false;
  }
  if (loaded_map_ && loaded_map_->version >= map->version) return false;
  loaded_map_ = std::make_shared<const protocol::SlotMap>(*std::move(map));
  return true;
}

void MapFile::Save(const protocol::SlotMap& map, io::IoCallback on_done) {
  const std::string snapshot = protocol::EncodeSlotMap(map);
  if (kFramingBytes + snapshot.size() > kRegionBytes) {
    return on_done(
        absl::ResourceExhaustedError(fmt::format("the slot map has {} bytes; the limit is {}",
                                                 snapshot.size(), kRegionBytes - kFramingBytes)));
  }
  AllocateBuffer(kFramingBytes + snapshot.size());
  StoreFixed(buffer_.data(), static_cast<SnapshotSize>(snapshot.size()));
  StoreBytes(buffer_.data() + sizeof(SnapshotSize), snapshot);
  loop_.Write(file_, next_region_index_ * kRegionBytes, buffer_.GetSpan(), io::WriteMode::kDurable,
              [this, on_done = std::move(on_done)](absl::Status status) mutable {
                buffer_ = {};
                if (status.ok()) next_region_index_ = 1 - next_region_index_;
                on_done(std::move(status));
              });
}

// A partial block of the file system would be written under an exclusive lock.
void MapFile::AllocateBuffer(size_t min_size) {
  buffer_ =
      storage::DirectBuffer::CreateZeroed((min_size + kBlockBytes - 1) / kBlockBytes * kBlockBytes);
}

}  // namespace slotkv::control
