#pragma once

#include <utility>

namespace slotkv::io {

// A node of a circular list. It leaves its list when it is destroyed.
class JobLink {
 public:
  JobLink() = default;
  JobLink(const JobLink&) = delete;
  JobLink& operator=(const JobLink&) = delete;
  ~JobLink() { Dequeue(); }

  bool IsQueued() const { return next_ != this; }
  void Dequeue() {
    previous_->next_ = next_;
    next_->previous_ = previous_;
    previous_ = next_ = this;
  }

 private:
  friend class JobQueue;

  JobLink* previous_ = this;
  JobLink* next_ = this;
};

// Work that waits for its turn in a Scheduler. Destroying it, even in Run(), cancels it.
class Job : public JobLink {
 public:
  virtual void Run() = 0;

 protected:
  ~Job() = default;
};

// An intrusive FIFO queue, from which a job can also remove itself.
class JobQueue {
 public:
  bool IsEmpty() const { return !head_.IsQueued(); }

  // Takes `job` out of any queue, and appends it to this one.
  void Push(Job& job) {
    job.Dequeue();
    job.next_ = &head_;
    job.previous_ = std::exchange(head_.previous_, &job);
    job.previous_->next_ = &job;
  }
  // Requires: !IsEmpty().
  Job& Pop() {
    Job& job = static_cast<Job&>(*head_.next_);
    job.Dequeue();
    return job;
  }

 private:
  JobLink head_;
};

}  // namespace slotkv::io
