#include "bulk/restore/legacy_source.h"

#include <algorithm>
#include <map>

#include "base/throw_error.h"
#include "bulk/format/block_file.h"
#include "bulk/format/reserved_keys.h"
#include "client/table/table_format.h"
#include "protocol/catalog/legacy_catalog.h"
#include "protocol/limits.h"
#include "protocol/slot_hash.h"

namespace slotkv::bulk {
namespace {

class LegacySource final : public RecordSource {
 public:
  // Reads the whole file, because the catalog's records can be anywhere in it.
  LegacySource(const std::filesystem::path& path, const Part& part, const Reporter& reporter)
      : reporter_(reporter), file_(path) {
    description_.dump_id = file_.GetFileId();
    std::map<std::string, std::pair<uint64_t, std::string>> shard_records;  // With their indexes.
    RecordBlock block;
    while (ReadAllRecords(block)) {
      for (const ScanEntry& entry : block.entries) {
        if (protocol::ParseLegacyShardKey(entry.key)) {
          shard_records[std::string(entry.key)] = {next_index_, std::string(entry.value)};
        }
        const uint64_t table_id = client::DecodeTableId(entry.key).value_or(0);
        if (table_id <= protocol::kMaxTableId) {
          description_.last_row_table_id = std::max(description_.last_row_table_id, table_id);
        }
        ++next_index_;
      }
      ReportProgress("Read");
    }
    const std::vector<uint64_t> restart_indexes = ParseTrailer(block.bytes);
    file_.CheckEndOffset(offset_);
    for (const SlotId slot : ListSlots(part, kSlotCount))
      first_indexes_[slot] = restart_indexes[slot];
    for (const auto& [key, record] : shard_records) {
      if (record.first < restart_indexes[protocol::ComputeSlot(key)]) continue;
      std::ranges::move(DecodeCatalogRecord(record.second),
                        std::back_inserter(description_.tables));
    }
    std::ranges::sort(description_.tables, {}, &protocol::TableRecord::id);
  }

  void CheckRecords(absl::FunctionRef<void(std::string_view)> on_key) override {
    SeekRecord(0);
    for (RecordBlock block; ReadRecords(block); ReportProgress("Checked")) {
      for (const ScanEntry& entry : block.entries) on_key(entry.key);
    }
  }

  uint64_t SeekRecord(uint64_t /*index*/) override {
    offset_ = kFileHeaderBytes;
    return next_index_ = 0;
  }

  bool ReadRecords(RecordBlock& block) override {
    if (!ReadAllRecords(block)) return false;
    size_t kept_count = 0;
    for (const ScanEntry& entry : block.entries) {
      const bool is_current = next_index_++ >= first_indexes_[protocol::ComputeSlot(entry.key)];
      const bool is_internal = IsReservedKey(entry.key) ||
                               entry.key.starts_with(protocol::kLegacyImportListKeyPrefix) ||
                               protocol::ParseLegacyShardKey(entry.key);
      if (is_current && !is_internal) block.entries[kept_count++] = entry;
    }
    block.entries.resize(kept_count);
    return true;
  }

 private:
  // Reads the block at `offset_` and advances past it. Returns false for the trailer.
  bool ReadAllRecords(RecordBlock& block) {
    block.entries.clear();
    const BlockType type = file_.ReadBlock(offset_, block.bytes);
    offset_ += kBlockHeaderBytes + block.bytes.size();
    if (type == BlockType::kLegacyTrailer) return false;
    ByteReader reader(block.bytes);
    while (!reader.IsAtEnd()) {
      const std::string_view key = reader.ReadBytes(reader.ReadVarint(protocol::kMaxKeyBytes));
      const std::string_view value = reader.ReadBytes(reader.ReadVarint(protocol::kMaxValueBytes));
      const std::chrono::milliseconds expiry_time(reader.ReadVarint(protocol::kMaxExpiryMs));
      block.entries.push_back({key, value, ExpiryTime(expiry_time)});
    }
    if (!reader.IsValid() || type != BlockType::kLegacyRecords) {
      file_.ThrowDamage(fmt::format("a record before byte {} is malformed", offset_));
    }
    return true;
  }

  // Returns, by slot, the index of the first record that is not superseded.
  std::vector<uint64_t> ParseTrailer(std::string_view payload) const {
    std::vector<uint64_t> restart_indexes(kSlotCount);
    ByteReader reader(payload);
    const uint64_t record_count = reader.ReadVarint();
    while (!reader.IsAtEnd()) {
      const uint64_t slot = reader.ReadVarint(kSlotCount - 1);
      restart_indexes[slot] = reader.ReadVarint(record_count);
    }
    if (!reader.IsValid() || record_count != next_index_) {
      file_.ThrowDamage(fmt::format("its trailer does not describe its {} records", next_index_));
    }
    return restart_indexes;
  }

  void ReportProgress(std::string_view verb) const {
    reporter_.on_progress(
        {verb, "records", next_index_, ComputeFraction(offset_, file_.GetFile().GetSize())});
  }

  const Reporter& reporter_;
  const BlockReader file_;
  uint64_t offset_ = kFileHeaderBytes;
  uint64_t next_index_ = 0;  // Among all records of the file.
  // By slot. Earlier records are superseded, or are of another part.
  std::vector<uint64_t> first_indexes_ = std::vector<uint64_t>(kSlotCount, UINT64_MAX);
};

}  // namespace

std::unique_ptr<RecordSource> OpenLegacySource(const std::filesystem::path& path, const Part& part,
                                               const Reporter& reporter) {
  return std::make_unique<LegacySource>(path, part, reporter);
}

std::vector<protocol::TableRecord> DecodeCatalogRecord(std::string_view value) {
  absl::StatusOr<protocol::LegacyShard> shard = protocol::DecodeLegacyShard(value);
  if (!shard.ok()) ThrowError("{}", std::string(shard.status().message()));
  return std::move(shard->tables);
}

}  // namespace slotkv::bulk
