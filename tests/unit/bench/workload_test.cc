#include "benchmarks/load/workload.h"

#include <absl/cleanup/cleanup.h>
#include <fmt/format.h>
#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <unistd.h>

#include <CLI/CLI.hpp>
#include <filesystem>
#include <fstream>

namespace slotkv::bench {
namespace {

Workload ParseFile(const std::string& path, const std::string& flags = "") {
  Workload workload;
  CLI::App command;
  AddWorkloadOptions(command, workload);
  command.parse(flags);
  ApplyWorkloadFile(path, command);
  ValidateWorkload(workload);
  return workload;
}

Workload ParseText(const std::string& text, const std::string& flags = "") {
  const std::string path = fmt::format("{}workload_{}.toml", testing::TempDir(), getpid());
  const absl::Cleanup remove_file = [&] { std::filesystem::remove(path); };
  std::ofstream(path) << text;
  return ParseFile(path, flags);
}

TEST(WorkloadTest, FlagsOverrideTheFile) {
  const Workload workload = ParseText(
      "key_count = 1_000\nrate = 5\nkey_shape = 'structured'\nscrambled = false\n"
      "lookups_per_update = inf",
      "--rate 7");
  EXPECT_EQ(workload.key_count, 1000);
  EXPECT_EQ(workload.rate, 7);
  EXPECT_EQ(workload.key_shape, KeyShape::kStructured);
  EXPECT_FALSE(workload.scrambled);
  EXPECT_FALSE(workload.HasUpdates());
}

TEST(WorkloadTest, ErrorsNameTheKey) {
  const std::pair<std::string, std::string> test_cases[] = {
      {"key_cuont = 1", "unknown key \"key_cuont\""},
      {"help = true", "unknown key \"help\""},
      {"key_count = 0", "key_count: --key-count: 0 is not a number from 1 to"},
      {"key_count = 1.5", "invalid key_count"},
      {"rate = nan", "invalid rate"},
      {"rate = [1]", "invalid rate"},
      {"scrambled = 2", "invalid scrambled"},
      {"key_shape = 'round'", "invalid key_shape"},
      {"value_min_bytes = 900", "value_min_bytes (900) exceeds value_max_bytes (768)"},
      {"\nrate =", ".toml:2:"},
  };
  for (const auto& test_case : test_cases) {
    EXPECT_THAT([&] { ParseText(test_case.first); }, testing::ThrowsMessage<std::invalid_argument>(
                                                         testing::HasSubstr(test_case.second)));
  }
}

TEST(WorkloadTest, EveryShippedWorkloadIsValid) {
  for (const auto& entry : std::filesystem::directory_iterator(WORKLOAD_DIRECTORY)) {
    EXPECT_NO_THROW(ParseFile(entry.path())) << entry.path();
  }
}

TEST(WorkloadTest, ParsesRangeLists) {
  EXPECT_THAT(ParseRangeList("cpus", "1-3,7", 8), testing::ElementsAre(1, 2, 3, 7));
  for (const char* text : {"8", "3-1", "1,", "1-2-3", "x"}) {
    EXPECT_THROW(ParseRangeList("cpus", text, 8), std::invalid_argument) << text;
  }
}

}  // namespace
}  // namespace slotkv::bench
