#include "control/agent.h"

#include <fmt/core.h>
#include <spdlog/spdlog.h>

#include <nlohmann/json.hpp>

#include "base/instrumentation.h"
#include "control/admin/admin.h"
#include "control/confirmation/ack_exchange.h"
#include "control/confirmation/map_synchronizer.h"
#include "control/controller.h"
#include "control/membership/pair_failover.h"
#include "control/membership/peer_monitor.h"
#include "control/membership/registrar.h"
#include "control/membership/rejoin_policy.h"
#include "control/metadata/map_file.h"
#include "control/metadata/map_relay.h"
#include "control/metadata/map_replica.h"
#include "control/metadata/metadata_client.h"
#include "control/placement/slot_rules.h"

namespace slotkv::control {
namespace {

using protocol::NodeState;
using protocol::SlotMap;
using replication::kHeartbeatInterval;
using namespace std::chrono_literals;

// Between requests for a map that no request is known to wait for.
constexpr Duration kGossipInterval = 50ms;
constexpr Duration kMapRequestRetryDelay = 10ms;
constexpr Duration kShutdownTimeout = 5s;
constexpr int kMaxStopAttemptCount = 6;

// Returns whether `self` is a voter of a slot that has enough other nodes to replace it.
bool HasReplaceableVote(const SlotMap& map, Member self) {
  return std::ranges::any_of(map.ranges, [&](const protocol::SlotRange& range) {
    const protocol::SlotAssignment& assignment = range.assignment;
    return (assignment.active.HasVoter(self) ||
            assignment.GetLatestConfiguration().HasVoter(self)) &&
           ListLiveHolders(map, assignment).size() >= 2;
  });
}

// Returns whether a slot of `self` has lost another voter, and lacks two nodes that are up.
bool IsNeededAsVoter(const SlotMap& map, Member self) {
  const auto has_failed = [&](Member voter) { return voter != self && !map.IsLive(voter); };
  return std::ranges::any_of(map.ranges, [&](const protocol::SlotRange& range) {
    const protocol::SlotAssignment& assignment = range.assignment;
    return assignment.NamesNode(self.node) &&
           std::ranges::any_of(assignment.active.voters, has_failed) &&
           ListLiveHolders(map, assignment).size() < 2;
  });
}

AgentOptions AddRegistrationToken(AgentOptions options, io::EventLoop& loop) {
  options.info.registration_token = loop.GetRandom();
  return options;
}

class AgentImpl final : public Agent, private io::PeerHandler {
 public:
  AgentImpl(const AgentOptions& options, const AgentContext& context)
      : options_(AddRegistrationToken(options, context.loop)),
        context_(context),
        loop_(context.loop),
        self_{.node = options.node},
        file_(loop_, context.file_system),
        replica_([this] { OnMapChanged(); }, [this] { OnMapConfirmed(); }),
        metadata_(
            options, context, replica_, [this](protocol::MapStamp base) { SpreadUpdate(base); },
            [this](absl::Status status) { Fail(status); }),
        registrar_(options_, loop_, replica_, metadata_,
                   [this](absl::Status status) { Fail(status); }),
        liveness_(options, context),
        admin_(options.node, loop_, replica_, metadata_, liveness_, monitor_, acks_, controller_),
        publication_timer_(loop_.CreateTimer([this] { SaveMap(); })),
        heartbeat_timer_(loop_.CreateTimer([this] { RunHeartbeatRound(); })),
        refusal_timer_(loop_.CreateTimer([this] { RunHeartbeatRound(); })),
        shutdown_timer_(loop_.CreateTimer([this] { std::exchange(on_shutdown_, nullptr)(); })) {
    context.transport.SetHandler(*this);
    loop_.Post(loop_.GetIndex(), [this] { LoadMap(); });
  }

  void Start() override { registrar_.Start(); }

  void OnMapApplied(MapVersion version) override {
    admin_.SetAppliedVersion(version);
    if (IsRunning()) monitor_->OnMapApplied(version);
  }

  void RequestMap(MapVersion version, NodeId source) override {
    PullMap(version, source, kMapRequestRetryDelay);
  }

  void SynchronizeMap(Callback<void(absl::Status)> on_done) override {
    if (synchronizer_) return synchronizer_->SynchronizeMap(std::move(on_done));
    loop_.Post(loop_.GetIndex(), [on_done = std::move(on_done)]() mutable {
      on_done(absl::UnavailableError("the node has not registered yet"));
    });
  }

  void RequestConfirmation() override {
    if (IsRunning()) monitor_->RequestConfirmation();
  }

