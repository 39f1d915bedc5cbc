#include "base/vector_checksum.h"

#define XXH_STATIC_LINKING_ONLY
#include <xxhash.h>
#ifdef __x86_64__
#include <xxh_x86dispatch.h>
#endif

namespace slotkv {
namespace {

// The library leaves the upper halves of the vector registers in use, which slows down all later
// SSE code (journal/decisions/replication/write-path.md).
void ClearUpperRegisters() {
#ifdef __x86_64__
  if (__builtin_cpu_supports("avx")) asm volatile("vzeroupper");
#endif
}

}  // namespace

uint64_t ComputeVectorChecksum(std::string_view bytes) {
  const uint64_t checksum = XXH3_64bits(bytes.data(), bytes.size());
  ClearUpperRegisters();
  return checksum;
}

struct IncrementalChecksum::State : XXH3_state_t {};

IncrementalChecksum::IncrementalChecksum() : state_(std::make_unique<State>()) {
  XXH3_64bits_reset(state_.get());
}

IncrementalChecksum::~IncrementalChecksum() = default;

void IncrementalChecksum::AddBytes(std::string_view bytes) {
  XXH3_64bits_update(state_.get(), bytes.data(), bytes.size());
  ClearUpperRegisters();
}

uint64_t IncrementalChecksum::Finish() {
  const uint64_t checksum = XXH3_64bits_digest(state_.get());
  XXH3_64bits_reset(state_.get());
  return checksum;
}

}  // namespace slotkv
