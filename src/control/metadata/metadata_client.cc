#include "control/metadata/metadata_client.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include "base/instrumentation.h"
#include "control/confirmation/map_quorum.h"
#include "control/confirmation/version_gaps.h"
#include "control/metadata/map_merge.h"

namespace slotkv::control {
namespace {

using protocol::NodeSet;
using protocol::SlotMap;
using namespace std::chrono_literals;

constexpr Duration kMinPollInterval = 1s;
constexpr Duration kPollIntervalPerNode = 25ms;  // Bounds the whole cluster's polls per second.
// One failed call must not cost the controller its role.
constexpr Duration kControllerRetryInterval = 100ms;
constexpr Duration kTopologyInterval = 30s;
constexpr Duration kMinConflictBackoff = 4ms;
constexpr Duration kMaxConflictBackoff = 1s;
constexpr int kMaxUpdateAttemptCount = 12;
// In this time, a process that has not registered, and so answers no probe, reads etcd many times.
constexpr Duration kContributionTimeout = 3s;
// Polls are up to 1.5 intervals apart, so this covers two of them, and a slow etcd.
constexpr int kChallengePollIntervalCount = 5;
// Exceeds kContributionTimeout and its probes.
constexpr Duration kMaxRestoreAttemptGap = 5s;

NodeSet GetActiveAndPendingVoters(const SlotMap& map) {
  NodeSet nodes;
  for (const auto& [first, last, assignment] : map.ranges) {
    for (const auto* configuration : {&assignment.active, &assignment.GetLatestConfiguration()}) {
      for (const Member voter : configuration->voters) nodes.set(voter.node);
    }
  }
  return nodes;
}

absl::Status MakeConflictError(const Fence& fence, const std::string& cluster_name) {
  return absl::FailedPreconditionError(fmt::format(
      "nodes {} have the slot map of another history than nodes {}; stop the nodes whose writes "
      "are to be discarded, delete the keys under /{}/, and run `slotkv cluster restore-metadata`",
      fmt::join(fence.conflicting_nodes, ", "), fmt::join(fence.contributors, ", "), cluster_name));
}

Duration GetRandomDelay(io::EventLoop& loop, Duration max_delay) {
  return Duration(loop.GetRandom() % max_delay.count());
}

}  // namespace

Duration DrawConflictBackoff(io::EventLoop& loop, int conflict_count, Duration max_delay) {
  const Duration backoff =
      kMinConflictBackoff * (1 << std::min(conflict_count, kMaxUpdateAttemptCount));
  return GetRandomDelay(loop, std::min(backoff, max_delay));
}

MetadataClient::MetadataClient(const AgentOptions& options, const AgentContext& context,
                               MapReplica& replica, Callback<void(protocol::MapStamp)> on_update,
                               StatusCallback on_fatal_error)
    : node_(options.node),
      cluster_name_(options.cluster_name),
      loop_(context.loop),
      host_(context.host),
      replica_(replica),
      on_update_(std::move(on_update)),
      on_fatal_error_(std::move(on_fatal_error)),
      metadata_store_(context.metadata_store),
      store_(context.metadata_store, options.cluster_name),
      poll_timer_(loop_.CreateTimer([this] { PollStore(); })),
      update_timer_(loop_.CreateTimer([this] { StartUpdateAttempt(); })) {}

Duration MetadataClient::GetPollInterval() const {
  const size_t node_count = replica_.GetMap() ? replica_.GetMap()->nodes.size() : 0;
  return std::max(kMinPollInterval, static_cast<int64_t>(node_count) * kPollIntervalPerNode);
}

void MetadataClient::SchedulePoll() {
  is_polling_ = true;
  const bool is_urgent =
      state_ == MetadataState::kUnreachable && replica_.GetMap()->controller.node == node_;
  const Duration interval = is_urgent ? kControllerRetryInterval : GetPollInterval();
  poll_timer_->Start(interval / 2 + GetRandomDelay(loop_, interval));
}

void MetadataClient::PollStore() {
  RefreshMap([this](const absl::Status& status) {
    if (!status.ok()) return SchedulePoll();
    ProbeWrites([this](const absl::Status& /*status*/) {
      if (loop_.GetTime() >= next_topology_time_) CheckTopology();
      SchedulePoll();
    });
  });
}

void MetadataClient::CheckTopology() {
  next_topology_time_ = Instant::max();
  metadata_store_.ReadTopology([this](absl::StatusOr<EtcdTopology> topology) {
    next_topology_time_ = loop_.GetTime() + (topology.ok() ? kTopologyInterval : 0s);
    if (!topology.ok()) return;
    const std::vector<std::string> endpoints = topology->other_addresses;
    for (const auto& [node, info] : replica_.GetMap()->nodes) {
      topology->other_addresses.push_back(info.peer_address);
    }
    std::string risk = DescribeQuorumRisk(*topology);
    if (risk.empty()) risk = DescribeEndpointRisk(topology->voters, endpoints);
    if (risk.empty())
      risk = DescribeMemberRisk(*topology, static_cast<int64_t>(loop_.GetUnixTimeMs() / 1000));
    if (!risk.empty() && risk != quorum_risk_) spdlog::warn("node {}: {}", node_, risk);
    quorum_risk_ = std::move(risk);
  });
}

Duration MetadataClient::GetOutageDuration() const {
  return state_ == MetadataState::kAvailable ? 0s : loop_.GetTime() - outage_start_time_;
}

void MetadataClient::SetState(MetadataState state, const absl::Status& status) {
  if (state == state_) return;
  if (state_ == MetadataState::kAvailable) outage_start_time_ = loop_.GetTime();
  is_fence_fresh_ &= state == MetadataState::kStale || state == MetadataState::kUnreachable;
  has_fence_gap_ |= is_fence_fresh_;
  challenge_.clear();
  state_ = state;
  if (status.ok()) {
    spdlog::info("node {}: etcd is available", node_);
  } else {
    spdlog::warn("node {}: {}", node_, std::string(status.message()));
  }
}

void MetadataClient::RecordWriteResult(const absl::Status& status) {
  has_write_failed_ = !status.ok();
  if (status.ok()) {
    // Only a read shows that stale contents have been restored.
    if (!HasWrongContents()) SetState(MetadataState::kAvailable, status);
  } else {
    SetState(absl::IsResourceExhausted(status) ? MetadataState::kFull : MetadataState::kUnreachable,
             status);
  }
}

void MetadataClient::ProbeWrites(StatusCallback on_done) {
  store_.ProbeWrites(/*is_registered=*/is_polling_,
                     [this, on_done = std::move(on_done)](const absl::Status& status) mutable {
                       RecordWriteResult(status);
                       on_done(status);
                     });
}

void MetadataClient::CheckClusterStopped(Duration min_duration, Callback<void(bool)> on_done) {
  store_.CreateChallenge(
      loop_.GetRandom(),
      [this, min_duration, start_time = loop_.GetTime(),
       on_done = std::move(on_done)](const absl::StatusOr<std::string>& challenge) mutable {
        if (!challenge.ok() || *challenge != challenge_) challenge_time_ = loop_.GetTime();
        challenge_ = challenge.value_or("");
        on_done(start_time - challenge_time_ >=
                std::max(min_duration, kChallengePollIntervalCount * GetPollInterval()));
      });
}

void MetadataClient::RefreshMap(StatusCallback on_done) {
  if (!replica_.IsInitialized()) {
    return loop_.Post(loop_.GetIndex(), [on_done = std::move(on_done)]() mutable {
      on_done(absl::UnavailableError("the node has not read its slot map yet"));
    });
  }
  // `known_map` was committed before this read starts, so an intact etcd cannot be behind it.
  const MapPointer known_map = replica_.GetMap();
  store_.Read(known_map, [this, known_map,
                          on_done = std::move(on_done)](absl::StatusOr<StoredMap> stored) mutable {
    if (!stored.ok()) SetState(MetadataState::kUnreachable, stored.status());
    const absl::Status status =
        stored.ok() ? HandleStoredMap(known_map, *std::move(stored)) : stored.status();
    if (status.ok() && has_write_failed_) return ProbeWrites(std::move(on_done));
    on_done(status);
  });
}

absl::Status MetadataClient::HandleStoredMap(const MapPointer& known_map, StoredMap stored) {
  is_fence_fresh_ &= !stored.fence.contributors.empty();
  absl::Status status = stored.map ? host_.CheckCluster(stored.map->cluster_id) : absl::OkStatus();
  // A map whose slots were never placed protects no data, and may come from a mistaken `init`.
  if (!stored.map && (!known_map || !known_map->initial_nodes.empty())) {
    status = absl::FailedPreconditionError(fmt::format(
        "cluster '{}' is not initialized in etcd; run `slotkv cluster init`", cluster_name_));
    SetState(MetadataState::kUninitialized, status);
  } else if (stored.map && known_map && stored.map->cluster_id != known_map->cluster_id) {
    status = absl::FailedPreconditionError(fmt::format(
        "slot_maps belongs to cluster ID {}, but cluster '{}' in etcd has cluster ID {}; correct "
        "the etcd settings, or empty the data directory to join that cluster",
        known_map->cluster_id, cluster_name_, stored.map->cluster_id));
    SetState(MetadataState::kForeign, status);
    if (!is_polling_ || !known_map->initial_nodes.empty()) on_fatal_error_(status);
  } else if (!status.ok()) {
    on_fatal_error_(status);
  } else if (stored.map && known_map &&
             (AreHistoriesIrreconcilable(*stored.map, *known_map) ||
              AreBothForksConfirmed(*stored.map, *known_map))) {
    SLOTKV_PROBE("control.irreconcilable_history_refused");
    status = absl::FailedPreconditionError(fmt::format(
        "a return to a cold copy or a forced restore or recovery has separated slot map {} in "
        "slot_maps from slot map {} in etcd; empty the data directory to join the history in etcd, "
        "or stop that history's nodes and delete the keys under /{}/ to discard it",
        known_map->version, stored.map->version, cluster_name_));
    if (!stored.fence.contributors.empty()) return RecordConflict(stored);
    SetState(MetadataState::kForeign, status);
    if (!is_polling_) on_fatal_error_(status);
  } else if (!stored.map || !stored.fence.contributors.empty() ||
             (known_map && stored.deltas.empty() && !stored.omitted_ancestor &&
              !ExtendsMap(*stored.map, *known_map))) {
    status = absl::FailedPreconditionError(
        "etcd has lost data or was rolled back; run `slotkv cluster restore-metadata`");
    SetState(MetadataState::kStale, status);
    FenceStore(known_map, std::move(stored));
  } else {
    if (!is_polling_) status = host_.CheckHistory(*stored.map);
    if (!status.ok()) {
      on_fatal_error_(status);
      return status;
    }
    if (!has_write_failed_ || HasWrongContents()) {
      SetState(MetadataState::kAvailable, status);
    }
    registrations_ = std::move(stored.registrations);
    registrations_stamp_ = protocol::GetStamp(*stored.map);
    replica_.AdoptMap(std::move(stored.map), std::move(stored.deltas), stored.omitted_ancestor);
  }
  return status;
}

// Only the order in which the nodes have started has put the other history into the fence.
absl::Status MetadataClient::RecordConflict(const StoredMap& stored) {
  Fence fence = stored.fence;
  if (std::ranges::count(fence.conflicting_nodes, node_) == 0) {
    fence.conflicting_nodes.push_back(node_);
    store_.ReplaceFence(stored, fence, [](const absl::Status& /*status*/) {});
  }
  absl::Status status = MakeConflictError(fence, cluster_name_);
  SetState(MetadataState::kForeign, status);
  return status;
}

// The next refresh repeats a write that fails. The compare-and-swap also makes a stale read
// harmless, since the write then has no effect.
void MetadataClient::FenceStore(const MapPointer& known_map, StoredMap stored) {
  const SlotMap& own_map = known_map ? *known_map : *stored.map;
  const bool is_covered = !stored.fence.contributors.empty() && CoversMap(*stored.map, own_map);
  const bool is_listed = std::ranges::count(stored.fence.contributors, node_) > 0;
  if (is_fence_fresh_ && is_listed && is_covered) return;
  // The lists may come from a backup of an earlier fence. Running nodes add themselves again.
  is_fence_fresh_ &= !is_listed;
  Fence fence =
      is_fence_fresh_ ? stored.fence : Fence{.conflicting_nodes = stored.fence.conflicting_nodes};
  std::erase(fence.conflicting_nodes, node_);
  fence.contributors.push_back(node_);
  if (!is_polling_) fence.restarted_nodes.push_back(node_);
  SLOTKV_PROBE("control.store_fenced");
  auto on_done = [this](const absl::Status& status) { is_fence_fresh_ |= status.ok(); };
  if (is_covered) return store_.ReplaceFence(stored, fence, on_done);
  const SlotMap merged = stored.map ? MergeMaps(*stored.map, own_map, loop_.GetRandom()) : own_map;
  store_.Replace(std::move(stored.head), merged, fence, on_done);
}

// The commit of any later map may have removed the requests.
std::span<const RegistrationRequest> MetadataClient::GetQueuedRegistrations() const {
  if (registrations_stamp_ != protocol::GetStamp(*replica_.GetMap())) return {};
  return registrations_;
}

SlotMap MetadataClient::CreateNextMap(const RegistrationRequest* own_request) const {
  SlotMap next = *replica_.GetMap();
  MapVersion gap = own_request != nullptr ? GetVersionGap(*own_request, next) : 0;
  for (const RegistrationRequest& request : GetQueuedRegistrations()) {
    if (gap == 0) gap = GetVersionGap(request, next);
  }
  SkipVersions(next, gap);
  ++next.version;
  // It comes first, so that a request of the node's previous process has no effect.
  if (own_request != nullptr) ApplyRegistration(*own_request, next);
  for (const RegistrationRequest& request : GetQueuedRegistrations()) {
    ApplyRegistration(request, next);
  }
  return next;
}

bool MetadataClient::HasChanges(SlotMap& next) const {
  --next.version;
  const bool has_changes = next != *replica_.GetMap();
  ++next.version;
  return has_changes;
}

void MetadataClient::CommitMap(SlotMap next, StatusCallback on_done) {
  CommitMap(std::move(next), nullptr, std::move(on_done));
}

void MetadataClient::CommitRegistration(const RegistrationRequest& request,
                                        StatusCallback on_done) {
  CommitMap(CreateNextMap(&request), &request, std::move(on_done));
}

void MetadataClient::CommitMap(SlotMap next, const RegistrationRequest* own_request,
                               StatusCallback on_done) {
  next.commit_id = loop_.GetRandom();
  replica_.GetConfirmation().LinkMap(next);
  const SlotMap& base = *replica_.GetMap();
  const std::string delta = protocol::EncodeMapDelta(base, next);
  const auto map = std::make_shared<const SlotMap>(std::move(next));
  store_.Commit(base, *map, delta, {GetQueuedRegistrations(), own_request},
                [this, map, delta,
                 on_done = std::move(on_done)](absl::StatusOr<RegistrationBatch> batch) mutable {
                  const absl::Status status = batch.status();
                  if (absl::IsAborted(status)) {
                    SLOTKV_PROBE("control.commit_conflict");
                    return on_done(status);
                  }
                  RecordWriteResult(status);
                  if (status.ok()) {
                    registrations_ = *std::move(batch);
                    registrations_stamp_ = protocol::GetStamp(*map);
                    replica_.AdoptMap(map, {delta});
                  } else {
                    SLOTKV_PROBE("control.commit_outcome_unknown");
                  }
                  on_done(status);
                });
}

void MetadataClient::UpdateMap(MapChange change, StatusCallback on_done) {
  updates_.push_back({std::move(change), std::move(on_done)});
  if (updates_.size() == 1) update_timer_->Start(0s);
}

void MetadataClient::StartUpdateAttempt() {
  RefreshMap([this](absl::Status status) {
    if (!status.ok()) return FinishUpdateAttempt(status);
    SlotMap next = CreateNextMap();
    status = updates_.front().change(next);
    if (!status.ok() || !HasChanges(next)) return FinishUpdateAttempt(status);
    CommitMap(std::move(next), [this, base = GetStamp(*replica_.GetMap())](absl::Status status) {
      if (status.ok()) on_update_(base);
      FinishUpdateAttempt(status);
    });
  });
}

void MetadataClient::FinishUpdateAttempt(const absl::Status& status) {
  Update& update = updates_.front();
  if (absl::IsAborted(status) && ++update.attempt_count < kMaxUpdateAttemptCount) {
    return update_timer_->Start(
        DrawConflictBackoff(loop_, update.attempt_count, kMaxConflictBackoff));
  }
  StatusCallback on_done = std::move(update.on_done);
  updates_.pop_front();
  if (!updates_.empty()) update_timer_->Start(0s);
  const bool is_retryable =
      absl::IsAborted(status) || (!status.ok() && state_ == MetadataState::kFull);
  on_done(is_retryable ? absl::UnavailableError(status.message()) : status);
}

void MetadataClient::RestoreMetadata(bool is_forced, RestoreCallback on_done) {
  // After a gap, etcd may hold the backup of an earlier fence. Only the first attempt of a command
  // resets the lists for that, or a large cluster with a slow etcd would never complete them.
  const Instant now = loop_.GetTime();
  const bool is_first_attempt = std::exchange(restore_time_, now) < now - kMaxRestoreAttemptGap;
  if (std::exchange(has_fence_gap_, false) && is_first_attempt) is_fence_fresh_ = false;
  store_.Read(nullptr, [this, is_forced,
                        on_done = std::move(on_done)](absl::StatusOr<StoredMap> stored) mutable {
    if (!stored.ok()) return on_done(stored.status());
    if (!stored->fence.conflicting_nodes.empty()) {
      return on_done(MakeConflictError(stored->fence, cluster_name_));
    }
    if (state_ == MetadataState::kForeign) {
      return on_done(absl::FailedPreconditionError(fmt::format(
          "etcd holds another cluster or history; stop its nodes, and delete the keys under /{}/",
          cluster_name_)));
    }
    if (stored->fence.contributors.empty()) {
      if (state_ == MetadataState::kAvailable) return on_done(stored->fence.contributors);
      return on_done(absl::UnavailableError("no node has stored its slot map in etcd yet"));
    }
    if (!is_fence_fresh_) {
      return on_done(absl::UnavailableError("this node has not stored its slot map in etcd yet"));
    }
    SlotMap map = CreateRestoredMap(*stored->map, loop_.GetRandom());
    // Even a complete quorum discards the maps of nodes that have been forced without it.
    map.lineage.forced_maps.push_back(GetStamp(map));
    const NodeSet contributors = protocol::MakeNodeSet(stored->fence.contributors);
    const bool has_quorum =
        HasQuorum(map, contributors, protocol::MakeNodeSet(stored->fence.restarted_nodes));
    NodeSet awaited_nodes = GetActiveAndPendingVoters(map);
    if (!has_quorum) awaited_nodes |= GetQuorumNodes(map);
    const std::vector<NodeId> nodes = protocol::ListNodes(awaited_nodes & ~contributors);
    if (!is_forced && !nodes.empty()) {
      return on_done(absl::UnavailableError(fmt::format(
          "nodes {} have not stored their slot maps in etcd; start them, or force the restore, "
          "which loses acknowledged writes if only they know the latest configuration of a slot",
          fmt::join(nodes, ", "))));
    }
    if (!has_quorum) {
      OverrideQuorum(map, contributors);
      // The next map would otherwise add the stopped nodes to the quorum set again.
      for (auto& [node, info] : map.nodes) {
        if (!contributors[node]) info.state = protocol::NodeState::kDown;
      }
      map.catalog.ConfirmBatch(map.version);  // Only the missing nodes may know that it was.
    }
    if (nodes.empty()) return CommitRestoredMap(*stored, map, std::move(on_done));
    AwaitContributions(*std::move(stored), std::move(map), std::move(on_done));
  });
}

// A contribution changes the head, so that the commit fails and the request is repeated.
void MetadataClient::AwaitContributions(StoredMap stored, SlotMap map, RestoreCallback on_done) {
  if (std::exchange(is_awaiting_contributions_, true)) {
    return on_done(absl::UnavailableError("another forced restore is in progress"));
  }
  std::vector<NodeId> absent_nodes;
  for (const auto& [node, info] : map.nodes) {
    if (std::ranges::count(stored.fence.contributors, node) == 0) absent_nodes.push_back(node);
  }
  auto finish_restore = [this, stored = std::move(stored), map, on_done = std::move(on_done)](
                            const std::set<NodeId>& running_nodes) mutable {
    is_awaiting_contributions_ = false;
    if (running_nodes.empty()) return CommitRestoredMap(stored, map, std::move(on_done));
    on_done(absl::UnavailableError(fmt::format(
        "nodes {} are running, but have not stored their slot maps in etcd; let them reach etcd, "
        "or stop them to discard their maps",
        fmt::join(running_nodes, ", "))));
  };
  restore_timer_ = loop_.CreateTimer([this, map = std::move(map), absent_nodes,
                                      finish_restore = std::move(finish_restore)]() mutable {
    probe_.ProbeNodes(map, absent_nodes, std::move(finish_restore));
  });
  restore_timer_->Start(kContributionTimeout);
}

void MetadataClient::CommitRestoredMap(const StoredMap& stored, const SlotMap& map,
                                       RestoreCallback on_done) {
  store_.Replace(
      stored.head, map, {},
      [this, nodes = stored.fence.contributors,
       on_done = std::move(on_done)](absl::Status status) mutable {
        if (!status.ok()) return on_done(absl::UnavailableError(status.message()));
        SLOTKV_PROBE("control.metadata_restored");
        RefreshMap([nodes, on_done = std::move(on_done)](auto) mutable { on_done(nodes); });
      });
}

}  // namespace slotkv::control
