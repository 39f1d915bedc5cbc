#pragma once

#include <utility>

#include "base/types.h"
#include "replication/stream/lag_tracker.h"
#include "replication/stream/peer.h"

namespace slotkv::replication {

class CopySender;
struct Transfer;  // Private to TransferQueue.

// What a leader knows about one voter or learner of a slot.
class Progress {
 public:
  enum class Mode : uint8_t {
    kStreaming,  // Entries are sent as they are appended.
    kProbing,    // The next sequence is unknown until the follower replies.
    kReplaying,  // The next entry is no longer in memory, or the link had no room for it.
    kCopying,    // The retained log does not reach back far enough.
  };

  // Starts in kProbing.
  Progress(Member member, Peer& peer, bool is_voter)
      : member_(member), peer_(&peer), is_voter_(is_voter) {}

  Member GetMember() const { return member_; }
  Peer& GetPeer() const { return *peer_; }
  bool IsVoter() const { return is_voter_; }
  // A suspended learner is not promoted, and no writer waits for it.
  bool IsSuspended() const { return is_suspended_; }
  void SetSuspended(bool is_suspended);

  Mode GetMode() const { return mode_; }
  bool IsCatchingUp() const { return mode_ >= Mode::kReplaying; }
  void StartProbing() { mode_ = Mode::kProbing; }
  // Also forgets that the follower has caught up.
  void RestartFromProbe();
  void StartStreaming(Sequence next_sequence);

  // Both leave the follower without a transfer until SetTransfer().
  void StartReplay();
  void StartCopy();
  // Continues the same transfer as a replay.
  void FinishCopy(Sequence installed_sequence);
  // The probe of a later tick starts the next attempt.
  void AbortTransfer();
  bool HasNeededCopy() const { return has_needed_copy_; }  // At any time in this epoch.
  // Returns true only the first time in this epoch.
  bool ClaimSequentialReplay() { return !std::exchange(has_had_sequential_replay_, true); }
  bool AwaitsReplay() const { return mode_ == Mode::kReplaying && transfer_ == nullptr; }
  // Both return null unless one is active.
  Transfer* GetTransfer() const { return IsCatchingUp() ? transfer_ : nullptr; }
  CopySender* GetCopy() const { return mode_ == Mode::kCopying ? copy_ : nullptr; }
  void SetTransfer(Transfer& transfer) { transfer_ = &transfer; }
  void SetCopy(CopySender& copy) { copy_ = &copy; }

  Sequence GetNextSequence() const { return next_sequence_; }
  // Returns whether a stream may carry the entry at `sequence`.
  bool CanStream(Sequence sequence) const {
    return mode_ == Mode::kStreaming && next_sequence_ == sequence;
  }
  void RecordSentEntry() { ++next_sequence_; }
  Sequence GetDurableSequence() const { return durable_sequence_; }
  // Returns whether the durable sequence has advanced.
  bool RaiseDurableSequence(Sequence sequence);

  // Records that sending has reached the commit position. The first such sequence is kept.
  void RecordCommitsSent();
  bool AreCommitsSent() const { return caught_up_sequence_ != kNotCaughtUp; }
  // Returns whether that sequence and `epoch_start_sequence` are durable on the follower.
  bool IsCaughtUp(Sequence epoch_start_sequence) const;
  bool IsReportedReady() const { return is_reported_ready_; }
  void MarkReportedReady() { is_reported_ready_ = true; }

  // Returns whether `matched_sequence` exceeds that of the follower's previous refusal.
  bool RecordRefusal(Sequence matched_sequence) {
    return std::exchange(refused_sequence_, matched_sequence) < matched_sequence;
  }
  // Returns how many entries the follower has refused since the durable sequence last advanced.
  uint32_t GetRefusalCount() const { return refusal_count_; }
  void CountRefusal() { ++refusal_count_; }
  // Counts a retry tick. Returns whether the follower has made no progress since the previous one.
  bool TickTimeout() { return std::exchange(has_waited_one_tick_, true); }
  void ResetTimeout() { has_waited_one_tick_ = false; }
  // See LagTracker::Tick().
  bool TickLag(Sequence quorum_sequence) { return lag_.Tick(durable_sequence_, quorum_sequence); }
  uint8_t GetLagTickCount() const { return lag_.GetTickCount(); }

 private:
  static constexpr Sequence kNotCaughtUp = UINT64_MAX;

  Member member_;
  Peer* peer_;
  bool is_voter_;
  bool is_suspended_ = false;
  Mode mode_ = Mode::kProbing;
  bool is_reported_ready_ = false;
  bool has_needed_copy_ = false;
  bool has_had_sequential_replay_ = false;
  bool has_waited_one_tick_ = false;
  Sequence next_sequence_ = 0;
  Sequence durable_sequence_ = 0;
  LagTracker lag_;
  Sequence caught_up_sequence_ = kNotCaughtUp;
  Sequence refused_sequence_ = 0;
  uint32_t refusal_count_ = 0;
  Transfer* transfer_ = nullptr;
  CopySender* copy_ = nullptr;
};

}  // namespace slotkv::replication
