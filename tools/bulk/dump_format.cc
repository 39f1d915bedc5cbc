#include "tools/bulk/dump_format.h"

#include <fcntl.h>

#include <algorithm>

#include "base/bytes.h"
#include "base/checksum.h"
#include "protocol/limits.h"
#include "tools/common/errors.h"

namespace slotkv::tools {
namespace {

constexpr std::string_view kMagic = "SLOTKVDP";
constexpr uint64_t kVersion = 1;
constexpr size_t kMaxPayloadBytes = 2 * kMiB;

struct BlockHeader {
  DumpBlockType type;
  uint32_t payload_size;
  uint64_t checksum;
};

[[noreturn]] void ThrowDamage(const File& file, std::string_view cause) {
  ThrowError("{} is damaged: {}", file.GetPath().string(), cause);
}

}  // namespace

std::string EncodeDumpHeader(uint64_t dump_id) {
  std::string header(kMagic);
  AppendFixed(header, kVersion);
  AppendFixed(header, dump_id);
  AppendFixed(header, ComputeChecksum(header));
  return header;
}

std::string EncodeDumpBlockHeader(uint64_t dump_id, uint64_t offset, DumpBlockType type,
                                  std::string_view payload) {
  const uint64_t seed = dump_id + offset + (static_cast<uint64_t>(type) << 56);
  return std::string(AsBytes(
      BlockHeader{type, static_cast<uint32_t>(payload.size()), ComputeChecksum(payload, seed)}));
}

void AppendDumpRecord(std::string& payload, const ScanEntry& entry) {
  AppendString(payload, entry.key);
  AppendString(payload, entry.value);
  // Release 0.2.0 let a time to live end after the latest expiry time that a write may state.
  AppendVarint(payload, std::min<uint64_t>(entry.expiry_time.time_since_epoch().count(),
                                           protocol::kMaxExpiryMs));
}

std::string EncodeDumpTrailer(uint64_t record_count, const SupersededRecords& superseded) {
  std::string payload;
  AppendVarint(payload, record_count);
  for (const auto& [slot, record_index] : superseded.restart_indexes) {
    AppendVarint(payload, slot);
    AppendVarint(payload, record_index);
  }
  return payload;
}

uint64_t ReadDumpId(const File& file) {
  const std::string header = file.Read(0, std::min<uint64_t>(file.GetSize(), kDumpHeaderBytes));
  const std::string path = file.GetPath().string();
  if (!kMagic.starts_with(header.substr(0, kMagic.size()))) {
    ThrowError("{} is not a slotkv dump, or it is compressed: it begins with {:?}", path,
               header.substr(0, kMagic.size()));
  }
  ByteReader reader(header);
  const std::string_view checked_bytes = reader.ReadBytes(kDumpHeaderBytes - sizeof(uint64_t));
  const auto checksum = reader.ReadFixed<uint64_t>();
  if (!reader.IsValid()) ThrowError("{} is truncated: it ends at byte {}", path, header.size());
  if (checksum != ComputeChecksum(checked_bytes))
    ThrowDamage(file, "its header has a wrong checksum");
  const auto version = LoadFixed<uint64_t>(&header[kMagic.size()]);
  if (version != kVersion) {
    ThrowError("{} has format version {}; this program reads version {}", path, version, kVersion);
  }
  return LoadFixed<uint64_t>(&header[kMagic.size() + sizeof(version)]);
}

DumpReader::DumpReader(const std::filesystem::path& path,
                       const std::function<void(uint64_t, uint64_t)>& on_progress,
                       const std::function<void(const ScanEntry&, uint64_t)>& on_record)
    : file_(path, O_RDONLY), dump_id_(ReadDumpId(file_)) {
  const uint64_t file_size = file_.GetSize();
  DumpBlock block;
  while (ReadRecords(block)) {
    for (const ScanEntry& entry : block.entries) {
      if (on_record) on_record(entry, record_count_);
      ++record_count_;
    }
    on_progress(offset_, file_size);
  }
  ParseTrailer({block.payload.data(), block.payload.size()});
  if (offset_ != file_size)
    ThrowDamage(file_, fmt::format("bytes follow its end at byte {}", offset_));
  Rewind();
}

bool DumpReader::ReadRecords(DumpBlock& block) {
  block.entries.clear();
  if (ReadBlock(block) == DumpBlockType::kTrailer) return false;
  ByteReader reader({block.payload.data(), block.payload.size()});
  while (!reader.IsAtEnd()) {
    const std::string_view key = reader.ReadBytes(reader.ReadVarint(protocol::kMaxKeyBytes));
    const std::string_view value = reader.ReadBytes(reader.ReadVarint(protocol::kMaxValueBytes));
    const std::chrono::milliseconds expiry_time(reader.ReadVarint(protocol::kMaxExpiryMs));
    block.entries.push_back({key, value, ExpiryTime(expiry_time)});
  }
  if (!reader.IsValid())
    ThrowDamage(file_, fmt::format("a record before byte {} is malformed", offset_));
  return true;
}

DumpBlockType DumpReader::ReadBlock(DumpBlock& block) {
  const std::string header_bytes = file_.Read(offset_, sizeof(BlockHeader));
  const auto header = LoadFixed<BlockHeader>(header_bytes.data());
  if (header.payload_size > kMaxPayloadBytes ||
      (header.type != DumpBlockType::kRecords && header.type != DumpBlockType::kTrailer)) {
    ThrowDamage(file_, fmt::format("the block at byte {} has an invalid type or size", offset_));
  }
  block.payload.resize(header.payload_size);
  file_.Read(offset_ + sizeof(header), block.payload);
  if (header_bytes != EncodeDumpBlockHeader(dump_id_, offset_, header.type,
                                            {block.payload.data(), block.payload.size()})) {
    ThrowDamage(file_, fmt::format("the block at byte {} has a wrong checksum", offset_));
  }
  offset_ += sizeof(header) + header.payload_size;
  return header.type;
}

void DumpReader::ParseTrailer(std::string_view payload) {
  ByteReader reader(payload);
  const uint64_t record_count = reader.ReadVarint();
  while (!reader.IsAtEnd()) {
    const auto slot = static_cast<SlotId>(reader.ReadVarint(kSlotCount - 1));
    superseded_.restart_indexes[slot] = reader.ReadVarint(record_count);
  }
  if (!reader.IsValid() || record_count != record_count_) {
    ThrowDamage(file_, fmt::format("its trailer does not describe its {} records", record_count_));
  }
}

}  // namespace slotkv::tools
