// Checks that a .npy file is either refused, or has rows that equal those of a naive reader.
#include <fmt/core.h>

#include <algorithm>
#include <optional>

#include "base/bytes.h"
#include "tests/fuzz/memory_file.h"
#include "tools/bulk/npy_reader.h"

namespace slotkv::tools {
namespace {

void CheckWideIds(const MemoryFile& file, const std::string& contents) {
  std::optional<NpyReader> reader;
  try {
    reader.emplace(file.GetPath(), /*is_ids_file=*/true);
  } catch (const std::runtime_error&) {
    return;
  }
  if (!reader->HasWideIds() || reader->GetHeader().is_fortran_order) return;
  for (size_t row = 0; row < reader->GetRowCount(); ++row) {
    std::array<uint64_t, 2> id{};
    reader->ReadIds(row, id);
    SLOTKV_CHECK(AsBytes(id) ==
                 contents.substr(reader->GetHeader().data_offset + row * sizeof(id), sizeof(id)));
  }
}

void CheckFile(const std::string& contents) {
  const MemoryFile file(contents);
  CheckWideIds(file, contents);
  std::optional<NpyReader> reader;
  try {
    reader.emplace(file.GetPath());
  } catch (const std::runtime_error&) {
    return;
  }
  const NpyHeader& header = reader->GetHeader();
  const size_t element_bytes = GetElementBytes(header.dtype);
  const size_t row_count = reader->GetRowCount();
  const size_t dimension = reader->GetDimension();
  for (size_t row = 0; dimension > 0 && row < row_count; ++row) {
    std::string actual_row(dimension * element_bytes, '\0');
    reader->ReadRows(row, actual_row);
    for (size_t column = 0; column < dimension; ++column) {
      const size_t index =
          header.is_fortran_order ? column * row_count + row : row * dimension + column;
      std::string element =
          contents.substr(header.data_offset + index * element_bytes, element_bytes);
      if (header.is_big_endian) std::ranges::reverse(element);
      SLOTKV_CHECK(actual_row.substr(column * element_bytes, element_bytes) == element);
    }
  }
}

// Builds a header from the first five bytes of `input`, since mutations rarely find a valid one.
std::string BuildFile(std::string_view input) {
  ByteReader reader(input);
  const auto [flags, kind, size_bits, row_count, dimension] =
      reader.ReadFixed<std::array<uint8_t, 5>>();
  const size_t element_bytes = size_t{1} << size_bits % 5;
  const std::string dictionary =
      fmt::format("{{'descr': '{}{}{}', 'fortran_order': {}, 'shape': ({}, {}), }}\n",
                  "<>"[flags % 2], "fiuV"[kind % 4], element_bytes,
                  (flags & 2) != 0 ? "True" : "False", row_count % 16, dimension);
  std::string contents("\x93NUMPY\x01\x00", 8);
  AppendFixed(contents, static_cast<uint16_t>(dictionary.size()));
  std::string data(reader.GetRemainder());
  data.resize(size_t{row_count} % 16 * dimension * element_bytes);
  return contents + dictionary + data;
}

void CheckInput(std::string_view input) {
  CheckFile(std::string(input));
  CheckFile(BuildFile(input));
  // The input as the dictionary of an array without data.
  std::string contents("\x93NUMPY\x02\x00", 8);
  AppendFixed(contents, static_cast<uint32_t>(input.size()));
  CheckFile(contents.append(input));
}

}  // namespace
}  // namespace slotkv::tools

// NOLINTNEXTLINE(readability-identifier-naming): libFuzzer requires this name.
extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  slotkv::tools::CheckInput({reinterpret_cast<const char*>(data), size});
  return 0;
}
