// Checks that the size of a ClientHello is bounded, and does not depend on how its bytes arrive.
#include "base/check.h"
#include "tls/handshake.h"

// NOLINTNEXTLINE(readability-identifier-naming): libFuzzer requires this name.
extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using slotkv::tls::Handshake;
  const std::string_view input(reinterpret_cast<const char*>(data), size);
  if (input.empty() || !slotkv::tls::StartsHandshake(input.front())) return 0;
  const auto get_unit_size = [&](size_t prefix_bytes) {
    return Handshake::GetUnitSize(slotkv::tls::Side::kServer, input.substr(0, prefix_bytes));
  };
  const absl::StatusOr<size_t> unit_size = get_unit_size(size);
  if (!unit_size.ok()) return 0;
  SLOTKV_CHECK(std::min(*unit_size, size + 1) <= Handshake::kMaxClientHelloBytes);
  if (*unit_size > size) return 0;
  SLOTKV_CHECK(get_unit_size(*unit_size) == unit_size);
  SLOTKV_CHECK(get_unit_size(*unit_size - 1).value() >= *unit_size);
  return 0;
}
