#include "base/vector_checksum.h"

#include <xxhash.h>
#ifdef __x86_64__
#include <xxh_x86dispatch.h>
#endif

namespace slotkv {

uint64_t ComputeVectorChecksum(std::string_view bytes) {
  const uint64_t checksum = XXH3_64bits(bytes.data(), bytes.size());
#ifdef __x86_64__
  // The library leaves the upper halves of the vector registers in use, which slows down all later
  // SSE code (journal/write-path.md).
  if (__builtin_cpu_supports("avx")) asm volatile("vzeroupper");
#endif
  return checksum;
}

}  // namespace slotkv
