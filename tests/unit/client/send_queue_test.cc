#include "client/core/send_queue.h"

#include <fmt/core.h>
#include <gtest/gtest.h>
#include <sys/epoll.h>
#include <sys/socket.h>

#include <array>
#include <list>

#include "base/check.h"
#include "base/types.h"

namespace slotkv::client {
namespace {

// A socket of the queue, and the socket at its other end.
struct SocketPair {
  std::shared_ptr<SendQueue::Socket> local;
  FileDescriptor remote;
};

// With SOCK_SEQPACKET, this returns the bytes of exactly one send().
std::string ReceiveBytes(const SocketPair& pair) {
  std::string bytes(64 * kKiB, '\0');
  bytes.resize(
      std::max<ssize_t>(recv(pair.remote.Get(), bytes.data(), bytes.size(), MSG_DONTWAIT), 0));
  return bytes;
}

void AddBytes(SendQueue& queue, const SocketPair& pair, std::string_view bytes) {
  ByteQueue output;
  output.Append(bytes);
  queue.Add(pair.local, output);
  EXPECT_EQ(output.GetContents(), "");
}

class SendQueueTest : public testing::Test {
 protected:
  SocketPair& CreatePair(int type, std::shared_ptr<SendQueue::Encoder> encoder = nullptr) {
    std::array<int, 2> descriptors{};
    SLOTKV_CHECK(socketpair(AF_UNIX, type, 0, descriptors.data()) == 0);
    SocketPair& pair = pairs_.emplace_back();
    pair.local = std::make_shared<SendQueue::Socket>(FileDescriptor(descriptors[0]), &pair,
                                                     std::move(encoder));
    pair.remote = FileDescriptor(descriptors[1]);
    epoll_event event{.events = EPOLLIN, .data = {.ptr = &pair}};
    SLOTKV_CHECK(epoll_ctl(epoll_.Get(), EPOLL_CTL_ADD, descriptors[0], &event) == 0);
    return pair;
  }

  // Does the poller's part. Returns the events of one socket, or 0.
  uint32_t HandleEvent(SendQueue& queue) {
    epoll_event event{};
    if (epoll_wait(epoll_.Get(), &event, 1, 0) != 1) return 0;
    queue.Resume(static_cast<SocketPair*>(event.data.ptr)->local);
    queue.Send(/*is_idle=*/false);
    return event.events;
  }

