#include "client/core/send_queue.h"

#include <sys/epoll.h>
#include <sys/socket.h>

#include <algorithm>
#include <cerrno>
#include <utility>

namespace slotkv::client {
namespace {

// Bounds the time that a caller spends on output which other threads keep adding to one socket.
constexpr int kMaxConsecutiveSends = 4;

// Consumes what the socket accepts. After an error, the receiving thread reads the end of input.
void SendBytes(int descriptor, ByteQueue& output) {
  const std::string_view bytes = output.GetContents();
  const ssize_t size = send(descriptor, bytes.data(), bytes.size(), MSG_NOSIGNAL | MSG_DONTWAIT);
  if (size >= 0) {
    output.Consume(size);
  } else if (errno != EAGAIN && errno != EINTR) {
    shutdown(descriptor, SHUT_RDWR);
  }
}

}  // namespace

SendQueue::SendQueue(int epoll_descriptor, size_t thread_count)
    : epoll_descriptor_(epoll_descriptor) {
  try {
    while (threads_.size() < thread_count) threads_.emplace_back([this] { RunThread(); });
  } catch (...) {
    StopThreads();
    throw;
  }
}

void SendQueue::Add(const std::shared_ptr<Socket>& socket, ByteQueue& output) {
  const Lock lock(mutex_);
  if (socket->new_output_.GetContents().empty()) {
    std::swap(socket->new_output_, output);
  } else {
    socket->new_output_.Append(output.GetContents());
    output.Consume(output.GetContents().size());
  }
  socket->has_new_output_ = true;
  if (socket->state_ == Socket::State::kIdle) Enqueue(socket);
}

void SendQueue::Resume(const std::shared_ptr<Socket>& socket) {
  const Lock lock(mutex_);
  if (socket->state_ != Socket::State::kAwaitingEvent) return;
  SetEvents(*socket, EPOLLIN);
  Enqueue(socket);
}

void SendQueue::Close(Socket& socket) {
  const Lock lock(mutex_);
  socket.state_ = Socket::State::kClosed;
}

void SendQueue::Send(bool is_idle) {
  Lock lock(mutex_);
  const bool was_awake = awake_thread_count_ > 0;
  // Later output is not this caller's to send.
  const uint64_t end_count = dequeued_count_ + queue_.GetSize();
  WakeThread(lock, std::max<size_t>(awake_thread_count_, 1));
  // An awake thread sends until the queue is empty. More senders would merge fewer messages.
  if (was_awake || (awake_thread_count_ > 0 && !is_idle)) return;
  while (dequeued_count_ < end_count) SendNext(lock);
}

void SendQueue::StopThreads() {
  Lock lock(mutex_);
  is_stopping_ = true;
  const std::vector<std::jthread> threads = std::exchange(threads_, {});
  lock.unlock();
  wake_condition_.notify_all();
}

void SendQueue::Enqueue(const std::shared_ptr<Socket>& socket) {
  socket->state_ = Socket::State::kQueuedOrSending;
  queue_.Push(socket);
}

void SendQueue::SendNext(Lock& lock) {
  const std::shared_ptr<Socket> socket = queue_.Pop();
  ++dequeued_count_;
  ByteQueue& output = socket->current_output_;
  bool is_full = false;
  for (int send_count = 0; socket->state_ != Socket::State::kClosed; ++send_count) {
    const bool is_drained = output.GetContents().empty();
    if (is_drained && !socket->has_new_output_) {
      socket->state_ = Socket::State::kIdle;
      return;
    }
    if (is_full || send_count == kMaxConsecutiveSends) {
      socket->state_ = Socket::State::kAwaitingEvent;
      SetEvents(*socket, EPOLLIN | EPOLLOUT);
      return;
    }
    if (is_drained) {
      std::swap(output, socket->new_output_);
      socket->has_new_output_ = false;
    }
    lock.unlock();
    if (is_drained && socket->encoder_ != nullptr) socket->encoder_->Encode(output);
    SendBytes(socket->GetDescriptor(), output);
    is_full = !output.GetContents().empty();
    lock.lock();
  }
}

void SendQueue::SetEvents(const Socket& socket, uint32_t events) const {
  const int descriptor = socket.GetDescriptor();
  epoll_event event{.events = events, .data = {.ptr = socket.event_data_}};
  if (epoll_ctl(epoll_descriptor_, EPOLL_CTL_MOD, descriptor, &event) != 0) {
    shutdown(descriptor, SHUT_RDWR);
  }
}

void SendQueue::WakeThread(Lock& lock, size_t sender_count) {
  if (awake_thread_count_ >= threads_.size() ||
      queue_.GetSize() < (sender_count + 1) * kMinSocketsPerThread) {
    return;
  }
  ++awake_thread_count_;
  ++pending_wake_count_;
  lock.unlock();
  wake_condition_.notify_one();
  lock.lock();
}

void SendQueue::RunThread() {
  Lock lock(mutex_);
  while (true) {
    wake_condition_.wait(lock, [this] { return pending_wake_count_ > 0 || is_stopping_; });
    if (pending_wake_count_ == 0) return;
    --pending_wake_count_;
    while (!queue_.IsEmpty()) {
      SendNext(lock);
      WakeThread(lock, awake_thread_count_ + 1);
    }
    --awake_thread_count_;
  }
}

}  // namespace slotkv::client