  void UpdateMap(MetadataClient::MapChange change, Callback<void(absl::Status)> on_done) override {
    metadata_.UpdateMap(std::move(change), std::move(on_done));
  }

  void SubmitReports(std::vector<protocol::SlotReport> reports) override {
    if (!IsRunning()) return;
    pair_failover_->HandleReports(reports);
    if (!reports.empty()) SendToController(SlotReportBatch{std::move(reports)});
  }

  void SubmitLoad(const protocol::LoadReport& report) override {
    load_ = report;
    if (IsRunning()) monitor_->RecordOwnRates(report.rates);
    if (!IsRunning() || (report.slots.empty() && !report.IsShortOfSpace())) return;
    const NodeId controller = GetMap().controller.node;
    if (controller == self_.node) {
      HandleMessage(self_, report);
    } else if (controller != kNoNode) {
      SendMessage(context_.transport, controller, report);
    }
  }

  void PrepareShutdown(Callback<void()> on_done) override {
    on_shutdown_ = std::move(on_done);
    shutdown_timer_->Start(IsRunning() ? kShutdownTimeout : 0s);
    if (IsRunning()) MarkStopping();
  }

  nlohmann::json GetStatus() const override { return admin_.BuildStatus(); }

  void ExecuteAdminRequest(const std::string& request,
                           Callback<void(absl::StatusOr<std::string>)> on_done) override {
    admin_.ExecuteRequest(request, std::move(on_done));
  }

 private:
  bool IsRunning() const { return monitor_.has_value() && !has_failed_; }
  const SlotMap& GetMap() const { return *replica_.GetMap(); }

  void Fail(const absl::Status& status) {
    if (std::exchange(has_failed_, true)) return;
    registrar_.Stop();
    if (monitor_) monitor_->SetHealthy(false);
    if (controller_) controller_->Stop();
    context_.host.OnFatalError(status);
  }

  // Registration

  // The token shows whether a transaction with an unknown outcome registered this process.
  bool IsRegisteredIn(const SlotMap& map) const {
    const protocol::NodeInfo* const info = map.FindNode(self_.node);
    return info != nullptr && info->registration_token == options_.info.registration_token &&
           (self_.incarnation == 0 || info->incarnation == self_.incarnation);
  }

  // The map

  void LoadMap() {
    file_.Load([this](absl::StatusOr<MapPointer> map) {
      if (!map.ok()) return Fail(map.status());
      registrar_.SetStoredMap(*map);
      replica_.Initialize(*std::move(map));
    });
  }

  void OnMapChanged() {
    if (has_failed_) return;
    if (IsRegisteredIn(GetMap())) {
      self_ = GetMap().GetCurrentMember(self_.node);
      registrar_.Stop();
      // Deferred, so that the controller pushes a map before it stores it, and updates are batched.
      publication_timer_->StartIfInactive(0s);
      if (controller_) controller_->OnMapChanged();
    } else if (self_.incarnation != 0) {
      SLOTKV_PROBE("control.incarnation_superseded");
      const protocol::NodeInfo* const info = GetMap().FindNode(self_.node);
      if (info != nullptr && published_map_ == nullptr) {
        return Fail(MakeLostRegistrationError(self_));
      }
      Fail(absl::AbortedError(
          info == nullptr
              ? fmt::format("node {} was removed from the cluster", self_.node)
              : fmt::format("another process registered as node {}: incarnation {} supersedes {}",
                            self_.node, info->incarnation, self_.incarnation)));
    }
  }

  // Stores the newest map. Versions that arrive meanwhile share the next write.
  void SaveMap() {
    if (has_failed_ || save_start_time_) return;
    save_start_time_ = loop_.GetTime();
    file_.Save(GetMap(), [this, map = replica_.GetMap()](const absl::Status& status) {
      save_start_time_.reset();
      if (!has_failed_) FinishSave(map, status);
    });
  }

  void FinishSave(const MapPointer& map, const absl::Status& status) {
    if (monitor_) monitor_->SetHealthy(status.ok());
    if (std::exchange(can_save_map_, status.ok()) && !status.ok()) {
      spdlog::error("node {}: cannot store the slot map: {}", self_.node, status.ToString());
    }
    if (!status.ok()) return publication_timer_->Start(kHeartbeatInterval);
    if (map != replica_.GetMap()) publication_timer_->Start(0s);
    AcknowledgeMap(map);
  }

