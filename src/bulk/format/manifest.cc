#include "bulk/format/manifest.h"

#include <algorithm>

#include "base/throw_error.h"
#include "protocol/catalog/table_definition.h"

namespace slotkv::bulk {
namespace {

PartSummary ReadSummary(const BlockReader& file) {
  std::string payload;
  file.ReadBlock(kLocatorOffset, BlockType::kLocator, payload);
  const auto offset = ByteReader(payload).ReadFixed<uint64_t>();
  if (offset == 0) {
    ThrowError("{} is incomplete: its dump has not finished", file.GetFile().GetPath().string());
  }
  file.ReadBlock(offset, BlockType::kSummary, payload);
  file.CheckEndOffset(offset + kBlockHeaderBytes + payload.size());
  std::optional<PartSummary> summary = DecodeRecord<PartSummary>(payload);
  if (!summary) file.ThrowDamage("its summary is malformed");
  return *std::move(summary);
}

bool IsValid(const Manifest& manifest) {
  const auto is_outside_directory = [](const PartFile& part) {
    return part.name.find('/') != std::string::npos;
  };
  const auto is_invalid = [](const protocol::TableRecord& table) {
    return protocol::CheckTableDefinition(table.definition).has_value();
  };
  return manifest.slot_count <= kSlotCount && manifest.other_parts.size() < Part::kMaxCount &&
         std::ranges::none_of(manifest.other_parts, is_outside_directory) &&
         std::ranges::none_of(manifest.tables, is_invalid);
}

}  // namespace

std::vector<protocol::TableId> ListTableIds(std::span<const protocol::TableRecord> tables) {
  std::vector<protocol::TableId> table_ids;
  std::ranges::transform(tables, std::back_inserter(table_ids), &protocol::TableRecord::id);
  return table_ids;
}

std::filesystem::path MakePartPath(const std::filesystem::path& path, uint32_t part_index,
                                   uint64_t file_id) {
  return AppendSuffix(path, fmt::format(".part{}.{:016x}", part_index, file_id));
}

void BeginPartFile(BlockWriter& file, uint64_t file_id) {
  file.Restart(file_id);
  file.AppendBlock(BlockType::kLocator, AsBytes(uint64_t{0}));
}

void FinishPartFile(BlockWriter& file, const PartSummary& summary) {
  const uint64_t offset = file.AppendBlock(BlockType::kSummary, EncodeRecord(summary));
  file.Flush();
  std::string locator = EncodeBlockHeader(file.GetState().file_id, kLocatorOffset,
                                          BlockType::kLocator, AsBytes(offset));
  file.GetFile().Write(kLocatorOffset, locator.append(AsBytes(offset)));
  file.Sync();
}

std::optional<Manifest> ReadManifest(const std::filesystem::path& path) {
  return ReadSummary(BlockReader(path)).manifest;
}

StoredDump::StoredDump(std::filesystem::path path)
    : path_(std::move(path)),
      open_file_(std::make_shared<BlockReader>(path_)),
      dump_id_(open_file_->GetFileId()) {
  if (open_file_->GetVersion() != kDumpVersion) {
    ThrowError("{} is a dump of release 0.3.0 or earlier, which cannot be combined with increments",
               path_.string());
  }
  PartSummary summary = ReadSummary(*open_file_);
  if (!summary.manifest) {
    ThrowError("{} is one part of a dump; expected the file that was named in the dump command",
               path_.string());
  }
  if (!IsValid(*summary.manifest)) open_file_->ThrowDamage("its manifest is invalid");
  manifest_ = *std::move(summary.manifest);
  slots_.resize(manifest_.slot_count);
  part_indexes_.resize(manifest_.slot_count);
  StoreSlots(summary);
  for (uint32_t part_index = 1; part_index < GetPartCount(); ++part_index) {
    OpenPart(part_index);
    StoreSlots(ReadSummary(*open_file_));
  }
}

std::filesystem::path StoredDump::GetPartPath(uint32_t part_index) const {
  if (part_index == 0) return path_;
  const std::filesystem::path path = is_symlink(path_) ? weakly_canonical(path_) : path_;
  const PartFile& part = manifest_.other_parts[part_index - 1];
  std::filesystem::path own_path = MakePartPath(path, part_index, part.file_id);
  return exists(own_path) ? own_path : path.parent_path() / part.name;
}

std::shared_ptr<const BlockReader> StoredDump::OpenFileOfSlot(SlotId slot) {
  if (part_indexes_[slot] != open_part_index_) OpenPart(part_indexes_[slot]);
  return open_file_;
}

void StoredDump::OpenPart(uint32_t part_index) {
  const std::filesystem::path part_path = GetPartPath(part_index);
  if (!exists(part_path)) {
    ThrowError("part {} of {} is missing: there is no file {}", part_index, path_.string(),
               part_path.string());
  }
  auto file = std::make_shared<BlockReader>(part_path);
  if (file->GetFileId() !=
      (part_index == 0 ? dump_id_ : manifest_.other_parts[part_index - 1].file_id)) {
    ThrowError("{} is not part {} of the dump {}", part_path.string(), part_index, path_.string());
  }
  open_file_ = std::move(file);
  open_part_index_ = part_index;
}

void StoredDump::StoreSlots(const PartSummary& summary) {
  const std::vector<SlotId> slots = ListSlots({open_part_index_, GetPartCount()}, slots_.size());
  if (summary.slots.size() != slots.size()) {
    open_file_->ThrowDamage(
        fmt::format("its summary has {} slots; expected {}", summary.slots.size(), slots.size()));
  }
  for (size_t index = 0; index < slots.size(); ++index) {
    slots_[slots[index]] = summary.slots[index];
    part_indexes_[slots[index]] = open_part_index_;
  }
}

}  // namespace slotkv::bulk
