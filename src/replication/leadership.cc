#include "replication/leadership.h"

namespace slotkv::replication {

Leadership::Leadership(const protocol::SlotAssignment& assignment)
    : voter_count_(static_cast<uint8_t>(assignment.pending->voters.size())),
      previous_leader_(assignment.active.GetLeader().node) {
  adoption_->active = assignment.active;
  adoption_->pending = *assignment.pending;
  adoption_->recovery_sources = assignment.recovery_sources;
  adoption_->is_recovery_forced = assignment.IsRecoveryForced();
  adoption_->recovery_epoch = assignment.recovery_epoch;
}

void Leadership::StartFetch(const Adoption::Answer& source) {
  phase_ = Phase::kFetching;
  adoption_->source = source;
  adoption_->silent_tick_count = 0;
  adoption_->is_source_too_far_ahead = false;
}

void Leadership::RepeatSeal() {
  phase_ = Phase::kSealing;
  adoption_->answers.clear();
  adoption_->slow_source = adoption_->source.member;
  adoption_->silent_tick_count = 1;
}

void Leadership::StartEpoch(const storage::SlotLogState& log) {
  phase_ = Phase::kStartingEpoch;
  adoption_.reset();
  adopted_ = log.last;
  // Most followers hold all committed entries. The others report a gap.
  for (Progress& progress : followers_) progress.StartStreaming(log.committed.sequence + 1);
}

bool Leadership::HaveFollowersStartedEpoch() const {
  const size_t durable_count = std::ranges::count_if(followers_, [this](const Progress& progress) {
    return progress.IsVoter() && progress.GetDurableSequence() >= GetEpochStartSequence();
  });
  return durable_count + 1 >= voter_count_;
}

void Leadership::RetainFollowers(std::span<const Member> members) {
  const auto removed =
      std::remove_if(followers_.begin(), followers_.end(), [&](const Progress& progress) {
        return std::ranges::count(members, progress.GetMember()) == 0;
      });
  followers_.erase(removed, followers_.end());
}

}  // namespace slotkv::replication
