#pragma once

#include <condition_variable>
#include <cstdint>
#include <memory>
#include <mutex>
#include <thread>
#include <vector>

#include "base/byte_queue.h"
#include "base/fifo_queue.h"
#include "base/file_descriptor.h"

namespace slotkv::client {

// The sockets that have output, in FIFO order. Threads send from it without the driver's mutex, so
// the sends of one batch run in parallel with each other and with the receiving of replies.
//
// Output for a socket that is already queued shares that socket's next send(). This merges the
// messages of concurrent batches. Each request stays a frame of its own, and is sent after its call
// began, so merging cannot return an older value (journal/decisions/client/client-fanout.md).
//
// Threads: every method is thread-safe.
class SendQueue {
 public:
  class Encoder {
   public:
    virtual ~Encoder() = default;
    // Replaces `bytes`, which may be empty, by what the socket is to send for them.
    virtual void Encode(ByteQueue& bytes) = 0;
  };

  // A socket and its unsent output. Shared ownership keeps the descriptor from being
  // reused during a send().
  class Socket {
   public:
    Socket(FileDescriptor descriptor, void* event_data, std::shared_ptr<Encoder> encoder = nullptr)
        : descriptor_(std::move(descriptor)),
          event_data_(event_data),
          encoder_(std::move(encoder)) {}
    int GetDescriptor() const { return descriptor_.Get(); }

   private:
    friend class SendQueue;
    enum class State { kIdle, kQueuedOrSending, kAwaitingEvent, kClosed };

    const FileDescriptor descriptor_;
    void* const event_data_;
    const std::shared_ptr<Encoder> encoder_;
    State state_ = State::kIdle;
    bool has_new_output_ = false;  // It may be only in `encoder_`.
    ByteQueue new_output_;
    ByteQueue current_output_;  // Precedes `new_output_`. Its sender uses it without the mutex.
  };

  // A thread is woken only for this many sends, which outweigh the cost and delay of its wake-up.
  static constexpr size_t kMinSocketsPerThread = 8;

  // Each socket must be in `epoll_descriptor` with EPOLLIN and its `event_data`, until Close().
  SendQueue(int epoll_descriptor, size_t thread_count);
  ~SendQueue() { StopThreads(); }

  // Takes all of `output`. The caller must call Send() afterwards.
  void Add(const std::shared_ptr<Socket>& socket, ByteQueue& output);
  // Handles EPOLLOUT, for which a full socket waits. The caller must call Send() afterwards.
  void Resume(const std::shared_ptr<Socket>& socket);
  // Discards the output that no thread has begun to send.
  void Close(Socket& socket);

  // Sends the queued output, or leaves it to the queue's threads. A caller that `is_idle` has
  // nothing to do until the replies arrive, and so sends alongside those threads.
  void Send(bool is_idle);

  // Afterwards, callers of Send() do all the work.
  void StopThreads();

 private:
  using Lock = std::unique_lock<std::mutex>;

  void Enqueue(const std::shared_ptr<Socket>& socket);
  void SendNext(Lock& lock);
  void SetEvents(const Socket& socket, uint32_t events) const;
  // Wakes one more thread if the queue is long enough for `sender_count` + 1 threads.
  void WakeThread(Lock& lock, size_t sender_count);
  void RunThread();

  const int epoll_descriptor_;
  std::mutex mutex_;  // Guards the fields below and those of the sockets. Not held in send().
  FifoQueue<std::shared_ptr<Socket>> queue_;
  uint64_t dequeued_count_ = 0;
  size_t awake_thread_count_ = 0;  // Includes `pending_wake_count_`.
  size_t pending_wake_count_ = 0;
  std::condition_variable wake_condition_;
  bool is_stopping_ = false;
  std::vector<std::jthread> threads_;
};

}  // namespace slotkv::client
