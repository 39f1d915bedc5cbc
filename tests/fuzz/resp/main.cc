// Checks that the RESP parsers give the same results for whole and for fragmented input.
#include "tests/unit/protocol/resp_transcript.h"

// NOLINTNEXTLINE(readability-identifier-naming): libFuzzer requires this name.
extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using slotkv::protocol::ParseReplies;
  using slotkv::protocol::ParseRequests;
  if (size == 0) return 0;
  const size_t fragment_size = 1 + data[0];
  const std::string_view input(reinterpret_cast<const char*>(data) + 1, size - 1);
  SLOTKV_CHECK(ParseRequests(input, fragment_size) == ParseRequests(input, size));
  SLOTKV_CHECK(ParseReplies(input, fragment_size) == ParseReplies(input, size));
  return 0;
}
