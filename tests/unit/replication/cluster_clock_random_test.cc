// Checks the invariant of ClusterClock in seeded runs of many nodes. The clocks of the *faulty*
// nodes, a minority or one rack, step, stop and jump. Any node stalls, restarts or is cut off.
#include <gtest/gtest.h>

#include <algorithm>
#include <deque>
#include <memory>
#include <random>
#include <set>

#include "replication/lease/cluster_clock.h"

namespace slotkv::replication {
namespace {

using namespace std::chrono_literals;

constexpr Duration kTick = 20ms;
constexpr Duration kHeartbeatInterval = 100ms;
constexpr Duration kMaxSkew = 20ms;  // Of a correct wall clock.
// A stall of the receiver can delay the votes.
constexpr Duration kMaxWriteError = kWallClockTolerance / 2 + kClockSampleLifetime + 250ms;
constexpr Duration kMaxDeleteError = kWallClockTolerance + 100ms;
constexpr Duration kMaxRecoveryDuration = 2s;
constexpr Duration kStartUnixTime = 1'800'000'000s;

struct Heartbeat {
  NodeId sender;
  Duration delivery_time;
  Incarnation echo_incarnation;
  ClusterClock::Sample sample;
  bool needs_answer = true;
};

struct Write {
  Instant arrival_time;
  Duration true_time;
  std::array<NodeId, 2> slot_voters;
};

struct Node {
  uint32_t rack_id = 0;
  bool is_faulty = false;
  bool is_down = false;  // In the map.
  bool is_removed = false;
  int side = 0;  // Of a partition.
  Duration phase{};
  Instant now;
  Duration wall_error{};
  Duration resume_time{};  // It does not run before.
  bool are_clocks_stopped = false;

  Incarnation incarnation = 0;
  std::unique_ptr<ClusterClock> clock;  // Null while it is dead.
  std::deque<Heartbeat> inbox;
  std::map<NodeId, Heartbeat> unanswered;
  std::optional<Write> write;
  Duration last_write_time{};  // When a write last got its expiry time.
};

class ClockScenario {
 public:
  ClockScenario(uint64_t seed, bool has_polled_voters)
      : random_(seed),
        has_polled_voters_(has_polled_voters),
        nodes_(has_polled_voters ? DrawInteger(6, 12) : DrawInteger(3, 9)) {
    const int64_t rack_count = DrawInteger(1, 4);
    for (Node& node : nodes_) {
      node.rack_id = DrawInteger(1, rack_count);
      node.phase = DrawInteger(0, kHeartbeatInterval / kTick - 1) * kTick;
      node.now = Instant(DrawDuration(100h));
      node.wall_error = DrawDuration(2 * kMaxSkew) - kMaxSkew;
    }
    const bool has_faulty_rack = DrawInteger(0, 1) == 0;
    for (Node& node : nodes_) {
      node.is_faulty = !has_faulty_rack || node.rack_id == nodes_.front().rack_id;
      if (CompareFaultyWeight() > 0) node.is_faulty = false;
    }
    if (DrawInteger(0, 1) == 0) StepWallClocks();
    for (Node& node : nodes_) StartNode(node);
  }

  void Run() {
    for (int count = 0; count < 25 && !testing::Test::HasFailure(); ++count) {
      InjectFault();
      RunFor(DrawDuration(DrawInteger(0, 1) == 0 ? 300ms : 3s));
    }
    for (Node& node : nodes_) {
      node.side = 0;
      node.resume_time = time_;
      node.is_down = node.clock == nullptr;
    }
    for (Node& node : nodes_) {
      if (node.is_down && !node.is_removed && CompareFaultyWeight() >= 0) StartNode(node);
    }
    PublishMap();
    RunFor(kMaxRecoveryDuration * (has_polled_voters_ ? 2 : 1));
    if (CompareFaultyWeight() >= 0 || testing::Test::HasFailure()) return;
    for (const Node& node : nodes_) {
      if (node.clock == nullptr) continue;
      EXPECT_GT(node.last_write_time, time_ - 3 * kHeartbeatInterval) << "node " << GetId(node);
    }
  }

 private:
  int64_t DrawInteger(int64_t min, int64_t max) {
    return min + static_cast<int64_t>(random_() % static_cast<uint64_t>(max - min + 1));
  }
  Duration DrawDuration(Duration max) { return Duration(DrawInteger(0, max.count())); }
  NodeId GetId(const Node& node) const { return static_cast<NodeId>(&node - nodes_.data()); }
  uint64_t GetWallTimeMs(const Node& node) const {
    return (kStartUnixTime + time_ + node.wall_error) / 1ms;
  }

  bool WeighsRacks() const {
    std::set<uint32_t> rack_ids;
    for (const Node& node : nodes_) {
      if (!node.is_removed) rack_ids.insert(node.rack_id);
    }
    return rack_ids.size() >= 3;
  }

