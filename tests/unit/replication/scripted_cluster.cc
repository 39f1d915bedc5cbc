#include "tests/unit/replication/scripted_cluster.h"

#include <algorithm>

#include "base/check.h"

namespace slotkv::replication {

using std::chrono::milliseconds;

namespace {

// Returns the header of `message`. A stream's gets the type of the per-slot messages it stands for.
MessageHeader GetEquivalentHeader(std::string_view message) {
  auto header = LoadFixed<MessageHeader>(message.data());
  if (header.type == MessageType::kStreamBlock) header.type = MessageType::kAppend;
  if (header.type == MessageType::kDurableRange) header.type = MessageType::kAppendReply;
  if (header.type == MessageType::kCommittedRange || header.type == MessageType::kRevalidate) {
    header.type = MessageType::kCommitNotice;
  }
  return header;
}

}  // namespace

class ScriptedCluster::Process final : public ReplicatorHost {
 public:
  class Link final : public io::PeerLink {
   public:
    Link(Process& sender, NodeId receiver) : sender_(sender), receiver_(receiver) {}

    bool Send(std::string_view header, std::string_view payload) override {
      ScriptedCluster& cluster = sender_.cluster;
      ++cluster.message_counts_[LoadFixed<MessageType>(header.data())];
      if (!cluster.AreConnected(sender_.member.node, receiver_) || !IsResponsive()) return true;
      if (cluster.is_withheld_ &&
          cluster.is_withheld_(sender_.member.node, receiver_, GetEquivalentHeader(header).type)) {
        cluster.withheld_messages_.emplace_back(
            receiver_, Message{sender_.member, std::string(header).append(payload)});
        return true;
      }
      const int count = cluster.get_delivery_count_
                            ? cluster.get_delivery_count_(GetEquivalentHeader(header))
                            : 1;
      std::deque<Message>& inbox = cluster.processes_[receiver_]->inboxes[sender_.member.node];
      inbox.insert(inbox.end(), count, {sender_.member, std::string(header).append(payload)});
      return true;
    }
    size_t GetBacklogBytes() const override { return sender_.cluster.backlog_bytes_; }
    bool IsResponsive() const override {
      return !sender_.cluster.nodes_without_links_.contains(receiver_);
    }

   private:
    Process& sender_;
    NodeId receiver_;
  };

  Process(ScriptedCluster& cluster, Member member, FakeDisk disk)
      : cluster(cluster),
        member(member),
        leases(cluster.now_),
        read_gate(leases, cluster.read_mode_),
        partition(kTestSlot, std::move(disk)),
        replicator({.node = member.node,
                    .partitions = {&partition, &second_partition},
                    .index = index.get(),
                    .reader = &reader,
                    .request_table_bytes = cluster.request_table_bytes_,
                    .boot_id = cluster.boot_id_},
                   *this, leases, read_gate) {
    for (FakePartition* const fake : {&partition, &second_partition}) {
      bool has_digests = false;
      fake->Recover(replicator, [&](auto report) {
        replicator.AddRecoveredSlots(*report);
        replicator.ComputeDigests(*report, [&] { has_digests = true; });
      });
      while (!has_digests) fake->RunCallbacks();
    }
  }

  Instant GetTime() const override { return cluster.now_; }
  uint64_t GetUnixTimeMs() const override { return cluster.unix_times_ms_[member.node]; }
  bool ConfirmClock(std::span<const NodeId> /*voters*/, Instant arrival_time) override {
    return cluster.now_ >= arrival_time + kScriptedClockDelay;
  }
  void SchedulePoll(Instant time) override { poll_time = time; }
  io::PeerLink& GetLink(io::PeerEndpoint endpoint) override {
    return links.try_emplace(endpoint.node, *this, endpoint.node).first->second;
  }
  Duration GetBusyDuration() const override {
    return cluster.busy_nodes_.contains(member.node) ? GetTime().time_since_epoch() : Duration();
  }
  bool ShouldYield() override { return cluster.yielding_nodes_.contains(member.node); }
  Duration GetBatchInterval() override {
    return std::chrono::milliseconds(cluster.busy_nodes_.contains(member.node) ? 1 : 0);
  }
  void ResumePeerInput() override {}
  void RequestMap(MapVersion /*version*/, NodeId /*source*/) override {}
  void OnMapApplied(MapVersion version) override { applied_version = version; }
  void SubmitReports(std::vector<protocol::SlotReport> reports) override {
    cluster.reports_.insert(cluster.reports_.end(), reports.begin(), reports.end());
  }
  void OnStorageFailure(const absl::Status& status) override { SLOTKV_CHECK(status.ok()); }

