#pragma once

#include <array>
#include <cstdint>
#include <string_view>

namespace slotkv {

// Returns SipHash-2-4 with 128 bits of output, a keyed pseudorandom function. OpenSSL has it only
// behind EVP_MAC, which takes three times as long for a short message.
std::array<uint64_t, 2> ComputeSipHash(std::string_view message,
                                       const std::array<uint64_t, 2>& key);

}  // namespace slotkv
