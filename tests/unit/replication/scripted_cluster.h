// Replicators of one or two slots over fake disks and links. The test acts as the controller.
#pragma once

#include <deque>
#include <functional>
#include <list>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "replication/lease/read_authority.h"
#include "replication/replicator.h"
#include "tests/unit/replication/fake_partition.h"
#include "tests/unit/replication/fake_reader.h"

namespace slotkv::replication {

inline constexpr SlotId kTestSlot = 0;
inline constexpr SlotId kSecondSlot = 1;  // It is empty after a restart.

inline constexpr Duration kScriptedClockDelay =
    std::chrono::milliseconds(10);  // Of a confirmation.

struct ScriptedWrite final : WriteObserver {
  void OnWriteDone(WriteOperation& done) override { status = done.status; }

  std::string mutations;
  WriteOperation operation;
  std::optional<protocol::KeyStatus> status;  // nullopt until the write is done.
};

class ScriptedCluster {
 public:
  static constexpr NodeId kNodeCount = 5;

  // Returns with nodes 0, 1 and 2 as the active voters, and node 0 serving. The slots up to
  // `last_slot` share one assignment.
  explicit ScriptedCluster(SlotId last_slot = kTestSlot, ReadMode read_mode = ReadMode::kLease);
  ScriptedCluster(const ScriptedCluster&) = delete;
  ScriptedCluster& operator=(const ScriptedCluster&) = delete;
  ~ScriptedCluster();

  // Advances time. Messages, heartbeats, maps and syncs flow unless the test has stopped them.
  void RunFor(Duration duration);

  // Each of these publishes a map version. The first of `voters` leads.
  void SetNodeState(NodeId node, protocol::NodeState state) {
    BeginMapVersion();
    map_.nodes.at(node).state = state;
  }
  void SetImpairment(NodeId node, protocol::Impairment impairment) {
    BeginMapVersion();
    map_.nodes.at(node).impairment = impairment;
  }
  void Propose(const protocol::NodeList& voters);
  void SetTarget(const protocol::NodeList& target);
  void ForceRecovery(const protocol::NodeList& voters, const protocol::NodeList& sources);
  // Replaces the active configuration, as a restore of the metadata does that lacks the last
  // activation. Requires: a pending configuration is proposed before time advances.
  void RestoreConfiguration(const protocol::Configuration& active,
                            const protocol::NodeList& sources);
  // Makes later configurations apply to kTestSlot alone. Requires: it shares its assignment.
  void SplitAssignment();
  // Activates the pending configuration, and returns true, if its leader has asked for that.
  bool Activate();
  // Proposes `voters`, and activates them if their leader asks within `timeout`.
  bool Reconfigure(const protocol::NodeList& voters, Duration timeout = std::chrono::seconds(2));

  // Starts a new incarnation, on the durable part of the node's disk or on `disk`.
  void Restart(NodeId node, std::optional<FakeDisk> disk = {});
  // Drops the messages and heartbeats between `node` and all others, and withholds maps from it.
  void Isolate(NodeId node);
  // Drops the messages and heartbeats between two nodes.
  void Disconnect(NodeId first, NodeId second);
  // Drops the messages to `node`, but no heartbeat.
  void CloseLinksTo(NodeId node) { nodes_without_links_.insert(node); }
  // Every link reports this backlog, and still delivers its messages.
  void SetBacklogBytes(size_t bytes) { backlog_bytes_ = bytes; }
  void WithholdMaps(NodeId node) { nodes_without_maps_.insert(node); }
  // Applies to the processes that start afterwards.
  void SetRequestTableBytes(size_t bytes) { request_table_bytes_ = bytes; }
  // The wall clocks stand still otherwise.
  void SetUnixTime(NodeId node, uint64_t time_ms) { unix_times_ms_[node] = time_ms; }
  // Applies to the processes that start afterwards.
  void ChangeBootId() { ++boot_id_; }
  void MakeBusy(NodeId node) {
    busy_nodes_.insert(node);
    MakeTasksYield(node);
  }
  void MakeTasksYield(NodeId node) { yielding_nodes_.insert(node); }
  void StallDisk(NodeId node) { stalled_disks_.insert(node); }
  // Stops the timers of `node`, which still handles messages.
  void SuspendPolls(NodeId node) { nodes_without_polls_.insert(node); }
  // `node` still answers the heartbeats of others.
  void SuspendHeartbeats(NodeId node) { nodes_without_heartbeats_.insert(node); }
  // Sets aside each message for which `filter` returns true, in place of any earlier filter.
  // Filters see a stream's messages as kAppend, kAppendReply and kCommitNotice.
  using MessageFilter = std::function<bool(NodeId sender, NodeId receiver, MessageType type)>;
  void WithholdMessages(MessageFilter filter) { is_withheld_ = std::move(filter); }
  void DeliverWithheldMessages(MessageType type);
  void Heal();
  // Delivers each message `count` times. Zero drops it.
  void SetDeliveryCount(std::function<int(const MessageHeader&)> count) {
    get_delivery_count_ = std::move(count);
  }

