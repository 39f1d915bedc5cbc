// slotkv-check: checks history files (see history_file.h) for per-key linearizability.
#include <absl/strings/escaping.h>
#include <fmt/core.h>

#include <CLI/CLI.hpp>
#include <fstream>

#include "tools/checker/history_file.h"

namespace slotkv::checker {
namespace {

enum ExitCode : uint8_t { kPassed = 0, kViolationFound = 1, kNotDecided = 2, kInvalidInput = 3 };

constexpr size_t kMaxReportedKeys = 20;

void PrintReport(const std::string& key, const KeyHistory& history, const CheckResult& result,
                 const std::vector<std::string>& paths) {
  fmt::print("key \"{}\": {}: {}\n", absl::CHexEscape(key),
             result.verdict == Verdict::kViolation ? "violation" : "undecided", result.reason);
  for (const size_t index : result.evidence) {
    const LineLocation location = history.locations[index];
    fmt::print("  {}:{}: {}\n", paths[location.file_index], location.line_number,
               FormatOperation(history, index));
  }
}

ExitCode CheckFiles(const std::vector<std::string>& paths, uint64_t step_budget) {
  HistoriesByKey histories;
  for (uint32_t index = 0; index < paths.size(); ++index) {
    std::ifstream input(paths[index]);
    if (const absl::Status status = ReadHistoryFile(input, index, histories); !status.ok()) {
      fmt::print(stderr, "{}: {}\n", paths[index], std::string(status.message()));
      return kInvalidInput;
    }
  }
  size_t operation_count = 0;
  size_t violation_count = 0;
  size_t undecided_count = 0;
  for (const auto& [key, history] : histories) {
    operation_count += history.operations.size();
    const CheckResult result = CheckLinearizability(history.operations, step_budget);
    if (result.verdict == Verdict::kLinearizable) continue;
    size_t& count = result.verdict == Verdict::kViolation ? violation_count : undecided_count;
    if (++count <= kMaxReportedKeys) PrintReport(key, history, result, paths);
  }
  fmt::print("{} operations on {} keys: {} keys with violations, {} undecided\n", operation_count,
             histories.size(), violation_count, undecided_count);
  if (violation_count > 0) return kViolationFound;
  return undecided_count > 0 || operation_count == 0 ? kNotDecided : kPassed;
}

}  // namespace
}  // namespace slotkv::checker

int main(int argc, char** argv) {
  CLI::App app(
      "Checks recorded operations, one JSON object per line, for per-key linearizability.");
  app.footer("Exit codes: 0 linearizable, 1 violation, 2 undecided or empty, 3 invalid input.");
  std::vector<std::string> paths;
  uint64_t step_budget = slotkv::checker::kDefaultStepBudget;
  app.add_option("files", paths, "History files of one run")->required();
  app.add_option("--step-budget", step_budget, "Search steps per key")->capture_default_str();
  CLI11_PARSE(app, argc, argv);
  return slotkv::checker::CheckFiles(paths, step_budget);
}
