// Checks that each accepted stream item, page and stored cursor encodes back to an equal one.
#include "base/check.h"
#include "base/checksum.h"
#include "client/stream/stream_caller.h"

namespace slotkv {
namespace {

void CheckItem(std::string_view input) {
  ByteReader reader(input);
  const protocol::StreamItem item = protocol::ReadStreamItem(reader);
  if (!reader.IsValid()) return;
  SLOTKV_CHECK(input.starts_with(protocol::EncodeStreamItem(item)));
  for (size_t index = 0; item.ReadsPositions() && index < item.GetQueryCount(); ++index) {
    SLOTKV_CHECK(item.GetQuery(index).slot < kSlotCount);
  }
}

void CheckPage(std::string_view input) {
  const std::optional<client::StreamPage> page = client::DecodeStreamPage(input);
  if (!page) return;
  std::string bytes(AsBytes(page->header));
  for (const client::StreamEntry& entry : page->entries) {
    bytes.append(AsBytes(entry.header)).append(entry.mutations);
  }
  SLOTKV_CHECK(bytes == input);
}

void CheckCursor(std::string input) {
  AppendFixed(input, ComputeChecksum(input));
  const std::optional<StreamCursor> cursor = StreamCursor::Decode(input);
  SLOTKV_CHECK(!cursor || StreamCursor::Decode(cursor->Encode()) == cursor);
}

}  // namespace
}  // namespace slotkv

// NOLINTNEXTLINE(readability-identifier-naming): libFuzzer requires this name.
extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  const std::string_view input(reinterpret_cast<const char*>(data), size);
  slotkv::CheckItem(input);
  slotkv::CheckPage(input);
  slotkv::CheckCursor(std::string(input));
  return 0;
}
