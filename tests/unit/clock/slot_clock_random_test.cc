// Runs the clocks of one slot's three replicas through random pauses, delays, failovers and
// restarts, and compares them with real time.
#include <gtest/gtest.h>

#include <deque>
#include <memory>

#include "base/instrumentation.h"
#include "replication/clock/slot_clock_table.h"
#include "tests/simulation/world/random.h"

namespace slotkv::replication {
namespace {

using namespace std::chrono_literals;

constexpr SlotId kSlot = 7;
constexpr NodeId kNodeCount = 3;
constexpr uint64_t kSeedCount = 1000;
constexpr Duration kStoreMargin = 150ms;  // By which a follower's stored clock can lag.

struct Entry {
  Epoch epoch = 0;
  Duration slot_time{};  // These three are as of its append.
  Duration real_time{};
  Duration lost_time{};
};

struct Process {
  PeerClocks peers;
  SlotClockTable clocks{peers};
};

struct Node {
  SlotTimeStamp ReadClock() const { return process->clocks.ReadClock(kSlot, now); }
  LogPosition GetLastPosition() const { return {log.back().epoch, log.size()}; }

  Member member;
  Instant now;
  std::unique_ptr<Process> process;
  std::vector<Entry> log;
  SlotTimeStamp stored_stamp;
};

struct Outcome {
  bool is_early = false;  // A clock has advanced further than real time since an entry's append.
  bool is_late = false;   // The leader's has lost more than the faults since then explain.
};

class SlotModel {
 public:
  explicit SlotModel(uint64_t seed) : random_(seed) {
    for (NodeId id = 0; id < kNodeCount; ++id) {
      nodes_[id].member.node = id;
      nodes_[id].now = Instant(random_.DrawDuration({1s, 100h}));
      StartProcess(nodes_[id]);
    }
    AppendEntry({std::chrono::years(57), leader_->now});
    for (NodeId id = 1; id < kNodeCount; ++id) DeliverMessage(0, id);
  }

  Outcome RunSteps() {
    for (int step = 0; step < 400; ++step) {
      RunRandomStep();
      AdvanceTime(1us, /*stopped_mask=*/0);
      CheckClocks();
    }
    return outcome_;
  }

 private:
  void RunRandomStep() {
    const uint64_t choice = random_.DrawBelow(100);
    Node& node = nodes_[random_.DrawBelow(kNodeCount)];
    Node& other = nodes_[(node.member.node + random_.DrawBetween(1, 2)) % kNodeCount];
    if (choice < 20) {
      AdvanceTime(random_.DrawDuration({0ms, 200ms}), /*stopped_mask=*/0);
    } else if (choice < 23) {
      AdvanceTime(random_.DrawDuration({10ms, 30s}), random_.DrawBelow(1 << kNodeCount));
    } else if (choice < 29) {
      AppendEntry(leader_->ReadClock());
    } else if (choice < 45) {
      SendHeartbeat(node, other);
    } else if (choice < 97) {
      while (DeliverMessage(node.member.node, other.member.node) && random_.DrawBool(0.7)) {
      }
    } else if (choice < 99) {
      ChangeLeader(node, other);
    } else {
      RestartNode(node);
      if (&node == leader_) ChangeLeader(other, node);
    }
  }

  void AdvanceTime(Duration duration, uint64_t stopped_mask) {
    real_time_ += duration;
    if (stopped_mask != 0) lost_time_ += duration;
    for (Node& node : nodes_) {
      if ((stopped_mask >> node.member.node & 1) == 0) node.now += duration;
    }
  }

  void StartProcess(Node& node) {
    node.member.incarnation = ++last_incarnation_;
    node.process = std::make_unique<Process>();
    const NodeId id = node.member.node;
    node.process->peers.SetLivePeers(
        std::array{NodeId((id + 1) % kNodeCount), NodeId((id + 2) % kNodeCount)});
  }

  void RestartNode(Node& node) {
    StartProcess(node);
    node.process->clocks.AnchorClock(kSlot, node.log.size(), node.stored_stamp);
    StoreClock(node);
    lost_time_ += kStoreMargin;
  }

  static void StoreClock(Node& node) {
    const auto stamp = node.process->clocks.UpdateStoredStamp(kSlot, /*may_advance=*/true);
    node.stored_stamp = stamp.value_or(node.stored_stamp);
  }

