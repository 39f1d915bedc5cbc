#include "io/net/handshake_pool.h"

#include <pthread.h>

#include <algorithm>
#include <utility>

namespace slotkv::io {
namespace {

constexpr Duration kMinContendedTimeout = std::chrono::milliseconds(25);
// After this long without a stalled handshake, the contended timeout has its maximum again.
constexpr Duration kStallHistoryDuration = std::chrono::seconds(5);

void RunStep(HandshakeJob& job) {
  if (job.handshake == nullptr) {
    job.handshake = std::make_unique<tls::Handshake>(job.context, job.host);
  }
  std::string_view input = job.input;
  job.result = job.handshake->Advance(input, job.output);
  job.consumed_bytes = job.input.size() - input.size();
  // Freeing OpenSSL's state also takes too long for a loop.
  if (!job.result.ok() || *job.result != nullptr) job.handshake.reset();
}

}  // namespace

HandshakePool::HandshakePool(size_t thread_count, size_t max_active_count, PostFunction post)
    : max_active_count_(max_active_count), post_(std::move(post)) {
  while (threads_.size() < thread_count) threads_.emplace_back(&HandshakePool::RunThread, this);
}

void HandshakePool::Submit(const std::shared_ptr<HandshakeJob>& job) {
  {
    const std::lock_guard lock(mutex_);
    Queue& queue =
        job->is_active ? active_jobs_ : GetNewJobs(job->source.is_known).queues[job->source.id];
    job->queue_position = queue.insert(queue.end(), job);
  }
  condition_.notify_one();
}

void HandshakePool::Release(HandshakeJob& job) {
  {
    const std::lock_guard lock(mutex_);
    RemoveQueuedJob(job);
    if (std::exchange(job.is_active, false)) --active_count_;
    if (!HasNewJobs()) return;
  }
  condition_.notify_one();
}

bool HandshakePool::IsFull() {
  const std::lock_guard lock(mutex_);
  return active_count_ == max_active_count_ && HasNewJobs();
}

Duration HandshakePool::GetContendedTimeout(Instant now) {
  const std::lock_guard lock(mutex_);
  if (now >= stall_time_ + kStallHistoryDuration) contended_timeout_ = kMaxContendedTimeout;
  return contended_timeout_;
}

Duration HandshakePool::GetStallTimeout(const HandshakeJob& job, Instant now) {
  const Duration timeout = GetContendedTimeout(now);
  const std::lock_guard lock(mutex_);
  const size_t source_count =
      known_jobs_.queues.size() + (job.source.is_known ? 0 : unknown_jobs_.queues.size());
  const bool is_exempt = !GetNewJobs(job.source.is_known).queues.contains(job.source.id) &&
                         source_count <= max_active_count_;
  return is_exempt ? kMaxContendedTimeout : timeout;
}

void HandshakePool::RecordStall(Instant now) {
  const std::lock_guard lock(mutex_);
  stall_time_ = now;
  contended_timeout_ = std::max(contended_timeout_ * 9 / 10, kMinContendedTimeout);
}

void HandshakePool::Stop() {
  {
    const std::lock_guard lock(mutex_);
    is_stopping_ = true;
  }
  condition_.notify_all();
  for (std::thread& thread : threads_) thread.join();
  threads_.clear();
}

std::shared_ptr<HandshakeJob> HandshakePool::SelectNewJob() {
  if (!GetNewJobs(!was_last_source_known_).queues.empty()) {
    was_last_source_known_ = !was_last_source_known_;
  }
  auto& [queues, last_source_id] = GetNewJobs(was_last_source_known_);
  auto source = queues.upper_bound(last_source_id);
  if (source == queues.end()) source = queues.begin();
  last_source_id = source->first;
  return source->second.front();
}

std::shared_ptr<HandshakeJob> HandshakePool::WaitForJob() {
  std::unique_lock lock(mutex_);
  condition_.wait(lock, [this] {
    return is_stopping_ || !active_jobs_.empty() ||
           (HasNewJobs() && active_count_ < max_active_count_);
  });
  if (is_stopping_) return nullptr;
  std::shared_ptr<HandshakeJob> job = active_jobs_.empty() ? SelectNewJob() : active_jobs_.front();
  RemoveQueuedJob(*job);
  if (!std::exchange(job->is_active, true)) ++active_count_;
  return job;
}

void HandshakePool::RemoveQueuedJob(HandshakeJob& job) {
  const auto position = std::exchange(job.queue_position, std::nullopt);
  if (!position.has_value()) return;
  if (job.is_active) {
    active_jobs_.erase(*position);
    return;
  }
  auto& queues = GetNewJobs(job.source.is_known).queues;
  const auto source = queues.find(job.source.id);
  source->second.erase(*position);
  if (source->second.empty()) queues.erase(source);
}

void HandshakePool::RunThread() {
  pthread_setname_np(pthread_self(), "handshake");
  while (std::shared_ptr<HandshakeJob> job = WaitForJob()) {
    RunStep(*job);
    if (job->result.ok() && *job->result != nullptr) {
      const std::lock_guard lock(mutex_);
      contended_timeout_ = std::min(contended_timeout_ * 5 / 4, kMaxContendedTimeout);
    }
    const LoopIndex loop = job->loop;
    post_(loop, [job = std::move(job)] {
      if (job->on_step_done != nullptr) job->on_step_done();
    });
  }
}

}  // namespace slotkv::io
