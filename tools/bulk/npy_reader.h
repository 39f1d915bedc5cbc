#pragma once

#include <span>
#include <vector>

#include "tools/bulk/npy_header.h"

namespace slotkv::tools {

// Reads the rows of a .npy array of shape (n,) or (n, dimension), as little-endian elements in C
// order. Its memory does not grow with n. Every method throws an error that names the file.
class NpyReader {
 public:
  explicit NpyReader(const std::filesystem::path& path, bool is_ids_file = false);

  const bulk::File& GetFile() const { return file_; }
  const NpyHeader& GetHeader() const { return header_; }
  uint64_t GetRowCount() const { return header_.shape.front(); }
  uint64_t GetDimension() const { return header_.shape.size() == 1 ? 1 : header_.shape.back(); }
  bool HasIntegers() const {
    return header_.dtype >= DataType::kInt8 && header_.dtype <= DataType::kUint64;
  }
  // Returns whether each row is 16 bytes: one string, or 16 elements of uint8.
  bool HasWideIds() const {
    return header_.dtype == DataType::kUint8 &&
           GetDimension() == (header_.has_wide_ids ? 1 : kWideIdBytes);
  }

  // Fills `rows` with the rows from `first_row` on. Requires: it holds whole rows that exist.
  void ReadRows(uint64_t first_row, std::span<char> rows);
  // Converts negative IDs modulo 2^64. Requires: HasWideIds(), or integers of dimension 1.
  void ReadIds(uint64_t first_row, std::span<uint64_t> ids);

 private:
  template <typename Element>
  void ReadElements(uint64_t first_row, std::span<char> rows);
  // Makes `columns_` cover `row_count` rows from `first_row` on.
  void LoadColumns(uint64_t first_row, size_t row_count);

  bulk::File file_;
  NpyHeader header_;
  // In Fortran order: a range of rows, column by column.
  std::vector<char> columns_;
  size_t column_stride_ = 0;
  uint64_t first_loaded_row_ = 0;
  size_t loaded_row_count_ = 0;
};

}  // namespace slotkv::tools