  // Heartbeats and the controller use a stored map at once, since they lead to its confirmation.
  void AcknowledgeMap(const MapPointer& map) {
    const bool is_first = !monitor_;
    if (is_first) {
      context_.host.OnRegistered(map->cluster_id, self_.incarnation);
      monitor_.emplace(self_, context_);
    }
    stored_version_ = map->version;
    monitor_->SetStoredMap(map);
    if (is_first) {
      acks_.emplace(self_, options_, context_, replica_, metadata_);
      synchronizer_.emplace(self_, context_);
      controller_.emplace(self_, options_, context_, replica_, metadata_, *monitor_);
      controller_->OnMapChanged();
      pair_failover_.emplace(self_, replica_, metadata_, *monitor_);
      metadata_.SchedulePoll();
      ScheduleHeartbeatRound();
      AnnounceMap();
    }
    synchronizer_->SetStoredMap(GetStamp(*map));
    acks_->AcknowledgeMap(GetStamp(*map));
    PublishConfirmedMap();
  }

  void OnMapConfirmed() {
    if (!IsRunning()) return;
    acks_->OnMapConfirmed();
    controller_->OnMapConfirmed();
    PublishConfirmedMap();
  }

  void PublishConfirmedMap() {
    if (MapPointer map = replica_.TakeConfirmedMap(stored_version_); map && IsRegisteredIn(*map)) {
      if (published_map_ && !CoversEpochs(*map, *published_map_)) {
        return Fail(absl::AbortedError(
            fmt::format("a forced recovery or restore has discarded slot map {}; restart node {}",
                        published_map_->version, self_.node)));
      }
      published_map_ = map;
      monitor_->SetPublishedVersion(map->version);
      context_.host.PublishMap(map);
      synchronizer_->SetPublishedMap(std::move(map));
    }
    CheckShutdown();
  }

  // Tells the controller at once about a change that this node has committed.
  void AnnounceMap() {
    if (!IsRunning()) return;
    const NodeId controller = GetMap().controller.node;
    if (controller != self_.node && controller != kNoNode) {
      SendMessage(context_.transport, controller, MapUpdate{.version = GetMap().version});
    }
  }

  void SpreadUpdate(protocol::MapStamp base) {
    GetMap().controller == self_ ? RelayMap(base) : AnnounceMap();
  }

  // Asks `source` for its map, unless the previous request is less than `min_interval` old.
  void PullMap(MapVersion version, NodeId source, Duration min_interval) {
    if (!IsRunning() || version <= GetMap().version || source == self_.node) return;
    const Instant now = loop_.GetTime();
    const bool is_answered = requested_version_ <= GetMap().version;
    if (now < last_pull_time_ + min_interval && (!is_answered || min_interval == kGossipInterval)) {
      return;
    }
    last_pull_time_ = now;
    requested_version_ = version;
    SendMessage(context_.transport, source, MapRequest{protocol::GetStamp(GetMap())});
  }

  // Messages

  bool OnPeerMessage(const io::PeerSender& sender, std::string_view bytes) override {
    if (!IsRunning() || sender.member.node == self_.node) return true;
    if (std::optional<Message> message = DecodeMessage(bytes)) {
      std::visit([&](auto body) { HandleMessage(sender.member, std::move(body)); },
                 *std::move(message));
    }
    return true;
  }

  void OnPeerConnected(io::PeerEndpoint endpoint) override {
    if (IsRunning()) monitor_->ProbePeer(endpoint.node);
  }

  void OnPeerRefused(io::PeerEndpoint endpoint) override {
    if (IsRunning() && monitor_->RecordRefusal(endpoint.node)) {
      refusal_timer_->StartIfInactive(kRefusalDelay);
    }
  }

  std::optional<std::string> FindPeerAddress(NodeId node) override {
    const protocol::NodeInfo* const info = replica_.GetMap() ? GetMap().FindNode(node) : nullptr;
    return info == nullptr ? std::nullopt : std::optional(info->peer_address);
  }

  bool IsCurrentMember(Member member) const override {
    return IsRunning() && GetMap().IsCurrent(member);
  }

  void HandleMessage(Member sender, const Heartbeat& heartbeat) {
    monitor_->HandleHeartbeat(sender, heartbeat);
    // The timer has stopped with the clock, so the round that reports this pause is overdue.
    if (SumPauses() - reported_pause_sum_ >= kHeartbeatInterval) heartbeat_timer_->Start(0s);
    // A takeover waits until no peer hears the controller any more.
    if (monitor_->GetControllerWatch().GetSilence() > kSuspicionTimeout) controller_->CheckRole();
    const bool is_periodic = heartbeat.kind == HeartbeatKind::kPeriodic ||
                             heartbeat.kind == HeartbeatKind::kPeriodicProbe;
    PullMap(heartbeat.stored_version, sender.node,
            is_periodic ? kGossipInterval : kMapRequestRetryDelay);
    if (heartbeat.stored_version > heartbeat.published_version) {
      acks_->SendNoticeIfNewer(sender.node, heartbeat.published_version);
    }
  }

