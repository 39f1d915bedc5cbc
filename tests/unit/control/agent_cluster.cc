#include "tests/unit/control/agent_cluster.h"

#include <gtest/gtest.h>
#include <spdlog/spdlog.h>

#include "control/admin/cluster_status.h"
#include "control/confirmation/map_quorum.h"
#include "control/membership/cluster_activity.h"
#include "control/metadata/bootstrap.h"
#include "protocol/slot_map_codec.h"

namespace slotkv::control {

using protocol::SlotMap;
using protocol::SlotReport;
using namespace std::chrono_literals;

namespace {

// Returns whether a region of the map file has `map` or a later version.
bool IsMapStored(simulation::Disk& disk, const SlotMap& map) {
  constexpr size_t kStampOffset = sizeof(uint32_t) + 1 + sizeof(protocol::MapStamp);
  std::string sector(disk.GetSectorBytes(), 0);
  return std::ranges::any_of(std::array{size_t{0}, 2 * kMiB}, [&](size_t offset) {
    disk.GetFiles().at("slot_maps")->Read(offset, sector);
    const auto stamp = LoadFixed<protocol::MapStamp>(&sector[kStampOffset]);
    return stamp == protocol::GetStamp(map) || stamp.version > map.version;
  });
}

}  // namespace

AgentProcess::AgentProcess(simulation::Machine& machine, simulation::SimulatedEtcd& etcd,
                           NodeId node, Duration repair_delay,
                           const std::string& advertised_address, const std::string& rack)
    : process(machine.StartProcess()),
      leases(GetTime()),
      store(etcd.CreateClient(*process)),
      self{.node = node},
      apply_timer_(process->GetControlLoop().CreateTimer([this] { ApplyMap(); })) {
  const std::string address = machine.GetName() + ":7001";
  network = io::PeerNetwork::Create({.node = node, .listen_address = address},
                                    process->GetControlLoop(), process->GetServingLoops())
                .value();
  agent = Agent::Create(
      {.node = node,
       .info = {.peer_address = advertised_address.empty() ? address : advertised_address,
                .rack = rack},
       .repair_delay = repair_delay},
      {process->GetControlLoop(), process->GetFileSystem(), network->GetTransport(kControlLoop),
       *store, leases, *this});
  agent->Start();
}

void AgentProcess::OnRegistered(const std::string& cluster_id, Incarnation incarnation) {
  self.incarnation = incarnation;
  network->Start(cluster_id, incarnation);
}

void AgentProcess::PublishMap(MapPointer published_map) {
  EXPECT_TRUE(published_map->IsCurrent(self));
  EXPECT_TRUE(!map ||
              (published_map->version > map->version && CoversEpochs(*published_map, *map)));
  EXPECT_TRUE(IsMapStored(process->GetMachine().GetDisk(), *published_map));
  map = std::move(published_map);
  on_publication(map);
  apply_timer_->Start(1ms);
}

void AgentProcess::ApplyMap() {
  if (applies_maps) agent->OnMapApplied(map->version);
  std::vector<SlotReport> reports;
  for (const auto& [first, last, assignment] : map->ranges) {
    const protocol::Configuration& latest = assignment.GetLatestConfiguration();
    if (latest.GetLeader() != self || !std::ranges::all_of(latest.voters, can_replicate_to))
      continue;
    for (SlotId slot = first; slot <= last; ++slot) {
      if (assignment.pending) {
        reports.push_back({SlotReport::Type::kActivate, slot, latest.epoch, self});
        continue;
      }
      for (const NodeId node : assignment.target) {
        if (!map->IsUp(node) || node == self.node) continue;
        const Member member = map->GetCurrentMember(node);
        if (node == assignment.target.front() &&
            (latest.HasNode(node) || assignment.IsLeaderReplacedByLearner())) {
          reports.push_back({SlotReport::Type::kSuccessorReady, slot, latest.epoch, member});
        } else if (!latest.HasNode(node)) {
          reports.push_back({SlotReport::Type::kLearnerReady, slot, latest.epoch, member});
        }
      }
    }
  }
  if (!reports.empty() || !applies_maps) apply_timer_->Start(200ms);
  agent->SubmitReports(std::move(reports));
}

AgentCluster::AgentCluster(size_t node_count, uint64_t seed, size_t slot_count,
                           std::map<NodeId, std::string> racks)
    : world(seed), racks_(std::move(racks)) {
  spdlog::set_level(spdlog::level::off);
  BootstrapOptions options{.cluster_id = "first", .used_slot_count = slot_count};
  for (size_t node = 0; node < node_count; ++node) {
    options.nodes.push_back(node);
    StartNode(node);
  }
  InitializeCluster(etcd.GetDirectClient(), options,
                    [](absl::Status status) { EXPECT_TRUE(status.ok()) << status; });
}

void AgentCluster::StartNode(NodeId node) {
  if (node == machines_.size()) {
    machines_.push_back(&world.AddMachine(fmt::format("node{}", node)));
    processes_.emplace_back();
  }
  KillNode(node);
  processes_[node] =
      std::make_unique<AgentProcess>(*machines_[node], etcd, node, repair_delay, "", racks_[node]);
  processes_[node]->on_publication = [this](const MapPointer& map) { CheckPublishedMap(map); };
}

void AgentCluster::StartHighLoad() {
  SubmitLoadReports();
  world.RunFor(3 * protocol::kLoadReportInterval);
}

void AgentCluster::SubmitLoadReports() {
  const protocol::RequestRates rates{.read_rate = kMinHighLoadCost};
  for (const auto& process : processes_) {
    if (process) process->agent->SubmitLoad({.rates = rates, .slots = {{0, rates}}});
  }
  world.Schedule(protocol::kLoadReportInterval, [this] { SubmitLoadReports(); });
}

void AgentCluster::CheckPublishedMap(const MapPointer& map) {
  const auto [entry, is_new] = published_maps_.emplace(map->version, map);
  if (allows_forks) return;
  EXPECT_EQ(entry->second->commit_id, map->commit_id) << "version " << map->version;
  if (is_new && entry != published_maps_.begin()) {
    EXPECT_TRUE(CoversEpochs(*map, *std::prev(entry)->second)) << "version " << map->version;
  }
  if (is_new && std::next(entry) != published_maps_.end()) {
    EXPECT_TRUE(CoversEpochs(*std::next(entry)->second, *map)) << "version " << map->version;
  }
}

bool AgentCluster::IsPublishedWithFinalQuorumSet(const SlotMap& map) const {
  const auto entry = published_maps_.find(map.version);
  return entry != published_maps_.end() && entry->second->commit_id == map.commit_id &&
         HasFinalQuorumSet(map);
}

const SlotMap& AgentCluster::GetPublishedMap() const {
  const auto process = std::ranges::max_element(processes_, {}, [](const auto& process) {
    return process && process->map ? process->map->version : 0;
  });
  SLOTKV_CHECK(*process && (*process)->map);
  return *(*process)->map;
}

const SlotMap& AgentCluster::ReadMap() {
  map_store_.Read(stored_map_,
                  [this](absl::StatusOr<StoredMap> stored) { stored_map_ = stored.value().map; });
  return *stored_map_;
}

absl::StatusOr<nlohmann::json> AgentCluster::ExecuteAdmin(NodeId node,
                                                          const nlohmann::json& request) {
  std::optional<absl::StatusOr<std::string>> reply;
  GetProcess(node).agent->ExecuteAdminRequest(
      request.dump(), [&](absl::StatusOr<std::string> result) { reply = std::move(result); });
  SLOTKV_CHECK(world.RunUntil([&] { return reply.has_value(); }, 60s));
  SLOTKV_RETURN_IF_ERROR(reply->status());
  return nlohmann::json::parse(**reply);
}

bool AgentCluster::WaitForMap(absl::FunctionRef<bool(const SlotMap&)> predicate, Duration timeout) {
  const Instant deadline = world.GetTime() + timeout;
  while (!predicate(ReadMap())) {
    if (world.GetTime() >= deadline) return false;
    world.RunFor(10ms);
  }
  return true;
}

bool AgentCluster::WaitUntilSettled(Duration timeout) {
  return WaitForMap(
      [&](const SlotMap& map) {
        return IsPublishedWithFinalQuorumSet(map) &&
               std::ranges::all_of(processes_,
                                   [&](const auto& process) {
                                     return !process ||
                                            (map.IsLive(process->self) && process->map &&
                                             process->map->version == map.version);
                                   }) &&
               DescribeCluster(map, [&](NodeId node) { return !IsRunning(node); })["settled"];
      },
      timeout);
}

bool AgentCluster::WaitForFailover(NodeId node, Duration timeout) {
  MapVersion previous_version = 0;
  return WaitForMap(
      [&](const SlotMap& map) {
        // A node that the controller still hears can stay in the quorum set.
        const bool is_stable = std::exchange(previous_version, map.version) == map.version;
        if (GetQuorumNodes(map)[node] && !(is_stable && IsRunning(node))) return false;
        return IsPublishedWithFinalQuorumSet(map) && !map.IsUp(node) &&
               std::ranges::none_of(map.ranges, [&](const auto& range) {
                 return range.assignment.pending || range.assignment.active.HasNode(node);
               });
      },
      timeout);
}

std::vector<NodeId> AgentCluster::ListDownNodes() {
  std::vector<NodeId> nodes;
  for (const auto& [node, info] : ReadMap().nodes) {
    if (info.state != protocol::NodeState::kUp) nodes.push_back(node);
  }
  return nodes;
}

}  // namespace slotkv::control
