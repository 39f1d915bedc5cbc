#include "tests/simulation/cluster/resend_trial.h"

#include <optional>

#include "base/instrumentation.h"
#include "tests/simulation/cluster/scripted_connection.h"

namespace slotkv::simulation {
namespace {

using namespace std::chrono_literals;

constexpr Duration kTimeout = 30s;
constexpr Duration kCallTimeout = 15s;

// Why the client gets no replies.
enum class Loss : uint8_t { kUnreadReplies, kDroppedReplies, kDelayedCommands, kPausedNode };

class ResendTrial {
 public:
  ResendTrial(RunContext& context, History& history, Cluster& cluster)
      : context_(context), random_(context.random), history_(history), cluster_(cluster) {}

  void Run() {
    RepeatWritesWithoutFault();
    RepeatWriteAfterSilence();
    auto loss =
        DrawOneOf(random_, {Loss::kUnreadReplies, Loss::kUnreadReplies, Loss::kDroppedReplies,
                            Loss::kDroppedReplies, Loss::kDelayedCommands, Loss::kPausedNode});
    // A guard that is short of memory takes an acknowledgement for a delivery.
    const bool is_guard_tiny = IsGuardTiny();
    if (is_guard_tiny && loss == Loss::kUnreadReplies) loss = Loss::kDroppedReplies;
    const size_t key_count =
        is_guard_tiny && loss == Loss::kDroppedReplies ? 120 : random_.DrawBetween(1, 2);
    for (size_t index = 0; index < key_count; ++index) {
      keys_.push_back(fmt::format("{}/{}", target_.keys.front(), index));
      pipeline_.push_back({"SET", keys_.back(), "value"});
    }
    spdlog::warn("FAULT loss {} of {} replies from {}", static_cast<int>(loss), key_count,
                 first_host_.GetMachine().GetName());
    if (loss == Loss::kUnreadReplies || loss == Loss::kDroppedReplies) {
      ResendAfterFirstAttempt(loss);
    } else {
      ResendBeforeFirstAttempt(loss);
    }
    CheckThatKeysAreAbsent();
  }

  void RunStalledWriter() {
    ScriptedConnection writer = OpenFirstConnection();
    for (size_t index = 0; index < 120; ++index) {
      keys_.push_back(fmt::format("{}/{}", target_.keys.front(), index));
      pipeline_.push_back({"SET", keys_.back(), "value"});
    }
    writer.QueueCommands(pipeline_);
    WaitUntil([&] { return writer.SendCommands(); }, "room in the socket");
    DeleteKeysOncePresent();
    const std::string text(1000, 'x');
    for (size_t bytes = 0; bytes < context_.scenario.memory_bytes / 4; bytes += text.size()) {
      writer.QueueCommands({{"ECHO", text}});
      WaitUntil([&] { return writer.HasEnded() || writer.SendCommands(); }, "room in the socket");
    }
    WaitUntil([&] { return writer.HasEnded() || writer.ReceiveReplies(); }, "every reply");
    // Only a resend from the start is recognized once the guard has forgotten its writes.
    if (random_.DrawBool(0.5)) pipeline_.erase(pipeline_.begin());
    if (writer.HasEnded()) Resend();
    CheckThatKeysAreAbsent();
  }

 private:
  void CheckThatKeysAreAbsent() {
    for (const std::string& key : keys_) {
      if (!Call({"GET", key}).empty()) context_.Fail(fmt::format("SET {} was applied twice", key));
    }
  }

