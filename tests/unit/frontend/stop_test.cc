// A node that stops while a client is still sending a pipeline.
#include "frontend/connection/connection.h"
#include "tests/unit/frontend/fixture.h"

namespace slotkv::frontend {
namespace {

using namespace std::chrono_literals;

class StopTest : public FrontendTest {
 protected:
  StopTest() {
    options_.resp_topology = server::RespTopology::kSingle;
    world_.GetNetwork().GetConditions().fragmentation_probability = 0;
    GetNode();
    loader_ = &Connect();
    EXPECT_EQ(loader_->Execute({"CLIENT", "SETINFO", "LIB-NAME", "redis-py"}), "+OK\r\n");
  }

  void StopDuringPipeline() {
    SendSlowly(10ms);
    GetNode().GetFrontend().StopWrites([this] { has_stopped_ = true; });
  }
  void SendSlowly(Duration duration) {
    for (const Instant end_time = world_.GetTime() + duration; world_.GetTime() < end_time;) {
      loader_->Send("SET a 1\r\n");
      ++write_count_;
      world_.RunFor(5ms);
    }
  }

  TestClient* loader_ = nullptr;
  size_t write_count_ = 0;
  bool has_stopped_ = false;
};

TEST_F(StopTest, AnswersEveryCommandOfASlowPipeline) {
  StopDuringPipeline();
  SendSlowly(8s);
  EXPECT_FALSE(has_stopped_);
  size_t success_count = 0;
  for (size_t index = 0; index < write_count_ && !HasFailure(); ++index) {
    const std::string reply = loader_->ReadReply();
    EXPECT_THAT(reply, testing::AnyOf("+OK\r\n", testing::HasSubstr("this node is stopping")));
    success_count += reply == "+OK\r\n" ? 1 : 0;
  }
  EXPECT_EQ(success_count, GetNode().submitted_writes.size());
  EXPECT_TRUE(world_.RunUntil([&] { return has_stopped_; }, 1s));
}

TEST_F(StopTest, SendsTheRefusalsIfThePipelineEndsWithAFullSlice) {
  StopDuringPipeline();
  SendSlowly(4s);
  std::string commands;
  for (size_t work = 0; work < FlowControl::kSliceWork; work += Connection::kItemWork) {
    commands += "GET a\r\n";
    ++write_count_;
  }
  loader_->Send(commands);
  for (size_t index = 0; index < write_count_ && !HasFailure(); ++index) {
    EXPECT_THAT(loader_->ReadReply(),
                testing::AnyOf("+OK\r\n", testing::HasSubstr("this node is stopping")));
  }
}

TEST_F(StopTest, RefusesNoLaterPipeline) {
  StopDuringPipeline();
  SendSlowly(4s);
  for (size_t index = 0; index < write_count_; ++index) loader_->ReadReply();
  loader_->Send("SET a 2\r\n");
  world_.RunFor(100ms);
  EXPECT_FALSE(loader_->HasInput());
  EXPECT_TRUE(world_.RunUntil([&] { return has_stopped_; }, 1s));
}

TEST_F(StopTest, OtherRespClientsNeedNotAwaitThePipeline) {
  TestClient& writer = Connect();
  TestClient& idle_client = Connect();
  TestClient& native_client = Connect();
  EXPECT_EQ(writer.Execute({"SET", "b", "1"}), "+OK\r\n");
  EXPECT_EQ(idle_client.Execute({"PING"}), "+PONG\r\n");
  native_client.Send(EncodeGets(1, {"b"}));
  StopDuringPipeline();
  SendSlowly(5ms);  // The stop must reach the writer's core before the write does.
  writer.Send("SET c 1\r\n");
  SendSlowly(1200ms);
  TestClient& new_client = Connect();
  SendSlowly(100ms);
  EXPECT_TRUE(writer.IsClosed() && idle_client.IsClosed() && new_client.IsClosed());
  EXPECT_FALSE(writer.HasInput() || GetNode().entries.contains("c"));
  EXPECT_FALSE(has_stopped_ || loader_->IsClosed() || native_client.IsClosed());
}

TEST_F(StopTest, PipelineThatExhaustsTheMemoryCausesNoErrorForAnotherRedisPyClient) {
  TestClient& writer = Connect();
  EXPECT_EQ(writer.Execute({"CLIENT", "SETINFO", "LIB-NAME", "redis-py"}), "+OK\r\n");
  EXPECT_EQ(writer.Execute({"SET", "b", "1"}), "+OK\r\n");
  StopDuringPipeline();
  const std::string piece = EncodeCommand({"SET", "a", std::string(100 * kKiB, 'v')});
  bool is_awaiting_reply = false;
  for (int step = 0; step < 400 && !writer.IsClosed(); ++step) {
    if (!std::exchange(is_awaiting_reply, true)) writer.Send("SET b 2\r\n");
    if (loader_->GetStream().GetOutputBytes() == 0) loader_->Send(RepeatString(piece, 3));
    world_.RunFor(10ms);
    if (!writer.HasInput()) continue;
    ASSERT_EQ(writer.ReadReply(), "+OK\r\n");
    is_awaiting_reply = false;
  }
  EXPECT_TRUE(writer.IsClosed());
  EXPECT_FALSE(has_stopped_);
}

TEST_F(StopTest, NewConnectionIsServedWhileOnlyAWriteDelaysTheStop) {
  GetNode().are_writes_paused = true;
  Connect().Send("SET b 1\r\n");
  world_.RunFor(10ms);
  GetNode().GetFrontend().StopWrites([] {});
  world_.RunFor(3200ms);
  TestClient& client = Connect();
  world_.RunFor(10ms);
  EXPECT_EQ(client.Execute({"READONLY"}), "+OK\r\n");
}

}  // namespace
}  // namespace slotkv::frontend
