#include "replication/repair/content_verifier.h"

#include <algorithm>
#include <set>

#include "base/instrumentation.h"

namespace slotkv::replication {
namespace {

constexpr size_t kConcurrentScanCount = 8;

// Returns whether both replicas have the same contents at the sender's commit position.
bool MatchesAtCommit(const ContentDigests& digests, const DigestMessage& message) {
  return message.last.position.sequence > 0 &&
         std::ranges::any_of(digests, [&](const ContentDigest& own) {
           return own.position == message.committed.position &&
                  (own.digest == message.committed.digest ||
                   SLOTKV_PLANTED_BUG("verify_by_position"));
         });
}

// Returns whether the sender lags only by entries that leave its contents unchanged, as after a
// stop of one node after the other. Replaying those entries is then correct. This verifies only the
// sender: an empty slot of any cluster has the contents of every log's beginning.
bool MatchesAtLaterPosition(const ContentDigests& digests, const DigestMessage& message) {
  const LogPosition position = message.last.position;
  return std::ranges::any_of(digests, [&](const ContentDigest& own) {
    return own.digest == message.last.digest && own.position.epoch >= position.epoch &&
           own.position.sequence >= position.sequence;
  });
}

}  // namespace

// Without digests, both positions are zero.
DigestMessage ContentVerifier::MakeDigestMessage(MessageType type, SlotId slot,
                                                 const SlotState& state) {
  const MessageHeader header{.type = type, .slot = slot};
  if (state.digests.empty()) return {header};
  return {.header = header,
          .committed = state.digests.front(),
          .last = state.digests.back(),
          .file_salt = state.file_salt};
}

void ContentVerifier::ComputeDigests(const storage::RecoveryReport& report,
                                     Callback<void()> on_done) {
  if (report.unbound_slots.empty()) return on_done();
  for (const SlotId slot : report.unbound_slots) slots_[slot].file_salt = report.file_salt;
  const auto queue = std::make_shared<ScanQueue>(
      ScanQueue{.slots = report.unbound_slots, .on_done = std::move(on_done)});
  for (size_t count = 0; count < kConcurrentScanCount; ++count) StartNextScan(queue);
}

void ContentVerifier::StartNextScan(const std::shared_ptr<ScanQueue>& queue) {
  if (queue->started_count == queue->slots.size()) return;
  const SlotId slot = queue->slots[queue->started_count++];
  ComputeContentDigests(core_.replicas.GetOrCreateReplica(slot).partition, slot,
                        [this, queue, slot](std::optional<ContentDigests> digests) {
                          queue->is_file_foreign |= !digests;
                          if (digests) slots_.at(slot).digests = *std::move(digests);
                          if (++queue->finished_count == queue->slots.size()) {
                            return FinishScans(*queue);
                          }
                          StartNextScan(queue);
                        });
}

void ContentVerifier::FinishScans(ScanQueue& queue) {
  for (const SlotId slot : queue.slots) {
    Replica& replica = core_.replicas.GetOrCreateReplica(slot);
    ContentDigests& digests = slots_.at(slot).digests;
    // The first leader of a slot can be alone with a log that has never had a key.
    const bool is_unused = replica.GetLogState().committed.sequence == 0 && !digests.empty() &&
                           std::ranges::none_of(digests, &ContentDigest::digest);
    if (is_unused) continue;
    if (queue.is_file_foreign) digests.clear();
    replica.SetVerified(false);
    core_.sweeps.ScheduleRetry(replica);
  }
  queue.on_done();
}

void ContentVerifier::RequestDigests(Replica& replica) {
  core_.sweeps.ScheduleRetry(replica);
  if (!core_.cluster.HasMap()) return;
  const protocol::SlotAssignment& assignment = core_.cluster.GetAssignment(replica.slot);
  const SlotState& state = slots_.at(replica.slot);
  const NodeId self = core_.cluster.GetSelf().node;
  if (std::ranges::all_of(assignment.GetLatestConfiguration().voters, [&](Member voter) {
        return voter.node == self || protocol::ContainsNode(state.answered_nodes, voter.node);
      })) {
    replica.RecordVoterDigests();
  }

  std::set<NodeId> nodes(assignment.target.begin(), assignment.target.end());
  nodes.insert(assignment.recovery_sources.begin(), assignment.recovery_sources.end());
  for (const Member voter : assignment.active.voters) nodes.insert(voter.node);
  for (const Member voter : assignment.GetLatestConfiguration().voters) nodes.insert(voter.node);
  nodes.erase(self);
  for (const NodeId node : nodes) {
    Peer* const peer = core_.peers.FindPeer(node, replica.slot);
    if (peer == nullptr || !peer->AdmitRetry(replica.slot, core_.host.GetTime())) continue;
    SendMessage(*peer, MakeDigestMessage(MessageType::kDigestRequest, replica.slot, state));
  }
}

void ContentVerifier::HandleMessage(const io::PeerSender& sender, std::string_view bytes) {
  if (bytes.size() < sizeof(DigestMessage) || !core_.cluster.HasMap()) return;
  const auto message = LoadFixed<DigestMessage>(bytes.data());
  const SlotId slot = message.header.slot;
  const auto entry = slots_.find(slot);
  SlotState empty_state;
  SlotState& state = entry == slots_.end() ? empty_state : entry->second;
  const bool is_other_file = message.file_salt != state.file_salt;
  bool is_verified = is_other_file && MatchesAtCommit(state.digests, message);
  if (message.header.type == MessageType::kDigestRequest) {
    DigestMessage reply = MakeDigestMessage(MessageType::kDigestReply, slot, state);
    if (is_verified || (is_other_file && MatchesAtLaterPosition(state.digests, message))) {
      reply.verified_incarnation = sender.member.incarnation;
    }
    SendMessage(core_.peers.GetPeer({sender.member.node, sender.loop}), reply);
  } else {
    is_verified |= message.verified_incarnation == core_.cluster.GetSelf().incarnation;
    if (!protocol::ContainsNode(state.answered_nodes, sender.member.node)) {
      state.answered_nodes.push_back(sender.member.node);
    }
  }
  if (!is_verified || state.digests.empty()) return;
  if (Replica* const replica = core_.replicas.FindReplica(slot)) {
    replica->SetVerified(true);
  }
}

}  // namespace slotkv::replication