  void RepeatWritesWithoutFault() {
    std::deque<ScriptedConnection> connections;
    for (size_t count = random_.DrawBetween(2, 6); count > 0; --count) {
      connections.emplace_back(client_, DrawServer().GetMachine());
    }
    // The commands of the connections start interleaved.
    for (size_t count = random_.DrawBetween(2, 80); count > 0; --count) {
      ScriptedConnection& connection = connections[random_.DrawBelow(connections.size())];
      const std::string key =
          fmt::format("{}/shared{}", DrawServedRegister().keys.front(), random_.DrawBelow(2));
      connection.QueueCommands({DrawOneOf<Command>(
          random_, {{"SET", key, "a"}, {"SETNX", key, "b"}, {"GETSET", key, "c"}, {"DEL", key}})});
      connection.ReceiveReplies();
      context_.world.RunFor(random_.DrawDuration({{}, 200us}));
    }
    WaitUntil(
        [&] {
          return std::ranges::count_if(connections, &ScriptedConnection::ReceiveReplies) ==
                 std::ssize(connections);
        },
        "the replies to equal writes");
    for (const ScriptedConnection& connection : connections) CheckSuccess(connection);
    connections.clear();
    context_.world.RunFor(1s);
  }

  // It looks like a late attempt whose close is queued, until its client is probed.
  void RepeatWriteAfterSilence() {
    ScriptedConnection connection = OpenFirstConnection();
    context_.world.RunFor(1s);
    const std::string key = target_.keys.front() + "/silent";
    const auto write =
        DrawOneOf<Command>(random_, {{"SET", key, "a"}, {"SETNX", key, "b"}, {"GETSET", key, "c"}});
    Call(write);
    Call({"DEL", key});
    connection.QueueCommands({write});
    QueueUnreadInput(connection);
    WaitUntil([&] { return connection.ReceiveReplies(); }, "the replies after a silence");
    CheckSuccess(connection);
  }

  // The node reads no further than a serial command while earlier ones are in flight.
  void QueueUnreadInput(ScriptedConnection& connection) const {
    connection.QueueCommands(
        {{"HELLO"}, {"ECHO", std::string(context_.scenario.network.socket_buffer_bytes, 'x')}});
  }

  void ResendAfterFirstAttempt(Loss loss) {
    std::optional<ScriptedConnection> first = OpenFirstConnection();
    if (loss == Loss::kDroppedReplies) network_.PartitionOneWay(first_host_.GetMachine(), client_);
    const Command repeated_write = {"SET", target_.keys.front() + "/repeated", "value"};
    initial_probe_wait_count_ = probe_wait_count_;
    first->QueueCommands({repeated_write});
    first->QueueCommands(pipeline_);
    WaitUntil([&] { return first->SendCommands(); }, "room in the socket");
    DeleteKeysOncePresent();
    if (loss == Loss::kUnreadReplies) {
      // The leader then has a report from before the connection's end.
      Call({"DEL", repeated_write[1]});
      Call(repeated_write);
      if (random_.DrawBool(0.3)) {  // The link breaks before the pipeline's last reply.
        loss = Loss::kDroppedReplies;
        network_.PartitionOneWay(first_host_.GetMachine(), client_);
        first->QueueCommands({{"PING"}});
        first->SendCommands();
        context_.world.RunFor(200ms);
      }
    } else if (random_.DrawBool(0.5)) {
      network_.BlackHoleConnections(client_);
    }
    context_.world.RunFor(DrawOneOf<Duration>(random_, {20ms, 20ms, 3s}));
    if (random_.DrawBool(0.5)) first.reset();
    InjectFault();
    first.reset();
    network_.BlackHoleConnections(client_, loss == Loss::kDroppedReplies ? 1 : 0);
    network_.HealAll();
    // The reset must not arrive after the resend, which takes the same path.
    context_.world.RunFor(context_.scenario.network.latency.maximum);
    if (random_.DrawBool(0.3)) {
      ScriptedConnection unread(client_, DrawServer().GetMachine());
      unread.QueueCommands({{"PING"}});
      WaitUntil([&] { return unread.ReceiveReplies(); }, "PING");
      unread.QueueCommands(pipeline_);
      WaitUntil([&] { return unread.SendCommands(); }, "room in the socket");
      network_.PartitionOneWay(last_server_->GetMachine(), client_);
      context_.world.RunFor(3s);
      network_.ResetConnections(client_);
      network_.HealAll();
    }
    Resend();
  }

