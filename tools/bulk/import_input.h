#pragma once

#include <map>
#include <set>
#include <span>
#include <string>

#include "bulk/import.h"
#include "tools/bulk/npy_reader.h"

namespace slotkv::tools {

// A pair of arrays that has passed every check that needs no cluster. Every method that reads
// throws if the files have changed since they were opened.
class ImportInput final : public bulk::RowSource {
 public:
  // With an empty `ids_path`, the IDs are the row numbers.
  ImportInput(const std::string& ids_path, const std::string& rows_path);

  bool HasIdsFile() const { return ids_.has_value(); }
  // Returns the file that determines the IDs.
  const std::filesystem::path& GetIdsPath() const { return GetIdsFile().GetPath(); }
  const std::filesystem::path& GetRowsPath() const { return rows_.GetFile().GetPath(); }
  uint64_t GetRowCount() const { return rows_.GetRowCount(); }
  TableSchema MakeSchema() const {
    return {.dtype = rows_.GetHeader().dtype,
            .dimension = rows_.GetDimension(),
            .id_bytes = GetIdWordCount() * sizeof(uint64_t)};
  }

  // Reads the whole input, and returns its checksum. HasPrefix() then needs no read for
  // `prefix_counts`.
  uint64_t CaptureChecksum(std::set<uint64_t> prefix_counts);

  bool PrepareResumption(const bulk::WriteCheckpoint::State& state) override {
    return HasPrefix(state.GetReservedPosition(), state.input_checksum);
  }
  bulk::Rows ReadRows(uint64_t first_row, size_t max_count) override;
  uint64_t ComputeIdsChecksum();
  // Returns whether the input begins with `row_count` rows that have `checksum`.
  bool HasPrefix(uint64_t row_count, uint64_t checksum);
  // See bulk::AreRowsStored().
  bool IsPrefixStored(const Table& table, uint64_t row_count, uint64_t sent_count);
  // Also finds a store through a memory mapping in tmpfs, by reading the files.
  void CheckContentsUnchanged() override;
  protocol::InputIdentity GetIdentity() const override { return {checksums_.at(GetRowCount())}; }
  bool HasIdentity(const protocol::InputIdentity& identity) override {
    return identity == GetIdentity();
  }
  std::optional<uint64_t> CountRows() override { return GetRowCount(); }
  bool IsInputAbsent(const Table& table) override;
  bool IsInputStored(const Table& table) override {
    return IsPrefixStored(table, GetRowCount(), GetRowCount());
  }

 private:
  const bulk::File& GetIdsFile() const { return (ids_ ? *ids_ : rows_).GetFile(); }
  size_t GetIdWordCount() const { return ids_ && ids_->HasWideIds() ? 2 : 1; }
  size_t GetRowBytes() const { return MakeSchema().GetRowBytes(); }
  void ReadIds(uint64_t first_row, std::span<uint64_t> ids);
  // Reads about 1 MiB at most.
  bulk::Rows ReadChunk(uint64_t first_row, uint64_t end_row);
  std::map<uint64_t, uint64_t> ComputeChecksums(const std::set<uint64_t>& row_counts);
  std::string ReadAttributes() const;
  [[noreturn]] void ThrowChanged() const;

  std::optional<NpyReader> ids_;
  NpyReader rows_;
  // Read before bulk::File::TrackMappedWrites(), so that a store between the two is noticed.
  const std::string attributes_ = ReadAttributes();
  bool tracks_mapped_writes_ = false;
  std::map<uint64_t, uint64_t> checksums_;  // Of prefixes, by row count.
};

}  // namespace slotkv::tools
