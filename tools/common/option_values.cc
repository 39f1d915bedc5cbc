#include "tools/common/option_values.h"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <absl/time/time.h>
#include <fmt/format.h>
#include <sched.h>

#include <algorithm>
#include <charconv>
#include <map>
#include <utility>

#include "tools/common/errors.h"

namespace slotkv::tools {

uint64_t ParseInteger(const std::string& text, uint64_t minimum, uint64_t maximum) {
  uint64_t value = 0;
  if (!absl::SimpleAtoi(text, &value) || value < minimum || value > maximum) {
    ThrowError("{:?} is not an integer from {} to {}", text, minimum, maximum);
  }
  return value;
}

std::string ParseName(const std::string& text) {
  constexpr size_t kMaxNameBytes = 64;
  const auto is_allowed = [](char character) {
    return absl::ascii_isalnum(character) ||
           std::string_view("._-").find(character) != std::string_view::npos;
  };
  if (text.size() > kMaxNameBytes || !std::ranges::all_of(text, is_allowed)) {
    ThrowError("{:?} is not a name of at most {} letters, digits, '.', '_' and '-'", text,
               kMaxNameBytes);
  }
  return text;
}

uint64_t ParseSize(const std::string& text) {
  const std::map<std::string, double> unit_sizes = {
      {"", 1},      {"b", 1},        {"kb", 1e3},     {"mb", 1e6},     {"gb", 1e9},
      {"tb", 1e12}, {"kib", 0x1p10}, {"mib", 0x1p20}, {"gib", 0x1p30}, {"tib", 0x1p40}};
  double number = 0;
  const char* const number_end =
      std::from_chars(text.data(), text.data() + text.size(), number, std::chars_format::fixed).ptr;
  const auto unit = unit_sizes.find(
      absl::AsciiStrToLower(absl::StripAsciiWhitespace(text.substr(number_end - text.data()))));
  const double size = unit == unit_sizes.end() ? 0 : number * unit->second;
  if (!(size >= 1 && size <= 0x1p53)) {
    ThrowError(
        "{:?} is not a size such as 512MiB; the units are KiB, MiB, GiB, TiB, kB, MB, GB, TB",
        text);
  }
  return static_cast<uint64_t>(size);
}

Duration ParseDuration(const std::string& text, Duration minimum) {
  constexpr int kMaxHours = 10 * 365 * 24;
  absl::Duration duration;
  if (!absl::ParseDuration(text, &duration) || duration < absl::FromChrono(minimum) ||
      duration > absl::Hours(kMaxHours)) {
    ThrowError("{:?} is not a duration from {} to {}h, such as 30s, 5m or 1h30m", text,
               absl::FormatDuration(absl::FromChrono(minimum)), kMaxHours);
  }
  return absl::ToChronoNanoseconds(duration);
}

std::optional<std::vector<NumberRange>> SplitRangeList(const std::string& text) {
  std::vector<NumberRange> ranges;
  for (const absl::string_view part : absl::StrSplit(text, ',')) {
    const std::vector<absl::string_view> bounds = absl::StrSplit(part, absl::MaxSplits('-', 1));
    NumberRange& range = ranges.emplace_back();
    if (!absl::SimpleAtoi(bounds.front(), &range.first) ||
        !absl::SimpleAtoi(bounds.back(), &range.last) || range.first > range.last) {
      return std::nullopt;
    }
  }
  return ranges;
}

std::vector<int> ParseCpuList(const std::string& text) {
  const std::optional<std::vector<NumberRange>> ranges = SplitRangeList(text);
  if (!ranges) ThrowError("{:?} is not a list of processors such as 0-3,8", text);
  const std::vector<int> available_cpus = GetAvailableCpus();
  std::vector<int> cpus;
  for (const NumberRange& range : *ranges) {
    for (int64_t cpu = range.first; cpu <= range.last; ++cpu) {
      if (!std::ranges::binary_search(available_cpus, cpu)) {
        ThrowError("processor {} is not available; this process may use {}", cpu,
                   fmt::join(available_cpus, ","));
      }
      if (std::ranges::count(cpus, cpu) > 0) ThrowError("{:?} repeats processor {}", text, cpu);
      cpus.push_back(static_cast<int>(cpu));
    }
  }
  return cpus;
}

void SetAvailableCpus(const std::vector<int>& cpus) {
  if (cpus.empty()) return;
  cpu_set_t cpu_set{};
  for (const int cpu : cpus) CPU_SET(cpu, &cpu_set);
  // A sandbox may forbid the call, which affects only the latency.
  sched_setaffinity(0, sizeof(cpu_set), &cpu_set);
}

void AvoidCpus(const std::vector<int>& cpus) {
  std::vector<int> remaining_cpus = GetAvailableCpus();
  if (std::erase_if(remaining_cpus, [&](int cpu) { return std::ranges::count(cpus, cpu) > 0; }) >
      0) {
    SetAvailableCpus(remaining_cpus);
  }
}

std::vector<int> GetAvailableCpus() {
  cpu_set_t cpu_set;
  if (sched_getaffinity(0, sizeof(cpu_set), &cpu_set) != 0) ThrowSystemError("sched_getaffinity");
  std::vector<int> cpus;
  for (int cpu = 0; cpu < CPU_SETSIZE; ++cpu) {
    if (CPU_ISSET(cpu, &cpu_set)) cpus.push_back(cpu);
  }
  return cpus;
}

}  // namespace slotkv::tools
