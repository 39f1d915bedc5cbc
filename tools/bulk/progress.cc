#include "tools/bulk/progress.h"

#include <absl/time/time.h>
#include <fmt/core.h>
#include <unistd.h>

namespace slotkv::tools {
namespace {

constexpr std::chrono::milliseconds kTerminalInterval(200);
constexpr std::chrono::milliseconds kLogInterval(10'000);
constexpr std::string_view kEraseLine = "\r\x1B[K";

}  // namespace

Progress::Progress(std::string verb, std::string unit, uint64_t count, double fraction)
    : verb_(std::move(verb)),
      unit_(std::move(unit)),
      start_count_(count),
      start_fraction_(fraction),
      is_terminal_(isatty(STDERR_FILENO) != 0) {}

Progress::~Progress() {
  if (is_terminal_ && print_time_ != start_time_) std::fputs(kEraseLine.data(), stderr);
}

void Progress::Update(uint64_t count, double fraction) {
  const Clock::time_point now = Clock::now();
  if (now < print_time_ + (is_terminal_ ? kTerminalInterval : kLogInterval)) return;
  print_time_ = now;
  const double seconds = std::chrono::duration<double>(now - start_time_).count();
  std::string line =
      fmt::format("{} {} {} ({:.1f}%), {:.0f} {}/s", verb_, count, unit_, 100 * fraction,
                  static_cast<double>(count - start_count_) / seconds, unit_);
  if (fraction > start_fraction_) {
    const absl::Duration remaining_time =
        absl::Seconds(seconds * (1 - fraction) / (fraction - start_fraction_));
    line += fmt::format(", {} remaining",
                        absl::FormatDuration(absl::Ceil(remaining_time, absl::Seconds(1))));
  }
  // Unlike fmt::print(), this does not throw if standard error is full.
  std::fputs((is_terminal_ ? std::string(kEraseLine) + line : line + "\n").c_str(), stderr);
}

}  // namespace slotkv::tools