  void HandleMessage(Member /*sender*/, const ConfirmationNotice& notice) {
    replica_.RecordConfirmation(notice.confirmed_map);
  }

  void HandleMessage(Member sender, const VersionRequest& request) {
    // Without the controller and etcd, no other node collects the acknowledgements.
    if (const std::optional<MapAck> ack = acks_->FindUnansweredAck()) {
      SendMessage(context_.transport, sender.node, *ack);
    }
    synchronizer_->HandleRequest(sender, request);
  }

  void HandleMessage(Member sender, const VersionReply& reply) {
    PullMap(reply.stored_version, sender.node, kMapRequestRetryDelay);
    synchronizer_->HandleReply(sender, reply);
  }

  void HandleMessage(Member sender, const MapRequest& request) {
    if (request.known_map.version >= GetMap().version) return;
    SendMessage(context_.transport, sender.node, replica_.BuildUpdate(request.known_map));
  }

  void HandleMessage(Member sender, MapUpdate update) {
    const MapVersion version = update.version;
    const protocol::MapStamp base = protocol::GetStamp(GetMap());
    if (!replica_.ApplyUpdate(std::move(update))) return PullMap(version, sender.node, 0s);
    RelayMap(base);
  }

  // Sends the changes since `base` to this node's children in the relay tree.
  void RelayMap(protocol::MapStamp base) {
    if (!IsRunning() || GetMap().version == base.version) return;
    const std::vector<NodeId> children =
        ListRelayTargets(GetMap(), self_.node, /*is_root=*/GetMap().controller == self_);
    if (children.empty()) return;
    const std::string message = EncodeMessage(replica_.BuildUpdate(base));
    for (const NodeId child : children) SendEncodedMessage(context_.transport, child, message);
  }

  void HandleMessage(Member sender, protocol::LoadReport report) {
    controller_->RecordLoad(sender, std::move(report));
  }

  void HandleMessage(Member sender, LoadRequest /*request*/) {
    SendMessage(context_.transport, sender.node, load_);
  }

  void HandleMessage(Member sender, const CatalogEnvelope& envelope) {
    context_.host.OnCatalogMessage(sender, envelope.bytes);
  }

  // Handles a FailureReport, a SlotReportBatch or a MapAck.
  template <typename Report>
  void HandleMessage(Member /*sender*/, Report report) {
    const NodeId controller = GetMap().controller.node;
    if (std::exchange(report.needs_relay, false) && controller != kNoNode) {
      SLOTKV_PROBE("control.report_relayed");
      DeliverReport(controller, report);
    } else {
      RecordReport(report);
    }
  }

  void RecordReport(const auto& report) { controller_->RecordReport(report); }

  void RecordReport(const MapAck& ack) {
    PullMap(ack.stored_map.version, ack.origin.node, kMapRequestRetryDelay);
    acks_->HandleAck(ack);
  }

  template <typename Report>
  void DeliverReport(NodeId node, const Report& report) {
    if (node == self_.node) {
      RecordReport(report);
    } else {
      SendMessage(context_.transport, node, report);
    }
  }

  template <typename Report>
  void SendToController(Report report) {
    monitor_->WatchController();
    const NodeId relay = monitor_->GetControllerWatch().FindRelay();
    const NodeId controller = GetMap().controller.node;
    report.needs_relay = relay != kNoNode && controller != self_.node;
    if (controller != kNoNode) DeliverReport(report.needs_relay ? relay : controller, report);
  }

  // Failure reports

  // Rounds start at multiples of the interval on the wall clock. The heartbeats of all peers then
  // arrive together and share a few wake-ups. Only that saving depends on synchronized clocks.
  void ScheduleHeartbeatRound() {
    constexpr Duration kMinDelay = kHeartbeatInterval / 10;
    const Duration phase =
        std::chrono::milliseconds(loop_.GetUnixTimeMs() % (kHeartbeatInterval / 1ms));
    heartbeat_timer_->Start(kMinDelay + kHeartbeatInterval -
                            (phase + kMinDelay) % kHeartbeatInterval);
  }

  // Returns for how long this node's clock has stopped, according to its peers.
  Duration SumPauses() const {
    return context_.leases.GetPeerClocks().GetPauses().GetMaxPauseAfter(Instant::min());
  }