  void AppendEntry(SlotTimeStamp stamp) {
    leader_->log.push_back({epoch_, stamp.slot_time, real_time_, lost_time_});
    leader_->process->clocks.AnchorClock(kSlot, leader_->log.size(), stamp);
    StoreClock(*leader_);
    for (Node& follower : nodes_) {
      if (&follower == leader_) continue;
      SendMessage(*leader_, follower,
                  [this, &follower, stamp, log = leader_->log, sender = leader_->member] {
                    if (log.back().epoch != epoch_) return;
                    lost_time_ += real_time_ - log.back().real_time;
                    ReceiveLog(follower, log, stamp, sender);
                  });
    }
  }

  static void ReceiveLog(Node& node, std::vector<Entry> log, SlotTimeStamp stamp, Member sender) {
    node.log = std::move(log);
    node.process->clocks.AnchorClock(kSlot, node.log.size(), stamp, sender, node.now);
    StoreClock(node);
  }

  void SendHeartbeat(Node& node, Node& peer) {
    SendMessage(node, peer, [this, &node, &peer, sender = node.member, request_time = node.now] {
      peer.process->peers.DetectPause(sender, request_time, peer.now);
      SendMessage(peer, node, [=, &node, replier = peer.member, peer_time = peer.now] {
        if (node.member != sender) return;
        node.process->peers.RecordSample(replier, {request_time, peer_time, node.now});
      });
    });
  }

  // `successor` adopts the higher of its own log and that of `source`.
  void ChangeLeader(Node& successor, const Node& source) {
    if (source.GetLastPosition() > successor.GetLastPosition()) {
      ReceiveLog(successor, source.log, source.ReadClock(), source.member);
    }
    SlotTimeStamp stamp = successor.ReadClock();
    if (successor.process->clocks.HasAllStamps(kSlot, successor.GetLastPosition(),
                                               source.GetLastPosition())) {
      stamp.slot_time = std::max(stamp.slot_time, source.ReadClock().slot_time);
    }
    leader_ = &successor;
    ++epoch_;
    AppendEntry(stamp);
  }

  void SendMessage(const Node& sender, const Node& receiver, Callback<void()> on_delivery) {
    links_[sender.member.node][receiver.member.node].push_back(std::move(on_delivery));
  }

  // Returns false if the link has no message.
  bool DeliverMessage(NodeId sender, NodeId receiver) {
    std::deque<Callback<void()>>& link = links_[sender][receiver];
    if (link.empty()) return false;
    link.front()();
    link.pop_front();
    return true;
  }

  void CheckClocks() {
    for (const Node& node : nodes_) {
      const Duration slot_time = node.ReadClock().slot_time;
      for (const Entry& entry : node.log) {
        const Duration lag = (real_time_ - entry.real_time) - (slot_time - entry.slot_time);
        outcome_.is_early |= lag < 0ns;
        outcome_.is_late |= &node == leader_ && lag > lost_time_ - entry.lost_time;
      }
    }
  }

  simulation::Random random_;
  std::array<Node, kNodeCount> nodes_;
  std::array<std::array<std::deque<Callback<void()>>, kNodeCount>, kNodeCount> links_;
  Node* leader_ = nodes_.data();
  Epoch epoch_ = 1;
  Incarnation last_incarnation_ = 0;
  Duration real_time_{};
  Duration lost_time_{};  // The sum of the pauses, the delays of stamps, and the store margins.
  Outcome outcome_;
};

TEST(SlotClockRandomTest, NoKeyExpiresEarlyOrLaterThanTheFaultsExplain) {
  for (uint64_t seed = 1; seed <= kSeedCount; ++seed) {
    const Outcome outcome = SlotModel(seed).RunSteps();
    ASSERT_FALSE(outcome.is_early) << "seed " << seed;
    ASSERT_FALSE(outcome.is_late) << "seed " << seed;
  }
}

class SlotClockPlantedBugTest : public testing::TestWithParam<std::string> {};

TEST_P(SlotClockPlantedBugTest, ExpiresAKeyEarly) {
  const instrumentation::ScopedPlantedBug bug(GetParam());
  size_t early_count = 0;
  for (uint64_t seed = 1; seed <= kSeedCount; ++seed) {
    early_count += SlotModel(seed).RunSteps().is_early ? 1 : 0;
  }
  RecordProperty("early_count", std::to_string(early_count));
  EXPECT_GT(early_count, 0);
}

INSTANTIATE_TEST_SUITE_P(, SlotClockPlantedBugTest,
                         testing::Values("slot_time_never_decreases", "adopt_clock_of_shorter_log",
                                         "use_sample_before_stamp", "count_pause_before_stamp",
                                         "count_pause_twice", "keep_stored_clock"),
                         [](const auto& info) { return info.param; });

}  // namespace
}  // namespace slotkv::replication
