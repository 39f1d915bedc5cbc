#pragma once

#include <map>
#include <set>
#include <span>
#include <string>

#include "tools/bulk/npy_reader.h"

namespace slotkv::tools {

// Returns the checksum of an input that continues with `ids` and `rows`. It does not depend on how
// the input is divided into batches.
uint64_t ExtendChecksum(uint64_t checksum, std::span<const uint64_t> ids,
                        std::span<const char> rows);

// A pair of arrays that has passed every check that needs no cluster. Every method that reads
// throws if the files have changed since they were opened.
class ImportInput {
 public:
  struct Rows {
    std::vector<uint64_t> ids;
    std::vector<char> bytes;
  };

  ImportInput(const std::string& ids_path, const std::string& rows_path);

  const std::filesystem::path& GetIdsPath() const { return ids_.GetFile().GetPath(); }
  const std::filesystem::path& GetRowsPath() const { return rows_.GetFile().GetPath(); }
  uint64_t GetRowCount() const { return rows_.GetRowCount(); }
  TableSchema MakeSchema(std::string name) const {
    return {std::move(name), rows_.GetHeader().dtype, rows_.GetDimension()};
  }

  // Reads the whole input, and returns its checksum. HasPrefix() then needs no read for
  // `prefix_counts`. Call it once, before any other read.
  uint64_t CaptureChecksum(std::set<uint64_t> prefix_counts);

  Rows ReadRows(uint64_t first_row, size_t row_count);
  uint64_t ComputeIdsChecksum();
  // Returns whether the input begins with `row_count` rows that have `checksum`.
  bool HasPrefix(uint64_t row_count, uint64_t checksum);
  // Returns whether `table` has the input's value for each of the first `row_count` rows.
  bool IsPrefixStored(const Table& table, uint64_t row_count);
  // Also finds a store through a memory mapping in tmpfs, by reading the files.
  void CheckContentsUnchanged();

 private:
  size_t GetRowBytes() const { return MakeSchema({}).GetRowBytes(); }
  // Reads about 1 MiB at most.
  Rows ReadChunk(uint64_t first_row, uint64_t end_row);
  std::map<uint64_t, uint64_t> ComputeChecksums(const std::set<uint64_t>& row_counts);
  std::string ReadAttributes() const;
  [[noreturn]] void ThrowChanged() const;

  NpyReader ids_;
  NpyReader rows_;
  // Read before File::TrackMappedWrites(), so that a store between the two is noticed.
  const std::string attributes_ = ReadAttributes();
  bool tracks_mapped_writes_ = false;
  std::map<uint64_t, uint64_t> checksums_;  // Of prefixes, by row count.
};

}  // namespace slotkv::tools
