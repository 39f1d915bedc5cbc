#pragma once

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <memory>
#include <span>

#include "protocol/slot_map.h"
#include "replication/clock/slot_time.h"
#include "replication/quorum.h"
#include "replication/single_writer.h"
#include "replication/stream/progress.h"
#include "replication/write/uncommitted_keys.h"
#include "storage/partition.h"

namespace slotkv::replication {

// A pending leader's search for the highest log of the active configuration.
struct Adoption {
  struct Answer {
    Member member;
    LogPosition last;
    LogPosition committed;
    SlotTimeStamp stamp;  // Dated at its arrival, on this node's clock.
    uint64_t unix_time_ms = 0;
    bool is_verified = true;
    bool has_started_empty = false;  // Its log then comes from a catch-up.
  };

  protocol::Configuration active;
  protocol::Configuration pending;
  protocol::NodeList recovery_sources;
  bool is_recovery_forced = false;
  Epoch recovery_epoch = 0;
  absl::InlinedVector<Answer, protocol::kReplicaCount> answers;  // At most one per node.
  Instant start_time;
  Instant support_expiry = Instant::min();
  Instant earlier_lease_expiry = Instant::min();  // See SealReply::earlier_lease_ns.
  Answer source;                                  // Whose log is being fetched.
  bool has_shared_lease = false;  // The old leader reads until it gets another seal.
  bool has_old_leader_promised = false;
  Member slow_source;  // A fetch from it has timed out.
  bool is_source_too_far_ahead = false;
  uint8_t silent_tick_count = 0;
};

// See provisional_activation.h.
struct JointQuorum {
  using Members = absl::InlinedVector<Member, protocol::kReplicaCount>;

  bool HasFollower(Member member) const { return std::ranges::count(followers, member) > 0; }

  Members followers;  // Those that are voters of the active configuration too.
  Quorum quorum;
  Members awaited_promises;
};

// A leader's preparation of the preferred leader.
struct Succession {
  Member successor;  // Of no node if this node is preferred, or if the preferred one is not up.
  bool replaces_leader = false;  // See SlotAssignment::IsLeaderReplacedByLearner().
  storage::ScanCursor cursor;    // Over the cached values.
};

// The state of a replica whose process leads the latest configuration. It lasts for one epoch.
class Leadership {
 public:
  // In the order in which they follow each other. Only RepeatSeal() goes back.
  enum class Phase : uint8_t {
    kSealing,
    kFetching,
    kStartingEpoch,  // The entries that start the epoch are not yet durable on every voter.
    kAwaitingActivation,
    kServingProvisionally,  // Under the joint quorum. A timely activation skips this phase.
    kServing,
  };

  // A write uses the members through `followers_`.
  static constexpr size_t kHotBytes = 48 + (protocol::kReplicaCount - 1) * sizeof(Progress);

  // Requires: `assignment` has a pending configuration.
  explicit Leadership(const protocol::SlotAssignment& assignment);

  Phase GetPhase() const { return phase_; }
  bool IsReplicating() const { return phase_ >= Phase::kStartingEpoch; }
  bool IsServing() const { return phase_ >= Phase::kServingProvisionally; }
  bool IsProvisional() const { return phase_ == Phase::kServingProvisionally; }
  bool HasJointQuorum() const { return joint_quorum && joint_quorum->awaited_promises.empty(); }
  Quorum GetQuorum() const { return IsProvisional() ? joint_quorum->quorum : Quorum(); }
  size_t GetVoterCount() const { return voter_count_; }
  NodeId GetPreviousLeader() const { return previous_leader_; }
  Adoption* GetAdoption() const { return adoption_.get(); }  // Null once IsReplicating().
  // Both require IsReplicating().
  LogPosition GetAdoptedPosition() const { return adopted_; }
  // Of the last entry that starts the epoch. Only a ClockLead needs more than one.
  Sequence GetEpochStartSequence() const { return adopted_.sequence + start_entry_count; }
  // Returns whether those entries are durable on every other voter.
  bool HaveFollowersStartedEpoch() const;

  void StartFetch(const Adoption::Answer& source);
  void RepeatSeal();
  // Adopts `log`, which is this node's.
  void StartEpoch(const storage::SlotLogState& log);
  void AwaitActivation() { phase_ = Phase::kAwaitingActivation; }
  // Requires: HasJointQuorum().
  void ActivateProvisionally() { phase_ = Phase::kServingProvisionally; }
  void Activate() {
    phase_ = Phase::kServing;
    joint_quorum.reset();
  }

  std::span<Progress> GetFollowers() { return followers_; }
  std::span<const Progress> GetFollowers() const { return followers_; }
  // Returns null if `member` is not a follower.
  Progress* FindProgress(Member member) {
    const auto progress = std::ranges::find(followers_, member, &Progress::GetMember);
    return progress == followers_.end() ? nullptr : &*progress;
  }
  Progress& AddFollower(const Progress& progress) { return followers_.emplace_back(progress); }
  // Removes the followers that are not among `members`.
  void RetainFollowers(std::span<const Member> members);

  // No stream tells the followers of the commits up to the notice sequence.
  Sequence GetNoticeSequence() const { return notice_sequence_; }
  void RequireCommitNotice(Sequence sequence) {
    notice_sequence_ = std::max(notice_sequence_, sequence);
  }

  // A first attempt with a higher timestamp cannot have been preceded by its own retry.
  uint64_t GetMaxRetryTimestampMs() const { return max_retry_timestamp_ms_; }
  void RecordRetry(uint64_t timestamp_ms) {
    max_retry_timestamp_ms_ = std::max(max_retry_timestamp_ms_, timestamp_ms);
  }

 private:
  Phase phase_ = Phase::kSealing;
  uint8_t voter_count_;
  NodeId previous_leader_;
  LogPosition adopted_;  // The last entry before this epoch.
  Sequence notice_sequence_ = 0;
  uint64_t max_retry_timestamp_ms_ = 0;
  absl::InlinedVector<Progress, protocol::kReplicaCount - 1> followers_;
  std::unique_ptr<Adoption> adoption_ = std::make_unique<Adoption>();

 public:
  SingleWriter<LagTracker, class VoterHealth> lag;  // Of the leader's own log.
  SingleWriter<LagTracker, class VoterHealth> acknowledgement_lag;
  SingleWriter<Succession, class SuccessorWarmer> succession;
  UncommittedKeys uncommitted_keys;
  std::unique_ptr<JointQuorum> joint_quorum;  // Null unless the activation is late.
  uint8_t activation_tick_count = 0;          // In kAwaitingActivation, up to the timeout.
  uint32_t start_entry_count = 1;
  Duration clock_lead{};  // In kStartingEpoch, what the slot's clock has yet to advance by.
  std::vector<std::string> postponed_puts;  // Those of that ClockLead that are not appended yet.
};

}  // namespace slotkv::replication
