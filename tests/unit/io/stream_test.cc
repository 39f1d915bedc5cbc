#include <fmt/core.h>
#include <gmock/gmock.h>

#include <deque>
#include <thread>

#include "tests/unit/io/loop_environment.h"
#include "tests/unit/io/recording_handler.h"

namespace slotkv::io {
namespace {

using namespace std::chrono_literals;
using testing::HasSubstr;

class StreamTest : public LoopTest {
 protected:
  void Run(absl::FunctionRef<void()> function) { environment_->RunOnLoop(0, function); }
  bool WaitUntil(absl::FunctionRef<bool()> predicate) {
    return environment_->WaitUntil(0, predicate);
  }

  // Connects `client_` to `server_`, both on loop 0.
  void Connect(std::string_view host = "127.0.0.1") {
    Run([&] {
      ASSERT_TRUE(GetLoop()
                      .Listen(address_,
                              [this](Socket socket) {
                                server_.stream = GetLoop().Adopt(std::move(socket), server_);
                              })
                      .ok());
      client_.stream = GetLoop().Connect(fmt::format("{}:{}", host, port_), client_);
      client_.stream->Write("hello");
    });
    ASSERT_TRUE(WaitUntil([&] { return server_.received == "hello"; }));
    Run([&] {
      server_.received.clear();
      client_.drain_count = 0;
    });
  }

