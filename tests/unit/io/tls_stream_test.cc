#include "io/net/tls_stream.h"

#include <fmt/core.h>
#include <gmock/gmock.h>

#include <deque>
#include <semaphore>

#include "io/net/handshake_pool.h"
#include "tests/unit/io/loop_environment.h"
#include "tests/unit/io/recording_handler.h"
#include "tests/unit/tls/test_certificates.h"
#include "tls/client_session.h"

namespace slotkv::io {
namespace {

using namespace std::chrono_literals;
using testing::HasSubstr;

// Loop 0 serves TLS on a loopback port. The pool's threads rule out the simulated loops.
class TlsStreamTest : public testing::Test {
 protected:
  static constexpr size_t kMaxActiveCount = 2;

  void SetUp() override {
    RunOnLoop([&] {
      ASSERT_TRUE(GetLoop()
                      .Listen(address_,
                              [this](Socket socket) {
                                RecordingHandler& server = servers_.emplace_back();
                                server.stream = StartTls(GetLoop(), std::move(socket),
                                                         server_endpoint_, "", server);
                              })
                      .ok());
    });
  }

  void TearDown() override {
    server_pool_.Stop();
    client_pool_.Stop();
    environment_->Stop();
  }

  EventLoop& GetLoop(LoopIndex index = 0) { return environment_->GetLoop(index); }
  void RunOnLoop(absl::FunctionRef<void()> function) { environment_->RunOnLoop(0, function); }
  bool WaitUntil(absl::FunctionRef<bool()> condition) {
    return environment_->WaitUntil(0, condition);
  }

  // Connects without TLS.
  RecordingHandler& ConnectPlaintext(std::string_view output) {
    RecordingHandler* client = nullptr;
    RunOnLoop([&] {
      client = &clients_.emplace_back();
      client->stream = GetLoop().Connect(address_, *client);
      if (!output.empty()) client->stream->Write(output);
    });
    return *client;
  }

  // `output` is written before the handshake starts.
  RecordingHandler& Connect(const std::string& output, const std::string& host = "localhost") {
    RecordingHandler& client = ConnectPlaintext("");
    RunOnLoop([&] {
      client.stream->Detach([this, &client, output, host](Socket socket) {
        client.stream = StartTls(GetLoop(), std::move(socket), client_endpoint_, host, client);
        client.stream->Write(output);
      });
    });
    return client;
  }

  bool WaitForServerInput(std::string_view expected_input) {
    return WaitUntil(
        [&] { return !servers_.empty() && servers_.back().received == expected_input; });
  }

  HandshakePool::PostFunction GetPostFunction() {
    return [this](LoopIndex loop, Callback<void()> function) {
      environment_->RunOnLoop(loop, [&] { GetLoop(loop).Post(loop, std::move(function)); });
    };
  }

