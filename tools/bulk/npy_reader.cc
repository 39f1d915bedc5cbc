#include "tools/bulk/npy_reader.h"

#include <fcntl.h>

#include <algorithm>

#include "base/bytes.h"
#include "base/types.h"
#include "tools/common/errors.h"

namespace slotkv::tools {
namespace {

// The more rows are loaded at once, the larger is each read of a column.
constexpr size_t kColumnBufferBytes = 32 * kMiB;
constexpr size_t kTileColumnCount = 64;

}  // namespace

NpyReader::NpyReader(const std::filesystem::path& path, bool is_ids_file)
    : file_(path, O_RDONLY), header_(ReadNpyHeader(file_, is_ids_file)) {
  if (header_.shape.empty() || header_.shape.size() > 2) {
    ThrowError("cannot import {}: it has {} dimensions; expected the shape (n,) or (n, dimension)",
               path.string(), header_.shape.size());
  }
}

void NpyReader::ReadRows(uint64_t first_row, std::span<char> rows) {
  switch (GetElementBytes(header_.dtype)) {
    case 1:
      return ReadElements<uint8_t>(first_row, rows);
    case 2:
      return ReadElements<uint16_t>(first_row, rows);
    case 4:
      return ReadElements<uint32_t>(first_row, rows);
    default:
      return ReadElements<uint64_t>(first_row, rows);
  }
}

void NpyReader::ReadIds(uint64_t first_row, std::span<uint64_t> ids) {
  const std::span bytes(reinterpret_cast<char*>(ids.data()), ids.size_bytes());
  if (header_.has_wide_ids)
    return file_.Read(header_.data_offset + first_row * kWideIdBytes, bytes);
  if (HasWideIds()) return ReadRows(first_row, bytes);
  const size_t element_bytes = GetElementBytes(header_.dtype);
  std::vector<char> elements(ids.size() * element_bytes);
  ReadRows(first_row, elements);
  const bool is_signed = header_.dtype < DataType::kUint8;
  const uint64_t sign_bit = is_signed ? uint64_t{1} << (8 * element_bytes - 1) : 0;
  for (size_t index = 0; index < ids.size(); ++index) {
    uint64_t bits = 0;
    std::memcpy(&bits, &elements[index * element_bytes], element_bytes);
    ids[index] = (bits ^ sign_bit) - sign_bit;
  }
}

template <typename Element>
void NpyReader::ReadElements(uint64_t first_row, std::span<char> rows) {
  const size_t dimension = GetDimension();
  const size_t row_bytes = dimension * sizeof(Element);
  if (!header_.is_fortran_order || dimension == 1) {
    file_.Read(header_.data_offset + first_row * row_bytes, rows);
  } else {
    const size_t row_count = rows.size() / row_bytes;
    LoadColumns(first_row, row_count);
    const char* const source = &columns_[(first_row - first_loaded_row_) * sizeof(Element)];
    // The cache lines of one tile of columns stay in the processor's cache from row to row.
    for (size_t tile = 0; tile < dimension; tile += kTileColumnCount) {
      const size_t tile_end = std::min(dimension, tile + kTileColumnCount);
      const size_t stride = column_stride_;
      for (size_t row = 0; row < row_count; ++row) {
        for (size_t column = tile; column < tile_end; ++column) {
          StoreFixed(&rows[row * row_bytes + column * sizeof(Element)],
                     LoadFixed<Element>(source + column * stride + row * sizeof(Element)));
        }
      }
    }
  }
  if (!header_.is_big_endian) return;
  for (size_t offset = 0; offset < rows.size(); offset += sizeof(Element)) {
    const uint64_t swapped = __builtin_bswap64(LoadFixed<Element>(&rows[offset]));
    StoreFixed(&rows[offset], static_cast<Element>(swapped >> (64 - 8 * sizeof(Element))));
  }
}

void NpyReader::LoadColumns(uint64_t first_row, size_t row_count) {
  if (first_row >= first_loaded_row_ &&
      first_row + row_count <= first_loaded_row_ + loaded_row_count_) {
    return;
  }
  const size_t element_bytes = GetElementBytes(header_.dtype);
  const size_t buffer_row_count = kColumnBufferBytes / (GetDimension() * element_bytes);
  first_loaded_row_ = first_row;
  loaded_row_count_ = std::min(std::max(row_count, buffer_row_count), GetRowCount() - first_row);
  const size_t column_bytes = loaded_row_count_ * element_bytes;
  // A power of two would map all columns to one set of the processor's cache.
  column_stride_ = column_bytes + (column_bytes % kKiB == 0 ? kCacheLineBytes : 0);
  columns_.resize(GetDimension() * column_stride_);
  for (size_t column = 0; column < GetDimension(); ++column) {
    file_.Read(header_.data_offset + (column * GetRowCount() + first_row) * element_bytes,
               {&columns_[column * column_stride_], column_bytes});
  }
}

}  // namespace slotkv::tools
