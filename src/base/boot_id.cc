#include "base/boot_id.h"

#include <fstream>
#include <random>
#include <string>

#include "base/checksum.h"

namespace slotkv {

BootId GetBootId() {
  std::string boot_id;
  std::ifstream("/proc/sys/kernel/random/boot_id") >> boot_id;
  if (boot_id.empty()) return std::random_device()();
  // A time namespace shifts the clock within one boot.
  std::string namespace_offsets;
  std::getline(std::ifstream("/proc/self/timens_offsets"), namespace_offsets, '\0');
  return static_cast<BootId>(ComputeChecksum(boot_id + namespace_offsets));
}

}  // namespace slotkv
