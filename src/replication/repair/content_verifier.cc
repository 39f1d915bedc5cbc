#include "replication/repair/content_verifier.h"

#include <algorithm>
#include <set>

#include "base/instrumentation.h"

namespace slotkv::replication {
namespace {

constexpr size_t kConcurrentScanCount = 8;

// Without `digests`, both positions are zero.
DigestMessage MakeDigestMessage(MessageType type, SlotId slot, const ContentDigests& digests) {
  const MessageHeader header{.type = type, .slot = slot};
  if (digests.empty()) return {header};
  return {header, digests.front(), digests.back()};
}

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

void ContentVerifier::ComputeDigests(std::vector<SlotId> slots, Callback<void()> on_done) {
  if (slots.empty()) return on_done();
  const size_t slot_count = slots.size();
  const auto queue =
      std::make_shared<ScanQueue>(ScanQueue{std::move(slots), slot_count, std::move(on_done)});
  for (size_t count = 0; count < kConcurrentScanCount; ++count) StartNextScan(queue);
}

void ContentVerifier::StartNextScan(const std::shared_ptr<ScanQueue>& queue) {
  if (queue->slots.empty()) return;
  Replica& replica = core_.replicas.GetOrCreateReplica(queue->slots.back());
  queue->slots.pop_back();
  ComputeContentDigests(
      replica.partition, replica.slot, [this, queue, &replica](ContentDigests digests) {
        // The first leader of a slot can be alone with a log that has never had a key.
        const bool is_unused = replica.GetLogState().committed.sequence == 0 && !digests.empty() &&
                               std::ranges::none_of(digests, &ContentDigest::digest);
        if (!is_unused) {
          replica.SetVerified(false);
          core_.sweeps.ScheduleRetry(replica);
        }
        slots_[replica.slot].digests = std::move(digests);
        if (--queue->unfinished_count == 0) return queue->on_done();
        StartNextScan(queue);
      });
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
    SendMessage(*peer, MakeDigestMessage(MessageType::kDigestRequest, replica.slot, state.digests));
  }
}

void ContentVerifier::HandleMessage(const io::PeerSender& sender, std::string_view bytes) {
  if (bytes.size() < sizeof(DigestMessage) || !core_.cluster.HasMap()) return;
  const auto message = LoadFixed<DigestMessage>(bytes.data());
  const SlotId slot = message.header.slot;
  const auto entry = slots_.find(slot);
  SlotState empty_state;
  SlotState& state = entry == slots_.end() ? empty_state : entry->second;
  bool is_verified = MatchesAtCommit(state.digests, message);
  if (message.header.type == MessageType::kDigestRequest) {
    DigestMessage reply = MakeDigestMessage(MessageType::kDigestReply, slot, state.digests);
    if (is_verified || MatchesAtLaterPosition(state.digests, message)) {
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
