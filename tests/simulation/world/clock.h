#pragma once

#include <cmath>

#include "base/boot_id.h"
#include "base/check.h"
#include "tests/simulation/world/scheduler.h"

namespace slotkv::simulation {

// The boot-time clock and the wall clock of one machine.
class Clock {
 public:
  explicit Clock(Scheduler& scheduler) : scheduler_(scheduler) { Reboot(); }

  Instant GetTime() const {
    if (is_frozen_) return local_origin_;
    const Duration elapsed = scheduler_.GetTime() - world_origin_;
    if (rate_ == 1) return local_origin_ + elapsed;
    return local_origin_ + Duration(std::llround(static_cast<double>(elapsed.count()) * rate_));
  }

  BootId GetBootId() const { return boot_id_; }

  uint64_t GetUnixTimeMs() const {
    return std::chrono::floor<std::chrono::milliseconds>(GetTime().time_since_epoch() +
                                                         boot_unix_time_)
        .count();
  }

  // Sets the seconds that this clock counts per simulated second. The initial rate is 1.
  void SetRate(double rate) {
    SLOTKV_CHECK(rate >= 0.95 && rate <= 1.05, "rate {} drifts by more than 5%", rate);
    local_origin_ = GetTime();
    world_origin_ = scheduler_.GetTime();
    rate_ = rate;
  }

  // Stops both clocks, or lets them continue from where they stopped.
  void SetFrozen(bool is_frozen) {
    local_origin_ = GetTime();
    world_origin_ = scheduler_.GetTime();
    is_frozen_ = is_frozen;
  }

  // Moves the wall clock in either direction. Initially the wall clocks of all machines agree.
  void JumpWallClock(Duration offset) { boot_unix_time_ += offset; }

  // Gives the boot-time clock a value that is unrelated to its earlier ones.
  void Reboot() {
    const Instant uptime(
        scheduler_.GetRandom().DrawDuration({std::chrono::seconds(5), std::chrono::hours(100)}));
    boot_unix_time_ += GetTime() - uptime;
    boot_id_ = static_cast<BootId>(uptime.time_since_epoch().count());
    local_origin_ = uptime;
    world_origin_ = scheduler_.GetTime();
  }

  // Returns the simulated time in which this clock advances by `duration`.
  Duration ConvertToWorldDuration(Duration duration) const {
    return Duration(static_cast<int64_t>(std::ceil(static_cast<double>(duration.count()) / rate_)));
  }

 private:
  Scheduler& scheduler_;
  BootId boot_id_ = 0;
  double rate_ = 1;
  bool is_frozen_ = false;
  Instant world_origin_;
  Instant local_origin_;
  Duration boot_unix_time_ = std::chrono::seconds(1'800'000'000);
};

}  // namespace slotkv::simulation