  void ResendBeforeFirstAttempt(Loss loss) {
    std::optional<ScriptedConnection> first = OpenFirstConnection();
    if (loss == Loss::kPausedNode) {
      first_host_.FindProcess()->Pause();
      paused_host_ = &first_host_;
    } else {
      network_.PartitionOneWay(client_, first_host_.GetMachine());
    }
    first->QueueCommands(pipeline_);
    if (random_.DrawBool(0.5)) QueueUnreadInput(*first);
    first->SendCommands();
    context_.world.RunFor(random_.DrawDuration({200ms, 3s}));
    first.reset();
    for (const Command& command : pipeline_) Call(command);
    DeleteKeysOncePresent();
    network_.HealAll();
    if (std::exchange(paused_host_, nullptr) != nullptr) first_host_.FindProcess()->Resume();
    context_.world.RunFor(5s);
  }

  ScriptedConnection OpenFirstConnection() {
    ScriptedConnection connection(client_, first_host_.GetMachine());
    connection.QueueCommands({{"PING"}});
    WaitUntil([&] { return connection.ReceiveReplies(); }, "PING");
    return connection;
  }

  void InjectFault() {
    const auto kind = DrawOneOf(random_, {CrashKind::kProcess, CrashKind::kPowerLoss});
    const Duration downtime = random_.DrawDuration({{}, 3s});
    const auto fault = DrawOneOf<std::string_view>(
        random_, {"none", "none", "node", "leader", "both", "move", "copy", "all", "old log"});
    spdlog::warn("FAULT before the resend: {}", fault);
    NodeHost& leader = GetLeader();
    if (fault == "node" || fault == "both") first_host_.Crash(kind, downtime);
    if (fault == "leader" || fault == "both") leader.Crash(kind, downtime);
    if (fault == "move") MoveSlot(random_.DrawBelow(cluster_.hosts.size()));
    if (fault == "copy" || fault == "old log") FillLog();
    if (fault == "copy") {
      const NodeId node = cluster_.ReadMap()->GetAssignment(target_.slot).active.voters[1].node;
      cluster_.hosts[node].Crash(CrashKind::kPowerLoss, {});
      cluster_.hosts[node].GetMachine().GetDisk().Wipe();
      WaitUntilSettled();
      MoveSlot(node);
    }
    if (fault == "all" || fault == "old log" || (fault == "copy" && random_.DrawBool(0.5))) {
      for (NodeHost& host : cluster_.hosts) host.Crash(kind, downtime);
    }
    if (fault != "none") WaitUntilSettled();
    observer_connection_.reset();
  }

  // Moves the first attempt out of the segments that recovery reads.
  void FillLog() {
    for (size_t index = 0; index < 200; ++index) {
      Call({"SET", target_.keys.front() + "/filler", fmt::format("{:500}", index)});
    }
  }

  void MoveSlot(NodeId node) {
    cluster_.admin.SendRequest(
        fmt::format(R"({{"command": "move-slots", "first": {0}, "last": {0}, "to": {1}}})",
                    target_.slot, node));
    context_.world.RunFor(1s);
  }

  void Resend() {
    ScriptedConnection connection(client_, DrawServer().GetMachine());
    connection.QueueCommands(pipeline_);
    WaitUntil([&] { return connection.ReceiveReplies(); }, "the replies to the resend");
  }

  void DeleteKeysOncePresent() {
    const Instant deadline = context_.world.GetTime() + kTimeout;
    while (Call({"GET", keys_.back()}).empty() && !context_.HasFailed()) {
      if (context_.world.GetTime() > deadline) {
        // The rest of a long pipeline does not run after 100 ms without an acknowledged reply.
        keys_.size() > 2 && probe_wait_count_ > initial_probe_wait_count_
            ? keys_.pop_back()
            : context_.Fail("the pipeline was never applied");
      }
      context_.world.RunFor(10ms);
    }
    for (const std::string& key : keys_) Call({"DEL", key});
  }

