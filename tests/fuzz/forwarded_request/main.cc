// Checks that every accepted forwarded request is within its body and its slot, and that a write
// encodes back to the same fields. Also checks that fetched results do not depend on fragmentation.
#include "base/check.h"
#include "frontend/forwarding/fetch_parser.h"
#include "frontend/forwarding/forwarding_wire.h"
#include "protocol/slot_hash.h"

namespace slotkv::frontend {
namespace {

void CheckWrite(const ForwardedHeader& header, std::string_view body) {
  std::optional<ForwardedWrite> write = DecodeWrite(header, body);
  if (!write) return;
  ByteReader reader(write->operation.mutations);
  do {
    SLOTKV_CHECK(protocol::ComputeSlot(protocol::ReadMutation(reader).key) == header.slot);
  } while (!reader.IsAtEnd());
  SLOTKV_CHECK(reader.IsValid());
  if (!write->has_rule) return;
  write->operation.conditional = &write->rule;
  write->operation.resp_origin = &write->origin;
  WriteFields fields = EncodeWriteFields(write->operation);
  const auto original_flags = LoadFixed<WriteFields>(body.data()).flags;
  SLOTKV_CHECK((fields.flags & ~original_flags) == 0);
  fields.flags = original_flags;
  SLOTKV_CHECK(body.starts_with(AsBytes(fields)));
}

void CheckRequest(std::string_view input) {
  ByteReader reader(input);
  const auto header = reader.ReadFixed<ForwardedHeader>();
  const std::string_view body = reader.GetRemainder();
  if (!reader.IsValid() || !IsValidHeader(header)) return;
  if (IsWrite(header.type)) return CheckWrite(header, body);
  std::vector<std::string_view> keys;
  if (!DecodeKeys(header, body, keys)) return;
  size_t size = 0;
  for (const std::string_view key : keys) size += sizeof(uint16_t) + key.size();
  SLOTKV_CHECK(keys.size() == header.key_count && size == body.size());
}

// Returns the tags, headers and payloads of the results, if `input` arrives in steps of
// `step_bytes`.
std::string ListFetchedResults(std::string_view input, size_t step_bytes) {
  constexpr size_t kResultCount = 100;
  FetchParser parser;
  parser.ExpectResults(kResultCount);
  std::string results;
  const auto on_frame = [&](uint32_t tag, MapVersion /*version*/, auto parse_results) {
    parse_results([&](const protocol::ResultHeader& header, std::string_view payload) {
      SLOTKV_CHECK(payload.size() <= kMaxFetchedValueBytes);
      results.append(AsBytes(tag)).append(AsBytes(header)).append(payload);
    });
  };
  for (size_t begin = 0, end = 0; end < input.size();) {
    end += step_bytes;
    const std::optional<size_t> size =
        parser.ParseFrames(input.substr(begin, end - begin), on_frame);
    if (!size) break;
    begin += *size;
    SLOTKV_CHECK(parser.GetPendingCount() <= kResultCount);
  }
  return results;
}

}  // namespace
}  // namespace slotkv::frontend

// NOLINTNEXTLINE(readability-identifier-naming): libFuzzer requires this name.
extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using slotkv::frontend::ListFetchedResults;
  const std::string_view input(reinterpret_cast<const char*>(data), size);
  slotkv::frontend::CheckRequest(input);
  SLOTKV_CHECK(ListFetchedResults(input, size) == ListFetchedResults(input, 7));
  return 0;
}