  // Returns the weight of the faulty voters minus that of the others. A faulty node that is marked
  // down counts, since it votes as soon as it is heard. Fewer than two correct nodes are no quorum.
  int CompareFaultyWeight() const {
    constexpr int kRackWeight = 2520;  // Every size of a rack divides it.
    std::map<uint32_t, std::pair<int, int>> racks;
    int correct_count = 0;
    for (const Node& node : nodes_) {
      if (node.is_removed || (node.is_down && !node.is_faulty)) continue;
      auto& [margin, size] = racks[WeighsRacks() ? node.rack_id : 0];
      margin += node.is_faulty ? 1 : -1;
      ++size;
      correct_count += node.is_faulty ? 0 : 1;
    }
    int weight = 0;
    for (const auto& [rack_id, rack] : racks) weight += rack.first * kRackWeight / rack.second;
    return correct_count < 2 ? std::max(weight, 0) : weight;
  }

  // With polled voters, the peers of a node end at its second running neighbor in each direction.
  bool IsHeartbeatPeer(const Node& node, const Node& other) const {
    const auto count_nodes_between = [this](const Node& first, const Node& last) {
      int count = 0;
      for (size_t index = GetId(first) + 1; index % nodes_.size() != GetId(last); ++index) {
        count += nodes_[index % nodes_.size()].is_down ? 0 : 1;
      }
      return count;
    };
    return !has_polled_voters_ || count_nodes_between(node, other) < 2 ||
           count_nodes_between(other, node) < 2;
  }

  void PublishMap() {
    for (const Node& node : nodes_) {
      if (node.clock == nullptr) continue;
      std::vector<ClusterClock::Voter> voters;
      std::map<uint32_t, uint32_t> rack_indexes{{node.rack_id, 0}};
      for (const Node& peer : nodes_) {
        if (&peer == &node || peer.is_removed) continue;
        const auto entry = rack_indexes.emplace(peer.rack_id, rack_indexes.size()).first;
        voters.push_back({GetId(peer), entry->second, peer.is_down, IsHeartbeatPeer(node, peer)});
      }
      // All nodes are voters, so the sizes of the racks add nothing.
      node.clock->SetVoters(voters, std::vector<uint32_t>(rack_indexes.size()));
    }
  }

  void StartNode(Node& node) {
    if (node.is_removed) return;
    node.clock = std::make_unique<ClusterClock>();
    node.incarnation = ++last_incarnation_;
    node.now = Instant(DrawDuration(100h));
    node.is_down = false;
    node.unanswered.clear();
    node.write.reset();
    PublishMap();
  }

