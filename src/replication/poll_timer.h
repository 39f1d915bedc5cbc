#pragma once

#include <utility>

#include "replication/replicator_host.h"

namespace slotkv::replication {

// Shares the host's one timer among the parts of a replicator.
class PollTimer {
 public:
  explicit PollTimer(ReplicatorHost& host) : host_(host) {}

  Instant GetTime() const { return host_.GetTime(); }

  // Makes Replicator::Poll() run no later than `time`.
  void RequestPoll(Instant time) {
    if (time >= poll_time_) return;
    poll_time_ = time;
    host_.SchedulePoll(time);
  }
  // Forgets all requests, so each part repeats its own during the poll.
  void BeginPoll() { poll_time_ = Instant::max(); }

  // Makes the next poll deliver the postponed messages again.
  void ResumeInputAtPoll() { should_resume_input_ = true; }
  void ResumeInputIfRequested() {
    if (std::exchange(should_resume_input_, false)) host_.ResumePeerInput();
  }

 private:
  ReplicatorHost& host_;
  Instant poll_time_ = Instant::max();
  bool should_resume_input_ = false;
};

}  // namespace slotkv::replication
