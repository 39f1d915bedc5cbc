#include "frontend/connection/connection_balancer.h"

#include <algorithm>

#include "frontend/core.h"
#include "io/loop/scheduler.h"

namespace slotkv::frontend {
namespace {

using namespace std::chrono_literals;

constexpr Duration kTickInterval = 50ms;
constexpr Duration kMinLoadToMove = kTickInterval / 10;
// A smaller difference between two cores, relative to the higher load, is mostly noise.
constexpr int kMinGapPercent = 12;
// RecordTask() misses the completions of flash reads and writes. A connection whose load is
// underestimated would move back and forth.
constexpr double kMinLoadFactor = 1.25;

}  // namespace

ConnectionBalancer::ConnectionBalancer(Core& core, io::EventLoop& loop)
    : core_(core),
      loop_(loop),
      scheduler_(loop.GetScheduler()),
      tick_timer_(loop.CreateTimer(io::WorkClass::kRead, [this] { FinishTick(); })) {}

void ConnectionBalancer::RecordTask(ConnectionLoad& load) {
  const Duration duration = scheduler_.MeasureTaskDuration();
  load.duration += duration;
  recorded_duration_ += duration;
  if (!is_ticking_) StartTick();
}

Core* ConnectionBalancer::RestartLoad(ConnectionLoad& load, bool is_movable) {
  const Duration duration = load.tick + 1 == tick_
                                ? std::chrono::duration_cast<Duration>(load.duration * load_factor_)
                                : 0ns;
  load = {.tick = tick_};
  // A move narrows the gap by twice the connection's load. It must lower the higher load clearly.
  if (!is_movable || duration == 0ns || duration > load_gap_ * 3 / 4) return nullptr;
  load_gap_ -= std::min(load_gap_, 2 * duration);
  core_.GetStats().moved_connection_count.Add();
  return target_;
}

// The ticks of all cores end together, so they measure the same loads.
void ConnectionBalancer::StartTick() {
  is_ticking_ = true;
  tick_timer_->Start(kTickInterval - loop_.GetTime().time_since_epoch() % kTickInterval);
}

void ConnectionBalancer::FinishTick() {
  ++tick_;
  load_gap_ = 0ns;
  if (loads_.empty()) {
    for (const auto& core : core_.GetNode().cores) loads_.push_back({core.get()});
  }
  for (CoreLoad& load : loads_) {
    const Duration total_duration = load.core->GetLoop().GetScheduler().GetForegroundDuration();
    load.duration = total_duration - std::exchange(load.total_duration, total_duration);
  }
  std::ranges::sort(loads_, {}, [](const CoreLoad& load) {
    return std::pair(load.duration, load.core->GetLoop().GetIndex());
  });
  const auto own_load = std::ranges::find(loads_, &core_, &CoreLoad::core);
  const Instant now = loop_.GetTime();
  const bool is_current = now - std::exchange(tick_start_time_, now) < kTickInterval * 3 / 2;
  const Duration total_read_duration = scheduler_.GetClassDuration(io::WorkClass::kRead);
  const Duration read_duration =
      total_read_duration - std::exchange(total_read_duration_, total_read_duration);
  const std::chrono::duration<double> recorded_duration = std::exchange(recorded_duration_, 0ns);
  is_ticking_ = recorded_duration > 0ns;
  if (is_ticking_) StartTick();
  if (!is_current || !is_ticking_ || own_load->duration < kMinLoadToMove) return;

  // The busiest core is paired with the idlest, the second busiest with the second idlest, and so
  // on, so that no two cores pick the same target.
  const CoreLoad& target_load = loads_.rbegin()[own_load - loads_.begin()];
  const Duration gap = own_load->duration - target_load.duration;
  if (gap < own_load->duration * kMinGapPercent / 100) return;
  load_gap_ = gap;
  load_factor_ = std::max(read_duration / recorded_duration, kMinLoadFactor);
  target_ = target_load.core;
}

}  // namespace slotkv::frontend
