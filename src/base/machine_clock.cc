#include "base/machine_clock.h"

#if defined(__x86_64__)
#include <cpuid.h>
#endif

namespace slotkv {

bool MayRunUnderHypervisor() {
#if defined(__x86_64__)
  constexpr unsigned kHypervisorBit = 1U << 31;  // Of ECX in leaf 1.
  unsigned features = 0;
  unsigned unused = 0;
  return __get_cpuid(1, &unused, &unused, &features, &unused) == 0 ||
         (features & kHypervisorBit) != 0;
#else
  return true;
#endif
}

}  // namespace slotkv
