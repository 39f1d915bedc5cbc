#pragma once

#include <chrono>
#include <cstdint>
#include <string>

namespace slotkv::tools {

// Reports the progress of one task on standard error: on a terminal in one line that it rewrites,
// and otherwise in one line every 10 s. A task that ends sooner prints nothing.
class Progress {
 public:
  // `unit` is a plural noun. A resumed task has already done `count` of them, and `fraction` of
  // all.
  Progress(std::string verb, std::string unit, uint64_t count = 0, double fraction = 0);
  Progress(const Progress&) = delete;
  Progress& operator=(const Progress&) = delete;
  ~Progress();  // Erases the line on a terminal.

  void Update(uint64_t count, double fraction);

 private:
  using Clock = std::chrono::steady_clock;

  const std::string verb_;
  const std::string unit_;
  const uint64_t start_count_;
  const double start_fraction_;
  const bool is_terminal_;
  const Clock::time_point start_time_ = Clock::now();
  Clock::time_point print_time_ = start_time_;
};

}  // namespace slotkv::tools
