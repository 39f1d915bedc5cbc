#pragma once

#include <absl/status/status.h>
#include <liburing.h>

#include <vector>

#include "base/types.h"

namespace slotkv::io {

class CompletionHandler {
 public:
  virtual ~CompletionHandler() = default;

  // `result` is a negated errno on failure. Only a multishot operation has several completions.
  virtual void OnCompletion(int result, bool is_last) = 0;
};

// One io_uring. Starting and cancelling operations makes no syscall and never fails, however many
// are pending. Threads: one at a time; from Enable() to Drain(), only the thread that calls them.
class Ring {
 public:
  using OperationId = uint32_t;

  // Fails, naming the remedy, unless this process may make every system call that a ring needs.
  static absl::Status CheckAvailability();

  Ring() = default;
  Ring(const Ring&) = delete;
  Ring& operator=(const Ring&) = delete;
  ~Ring();

  absl::Status Initialize(unsigned submission_entry_count, unsigned completion_entry_count);
  void Enable();

  // Starts the prepared `entry`. The result is valid until the handler's last completion.
  OperationId Start(io_uring_sqe entry, CompletionHandler& handler);
  // Starts waiting for the poll(2) `events` of `descriptor`. A multishot poll is edge-triggered.
  OperationId StartPoll(int descriptor, unsigned events, bool is_multishot,
                        CompletionHandler& handler);
  // The operation's handler gets no further call.
  void Cancel(OperationId operation);

  bool HasSubmissions() const { return io_uring_sq_ready(&ring_) > 0 || !backlog_.empty(); }
  // Submits and collects completions. Returns false, without a syscall, if there is nothing to do.
  bool Poll();
  // Like Poll(), but waits up to `timeout` for `completion_count` completions.
  void Wait(Duration timeout, unsigned completion_count = 1);
  // Returns whether the next collected completion is of an operation that continues.
  bool HasMultishotCompletion() const;
  // Passes one collected completion to its handler. Returns false if there is none.
  bool DispatchCompletion();

  // Cancels all operations and waits until the kernel has released their buffers and files.
  void Drain();

 private:
  static constexpr uint64_t kNoOperation = UINT64_MAX;

  void QueueEntry(const io_uring_sqe& entry);
  void MoveBacklogToRing();

  io_uring ring_{};
  bool is_initialized_ = false;
  std::vector<io_uring_sqe> backlog_;         // Entries that found the submission queue full.
  std::vector<CompletionHandler*> handlers_;  // By operation. Null if it is cancelled or free.
  std::vector<OperationId> free_operations_;
};

}  // namespace slotkv::io
