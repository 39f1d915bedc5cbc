#include "tools/server/resource_limits.h"

#include <absl/strings/escaping.h>
#include <absl/strings/str_split.h>
#include <unistd.h>

#include <algorithm>
#include <fstream>
#include <set>
#include <string>

#include "tools/common/option_values.h"

namespace slotkv::tools {
namespace {

using Path = std::filesystem::path;
using Fields = std::vector<std::string>;

// For the control thread and kernel workers. An exhausted quota stops all threads for up to 100 ms.
constexpr double kReservedCpuQuota = 0.25;
// A cgroup also charges socket buffers and page tables, which are not resident memory.
constexpr uint64_t kDefaultMemoryPercent = 90;

std::vector<Fields> ReadTable(const Path& path, char delimiter, int max_split_count) {
  std::vector<Fields> rows;
  std::ifstream file(path);
  for (std::string line; std::getline(file, line);) {
    rows.push_back(absl::StrSplit(line, absl::MaxSplits(delimiter, max_split_count)));
  }
  return rows;
}

bool ListContains(const std::string& list, const std::string& name) {
  const std::set<std::string> names = absl::StrSplit(list, ',');
  return names.contains(name);
}

// Returns the directories of the process's cgroup and of its visible ancestors. `controller` names
// a hierarchy of version 1, or is empty for that of version 2.
std::vector<Path> ListCgroupDirectories(const Path& root_directory, const std::string& controller) {
  Path cgroup;
  for (const Fields& fields : ReadTable(root_directory / "proc/self/cgroup", ':', 2)) {
    if (fields.size() == 3 && ListContains(fields[1], controller)) cgroup = fields[2];
  }
  std::vector<Path> directories;
  for (Fields& fields : ReadTable(root_directory / "proc/self/mountinfo", ' ', INT32_MAX)) {
    // The fields at indexes 3 and 4 are the mounted cgroup and the mount point. The last three are
    // the type, the source and the options.
    if (fields.size() < 10 || fields.end()[-3] != (controller.empty() ? "cgroup2" : "cgroup") ||
        !(controller.empty() || ListContains(fields.back(), controller))) {
      continue;
    }
    for (const size_t index : {3, 4}) absl::CUnescape(std::string(fields[index]), &fields[index]);
    const Path relative_cgroup = cgroup.lexically_relative(fields[3]);
    if (relative_cgroup.empty() || *relative_cgroup.begin() == "..") continue;
    directories.push_back(root_directory / Path(fields[4]).relative_path());
    for (const Path& name : relative_cgroup) directories.push_back(directories.back() / name);
  }
  return directories;
}

// Returns the integer at `index` of the file, or zero if there is none, as for "max".
int64_t ReadInteger(const Path& path, size_t index = 0) {
  std::ifstream file(path);
  int64_t value = 0;
  for (size_t count = 0; count <= index; ++count) file >> value;
  return file ? value : 0;
}

}  // namespace

size_t ResourceLimits::GetMaxPollingThreadCount() const {
  if (!cpu_quota || *cpu_quota >= static_cast<double>(cpus.size())) return SIZE_MAX;
  return static_cast<size_t>(std::max(*cpu_quota - kReservedCpuQuota, 0.0));
}

std::optional<uint64_t> ResourceLimits::GetDefaultMemoryBytes() const {
  if (!memory_bytes) return std::nullopt;
  return *memory_bytes / 100 * kDefaultMemoryPercent;
}

ResourceLimits ReadResourceLimits(const Path& root_directory) {
  ResourceLimits limits{.cpus = GetAvailableCpus()};
  const auto limit_cpu = [&limits](int64_t quota_us, int64_t period_us) {
    if (quota_us <= 0 || period_us <= 0) return;
    const double quota = static_cast<double>(quota_us) / static_cast<double>(period_us);
    limits.cpu_quota = std::min(quota, limits.cpu_quota.value_or(quota));
  };
  const auto limit_memory = [&limits](int64_t bytes) {
    if (bytes <= 0 || bytes > INT64_MAX / 2) return;  // Version 1 shows no limit as almost 2^63.
    limits.memory_bytes = std::min<uint64_t>(bytes, limits.memory_bytes.value_or(bytes));
  };
  for (const Path& directory : ListCgroupDirectories(root_directory, "")) {
    limit_cpu(ReadInteger(directory / "cpu.max"), ReadInteger(directory / "cpu.max", 1));
    limit_memory(ReadInteger(directory / "memory.max"));
    limit_memory(ReadInteger(directory / "memory.high"));
  }
  for (const Path& directory : ListCgroupDirectories(root_directory, "cpu")) {
    limit_cpu(ReadInteger(directory / "cpu.cfs_quota_us"),
              ReadInteger(directory / "cpu.cfs_period_us"));
  }
  for (const Path& directory : ListCgroupDirectories(root_directory, "memory")) {
    limit_memory(ReadInteger(directory / "memory.limit_in_bytes"));
  }
  return limits;
}

size_t ReadResidentBytes() { return ReadInteger("/proc/self/statm", 1) * getpagesize(); }

}  // namespace slotkv::tools
