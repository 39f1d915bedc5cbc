// Checks that a dump is either refused or read whole, and that no damage to it is accepted.
#include <optional>

#include "base/bytes.h"
#include "tests/fuzz/memory_file.h"
#include "tools/bulk/dump_format.h"

namespace slotkv::tools {
namespace {

constexpr uint64_t kDumpId = 7;

bool IsAccepted(std::string_view contents) {
  const MemoryFile file(contents);
  std::optional<DumpReader> reader;
  try {
    reader.emplace(file.GetPath(), [](uint64_t, uint64_t) {});
  } catch (const std::runtime_error&) {
    return false;
  }
  uint64_t record_count = 0;
  for (DumpBlock block; reader->ReadRecords(block);) record_count += block.entries.size();
  SLOTKV_CHECK(record_count == reader->GetRecordCount());
  return true;
}

void CheckInput(std::string_view input) {
  IsAccepted(input);
  IsAccepted(EncodeDumpHeader(kDumpId).append(input));
  // The input as payloads with valid checksums, of which the last is the trailer's.
  ByteReader reader(input);
  const auto damage_position = reader.ReadFixed<uint16_t>();
  std::string contents = EncodeDumpHeader(kDumpId);
  while (!reader.IsAtEnd()) {
    const std::string_view payload = reader.ReadString();
    const auto type = reader.IsAtEnd() ? DumpBlockType::kTrailer : DumpBlockType::kRecords;
    contents += EncodeDumpBlockHeader(kDumpId, contents.size(), type, payload).append(payload);
  }
  if (!IsAccepted(contents)) return;
  const size_t offset = damage_position / 8 % contents.size();
  SLOTKV_CHECK(!IsAccepted(contents.substr(0, offset)));
  contents[offset] = static_cast<char>(contents[offset] ^ 1 << damage_position % 8);
  SLOTKV_CHECK(!IsAccepted(contents));
}

}  // namespace
}  // namespace slotkv::tools

// NOLINTNEXTLINE(readability-identifier-naming): libFuzzer requires this name.
extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  slotkv::tools::CheckInput({reinterpret_cast<const char*>(data), size});
  return 0;
}