  ScriptedCluster& cluster;
  Member member;
  LeaseTable leases;
  ReadGate read_gate;
  FakePartition partition;
  FakePartition second_partition{kSecondSlot, {}};
  // It stays empty.
  FakeReader reader;
  std::unique_ptr<storage::Index> index = storage::Index::Create(
      {.partition_count = 2, .memory_bytes = storage::GetMinimumIndexBytes(2)});
  Replicator replicator;
  std::map<NodeId, Link> links;
  std::map<NodeId, std::deque<Message>> inboxes;  // By sender.
  Instant poll_time = Instant::max();
  MapVersion published_version = 0;
  MapVersion applied_version = 0;
};

ScriptedCluster::ScriptedCluster(SlotId last_slot, ReadMode read_mode)
    : processes_(kNodeCount), read_mode_(read_mode) {
  map_.ranges = {{kTestSlot, last_slot, {}},
                 {static_cast<SlotId>(last_slot + 1), kSlotCount - 1, {}}};
  for (NodeId node = 0; node < kNodeCount; ++node) Restart(node, FakeDisk{});
  SetTarget({0, 1, 2});
  SLOTKV_CHECK(Reconfigure({0, 1, 2}));
  RunFor(kLeaseDuration);
}

ScriptedCluster::~ScriptedCluster() = default;

void ScriptedCluster::RunFor(Duration duration) {
  FlushBatches();
  for (const Instant end = now_ + duration; now_ < end;) {
    now_ += milliseconds(1);
    for (const auto& process : processes_) Step(*process);
  }
}

void ScriptedCluster::Propose(const protocol::NodeList& voters) {
  protocol::Configuration& pending = BeginMapVersion().pending.emplace();
  pending.epoch = map_.version;
  for (const NodeId node : voters) pending.voters.push_back(processes_[node]->member);
}

void ScriptedCluster::SetTarget(const protocol::NodeList& target) {
  BeginMapVersion().target = target;
}

void ScriptedCluster::ForceRecovery(const protocol::NodeList& voters,
                                    const protocol::NodeList& sources) {
  Propose(voters);
  map_.ranges[0].assignment.recovery_epoch = map_.version;
  map_.ranges[0].assignment.recovery_sources = sources;
}

void ScriptedCluster::RestoreConfiguration(const protocol::Configuration& active,
                                           const protocol::NodeList& sources) {
  protocol::SlotAssignment& assignment = BeginMapVersion();
  assignment.active = active;
  assignment.recovery_sources = sources;
}

void ScriptedCluster::SplitAssignment() {
  protocol::SlotRange other_slots = map_.ranges[0];
  other_slots.first = kSecondSlot;
  map_.ranges[0].last = kTestSlot;
  map_.ranges.insert(map_.ranges.begin() + 1, other_slots);
}

bool ScriptedCluster::Activate() {
  const std::optional<protocol::Configuration> pending = map_.ranges[0].assignment.pending;
  if (!pending || !HasReport(protocol::SlotReport::Type::kActivate, pending->GetLeader().node)) {
    return false;
  }
  protocol::SlotAssignment& assignment = BeginMapVersion();
  assignment.active = *pending;
  assignment.pending.reset();
  assignment.recovery_sources.clear();
  RunFor(milliseconds(10));
  return true;
}

bool ScriptedCluster::Reconfigure(const protocol::NodeList& voters, Duration timeout) {
  Propose(voters);
  for (const Instant end = now_ + timeout; now_ < end; RunFor(milliseconds(1))) {
    if (Activate()) return true;
  }
  return false;
}

void ScriptedCluster::Restart(NodeId node, std::optional<FakeDisk> disk) {
  BeginMapVersion();
  map_.nodes[node].incarnation = map_.version;
  processes_[node] = std::make_unique<Process>(*this, Member{node, map_.version},
                                               disk ? *disk : GetPartition(node).GetDisk());
}

void ScriptedCluster::Isolate(NodeId node) {
  for (NodeId other = 0; other < kNodeCount; ++other) Disconnect(node, other);
  WithholdMaps(node);
}

void ScriptedCluster::Disconnect(NodeId first, NodeId second) {
  disconnected_pairs_.insert(std::minmax(first, second));
}

void ScriptedCluster::DeliverWithheldMessages(MessageType type) {
  std::erase_if(withheld_messages_, [&](const auto& entry) {
    const auto& [receiver, message] = entry;
    if (GetEquivalentHeader(message.bytes).type != type) return false;
    processes_[receiver]->inboxes[message.sender.node].push_back(message);
    return true;
  });
}

void ScriptedCluster::Heal() {
  nodes_without_polls_.clear();
  nodes_without_links_.clear();
  nodes_without_heartbeats_.clear();
  is_withheld_ = nullptr;
  disconnected_pairs_.clear();
  nodes_without_maps_.clear();
  stalled_disks_.clear();
  get_delivery_count_ = nullptr;
}

ScriptedWrite& ScriptedCluster::Submit(NodeId node, const std::string& key, const char* value,
                                       protocol::RequestId request, bool is_retry) {
  ScriptedWrite& write = SubmitInBatch(node, kTestSlot, key, value, request, is_retry);
  FlushBatches();
  return write;
}

ScriptedWrite& ScriptedCluster::SubmitInBatch(NodeId node, SlotId slot, const std::string& key,
                                              const char* value, protocol::RequestId request,
                                              bool is_retry) {
  ScriptedWrite& write = writes_.emplace_back();
  protocol::AppendMutation(write.mutations,
                           value != nullptr
                               ? protocol::Mutation{protocol::MutationType::kPut, key, value}
                               : protocol::Mutation{protocol::MutationType::kDelete, key});
  write.operation = {slot, is_retry, request, write.mutations, &write};
  write.operation.is_delayable = are_writes_delayable_;
  GetReplicator(node).SubmitWrite(write.operation, now_);
  unflushed_nodes_.insert(node);
  return write;
}

void ScriptedCluster::FlushBatches() {
  for (const NodeId node : std::exchange(unflushed_nodes_, {}))
    GetReplicator(node).FlushWrites(now_);
}

std::optional<protocol::KeyStatus> ScriptedCluster::Write(NodeId node, const std::string& key,
                                                          const char* value,
                                                          protocol::RequestId request,
                                                          bool is_retry) {
  const ScriptedWrite& write = Submit(node, key, value, request, is_retry);
  RunFor(milliseconds(10));
  return write.status;
}

std::string ScriptedCluster::Read(NodeId node, const std::string& key) {
  return LookUp(node, key, BeginRead(node, key, ReadScope::kLeader, now_), now_);
}

std::string ScriptedCluster::ReadFromFollower(NodeId node, const std::string& key) {
  const ReadTicket ticket = BeginRead(node, key, ReadScope::kFollower, now_);
  if (ticket.obstacle == ReadTicket::Obstacle::kInvalidatedKey) return "invalidated";
  return ticket.route.IsLedElsewhere() ? LookUp(node, key, ticket, now_) : "unavailable";
}

std::string ScriptedCluster::ReadWithoutLeader(NodeId node, const std::string& key) {
  const ReadGate& read_gate = processes_[node]->read_gate;
  const Instant arrival_time = now_;
  const ReadTicket ticket = BeginRead(node, key, ReadScope::kLeaderlessFollower, arrival_time);
  if (!ReadAuthority(read_gate).IsLeaderless(ticket)) return "unavailable";
  RunFor(milliseconds(1));
  if (read_gate.GetFollowerGate().ClaimRenewal(kTestSlot, arrival_time)) {
    GetReplicator(node).RequestGrant(kTestSlot);
  }
  RunFor(milliseconds(2));
  return LookUp(node, key, ticket, arrival_time);
}

std::string ScriptedCluster::ContinueReadWithoutLeader(NodeId node, const std::string& key,
                                                       Instant arrival_time) {
  const ReadTicket ticket = BeginRead(node, key, ReadScope::kLeaderlessFollower, arrival_time);
  return ticket.route.IsLedElsewhere() ? LookUp(node, key, ticket, arrival_time) : "unavailable";
}

ReadTicket ScriptedCluster::BeginRead(NodeId node, const std::string& key, ReadScope scope,
                                      Instant arrival_time) {
  const ReadGate& read_gate = processes_[node]->read_gate;
  const storage::Lookup lookup{.key = key, .slot = kTestSlot};
  return ReadAuthority(read_gate).BeginRead(kTestSlot, read_gate.GetReadTime(arrival_time), scope,
                                            {&lookup, 1});
}

std::string ScriptedCluster::LookUp(NodeId node, const std::string& key, const ReadTicket& ticket,
                                    Instant arrival_time) {
  const ReadGate& read_gate = processes_[node]->read_gate;
  if (!ReadAuthority(read_gate).ValidateRead(ticket, read_gate.GetReadTime(arrival_time))) {
    return "unavailable";
  }
  const auto& contents = GetPartition(node).GetDisk().contents;
  return contents.contains(key) ? contents.at(key) : "absent";
}

bool ScriptedCluster::HasReport(protocol::SlotReport::Type type, NodeId subject) const {
  const Epoch epoch = map_.GetAssignment(kTestSlot).GetLatestConfiguration().epoch;
  const protocol::SlotReport expected{type, kTestSlot, epoch, processes_[subject]->member};
  return std::ranges::count(reports_, expected) > 0;
}

FakePartition& ScriptedCluster::GetPartition(NodeId node, SlotId slot) {
  return slot == kTestSlot ? processes_[node]->partition : processes_[node]->second_partition;
}

FakeReader& ScriptedCluster::GetReader(NodeId node) { return processes_[node]->reader; }

Replicator& ScriptedCluster::GetReplicator(NodeId node) { return processes_[node]->replicator; }

PeerClocks& ScriptedCluster::GetPeerClocks(NodeId node) {
  return processes_[node]->leases.GetPeerClocks();
}

SlotClockTable& ScriptedCluster::GetSlotClocks(NodeId node) {
  return processes_[node]->read_gate.GetSlotClocks();
}

protocol::SlotAssignment& ScriptedCluster::BeginMapVersion() {
  ++map_.version;
  return map_.ranges[0].assignment;
}

bool ScriptedCluster::AreConnected(NodeId first, NodeId second) const {
  return !disconnected_pairs_.contains(std::minmax(first, second));
}

void ScriptedCluster::ExchangeHeartbeats(Process& sender) {
  for (const auto& receiver : processes_) {
    const NodeId node = receiver->member.node;
    if (receiver.get() == &sender || !AreConnected(sender.member.node, node)) continue;
    receiver->leases.RecordSupportGiven(sender.member.node, now_);
    receiver->leases.RecordHeartbeat(sender.member.node, now_);
    sender.leases.RecordCommitOfferId(node, receiver->leases.GetCommitOfferId(sender.member.node),
                                      now_);
    if (receiver->member.incarnation <= sender.applied_version) {
      sender.leases.RecordHeartbeatReply(node, now_);
    }
    if (receiver->published_version <= sender.applied_version) {
      sender.leases.RecordSupportReceived(node, now_);
    }
  }
}

void ScriptedCluster::Step(Process& process) {
  const NodeId node = process.member.node;
  if (process.published_version < map_.version && !nodes_without_maps_.contains(node)) {
    process.published_version = map_.version;
    process.replicator.QueueMap(std::make_shared<protocol::SlotMap>(map_));
  }
  if (!nodes_without_polls_.contains(node)) {
    process.replicator.ContinueMapApplication([] { return false; });
  }
  if (process.poll_time <= now_ && !nodes_without_polls_.contains(node)) {
    process.poll_time = Instant::max();
    process.replicator.Poll();
  }
  for (auto& [sender, inbox] : process.inboxes) {
    while (!inbox.empty() &&
           process.replicator.HandleMessage({inbox.front().sender}, inbox.front().bytes)) {
      inbox.pop_front();
    }
  }
  if (!stalled_disks_.contains(node)) {
    for (FakePartition* const partition : {&process.partition, &process.second_partition}) {
      partition->Sync();
      partition->RunCallbacks();
    }
  }
  if (!nodes_without_heartbeats_.contains(node)) ExchangeHeartbeats(process);
}

}  // namespace slotkv::replication