  void RunHeartbeatRound() {
    if (has_failed_) return;
    ScheduleHeartbeatRound();
    if (save_start_time_ && loop_.GetTime() - *save_start_time_ > context_.host.GetDiskTimeout()) {
      SLOTKV_PROBE("control.map_save_stalled");
      monitor_->SetHealthy(false);
    }
    monitor_->SendHeartbeats();
    FailureReport report{.origin = self_,
                         .suspects = monitor_->GetLiveness().ListSuspects(),
                         .requests_rejoin = ShouldRejoin()};
    report.health = context_.host.BuildHealthReport();
    report.health.RecordDelay(protocol::kNetwork, monitor_->GetLiveness().ComputeNetworkDelay());
    // Requests have waited for that long too, although no core could measure it.
    const Duration pause_sum = SumPauses();
    report.health.RecordDelay(protocol::kCpu,
                              pause_sum - std::exchange(reported_pause_sum_, pause_sum));
    if (report != FailureReport{.origin = self_}) {
      SendToController(report);
      for (const NodeId standby : ListStandbys(GetMap())) DeliverReport(standby, report);
    }
    controller_->CheckRole();
    pair_failover_->CheckSlots();
    liveness_.RenewRecords(GetMap(), monitor_->GetLiveness());
    if (const std::optional<MapAck> ack = acks_->FindUnansweredAck()) SendToController(*ack);
    acks_->ExchangeRecordsIfDue();
    CheckShutdown();
  }

  bool ShouldRejoin() {
    const Instant now = loop_.GetTime();
    rejoin_policy_.RecordRound(monitor_->GetLiveness().HearsAllPeers(), now);
    if (!GetMap().HasState(self_.node, NodeState::kDown)) return false;
    monitor_->WatchController();
    return rejoin_policy_.MayRejoin(now, IsNeededAsVoter(GetMap(), self_)) && !on_shutdown_;
  }

  // Shutdown

  void MarkStopping() {
    metadata_.UpdateMap(
        [this](SlotMap& map) {
          if (map.IsLive(self_)) map.nodes.at(self_.node).state = NodeState::kStopping;
          return absl::OkStatus();
        },
        [this](absl::Status status) {
          if (status.ok()) return CheckShutdown();
          // Without etcd, no handover is possible, and waiting would not help.
          if (++failed_stop_count_ < kMaxStopAttemptCount) return MarkStopping();
          if (on_shutdown_) shutdown_timer_->Start(0s);
        });
  }

  void CheckShutdown() {
    const SlotMap& map = GetMap();
    if (!on_shutdown_ || map.IsLive(self_) || HasReplaceableVote(map, self_) ||
        (map.controller == self_ && !ListStandbys(map).empty())) {
      return;
    }
    // A handover takes effect only with its confirmation, which may need this node.
    const bool has_successors =
        ListStandbys(map).size() + (map.IsLive(map.controller) ? 1 : 0) >= 2;
    if (has_successors && !acks_->IsStalled() &&
        !(published_map_ == replica_.GetMap() && replica_.GetConfirmation().IsSettled())) {
      return;
    }
    shutdown_timer_->Start(0s);
  }

  AgentOptions options_;
  AgentContext context_;
  io::EventLoop& loop_;
  Member self_;  // The incarnation is zero until the process has registered.
  bool has_failed_ = false;

  MapFile file_;
  MapReplica replica_;
  MapVersion stored_version_ = 0;  // Of the last map that this process has stored.
  MapPointer published_map_;
  std::optional<Instant> save_start_time_;  // Of the write in progress.
  Duration reported_pause_sum_{};
  bool can_save_map_ = true;
  MetadataClient metadata_;
  Registrar registrar_;
  // These five exist once the process has stored its registration.
  std::optional<PeerMonitor> monitor_;
  std::optional<AckExchange> acks_;
  std::optional<MapSynchronizer> synchronizer_;
  std::optional<Controller> controller_;
  std::optional<PairFailover> pair_failover_;
  LivenessRecords liveness_;
  AdminService admin_;
  protocol::LoadReport load_;

  Instant last_pull_time_ = Instant::min();
  MapVersion requested_version_ = 0;

  RejoinPolicy rejoin_policy_;

  Callback<void()> on_shutdown_;
  int failed_stop_count_ = 0;

  std::unique_ptr<io::Timer> publication_timer_;
  std::unique_ptr<io::Timer> heartbeat_timer_;
  std::unique_ptr<io::Timer> refusal_timer_;
  std::unique_ptr<io::Timer> shutdown_timer_;
};

}  // namespace

std::unique_ptr<Agent> Agent::Create(const AgentOptions& options, const AgentContext& context) {
  return std::make_unique<AgentImpl>(options, context);
}

}  // namespace slotkv::control