  // Repeats `command` on the observer's machine until its reply is no error, and returns that.
  std::string Call(const Command& command) {
    for (const Instant deadline = context_.world.GetTime() + 3 * kTimeout; !context_.HasFailed();) {
      if (!observer_connection_) observer_connection_.emplace(observer_, DrawServer().GetMachine());
      ScriptedConnection& connection = *observer_connection_;
      connection.QueueCommands({command});
      static_cast<void>(context_.world.RunUntil(
          [&] { return connection.ReceiveReplies() || connection.HasEnded(); }, kCallTimeout));
      std::string reply = connection.ReceiveReplies() ? connection.GetReplies().back() : "-none";
      if (!reply.starts_with('-')) return reply;
      observer_connection_.reset();
      context_.world.RunFor(200ms);
      if (context_.world.GetTime() > deadline) {
        context_.Fail(fmt::format("{} {} keeps failing: {}", command[0], command[1], reply));
      }
    }
    return {};
  }

  void CheckSuccess(const ScriptedConnection& connection) {
    for (const std::string& reply : connection.GetReplies()) {
      if (reply.starts_with('-')) context_.Fail("without a fault, a write failed: " + reply);
    }
  }

  void WaitUntil(absl::FunctionRef<bool()> predicate, std::string_view subject) {
    if (!context_.HasFailed() && !context_.world.RunUntil(predicate, kTimeout)) {
      context_.Fail(fmt::format("timeout while waiting for {}", subject));
    }
  }

  void WaitUntilSettled() {
    const Instant start_time = context_.world.GetTime();
    WaitUntil(
        [&] {
          return cluster_.admin.PollAllStatuses(AdminClient::Condition::kSettled, start_time);
        },
        "the cluster to settle");
  }

  NodeHost& GetLeader() {
    return cluster_.hosts[cluster_.ReadMap()->GetAssignment(target_.slot).active.GetLeader().node];
  }

  // Returns a node that accepts writes to the slots of DrawServedRegister() and of `target_`.
  NodeHost& DrawServer() {
    last_server_ = &cluster_.hosts[random_.DrawBelow(cluster_.hosts.size())];
    if (!IsForwarding() || last_server_ == paused_host_) last_server_ = &GetLeader();
    return *last_server_;
  }
  const Register& DrawServedRegister() {
    return IsForwarding() ? history_.GetRegisters()[random_.DrawBelow(3)] : target_;
  }
  bool IsGuardTiny() const { return context_.scenario.GetResendGuardBytes() < 64 * kKiB; }
  bool IsForwarding() const {
    return context_.scenario.resp_topology != server::RespTopology::kLeaders;
  }

  RunContext& context_;
  Random& random_;
  History& history_;
  Cluster& cluster_;
  Network& network_ = context_.world.GetNetwork();
  // The nodes see one source address for all simulated machines.
  Machine& client_ = context_.world.AddMachine("resender");
  Machine& observer_ = context_.world.AddMachine("observer");
  const Register& target_ = history_.GetRegisters().front();
  NodeHost* paused_host_ = nullptr;
  NodeHost* last_server_ = nullptr;
  NodeHost& first_host_ = DrawServer();
  const std::atomic<uint64_t>& probe_wait_count_ =
      instrumentation::GetProbeCounter("resend.write_awaits_probe");
  uint64_t initial_probe_wait_count_ = UINT64_MAX;  // Before the first attempt.
  std::vector<std::string> keys_;
  std::vector<Command> pipeline_;
  std::optional<ScriptedConnection> observer_connection_;
};

}  // namespace

void RunResendTrial(RunContext& context, History& history, Cluster& cluster) {
  ResendTrial(context, history, cluster).Run();
}

void RunStalledWriterTrial(RunContext& context, History& history, Cluster& cluster) {
  ResendTrial(context, history, cluster).RunStalledWriter();
}

}  // namespace slotkv::simulation