  void SetWritesDelayable(bool is_delayable) { are_writes_delayable_ = is_delayable; }
  // A null `value` deletes the key.
  ScriptedWrite& Submit(NodeId node, const std::string& key, const char* value,
                        protocol::RequestId request = {}, bool is_retry = false);
  // The write shares its messages with the others that precede the next poll.
  ScriptedWrite& SubmitInBatch(NodeId node, SlotId slot, const std::string& key, const char* value,
                               protocol::RequestId request = {}, bool is_retry = false);
  // Admits the writes of SubmitInBatch(). RunFor() does so too.
  void FlushBatches();
  // Submits a write and runs for long enough to commit it.
  std::optional<protocol::KeyStatus> Write(NodeId node, const std::string& key, const char* value,
                                           protocol::RequestId request = {}, bool is_retry = false);
  // Returns the value, "absent", or "unavailable" if the node may not answer.
  std::string Read(NodeId node, const std::string& key);
  // The same under a grant, or "invalidated" if the read would wait for a commit.
  std::string ReadFromFollower(NodeId node, const std::string& key);
  // The same under a leaderless grant. Runs for long enough for the partner to confirm the read.
  std::string ReadWithoutLeader(NodeId node, const std::string& key);
  // Looks up a further key of such a read that arrived at `arrival_time`.
  std::string ContinueReadWithoutLeader(NodeId node, const std::string& key, Instant arrival_time);

  Member GetMember(NodeId node) const { return map_.GetCurrentMember(node); }
  protocol::Configuration GetActiveConfiguration() const {
    return map_.ranges[0].assignment.active;
  }
  bool HasReport(protocol::SlotReport::Type type, NodeId subject) const;
  // Returns how many messages of each type have been sent since the last call.
  std::map<MessageType, int> TakeMessageCounts() { return std::exchange(message_counts_, {}); }
  FakePartition& GetPartition(NodeId node, SlotId slot = kTestSlot);
  FakeReader& GetReader(NodeId node);
  Replicator& GetReplicator(NodeId node);
  PeerClocks& GetPeerClocks(NodeId node);
  SlotClockTable& GetSlotClocks(NodeId node);
  Instant GetTime() const { return now_; }

 private:
  class Process;
  struct Message {
    Member sender;
    std::string bytes;
  };

  protocol::SlotAssignment& BeginMapVersion();
  bool AreConnected(NodeId first, NodeId second) const;
  ReadTicket BeginRead(NodeId node, const std::string& key, ReadScope scope, Instant arrival_time);
  std::string LookUp(NodeId node, const std::string& key, const ReadTicket& ticket,
                     Instant arrival_time);
  void ExchangeHeartbeats(Process& sender);
  void Step(Process& process);

  Instant now_ = Instant(std::chrono::hours(1));
  size_t request_table_bytes_ = size_t{8} * 24;
  size_t backlog_bytes_ = 0;
  protocol::SlotMap map_;
  std::vector<std::unique_ptr<Process>> processes_;
  std::vector<protocol::SlotReport> reports_;
  std::list<ScriptedWrite> writes_;
  std::set<NodeId> unflushed_nodes_;
  std::set<std::pair<NodeId, NodeId>> disconnected_pairs_;
  std::set<NodeId> nodes_without_maps_;
  std::set<NodeId> stalled_disks_;
  std::set<NodeId> busy_nodes_;
  std::set<NodeId> yielding_nodes_;
  std::map<MessageType, int> message_counts_;
  std::set<NodeId> nodes_without_polls_;
  std::set<NodeId> nodes_without_links_;
  std::set<NodeId> nodes_without_heartbeats_;
  bool are_writes_delayable_ = false;
  ReadMode read_mode_;
  std::vector<uint64_t> unix_times_ms_ = std::vector<uint64_t>(kNodeCount, 1000);
  BootId boot_id_ = 1;
  MessageFilter is_withheld_;
  std::vector<std::pair<NodeId, Message>> withheld_messages_;  // With their receivers.
  std::function<int(const MessageHeader&)> get_delivery_count_;
};

}  // namespace slotkv::replication
