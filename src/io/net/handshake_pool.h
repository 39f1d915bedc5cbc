// Threads that compute TLS handshakes, each of which would stall an event loop for milliseconds.
#pragma once

#include <absl/status/statusor.h>

#include <condition_variable>
#include <functional>
#include <list>
#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <string>
#include <thread>
#include <vector>

#include "base/types.h"
#include "tls/handshake.h"

namespace slotkv::io {

struct HandshakeSource {
  uint64_t id = 0;        // See ComputeSourceId().
  bool is_known = false;  // It has authenticated before.
};

// One handshake, which alternates between its loop and the pool.
struct HandshakeJob {
  std::shared_ptr<const tls::Context> context;
  std::string host;
  HandshakeSource source;
  LoopIndex loop = 0;
  Callback<void()> on_step_done;  // Threads: `loop`, where it runs unless it is null.

  // The pool's from Submit() until `on_step_done`.
  std::string input;
  size_t consumed_bytes = 0;
  std::string output;
  absl::StatusOr<std::unique_ptr<tls::RecordLayer>> result = nullptr;
  std::unique_ptr<tls::Handshake> handshake;

  // Guarded by the pool's mutex.
  bool is_active = false;
  std::optional<std::list<std::shared_ptr<HandshakeJob>>::iterator> queue_position;
};

// A job is active, and holds OpenSSL's state, from its first step until Release(). The number of
// active jobs is limited, and their steps precede those of others, so that under overload the pool
// completes handshakes instead of only starting them. New jobs of different sources start in turns,
// and known sources get every other turn.
// Threads: all. Its methods take a mutex.
class HandshakePool {
 public:
  using PostFunction = std::function<void(LoopIndex, Callback<void()>)>;

  // The threads inherit the caller's signal mask, and call `post` to run a function on a loop.
  HandshakePool(size_t thread_count, size_t max_active_count, PostFunction post);
  HandshakePool(const HandshakePool&) = delete;
  HandshakePool& operator=(const HandshakePool&) = delete;
  ~HandshakePool() { Stop(); }

  // Runs Handshake::Advance() on the job's input.
  void Submit(const std::shared_ptr<HandshakeJob>& job);
  // Ends `job`, at any stage.
  void Release(HandshakeJob& job);
  // Returns whether a job waits because the limit of active jobs is reached.
  bool IsFull();
  // Returns how long an active job may wait for its peer while the pool is full. It falls while
  // more handshakes stall than complete, so that the queue of new jobs keeps moving.
  Duration GetContendedTimeout(Instant now);
  // Returns that timeout, or its maximum if the waiting jobs are of a few other sources: those
  // delay only themselves. For the job of a known source, only known ones count.
  Duration GetStallTimeout(const HandshakeJob& job, Instant now);
  void RecordStall(Instant now);
  // Joins the threads. Later steps never complete.
  void Stop();

 private:
  static constexpr Duration kMaxContendedTimeout = std::chrono::milliseconds(500);

  using Queue = std::list<std::shared_ptr<HandshakeJob>>;

  // The jobs that have not started, of either the known sources or the others.
  struct NewJobs {
    std::map<uint64_t, Queue> queues;  // By source ID. None is empty.
    uint64_t last_source_id = 0;       // Of the latest job that has become active.
  };

  NewJobs& GetNewJobs(bool is_source_known) {
    return is_source_known ? known_jobs_ : unknown_jobs_;
  }
  bool HasNewJobs() const { return !known_jobs_.queues.empty() || !unknown_jobs_.queues.empty(); }
  std::shared_ptr<HandshakeJob> SelectNewJob();  // Requires: HasNewJobs().
  std::shared_ptr<HandshakeJob> WaitForJob();    // Returns null after Stop().
  void RemoveQueuedJob(HandshakeJob& job);
  void RunThread();

  const size_t max_active_count_;
  const PostFunction post_;
  std::mutex mutex_;
  std::condition_variable condition_;
  Queue active_jobs_;  // Those that have a step to run.
  NewJobs known_jobs_;
  NewJobs unknown_jobs_;
  bool was_last_source_known_ = false;  // Of the latest job that has become active.
  size_t active_count_ = 0;
  Duration contended_timeout_ = kMaxContendedTimeout;
  Instant stall_time_;  // Of the latest RecordStall().
  bool is_stopping_ = false;
  std::vector<std::thread> threads_;
};

}  // namespace slotkv::io
