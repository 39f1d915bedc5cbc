#include "control/catalog/catalog_file.h"

#include <fmt/core.h>

#include <algorithm>

#include "base/checksum.h"
#include "base/field_codec.h"

namespace slotkv::control {
namespace {

using protocol::CatalogBatch;

constexpr size_t kBlockBytes = 4 * kKiB;
// Holds protocol::kMaxTableCount records of about 250 bytes, the jobs and the results of requests.
constexpr size_t kMaxRegionBytes = 32 * kMiB;
// Region 1 alternates with region 0, or with region 2 if the snapshot is too large for region 0.
constexpr size_t kRegionCount = 3;
constexpr size_t kFirstRegionBytes = 20 * kMiB;
constexpr size_t kFileBytes = kFirstRegionBytes + 2 * kMaxRegionBytes;

size_t GetRegionBytes(size_t index) { return index == 0 ? kFirstRegionBytes : kMaxRegionBytes; }

uint64_t GetRegionOffset(size_t index) {
  return index == 0 ? 0 : kFirstRegionBytes + (index - 1) * kMaxRegionBytes;
}

struct RecordHeader {
  uint64_t payload_size;
  uint64_t checksum;
};

size_t GetRecordSize(size_t payload_size) {
  return RoundUp(sizeof(RecordHeader) + std::min(payload_size, kMaxRegionBytes), kBlockBytes);
}

// Bounds the bytes of snapshots that are written per byte of batches.
size_t GetMaxBatchBytes(size_t snapshot_size) {
  return RoundUp(64 * kKiB + snapshot_size / 8, kBlockBytes);
}

// Returns how much of each region is reserved for a snapshot record of `size` bytes. The next
// snapshot also holds what its batches add, and is followed by batches of its own.
size_t GetReservedBytes(size_t size) {
  return std::min(size + 2 * GetMaxBatchBytes(size), kMaxRegionBytes);
}

}  // namespace

absl::Status CatalogFile::ReserveSpace(io::FileSystem& file_system) {
  const absl::StatusOr<std::vector<std::string>> names = file_system.ListFiles();
  if (!names.ok() || std::ranges::count(*names, kFileName) > 0) return names.status();
  const absl::StatusOr<io::FileHandle> file = file_system.OpenFile(kFileName, kFileBytes);
  if (!file.ok()) return file.status();
  const auto zeros = storage::DirectBuffer::CreateZeroed(GetReservedBytes(kBlockBytes));
  absl::Status status;
  for (const size_t index : {0, 1}) {
    status.Update(file_system.WriteFile(*file, GetRegionOffset(index), zeros.GetSpan()));
  }
  file_system.CloseFile(*file);
  return status;
}

absl::Status CatalogFile::Open() {
  if (file_) return absl::OkStatus();
  const absl::StatusOr<io::FileHandle> file = file_system_.OpenFile(kFileName, kFileBytes);
  if (file.ok()) file_ = *file;
  return file.status();
}

void CatalogFile::Load(LoadCallback on_done) {
  if (!Open().ok()) return on_done(std::nullopt);  // Save() repeats it, and reports the error.
  ReadRecord(std::make_unique<LoadState>(LoadState{std::move(on_done)}), kBlockBytes);
}

void CatalogFile::ReadRecord(std::unique_ptr<LoadState> load, size_t size) {
  const size_t region_index = load->position.region_index;
  if (load->position.offset + size > GetRegionBytes(region_index))
    return FinishRegion(std::move(load));
  const uint64_t offset = GetRegionOffset(region_index) + load->position.offset;
  buffer_ = storage::DirectBuffer(size);
  loop_.Read(*file_, offset, buffer_.GetSpan(),
             [this, load = std::move(load)](const absl::Status& status) mutable {
               if (!status.ok()) return FinishRegion(std::move(load));
               const size_t record_size =
                   GetRecordSize(LoadFixed<RecordHeader>(buffer_.data()).payload_size);
               if (record_size > buffer_.size()) return ReadRecord(std::move(load), record_size);
               if (!AcceptRecord(*load)) return FinishRegion(std::move(load));
               ReadRecord(std::move(load), kBlockBytes);
             });
}

bool CatalogFile::AcceptRecord(LoadState& load) const {
  Position& position = load.position;
  const auto header = LoadFixed<RecordHeader>(buffer_.data());
  const std::string_view payload = buffer_.GetView().substr(sizeof(header), header.payload_size);
  if (ComputeChecksum(payload, position.checksum) != header.checksum) return false;
  if (position.offset == 0) {
    Contents contents;
    ByteReader reader(payload);
    ReadField(reader, contents.snapshot);
    if (!reader.IsAtEnd()) ReadField(reader, contents.cluster_id);
    if (!reader.IsValid() || !reader.IsAtEnd()) return false;
    position.generation = contents.snapshot.generation;
    position.stamp = contents.snapshot.stamp;
    position.cluster_id = contents.cluster_id;
    position.max_offset = buffer_.size() + GetMaxBatchBytes(buffer_.size());
    load.max_snapshot_bytes = std::max(load.max_snapshot_bytes, buffer_.size());
    load.contents = std::move(contents);
  } else {
    auto batches = DecodeRecord<std::vector<CatalogBatch>>(payload);
    if (!batches || batches->empty()) return false;
    position.stamp = batches->back().result;
    std::ranges::move(*batches, std::back_inserter(load.contents.batches));
  }
  position.offset += buffer_.size();
  position.checksum = header.checksum;
  return true;
}

void CatalogFile::FinishRegion(std::unique_ptr<LoadState> load) {
  if (load->position.generation > end_.generation) {
    end_ = load->position;
    load->newest_contents = std::move(load->contents);
  }
  load->contents = {};
  load->position = {.region_index = load->position.region_index + 1};
  if (load->position.region_index < kRegionCount) return ReadRecord(std::move(load), kBlockBytes);
  buffer_ = {};
  max_snapshot_bytes_ = load->max_snapshot_bytes;
  if (!load->newest_contents) return load->on_done(std::nullopt);
  // A process that was killed during a write can leave a record that is intact but not durable.
  loop_.Sync(*file_, [load = std::move(load)](const absl::Status& status) {
    load->on_done(status.ok() ? std::move(load->newest_contents) : std::nullopt);
  });
}

void CatalogFile::ReserveRegions() {
  if (!file_) return;
  AllocateRegions(0, GetReservedBytes(std::max(max_snapshot_bytes_, kBlockBytes)), [] {});
}

void CatalogFile::Save(const std::string& cluster_id, protocol::CatalogStamp stamp,
                       const std::vector<CatalogBatch>& batches,
                       absl::FunctionRef<std::string()> encode_snapshot, io::IoCallback on_done) {
  if (absl::Status status = Open(); !status.ok()) return on_done(std::move(status));
  if (!batches.empty() && cluster_id == end_.cluster_id && batches.front().base == end_.stamp &&
      batches.back().result == stamp) {
    const std::string payload = EncodeRecord(batches);
    if (end_.offset + GetRecordSize(payload.size()) <=
        std::min(end_.max_offset, GetRegionBytes(end_.region_index))) {
      Position position = end_;
      position.stamp = stamp;
      return WriteRecord(position, payload, std::move(on_done));
    }
  }
  std::string payload = EncodeRecord(Snapshot{end_.generation + 1, stamp, encode_snapshot()});
  AppendField(payload, cluster_id);
  const size_t size = GetRecordSize(payload.size());
  if (size > kMaxRegionBytes) {
    return on_done(absl::ResourceExhaustedError(
        fmt::format("the table catalog has {} bytes; the limit is {}", size, kMaxRegionBytes)));
  }
  const size_t alternate_index = size <= kFirstRegionBytes ? 0 : 2;
  const Position position{.region_index = end_.region_index == 1 ? alternate_index : 1,
                          .max_offset = size + GetMaxBatchBytes(size),
                          .generation = end_.generation + 1,
                          .stamp = stamp,
                          .cluster_id = cluster_id};
  AllocateRegions(
      0, GetReservedBytes(size),
      [this, position, payload = std::move(payload), on_done = std::move(on_done)]() mutable {
        WriteRecord(position, payload, std::move(on_done));
      });
}

void CatalogFile::AllocateRegions(size_t region_index, size_t size, Callback<void()> on_done) {
  if (region_index == (size <= kFirstRegionBytes ? 2 : kRegionCount)) return on_done();
  loop_.Allocate(*file_, GetRegionOffset(region_index),
                 std::min(size, GetRegionBytes(region_index)),
                 [=, this, on_done = std::move(on_done)](const absl::Status& /*status*/) mutable {
                   AllocateRegions(region_index + 1, size, std::move(on_done));
                 });
}

void CatalogFile::WriteRecord(Position position, std::string_view payload, io::IoCallback on_done) {
  const uint64_t offset = GetRegionOffset(position.region_index) + position.offset;
  buffer_ = storage::DirectBuffer::CreateZeroed(GetRecordSize(payload.size()));
  position.checksum = ComputeChecksum(payload, position.checksum);
  position.offset += buffer_.size();
  StoreBytes(StoreFixed(buffer_.data(), RecordHeader{payload.size(), position.checksum}), payload);
  loop_.Write(*file_, offset, buffer_.GetSpan(), io::WriteMode::kDurable,
              [this, position, on_done = std::move(on_done)](absl::Status status) mutable {
                buffer_ = {};
                if (status.ok()) {
                  end_ = position;
                } else {
                  end_.max_offset = 0;  // The next save avoids these sectors.
                }
                on_done(std::move(status));
              });
}

}  // namespace slotkv::control