  FileDescriptor epoll_{epoll_create1(0)};
  std::list<SocketPair> pairs_;
};

TEST_F(SendQueueTest, EncodesEachOutputOnceEvenIfItIsEmptyOrExceedsTheSocketBuffer) {
  struct BracketEncoder final : SendQueue::Encoder {
    void Encode(ByteQueue& bytes) override {
      const std::string encoded_bytes = fmt::format("[{}]", bytes.GetContents());
      bytes.Consume(bytes.GetContents().size());
      bytes.Append(encoded_bytes);
    }
  };
  SendQueue queue(epoll_.Get(), 0);
  const SocketPair& pair = CreatePair(SOCK_STREAM, std::make_shared<BracketEncoder>());
  const std::string large_output(4 * kMiB, 'a');
  for (const std::string_view output : {std::string_view(""), {large_output}, {"b"}, {"c"}}) {
    AddBytes(queue, pair, output);
    queue.Send(/*is_idle=*/true);
  }
  std::string received_bytes;
  for (std::string bytes; !(bytes = ReceiveBytes(pair)).empty(); HandleEvent(queue)) {
    received_bytes += bytes;
  }
  EXPECT_TRUE(received_bytes == "[][" + large_output + "][bc]");
}

TEST_F(SendQueueTest, MergesOnlyOutputThatIsNotSentYet) {
  SendQueue queue(epoll_.Get(), 0);
  const SocketPair& first = CreatePair(SOCK_SEQPACKET);
  const SocketPair& second = CreatePair(SOCK_SEQPACKET);
  AddBytes(queue, first, "a");
  AddBytes(queue, second, "b");
  AddBytes(queue, first, "c");
  queue.Send(/*is_idle=*/false);
  AddBytes(queue, first, "d");
  queue.Send(/*is_idle=*/false);
  EXPECT_EQ(ReceiveBytes(first), "ac");
  EXPECT_EQ(ReceiveBytes(first), "d");
  EXPECT_EQ(ReceiveBytes(second), "b");
  EXPECT_EQ(HandleEvent(queue), 0);
}

TEST_F(SendQueueTest, CallerSendsToFewSocketsItself) {
  SendQueue queue(epoll_.Get(), 3);
  while (pairs_.size() < 2 * SendQueue::kMinSocketsPerThread - 1) {
    AddBytes(queue, CreatePair(SOCK_STREAM), "a");
  }
  queue.Send(/*is_idle=*/false);
  for (const SocketPair& pair : pairs_) EXPECT_EQ(ReceiveBytes(pair), "a");
}

TEST_F(SendQueueTest, FullSocketKeepsOrderAndDelaysNoOther) {
  SendQueue queue(epoll_.Get(), 0);
  const SocketPair& full = CreatePair(SOCK_STREAM);
  const SocketPair& other = CreatePair(SOCK_STREAM);
  const std::string large_output(8 * kMiB, 'a');
  AddBytes(queue, full, large_output);
  AddBytes(queue, other, "b");
  queue.Send(/*is_idle=*/true);
  EXPECT_EQ(ReceiveBytes(other), "b");
  AddBytes(queue, full, "c");
  queue.Send(/*is_idle=*/true);
  std::string input;
  for (std::string bytes; !(bytes = ReceiveBytes(full)).empty(); HandleEvent(queue)) input += bytes;
  EXPECT_TRUE(input == large_output + "c");
  EXPECT_EQ(HandleEvent(queue), 0);
}

TEST_F(SendQueueTest, CloseDiscardsOutputAndReleasesDescriptor) {
  SendQueue queue(epoll_.Get(), 0);
  SocketPair& pair = CreatePair(SOCK_STREAM);
  AddBytes(queue, pair, "a");
  queue.Close(*pair.local);
  pair.local.reset();
  queue.Send(/*is_idle=*/true);
  char byte = 0;
  EXPECT_EQ(recv(pair.remote.Get(), &byte, 1, MSG_DONTWAIT), 0);
}

TEST_F(SendQueueTest, SendErrorReachesPoller) {
  SendQueue queue(epoll_.Get(), 0);
  const SocketPair& pair = CreatePair(SOCK_STREAM);
  shutdown(pair.remote.Get(), SHUT_RD);
  AddBytes(queue, pair, "a");
  queue.Send(/*is_idle=*/true);
  EXPECT_NE(HandleEvent(queue) & EPOLLHUP, 0);
}

TEST_F(SendQueueTest, ConcurrentCallersDeliverAllOutputInOrder) {
  SendQueue queue(epoll_.Get(), 3);
  while (pairs_.size() < 8 * SendQueue::kMinSocketsPerThread) CreatePair(SOCK_STREAM);
  constexpr int kRoundCount = 400;
  std::mutex mutex;
  int round = 0;
  std::string expected_input;
  const auto run_caller = [&](bool is_idle) {
    for (std::unique_lock lock(mutex); round < kRoundCount; lock.lock()) {
      const std::string bytes = fmt::format("{},", round++);
      expected_input += bytes;
      for (const SocketPair& pair : pairs_) AddBytes(queue, pair, bytes);
      lock.unlock();
      queue.Send(is_idle);
    }
  };
  {
    std::vector<std::jthread> callers;
    for (const bool is_idle : {true, false, true, false}) callers.emplace_back(run_caller, is_idle);
  }
  queue.StopThreads();
  for (const SocketPair& pair : pairs_) {
    std::string input;
    do {
      input += ReceiveBytes(pair);
    } while (HandleEvent(queue) != 0);
    EXPECT_EQ(input + ReceiveBytes(pair), expected_input);
  }
}

}  // namespace
}  // namespace slotkv::client
