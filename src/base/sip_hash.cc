#include "base/sip_hash.h"

#include <bit>

#include "base/bytes.h"

namespace slotkv {
namespace {

struct SipState {
  template <int kCount>
  void RunRounds() {
#pragma GCC unroll 4
    for (int round = 0; round < kCount; ++round) {
      v0 += v1;
      v2 += v3;
      v1 = std::rotl(v1, 13) ^ v0;
      v3 = std::rotl(v3, 16) ^ v2;
      v0 = std::rotl(v0, 32) + v3;
      v2 += v1;
      v1 = std::rotl(v1, 17) ^ v2;
      v3 = std::rotl(v3, 21) ^ v0;
      v2 = std::rotl(v2, 32);
    }
  }

  void AbsorbWord(uint64_t word) {
    v3 ^= word;
    RunRounds<2>();
    v0 ^= word;
  }

  uint64_t SqueezeWord() {
    RunRounds<4>();
    return v0 ^ v1 ^ v2 ^ v3;
  }

  uint64_t v0, v1, v2, v3;
};

// Returns the bytes of `message` that follow its last whole word.
uint64_t LoadTail(std::string_view message) {
  const size_t size = message.size() % sizeof(uint64_t);
  if (size == 0) return 0;
  if (message.size() > size) {
    return LoadFixed<uint64_t>(message.data() + message.size() - sizeof(uint64_t)) >>
           (64 - 8 * size);
  }
  uint64_t word = 0;
  StoreBytes(reinterpret_cast<char*>(&word), message);
  return word;
}

}  // namespace

std::array<uint64_t, 2> ComputeSipHash(std::string_view message,
                                       const std::array<uint64_t, 2>& key) {
  SipState state{key[0] ^ 0x736F6D6570736575, key[1] ^ 0x646F72616E646F6D ^ 0xEE,
                 key[0] ^ 0x6C7967656E657261, key[1] ^ 0x7465646279746573};
  for (size_t offset = 0; offset + sizeof(uint64_t) <= message.size(); offset += sizeof(uint64_t)) {
    state.AbsorbWord(LoadFixed<uint64_t>(message.data() + offset));
  }
  state.AbsorbWord(LoadTail(message) | uint64_t{message.size()} << 56);
  state.v2 ^= 0xEE;
  const uint64_t first_word = state.SqueezeWord();
  state.v1 ^= 0xDD;
  return {first_word, state.SqueezeWord()};
}

}  // namespace slotkv
