// What the process may use, and the serving threads and memory that fit within it.
// See journal/decisions/tooling/resource-defaults.md.
#pragma once

#include <cstdint>
#include <filesystem>
#include <optional>
#include <vector>

namespace slotkv::tools {

struct ResourceLimits {
  // Returns how many threads can poll without exhausting the CPU quota. It may be zero.
  size_t GetMaxPollingThreadCount() const;
  // Returns the default of the setting `memory`, if the cgroup has a limit.
  std::optional<uint64_t> GetDefaultMemoryBytes() const;

  std::vector<int> cpus;
  // The lowest of the process's cgroups and their ancestors.
  std::optional<double> cpu_quota;  // In processors.
  std::optional<uint64_t> memory_bytes;
};

// Reads the limits of cgroup versions 1 and 2. Every path is taken relative to `root_directory`.
// A file that is absent or holds no positive number sets no limit.
ResourceLimits ReadResourceLimits(const std::filesystem::path& root_directory = "/");

// Returns the resident memory of the process, or zero if /proc is not readable.
size_t ReadResidentBytes();

}  // namespace slotkv::tools