  void StepWallClocks() {
    const auto draw_error = [this] {
      const Duration max = std::array<Duration, 4>{0s, 1s, 5s, 100'000h}[DrawInteger(0, 3)];
      return DrawDuration(2 * max) - max;
    };
    const Duration common_error = draw_error();
    const bool is_common = DrawInteger(0, 2) != 0;
    for (Node& node : nodes_) {
      if (node.is_faulty) node.wall_error = is_common ? common_error : draw_error();
    }
  }

  void InjectFault() {
    Node& node = nodes_[DrawInteger(0, std::ssize(nodes_) - 1)];
    const Duration duration = DrawDuration(DrawInteger(0, 1) == 0 ? 1s : 6s);
    const bool affects_all = DrawInteger(0, 1) == 0;
    switch (DrawInteger(0, 10)) {
      case 0:
        return StepWallClocks();
      case 1:
      case 2:  // A pause that stops the clocks.
        for (Node& other : nodes_) {
          // Most peers of a node must not pause together with it.
          if (!other.is_faulty || !((affects_all && !has_polled_voters_) || &other == &node))
            continue;
          other.resume_time = time_ + duration;
          other.are_clocks_stopped = true;
        }
        return;
      case 3:  // Both clocks jump.
        if (!node.is_faulty) return;
        node.now += 1s + duration;
        node.wall_error += 1s + duration;
        return;
      case 4:
        node.resume_time = time_ + duration;
        return;
      case 5:
        return StartNode(node);
      case 6:
        return node.clock.reset();
      case 7:  // The map marks the dead nodes down, or removes them.
        for (Node& other : nodes_) {
          if (other.clock != nullptr) continue;
          bool& flag = other.is_down && affects_all ? other.is_removed : other.is_down;
          const bool was_set = std::exchange(flag, true);
          if (CompareFaultyWeight() > 0) flag = was_set;
        }
        return PublishMap();
      case 8:
        for (Node& other : nodes_) other.side = affects_all ? other.is_faulty : DrawInteger(0, 1);
        return;
      default:
        for (Node& other : nodes_) other.side = 0;
    }
  }

  void RunFor(Duration duration) {
    for (const Duration end_time = time_ + duration; time_ < end_time;) {
      time_ += kTick;
      for (Node& node : nodes_) {
        node.are_clocks_stopped &= time_ < node.resume_time;
        if (node.are_clocks_stopped) {
          node.wall_error -= kTick;
        } else {
          node.now += kTick;
        }
      }
      for (Node& node : nodes_) {
        if (node.clock == nullptr) node.inbox.clear();
        if (node.clock != nullptr && time_ >= node.resume_time) RunNode(node);
      }
    }
  }

  void RunNode(Node& node) {
    CheckSafety(node);
    // The messages of different peers overtake each other.
    std::set<NodeId> delayed_senders;
    std::deque<Heartbeat> inbox = std::exchange(node.inbox, {});
    for (const Heartbeat& heartbeat : inbox) {
      if (heartbeat.delivery_time > time_ || delayed_senders.contains(heartbeat.sender)) {
        delayed_senders.insert(heartbeat.sender);
        node.inbox.push_back(heartbeat);
        continue;
      }
      if (heartbeat.needs_answer) node.unanswered.insert_or_assign(heartbeat.sender, heartbeat);
      if (heartbeat.echo_incarnation != node.incarnation) continue;
      node.clock->RecordSample(heartbeat.sender, heartbeat.sample, GetWallTimeMs(node), node.now);
      CheckSafety(node);
    }
    if (time_ % kHeartbeatInterval == node.phase) SendHeartbeats(node);
  }

  void SendHeartbeats(Node& node) {
    const std::vector<NodeId> polled_nodes =
        node.clock->ListVotersToPoll(time_ / kHeartbeatInterval, node.now);
    for (Node& peer : nodes_) {
      if (&peer == &node || peer.side != node.side) continue;
      const bool needs_answer =
          IsHeartbeatPeer(node, peer) || std::ranges::binary_search(polled_nodes, GetId(peer));
      if (!needs_answer && !node.unanswered.contains(GetId(peer))) continue;
      const Duration delay = DrawDuration(DrawInteger(0, 99) == 0 ? 2 * kTick : kTick);
      Heartbeat heartbeat{
          GetId(node), time_ + delay, 0, {node.incarnation, {}, node.now}, needs_answer};
      heartbeat.sample.unix_time_ms = GetWallTimeMs(node);
      if (const auto request = node.unanswered.extract(GetId(peer))) {
        heartbeat.echo_incarnation = request.mapped().sample.incarnation;
        heartbeat.sample.request_time = request.mapped().sample.monotonic_time;
      }
      peer.inbox.push_back(heartbeat);
    }
  }

  void CheckSafety(Node& node) {
    if (testing::Test::HasFailure()) return;
    const bool is_confirmed =
        node.write && node.clock->IsConfirmed(node.write->slot_voters, node.write->arrival_time,
                                              [](NodeId) { return false; });
    const ClusterClock::Reading reading = node.clock->ReadTime(GetWallTimeMs(node), node.now);
    const auto get_error_ms = [](uint64_t unix_time_ms, Duration true_time) {
      return static_cast<int64_t>(unix_time_ms) - (kStartUnixTime + true_time) / 1ms;
    };
    ASSERT_LE(get_error_ms(reading.min_unix_time_ms, time_), kMaxDeleteError / 1ms);
    if (is_confirmed && reading.state == ClusterClock::State::kVerified) {
      ASSERT_GE(get_error_ms(reading.unix_time_ms, node.write->true_time), -kMaxWriteError / 1ms);
      ASSERT_LE(get_error_ms(reading.unix_time_ms, time_), kMaxWriteError / 1ms);
      node.last_write_time = time_;
      node.write.reset();
    }
    if (!node.write) node.write = {node.now, time_, DrawSlotVoters(node)};
  }

  std::array<NodeId, 2> DrawSlotVoters(const Node& leader) {
    const auto draw_voter = [&] {
      return static_cast<NodeId>((GetId(leader) + DrawInteger(1, std::ssize(nodes_) - 1)) %
                                 std::ssize(nodes_));
    };
    return {draw_voter(), draw_voter()};
  }

  std::mt19937_64 random_;
  const bool has_polled_voters_;
  std::vector<Node> nodes_;
  Duration time_{};  // The true time since the start.
  Incarnation last_incarnation_ = 0;
};

// --gtest_random_seed=N selects the Nth other range of seeds.
void RunScenarios(uint64_t seed_count, bool has_polled_voters) {
  const uint64_t first_seed = GTEST_FLAG_GET(random_seed) * seed_count;
  for (uint64_t seed = first_seed; seed < first_seed + seed_count; ++seed) {
    ClockScenario(seed, has_polled_voters).Run();
    ASSERT_FALSE(testing::Test::HasFailure()) << "seed " << seed;
  }
}

TEST(ClusterClockRandomTest, VerifiedTimesAreCorrectAndAQuorumVerifies) {
  RunScenarios(300, /*has_polled_voters=*/false);
}

TEST(ClusterClockRandomTest, VerifiedTimesAreCorrectIfFewVotersAreHeartbeatPeers) {
  RunScenarios(100, /*has_polled_voters=*/true);
}

}  // namespace
}  // namespace slotkv::replication