  const tls::TestCertificates certificates_;
  const std::string address_ = fmt::format("127.0.0.1:{}", ReservePort());
  std::unique_ptr<LoopEnvironment> environment_ =
      CreateLoopEnvironment(EnvironmentKind::kProduction);
  HandshakePool server_pool_{1, kMaxActiveCount, GetPostFunction()};
  HandshakePool client_pool_{2, 100, GetPostFunction()};
  TlsEndpoint server_endpoint_{certificates_.CreateContext(tls::Side::kServer, "ca.pem", "node"),
                               &server_pool_};
  TlsEndpoint client_endpoint_{certificates_.CreateContext(tls::Side::kClient, "ca.pem", "node"),
                               &client_pool_};
  std::deque<RecordingHandler> servers_;
  std::deque<RecordingHandler> clients_;
};

TEST_F(TlsStreamTest, HoldsOutputForAPausedReaderAndNoBufferWhenIdle) {
  RecordingHandler& client = Connect("hello");
  ASSERT_TRUE(WaitForServerInput("hello"));
  RecordingHandler& server = servers_.front();
  const std::string pattern = MakePattern(24 * kMiB);
  RunOnLoop([&] {
    client.stream->PauseInput();
    server.stream->Write(std::string_view(pattern).substr(0, 100));
    server.stream->WriteDirectly(std::string_view(pattern).substr(100));
  });
  environment_->RunFor(100ms);
  RunOnLoop([&] {
    EXPECT_EQ(client.received, "");
    EXPECT_EQ(client.stream->GetMemoryBytes(), kTlsStreamBytes);
    EXPECT_GT(server.stream->GetOutputBytes(), 0);
    EXPECT_GT(server.stream->GetMemoryBytes(), server.stream->GetOutputBytes());
    EXPECT_FALSE(server.stream->PollOutput(1));
    server.drain_count = 0;
    client.stream->ResumeInput();
  });
  ASSERT_TRUE(WaitUntil(
      [&] { return client.received.size() == pattern.size() && server.drain_count > 0; }));
  RunOnLoop([&] {
    EXPECT_TRUE(client.received == pattern);
    EXPECT_EQ(server.stream->GetMemoryBytes(), kTlsStreamBytes);
    EXPECT_EQ(client.stream->GetMemoryBytes(), kTlsStreamBytes);
  });
}

TEST_F(TlsStreamTest, DeliversTinyRecordsInShortTasksBeforeTheEnd) {
  RecordingHandler& client = Connect("x");
  ASSERT_TRUE(WaitForServerInput("x"));
  RecordingHandler& server = servers_.front();
  const std::string pattern = MakePattern(1000);
  RunOnLoop([&] {
    server.on_receive = [&](std::string_view input) {
      EXPECT_LE(input.size(), 64);
      server.stream->ResumeInput();
      return 1;
    };
    for (const char byte : pattern) {
      client.stream->Write({&byte, 1});
      client.stream->Flush();
    }
    client.stream.reset();
  });
  ASSERT_TRUE(WaitUntil([&] { return !server.close_statuses.empty(); }));
  RunOnLoop([&] {
    EXPECT_EQ(server.close_statuses.front(), absl::OkStatus());
    EXPECT_TRUE(server.received == "x" + pattern);
  });
}

TEST_F(TlsStreamTest, MovesToAnotherLoopWithItsInputAndOutput) {
  const std::string pattern = MakePattern(16 * kMiB);
  RecordingHandler& client = Connect("x");
  ASSERT_TRUE(WaitForServerInput("x"));
  RecordingHandler& server = servers_.front();
  RecordingHandler& moved_server = clients_.emplace_back();
  RunOnLoop([&] {
    client.stream->PauseInput();
    client.stream->Write(pattern);
    server.stream->WriteDirectly(pattern);
    server.on_receive = [&](std::string_view /*input*/) {
      server.stream->Detach([&](Socket socket) {
        server.stream.reset();
        client.stream->ResumeInput();
        GetLoop().Post(1, [&, socket = std::move(socket)]() mutable {
          moved_server.stream = AdoptSocket(GetLoop(1), std::move(socket), moved_server);
        });
      });
      return 0;
    };
  });
  EXPECT_TRUE(environment_->WaitUntil(1, [&] { return moved_server.received == pattern; }));
  EXPECT_TRUE(WaitUntil([&] { return client.received == pattern; }));
}

TEST_F(TlsStreamTest, BothSidesLearnWhyAHandshakeFailed) {
  const auto expect_errors = [&](RecordingHandler& client, const char* client_error,
                                 const char* server_error) {
    ASSERT_TRUE(WaitUntil([&] { return client.HasFailed() && servers_.back().HasFailed(); }));
    RunOnLoop([&] {
      EXPECT_THAT(client.close_statuses.back().ToString(), HasSubstr(client_error));
      EXPECT_THAT(servers_.back().close_statuses.back().ToString(), HasSubstr(server_error));
      EXPECT_EQ(servers_.back().received, "");
    });
  };
  expect_errors(Connect("request", "elsewhere"), "not valid for \"elsewhere\"", "bad certificate");
  RunOnLoop([&] {
    client_endpoint_.context = certificates_.CreateContext(tls::Side::kClient, "ca.pem", "other");
  });
  expect_errors(Connect("request"), "does not trust the CA", "client's TLS certificate fails");
}

TEST_F(TlsStreamTest, AbandonedHandshakesYieldToOthers) {
  tls::ClientSession session(client_endpoint_.context, "localhost");
  for (size_t index = 0; index < kMaxActiveCount; ++index) {
    RecordingHandler& client = ConnectPlaintext(session.GetSocketOutput().GetContents());
    ASSERT_TRUE(WaitUntil([&] { return !client.received.empty(); }));
  }
  Connect("served");
  ASSERT_TRUE(WaitForServerInput("served"));
  RunOnLoop([&] { EXPECT_TRUE(servers_[0].HasFailed() || servers_[1].HasFailed()); });
}

TEST_F(TlsStreamTest, StalledHandshakesShortenTheContendedTimeout) {
  tls::ClientSession session(client_endpoint_.context, "localhost");
  for (size_t index = 0; index < 15 * kMaxActiveCount; ++index) {
    ConnectPlaintext(session.GetSocketOutput().GetContents());
  }
  Duration timeout = Duration::max();
  EXPECT_TRUE(WaitUntil([&] {
    timeout = std::min(timeout, server_pool_.GetContendedTimeout(GetLoop().GetTime()));
    return timeout < 400ms;
  }));
  Instant now;
  RunOnLoop([&] { now = GetLoop().GetTime(); });
  EXPECT_EQ(server_pool_.GetContendedTimeout(now + 1h), 500ms);
}

TEST_F(TlsStreamTest, HandshakeOfAnotherSourceNeitherQueuesBehindNorTimesOutEarly) {
  std::counting_semaphore<> finished_steps(0);
  HandshakePool pool(1, 1, [&](LoopIndex, Callback<void()> function) {
    function();
    finished_steps.release();
  });
  std::vector<std::shared_ptr<HandshakeJob>> jobs;
  HandshakeJob* active_job = nullptr;
  for (const uint64_t source_id : {1, 1, 1, 1, 2}) {
    HandshakeJob& job = *jobs.emplace_back(std::make_shared<HandshakeJob>());
    job.context = server_endpoint_.context;
    job.source.id = source_id;
    job.on_step_done = [&active_job, &job] { active_job = &job; };
    pool.Submit(jobs.back());
  }
  finished_steps.acquire();
  ASSERT_EQ(active_job, jobs.front().get());
  const Instant now{1h};
  pool.RecordStall(now);
  EXPECT_LT(pool.GetStallTimeout(*active_job, now), 500ms);
  pool.Release(*active_job);
  finished_steps.acquire();
  ASSERT_EQ(active_job, jobs.back().get());
  pool.RecordStall(now);
  EXPECT_EQ(pool.GetStallTimeout(*active_job, now), 500ms);
}

TEST_F(TlsStreamTest, HandshakesOfKnownSourcesGetEveryOtherTurnAndTheFullTimeout) {
  std::counting_semaphore<> finished_steps(0);
  HandshakePool pool(1, 1, [&](LoopIndex, Callback<void()> function) {
    function();
    finished_steps.release();
  });
  std::vector<std::shared_ptr<HandshakeJob>> jobs;
  HandshakeJob* active_job = nullptr;
  for (uint64_t source_id = 1; source_id <= 8; ++source_id) {
    HandshakeJob& job = *jobs.emplace_back(std::make_shared<HandshakeJob>());
    job.context = server_endpoint_.context;
    job.source = {.id = source_id, .is_known = source_id >= 7};
    job.on_step_done = [&active_job, &job] { active_job = &job; };
    pool.Submit(jobs.back());
  }
  const Instant now{1h};
  pool.RecordStall(now);
  finished_steps.acquire();
  // The pool may have taken its first job before the others were submitted.
  if (!active_job->source.is_known) {
    pool.Release(*active_job);
    finished_steps.acquire();
  }
  for (const bool is_known : {true, false, true, false}) {
    ASSERT_EQ(active_job->source.is_known, is_known);
    EXPECT_EQ(pool.GetStallTimeout(*active_job, now) == 500ms, is_known);
    pool.Release(*active_job);
    finished_steps.acquire();
  }
}

}  // namespace
}  // namespace slotkv::io