  const uint16_t port_ = ReservePort();
  const std::string address_ = fmt::format("127.0.0.1:{}", port_);
  RecordingHandler client_;
  RecordingHandler server_;
};

TEST_P(StreamTest, CarriesBothDirectionsAndHoldsNoMemoryWhenIdle) {
  Connect("localhost");
  const std::string pattern = MakePattern(3 * kMiB + 5);
  Run([&] {
    client_.stream->Write(pattern);
    for (size_t offset = 0; offset < pattern.size(); offset += 1000) {
      server_.stream->Write(std::string_view(pattern).substr(offset, 1000));
    }
  });
  ASSERT_TRUE(
      WaitUntil([&] { return server_.received == pattern && client_.received == pattern; }));
  EXPECT_TRUE(WaitUntil([&] {
    return client_.drain_count == 1 &&
           client_.stream->GetMemoryBytes() + server_.stream->GetMemoryBytes() == 0;
  }));
}

TEST_P(StreamTest, DirectWritesKeepTheirOrderAndBufferWhatTheSocketRefuses) {
  Connect();
  const std::string pattern = MakePattern(16 * kMiB);
  Run([&] {
    client_.stream->Write("a");
    client_.stream->WriteDirectly("b");
    EXPECT_EQ(client_.stream->GetMemoryBytes(), 0);
  });
  ASSERT_TRUE(WaitUntil([&] { return server_.received == "ab" && client_.drain_count == 1; }));
  Run([&] {
    client_.stream->WriteDirectly(std::string(pattern));
    EXPECT_GT(client_.stream->GetOutputBytes(), 0);
    client_.stream->WriteDirectly("c");
  });
  ASSERT_TRUE(WaitUntil([&] { return client_.drain_count == 2; }));
  const std::string expected = "ab" + pattern + "c";
  EXPECT_TRUE(WaitUntil([&] { return server_.received == expected; }));
}

TEST_P(StreamTest, PolledOutputReportsWhenThePeerHasCaughtUp) {
  Connect();
  const std::string piece = MakePattern(10 * kKiB);
  size_t sent_bytes = 0;
  Run([&] {
    server_.stream->PauseInput();
    for (; client_.stream->PollOutput(kMiB) > 0; sent_bytes += piece.size()) {
      client_.stream->Write(piece);
    }
    EXPECT_GT(sent_bytes, 0);
    EXPECT_EQ(client_.stream->GetMemoryBytes(), 0);
  });
  ASSERT_TRUE(WaitUntil([&] { return client_.drain_count > 0; }));  // Of the writes above.
  bool is_ready = false;
  Run([&] {
    client_.drain_count = 0;
    is_ready = client_.stream->PollOutput(kGiB) > 0;
    server_.stream->ResumeInput();
  });
  EXPECT_TRUE(WaitUntil([&] {
    return (is_ready || client_.drain_count > 0) && server_.received.size() == sent_bytes;
  }));
  EXPECT_TRUE(WaitUntil([&] { return client_.stream->PollOutput(kGiB) > 0; }));
}

TEST_P(StreamTest, ReceiveLimitLeavesFurtherInputInTheSocket) {
  Connect();
  const std::string pattern = MakePattern(10000);
  size_t largest_input_bytes = 0;
  Run([&] {
    server_.stream->SetReceiveLimit(1000);
    server_.on_receive = [&](std::string_view input) {
      largest_input_bytes = std::max(largest_input_bytes, input.size());
      return input.size();
    };
    client_.stream->Write(pattern);
  });
  ASSERT_TRUE(WaitUntil([&] { return server_.received == pattern; }));
  EXPECT_LE(largest_input_bytes, 1000);
}

TEST_P(StreamTest, ReadInputOvertakesQueuedTasks) {
  if (GetParam() == EnvironmentKind::kSimulated) GTEST_SKIP() << "Simulated tasks take no time";
  Connect();
  constexpr int kTaskCount = 100;
  int finished_task_count = 0;
  int task_count_at_input = kTaskCount;
  Run([&] {
    server_.stream->SetWorkClass(WorkClass::kRead);
    server_.on_receive = [&](std::string_view input) {
      task_count_at_input = finished_task_count;
      return input.size();
    };
    for (int index = 0; index < kTaskCount; ++index) {
      GetLoop().Post(0, [&, index] {
        if (index == 0) client_.stream->WriteDirectly("read");
        if (server_.received.empty()) std::this_thread::sleep_for(10ms);
        ++finished_task_count;
      });
    }
  });
  ASSERT_TRUE(
      WaitUntil([&] { return server_.received == "read" && finished_task_count == kTaskCount; }));
  EXPECT_LT(task_count_at_input, kTaskCount);
}

TEST_P(StreamTest, SendsOnlyCommittedBytes) {
  Connect();
  Run([&] {
    StoreBytes(client_.stream->ReserveOutput(100), "abcdef");
    client_.stream->CommitOutput(3);
    client_.stream->ReserveOutput(100 * kKiB);
    client_.stream->ReserveOutput(200 * kKiB);
    client_.stream->Write("xyz");
    client_.stream->Flush();
    EXPECT_EQ(client_.stream->GetOutputBytes(), 0);
    EXPECT_EQ(client_.drain_count, 0) << "Flush() must not call the handler";
    server_.stream->ReserveOutput(10);
  });
  EXPECT_TRUE(WaitUntil([&] {
    return server_.received == "abcxyz" && client_.drain_count == 1 &&
           server_.stream->GetMemoryBytes() == 0;
  }));
}

TEST_P(StreamTest, DeliversUnconsumedInputAgain) {
  Connect();
  const std::string pattern = MakePattern(10 * 70001);
  Run([&] {
    server_.on_receive = [](std::string_view input) { return input.size() / 70001 * 70001; };
    client_.stream->Write(pattern);
  });
  EXPECT_TRUE(WaitUntil([&] { return server_.received == pattern; }));
}

TEST_P(StreamTest, PausedInputBlocksTheSender) {
  Connect();
  const std::string pattern = MakePattern(48 * kMiB);
  Run([&] {
    server_.stream->PauseInput();
    client_.stream->Write(pattern);
  });
  environment_->RunFor(100ms);
  Run([&] {
    EXPECT_EQ(server_.received, "");
    EXPECT_EQ(server_.stream->GetMemoryBytes(), 0);
    EXPECT_GT(client_.stream->GetOutputBytes(), 0);
    server_.stream->ResumeInput();
  });
  EXPECT_TRUE(WaitUntil([&] { return server_.received == pattern; }));
}

TEST_P(StreamTest, ReportsEndOfInputAfterResumedInputAndThenFailure) {
  Connect();
  Run([&] {
    server_.on_receive = [this](std::string_view /*input*/) {
      server_.stream->PauseInput();
      return 1;
    };
    client_.stream->Write("abc");
    client_.stream->Flush();
    client_.stream.reset();
  });
  ASSERT_TRUE(WaitUntil([&] { return server_.received == "a"; }));
  environment_->RunFor(20ms);
  Run([&] {
    EXPECT_THAT(server_.close_statuses, testing::IsEmpty());
    server_.on_receive = nullptr;
    server_.stream->ResumeInput();
  });
  ASSERT_TRUE(WaitUntil([&] { return !server_.close_statuses.empty(); }));
  Run([&] {
    EXPECT_EQ(server_.received, "abc");
    EXPECT_TRUE(server_.close_statuses[0].ok());
    server_.stream->Write("to a closed socket");
  });
  ASSERT_TRUE(WaitUntil([&] { return server_.HasFailed(); }));
  Run([&] { server_.stream->Write("discarded"); });
  EXPECT_TRUE(WaitUntil(
      [&] { return server_.stream->GetMemoryBytes() == 0 && server_.close_statuses.size() == 2; }));
}

TEST_P(StreamTest, ReportsResetWhileInputIsPaused) {
  Connect();
  Run([&] {
    server_.stream->PauseInput();
    client_.stream->PauseInput();
    client_.stream->Write("never read");
  });
  environment_->RunFor(20ms);
  Run([&] { server_.stream.reset(); });
  EXPECT_TRUE(WaitUntil([&] { return client_.HasFailed(); }));
}

TEST_P(StreamTest, HandlerMayDestroyItsStream) {
  Connect();
  Run([&] {
    server_.on_receive = [this](std::string_view /*input*/) {
      server_.stream.reset();
      return 0;
    };
    client_.stream->Write(MakePattern(kMiB));
  });
  EXPECT_TRUE(WaitUntil([&] { return !client_.close_statuses.empty(); }));
  Run([&] { EXPECT_THAT(server_.close_statuses, testing::IsEmpty()); });
}

TEST_P(StreamTest, DetachCarriesInputAndOutputToAnotherLoop) {
  Connect();
  auto& adopter = CreateState<RecordingHandler>();
  const std::string pattern = MakePattern(kMiB);
  Run([&] {
    server_.on_receive = [&](std::string_view /*input*/) {
      server_.stream->Write("before,");
      server_.stream->Detach([&](Socket socket) {
        server_.stream.reset();
        GetLoop().Post(1, [&, socket = std::move(socket)]() mutable {
          adopter.stream = GetLoop(1).Adopt(std::move(socket), adopter);
          adopter.stream->Write("after");
        });
      });
      return 1;
    };
    client_.stream->Write("x" + pattern);
  });
  EXPECT_TRUE(environment_->WaitUntil(1, [&] { return adopter.received == pattern; }));
  EXPECT_TRUE(WaitUntil([&] { return client_.received == "before,after"; }));
}

TEST_P(StreamTest, ReportsFailuresToConnectThroughTheHandler) {
  Run([&] {
    client_.stream = GetLoop().Connect(address_, client_);
    server_.stream = GetLoop().Connect("no port", server_);
    EXPECT_FALSE(client_.HasFailed() || server_.HasFailed());
    GetLoop().Connect(fmt::format("localhost:{}", port_), client_).reset();
  });
  ASSERT_TRUE(WaitUntil([&] { return client_.HasFailed() && server_.HasFailed(); }));
  Run([&] {
    ASSERT_EQ(client_.close_statuses.size(), 1);
    EXPECT_THAT(client_.close_statuses[0].ToString(), HasSubstr("Connection refused"));
    EXPECT_THAT(server_.close_statuses[0].ToString(), HasSubstr("expected HOST:PORT"));
  });
}

TEST_P(StreamTest, RefusesToListenOnAnAddressInUse) {
  Connect();
  Run([&] {
    EXPECT_THAT(GetLoop().Listen(address_, [](Socket /*socket*/) {}).ToString(),
                HasSubstr(address_ + ": Address already in use"));
  });
}

// The control loop's completion queue has 256 entries, and its submission queue 128.
TEST_P(StreamTest, ServesMoreReadyStreamsThanTheQueuesHold) {
  constexpr size_t kStreamCount = 400;
  auto& servers = CreateState<std::deque<RecordingHandler>>();
  auto& clients = CreateState<std::deque<RecordingHandler>>();
  EventLoop& loop = GetLoop(kControlLoop);
  environment_->RunOnLoop(kControlLoop, [&] {
    ASSERT_TRUE(loop.Listen(address_,
                            [&](Socket socket) {
                              RecordingHandler& server = servers.emplace_back();
                              server.stream = loop.Adopt(std::move(socket), server);
                            })
                    .ok());
    clients.resize(kStreamCount);
    for (RecordingHandler& client : clients) client.stream = loop.Connect(address_, client);
  });
  ASSERT_TRUE(
      environment_->WaitUntil(kControlLoop, [&] { return servers.size() == kStreamCount; }));
  for (size_t round_count = 1; round_count <= 3; ++round_count) {
    environment_->RunOnLoop(kControlLoop, [&] {
      for (RecordingHandler& client : clients) client.stream->Write("x");
    });
    ASSERT_TRUE(environment_->WaitUntil(kControlLoop, [&] {
      return std::ranges::all_of(
          servers, [&](const auto& server) { return server.received.size() == round_count; });
    }));
  }
}

SLOTKV_TEST_BOTH_ENVIRONMENTS(StreamTest);

}  // namespace
}  // namespace slotkv::io
