// The header of NumPy's .npy format, versions 1.0 to 3.0.
#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <vector>

#include "bulk/file.h"
#include "slotkv/table.h"

namespace slotkv::tools {

inline constexpr size_t kEncodedNpyHeaderBytes = 128;
inline constexpr size_t kWideIdBytes = 16;

struct NpyHeader {
  DataType dtype = DataType::kFloat32;
  bool has_wide_ids = false;  // Each element is a 16-byte ID, and `dtype` is kUint8.
  bool is_big_endian = false;
  bool is_fortran_order = false;
  std::vector<uint64_t> shape;
  uint64_t data_offset = 0;
};

// Throws an error that names the cause unless `file` holds exactly one whole array of a DataType,
// or of 16-byte strings if `is_ids_file`.
NpyHeader ReadNpyHeader(const bulk::File& file, bool is_ids_file);

// Returns the header of a little-endian array in C order. Without `dtype`, its elements are 16-byte
// IDs. Requires: at most two dimensions.
std::string EncodeNpyHeader(std::optional<DataType> dtype, std::span<const uint64_t> shape);

// Formats `shape` as a Python tuple.
std::string FormatShape(std::span<const uint64_t> shape);

}  // namespace slotkv::tools
