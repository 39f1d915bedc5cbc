#include "tools/bulk/import_input.h"

#include <algorithm>
#include <numeric>

#include "base/bytes.h"
#include "base/checksum.h"
#include "base/types.h"
#include "bulk/row_comparison.h"
#include "tools/bulk/progress.h"
#include "tools/common/errors.h"

namespace slotkv::tools {

using bulk::Rows;

ImportInput::ImportInput(const std::string& ids_path, const std::string& rows_path)
    : ids_(ids_path.empty() ? std::nullopt
                            : std::make_optional<NpyReader>(ids_path, /*is_ids_file=*/true)),
      rows_(rows_path) {
  // numpy.array([]) has the dtype float64.
  if (ids_ && !ids_->HasWideIds() &&
      (ids_->GetDimension() != 1 || (!ids_->HasIntegers() && ids_->GetRowCount() > 0))) {
    ThrowError(
        "--ids {} holds {} of shape {}; expected integers of shape (n,) or (n, 1), or 16 bytes per "
        "row",
        ids_path,
        ids_->GetHeader().has_wide_ids ? "16-byte strings"
                                       : GetDataTypeName(ids_->GetHeader().dtype),
        FormatShape(ids_->GetHeader().shape));
  }
  if (ids_ && ids_->GetRowCount() != GetRowCount()) {
    ThrowError("{} has {} IDs, but {} has {} rows", ids_path, ids_->GetRowCount(), rows_path,
               GetRowCount());
  }
  if (GetRowCount() == 0 && rows_.GetHeader().shape.size() == 1) {
    ThrowError("--rows {} has the shape (0,), which gives no dimension; expected (0, dimension)",
               rows_path);
  }
  const bool tracks_ids = GetIdsFile().TrackMappedWrites();
  tracks_mapped_writes_ = rows_.GetFile().TrackMappedWrites() && tracks_ids;
}

uint64_t ImportInput::CaptureChecksum(std::set<uint64_t> prefix_counts) {
  prefix_counts.erase(prefix_counts.lower_bound(GetRowCount()), prefix_counts.end());
  prefix_counts.insert(GetRowCount());
  checksums_ = ComputeChecksums(prefix_counts);
  return checksums_.at(GetRowCount());
}

Rows ImportInput::ReadRows(uint64_t first_row, size_t max_count) {
  const size_t row_count = std::min(max_count, GetRowCount() - first_row);
  Rows rows{std::vector<uint64_t>(row_count * GetIdWordCount()),
            std::vector<char>(row_count * GetRowBytes()), GetIdWordCount()};
  if (ReadAttributes() != attributes_) ThrowChanged();  // A shorter file would fail the read.
  ReadIds(first_row, rows.ids);
  rows_.ReadRows(first_row, rows.bytes);
  if (ReadAttributes() != attributes_) ThrowChanged();
  return rows;
}

uint64_t ImportInput::ComputeIdsChecksum() {
  constexpr uint64_t kChunkSize = 65536;
  uint64_t checksum = 0;
  for (uint64_t row = 0; row < GetRowCount(); row += kChunkSize) {
    std::vector<uint64_t> ids(std::min(kChunkSize, GetRowCount() - row) * GetIdWordCount());
    if (ReadAttributes() != attributes_) ThrowChanged();
    ReadIds(row, ids);
    checksum = ComputeChecksum(
        {reinterpret_cast<const char*>(ids.data()), ids.size() * sizeof(uint64_t)}, checksum);
  }
  if (ReadAttributes() != attributes_) ThrowChanged();
  return checksum;
}

bool ImportInput::HasPrefix(uint64_t row_count, uint64_t checksum) {
  if (row_count > GetRowCount()) return false;
  if (!checksums_.contains(row_count)) checksums_.merge(ComputeChecksums({row_count}));
  return checksums_.at(row_count) == checksum;
}

bool ImportInput::IsPrefixStored(const Table& table, uint64_t row_count, uint64_t sent_count) {
  Progress progress("Compared", "rows");
  uint64_t max_row = 0;
  const auto read_rows = [&](uint64_t first_row, uint64_t end_row) {
    max_row = std::max(max_row, first_row);
    progress.Update(max_row, static_cast<double>(max_row) / static_cast<double>(sent_count));
    return ReadChunk(first_row, end_row);
  };
  return bulk::AreRowsStored(table, read_rows, row_count, sent_count);
}

bool ImportInput::IsInputAbsent(const Table& table) {
  return bulk::AreRowsAbsent(table, std::bind_front(&ImportInput::ReadChunk, this), GetRowCount());
}

void ImportInput::CheckContentsUnchanged() {
  const uint64_t row_count = GetRowCount();
  if ((!tracks_mapped_writes_ &&
       ComputeChecksums({row_count}).at(row_count) != checksums_.at(row_count)) ||
      ReadAttributes() != attributes_) {
    ThrowChanged();
  }
}

void ImportInput::ReadIds(uint64_t first_row, std::span<uint64_t> ids) {
  if (ids_) return ids_->ReadIds(first_row, ids);
  std::iota(ids.begin(), ids.end(), first_row);
}

Rows ImportInput::ReadChunk(uint64_t first_row, uint64_t end_row) {
  constexpr uint64_t kMaxRowCount = 2048;
  return ReadRows(first_row,
                  std::min({kMaxRowCount, kMiB / GetRowBytes() + 1, end_row - first_row}));
}

std::map<uint64_t, uint64_t> ImportInput::ComputeChecksums(const std::set<uint64_t>& row_counts) {
  Progress progress("Checked", "rows");
  std::map<uint64_t, uint64_t> checksums;
  uint64_t checksum = 0;
  uint64_t row = 0;
  for (const uint64_t row_count : row_counts) {
    while (row < row_count) {
      const Rows rows = ReadChunk(row, row_count);
      checksum = bulk::ExtendChecksum(checksum, rows);
      row += rows.GetRowCount();
      progress.Update(row, static_cast<double>(row) / static_cast<double>(*row_counts.rbegin()));
    }
    checksums[row_count] = checksum;
  }
  return checksums;
}

std::string ImportInput::ReadAttributes() const {
  return GetIdsFile().GetVersion() + "+" + rows_.GetFile().GetVersion();
}

void ImportInput::ThrowChanged() const {
  ThrowError("{} or {} changed during the import; repeat the command", GetIdsPath().string(),
             GetRowsPath().string());
}

}  // namespace slotkv::tools
