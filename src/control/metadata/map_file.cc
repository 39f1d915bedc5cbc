#include "control/metadata/map_file.h"

#include <spdlog/spdlog.h>

#include "base/check.h"
#include "protocol/slot_map_codec.h"

namespace slotkv::control {
namespace {

constexpr char kFileName[] = "slot_maps";
// Release 0.1.0 kept one snapshot in this file.
constexpr char kSingleMapFileName[] = "slot_map";
constexpr size_t kRegionCount = 2;
// More than etcd accepts in one request.
constexpr size_t kRegionBytes = MapFile::kFileBytes / kRegionCount;
using SnapshotSize = uint32_t;

}  // namespace

void MapFile::Load(LoadCallback on_done) {
  if (const absl::Status status = Open(); !status.ok()) return on_done(status);
  loop_.Allocate(file_, 0, kFileBytes,
                 [this, on_done = std::move(on_done)](const absl::Status& status) mutable {
                   // The blocks that the file already has may suffice.
                   if (!status.ok())
                     spdlog::warn("{}: {}", kFileName, std::string(status.message()));
                   ReadRegion(0, sizeof(SnapshotSize), std::move(on_done));
                 });
}

absl::Status MapFile::Open() {
  const absl::StatusOr<std::optional<std::string>> snapshot =
      file_system_.ReadSmallFile(kSingleMapFileName);
  SLOTKV_RETURN_IF_ERROR(snapshot.status());
  if (snapshot->has_value()) KeepIfNewest(**snapshot);
  const absl::StatusOr<io::FileHandle> file = file_system_.OpenFile(kFileName, kFileBytes);
  if (file.ok()) file_ = *file;
  return file.status();
}

void MapFile::ReadRegion(size_t index, size_t size, LoadCallback on_done) {
  if (index == kRegionCount) {
    buffer_ = {};
    return on_done(std::move(loaded_map_));
  }
  AllocateBuffer(size);
  loop_.Read(file_, index * kRegionBytes, buffer_.GetSpan(),
             [this, index, on_done = std::move(on_done)](absl::Status status) mutable {
               if (!status.ok()) return on_done(status);
               const size_t snapshot_size = LoadFixed<SnapshotSize>(buffer_.data());
               const size_t end = std::min(sizeof(SnapshotSize) + snapshot_size, kRegionBytes);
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
  if (sizeof(SnapshotSize) + snapshot.size() > kRegionBytes) {
    return on_done(absl::ResourceExhaustedError(
        fmt::format("the slot map has {} bytes; the limit is {}", snapshot.size(),
                    kRegionBytes - sizeof(SnapshotSize))));
  }
  AllocateBuffer(sizeof(SnapshotSize) + snapshot.size());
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
  constexpr size_t kBlockBytes = 4 * kKiB;
  buffer_ =
      storage::DirectBuffer::CreateZeroed((min_size + kBlockBytes - 1) / kBlockBytes * kBlockBytes);
}

}  // namespace slotkv::control
