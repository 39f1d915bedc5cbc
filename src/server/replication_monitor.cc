#include "server/replication_monitor.h"

#include <spdlog/spdlog.h>

namespace slotkv::server {
namespace {

constexpr size_t kSlotsPerTask = 128;
static_assert(kSlotCount % kSlotsPerTask == 0);
constexpr std::chrono::seconds kWallClockTolerance{1};
constexpr Duration kClockLogInterval = std::chrono::minutes(1);

}  // namespace

ReplicationMonitor::ReplicationMonitor(
    io::EventLoop& control_loop, const std::vector<io::EventLoop*>& loops,
    const std::vector<const replication::Replicator*>& replicators,
    const replication::UnixTimeEstimator& unix_time)
    : control_loop_(control_loop), unix_time_(unix_time) {
  for (size_t index = 0; index < loops.size(); ++index) {
    cores_.push_back({*loops[index], *replicators[index]});
  }
}

std::chrono::milliseconds ReplicationMonitor::GetWallClockError() const {
  const uint64_t own_time_ms = control_loop_.GetUnixTimeMs();
  const std::chrono::milliseconds error(
      own_time_ms - unix_time_.GetUnixTimeMs(own_time_ms, control_loop_.GetTime()));
  return std::chrono::abs(error) > kWallClockTolerance ? error : std::chrono::milliseconds::zero();
}

void ReplicationMonitor::LogWallClockError() {
  const std::chrono::duration<double> error = GetWallClockError();
  if (error.count() == 0) {
    if (std::exchange(next_clock_log_time_, Instant::min()) != Instant::min()) {
      spdlog::info("the wall clock agrees with those of the peers again");
    }
  } else if (const Instant now = control_loop_.GetTime(); now >= next_clock_log_time_) {
    next_clock_log_time_ = now + kClockLogInterval;
    spdlog::error(
        "the wall clock is {:.1f} s {} those of the peers, and is not used for expiry; check the "
        "time synchronization of this machine",
        std::abs(error.count()), error.count() > 0 ? "ahead of" : "behind");
  }
}

void ReplicationMonitor::Update(uint64_t change_count) {
  LogWallClockError();
  for (CoreState& core : cores_) {
    const bool was_behind = core.lag.voter_entries + core.lag.learner_count > 0;
    if (core.is_measuring || (core.change_count == change_count && !was_behind)) continue;
    core.is_measuring = true;
    core.change_count = change_count;
    control_loop_.Post(core.loop.GetIndex(), [&core] { MeasureSlots(core, 0, {}); });
  }
}

ReplicationStatistics ReplicationMonitor::GetStatistics() const {
  ReplicationStatistics statistics{.has_wrong_clock = GetWallClockError().count() == 0 ? 0U : 1U};
  for (const CoreState& core : cores_) {
    statistics.voter_lag_entries += core.lag.voter_entries;
    statistics.learner_lag_entries += core.lag.learner_entries;
    statistics.learner_count += core.lag.learner_count;
    statistics.damaged_replica_count += core.replicator.GetDamagedReplicaCount();
    statistics.expired_key_count += core.replicator.GetExpiredKeyCount();
    statistics.leaderless_session_count += core.replicator.GetLeaderlessSessionCount();
  }
  return statistics;
}

void ReplicationMonitor::MeasureSlots(CoreState& core, size_t first_slot, Lag lag) {
  const size_t end_slot = first_slot + kSlotsPerTask;
  for (size_t slot = first_slot; slot < end_slot; ++slot) {
    const replication::Replica* const replica = core.replicator.FindReplica(slot);
    if (replica == nullptr || !replica->IsServing()) continue;
    const Sequence commit_sequence = replica->commits.GetCommitSequence();
    replica->VisitDurableSequences([&](bool is_voter, Sequence sequence) {
      (is_voter ? lag.voter_entries : lag.learner_entries) +=
          commit_sequence - std::min(commit_sequence, sequence);
      lag.learner_count += is_voter ? 0 : 1;
    });
  }
  if (end_slot < kSlotCount) {
    core.loop.Post(core.loop.GetIndex(),
                   [&core, end_slot, lag] { MeasureSlots(core, end_slot, lag); });
    return;
  }
  core.loop.Post(kControlLoop, [&core, lag] {
    core.lag = lag;
    core.is_measuring = false;
  });
}

}  // namespace slotkv::server
