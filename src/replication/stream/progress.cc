#include "replication/stream/progress.h"

#include <algorithm>

namespace slotkv::replication {

void Progress::SetSuspended(bool is_suspended) {
  // No writer has waited for a suspended node, so it can be far behind where it once caught up.
  if (is_suspended_ && !is_suspended) {
    caught_up_sequence_ = mode_ == Mode::kStreaming ? next_sequence_ - 1 : kNotCaughtUp;
  }
  is_suspended_ = is_suspended;
}

void Progress::RestartFromProbe() {
  StartProbing();
  caught_up_sequence_ = kNotCaughtUp;
}

void Progress::StartStreaming(Sequence next_sequence) {
  mode_ = Mode::kStreaming;
  next_sequence_ = next_sequence;
}

void Progress::StartReplay() {
  mode_ = Mode::kReplaying;
  transfer_ = nullptr;
}

void Progress::StartCopy() {
  mode_ = Mode::kCopying;
  transfer_ = nullptr;
  copy_ = nullptr;
  durable_sequence_ = 0;
  caught_up_sequence_ = kNotCaughtUp;
  is_reported_ready_ = false;
  has_needed_copy_ = true;
}

void Progress::FinishCopy(Sequence installed_sequence) {
  mode_ = Mode::kReplaying;
  next_sequence_ = installed_sequence + 1;
}

void Progress::AbortTransfer() {
  StartProbing();
  ResetTimeout();
}

bool Progress::RaiseDurableSequence(Sequence sequence) {
  if (sequence <= durable_sequence_) return false;
  durable_sequence_ = sequence;
  refusal_count_ = 0;
  ResetTimeout();
  return true;
}

void Progress::RecordCommitsSent() {
  caught_up_sequence_ = std::min(caught_up_sequence_, next_sequence_ - 1);
}

bool Progress::IsCaughtUp(Sequence epoch_start_sequence) const {
  return mode_ != Mode::kProbing &&
         durable_sequence_ >= std::max(caught_up_sequence_, epoch_start_sequence);
}

}  // namespace slotkv::replication
