#pragma once

#include <cstdint>
#include <functional>
#include <string>
#include <string_view>

namespace slotkv::bulk {

struct TaskProgress {
  // Both are literals, such as "Checked" and "records". Another `verb` begins another task.
  std::string_view verb;
  std::string_view unit;
  uint64_t count = 0;
  double fraction = 0;
};

// Receives what a dump or restore tells its user.
struct Reporter {
  std::function<void(const std::string&)> on_notice = [](const std::string&) {};
  std::function<void(const TaskProgress&)> on_progress = [](const TaskProgress&) {};
};

inline double ComputeFraction(uint64_t count, uint64_t total_count) {
  return total_count == 0 ? 1 : static_cast<double>(count) / static_cast<double>(total_count);
}

}  // namespace slotkv::bulk
