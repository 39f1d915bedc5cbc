#include "tools/server/resource_limits.h"

#include <gmock/gmock.h>
#include <unistd.h>

#include <numeric>

#include "tools/common/files.h"
#include "tools/server/server_config.h"

namespace slotkv::tools {
namespace {

ResourceLimits ReadLimitsFromFiles(const std::map<std::string, std::string>& contents_by_path) {
  const std::filesystem::path root = testing::TempDir() + "cgroups" + std::to_string(getpid());
  for (const auto& [path, contents] : contents_by_path) {
    std::filesystem::create_directories((root / path).parent_path());
    WriteFile(root / path, contents);
  }
  ResourceLimits limits = ReadResourceLimits(root);
  std::filesystem::remove_all(root);
  return limits;
}

ServerConfig LoadConfig(const std::string& flags, size_t cpu_count, ResourceLimits limits) {
  limits.cpus.resize(cpu_count);
  std::iota(limits.cpus.begin(), limits.cpus.end(), 0);
  CLI::App app;
  ServerConfigLoader loader(app, limits);
  app.parse("--node 0 --data-directory data --etcd 127.0.0.1:1 --disk 1GiB " + flags);
  return loader.Load();
}

TEST(ResourceLimitsTest, Version2TakesTheLowestLimitOfAllAncestors) {
  const ResourceLimits limits = ReadLimitsFromFiles(
      {{"proc/self/cgroup", "0::/pod/a:b\n"},
       {"proc/self/mountinfo", "35 25 0:30 / /c\\040g rw shared:9 - cgroup2 cgroup2 rw\n"},
       {"c g/pod/cpu.max", "250000 100000\n"},
       {"c g/pod/memory.max", "3000\n"},
       {"c g/pod/a:b/cpu.max", "max 100000\n"},
       {"c g/pod/a:b/memory.max", "max\n"},
       {"c g/pod/a:b/memory.high", "2000\n"}});
  EXPECT_EQ(limits.cpu_quota, 2.5);
  EXPECT_EQ(limits.memory_bytes, 2000);
}

TEST(ResourceLimitsTest, Version1FindsACgroupThatIsMountedAsTheRoot) {
  const ResourceLimits limits = ReadLimitsFromFiles(
      {{"proc/self/cgroup", "4:memory:/docker/1\n2:cpu,cpuacct:/docker/1\n1:cpuset:/\n0::/\n"},
       {"proc/self/mountinfo",
        "1 0 0:1 /docker/1 /cpu ro - cgroup cgroup rw,cpu,cpuacct\n"
        "2 0 0:2 /docker/1 /memory ro - cgroup cgroup rw,memory\n"
        "3 0 0:2 /docker/2 /other ro - cgroup cgroup rw,memory\n"},
       {"cpu/cpu.cfs_quota_us", "200000\n"},
       {"cpu/cpu.cfs_period_us", "50000\n"},
       {"memory/memory.limit_in_bytes", "5000\n"},
       {"other/memory.limit_in_bytes", "1\n"}});
  EXPECT_EQ(limits.cpu_quota, 4);
  EXPECT_EQ(limits.memory_bytes, 5000);
}

TEST(ResourceLimitsTest, UnlimitedOrAbsentCgroupsSetNoLimit) {
  const ResourceLimits unlimited =
      ReadLimitsFromFiles({{"proc/self/cgroup", "1:cpu,memory:/\n"},
                           {"proc/self/mountinfo", "\n1 0 0:1 / /c ro - cgroup none cpu,memory\n"},
                           {"c/cpu.cfs_quota_us", "-1\n"},
                           {"c/cpu.cfs_period_us", "100000\n"},
                           {"c/memory.limit_in_bytes", "9223372036854771712\n"}});
  for (const ResourceLimits& limits : {unlimited, ReadLimitsFromFiles({})}) {
    EXPECT_FALSE(limits.cpu_quota || limits.memory_bytes);
  }
}

TEST(ResourceLimitsTest, ServingThreadsFitTheMachineAndTheQuota) {
  struct TestCase {
    std::string name;
    std::string flags;
    size_t cpu_count;
    std::optional<double> cpu_quota;
    size_t expected_core_count;
    bool is_pinned;
    bool is_polling;
  };
  const std::vector<TestCase> test_cases = {
      {"small machine", "", 8, {}, 8, true, true},
      {"large machine", "", 64, {}, 16, false, true},
      {"quota", "", 64, 4, 3, false, true},
      {"fractional quota", "", 8, 2.5, 2, false, true},
      {"quota of all processors", "", 4, 4, 4, true, true},
      {"quota too low to poll", "", 64, 0.1, 1, false, false},
      {"explicit cores", "--cores 40", 64, {}, 40, false, true},
      {"explicit cores above the quota", "--cores 8", 64, 4, 8, false, false},
      {"explicit polling", "--spin-interval 1ms", 64, 1, 1, false, true}};
  for (const TestCase& test_case : test_cases) {
    SCOPED_TRACE(test_case.name);
    const ServerConfig config = LoadConfig("--memory 1GiB " + test_case.flags, test_case.cpu_count,
                                           {.cpu_quota = test_case.cpu_quota});
    EXPECT_EQ(config.runtime.serving_loop_count, test_case.expected_core_count);
    EXPECT_EQ(!config.runtime.cpus.empty(), test_case.is_pinned);
    EXPECT_EQ(config.runtime.spin_interval > Duration::zero(), test_case.is_polling);
  }
}

TEST(ResourceLimitsTest, MemoryStaysBelowTheLimit) {
  const ResourceLimits limits{.memory_bytes = 10'000'000'000};
  EXPECT_EQ(LoadConfig("", 1, limits).node.memory_bytes, 9'000'000'000);
  EXPECT_EQ(LoadConfig("--memory 10GB", 1, limits).node.memory_bytes, 9'000'000'000);
  EXPECT_EQ(LoadConfig("--memory 9.5GB", 1, limits).node.memory_bytes, 9'500'000'000);
  EXPECT_THAT([] { LoadConfig("", 1, {}); },
              testing::ThrowsMessage<std::runtime_error>(testing::HasSubstr("memory is required")));
}

}  // namespace
}  // namespace slotkv::tools
