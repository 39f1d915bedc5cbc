#include "server/frontend/follower_read.h"

#include <algorithm>

#include "protocol/slot_hash.h"

namespace slotkv::frontend {
namespace {

using replication::FollowerGate;
using replication::SlotRoute;

// Returns whether the grant may arrive soon.
bool RequestGrant(NodeState& node, io::EventLoop& loop, SlotId slot, Instant now) {
  const FollowerGate& gate = node.context.read_gate.GetFollowerGate();
  if (gate.ClaimGrantRequest(slot, now)) {
    const LoopIndex owner =
        protocol::GetOwnerCore(slot, node.options.partition_count, node.cores.size());
    loop.Post(owner, [&requester = *node.context.grant_requesters[owner], slot] {
      requester.RequestGrant(slot);
    });
  }
  return gate.MayAwaitGrant(slot, now);
}

// Returns whether the index lacks no write of the keys that had committed when `read` arrived.
bool IsIndexCurrent(const FollowerGate& gate, PendingRead& read, uint16_t version) {
  const SlotId slot = read.GetSlot();
  if (std::ranges::none_of(read.lookups, [&](const storage::Lookup& lookup) {
        return gate.IsInvalidated(lookup.key);
      })) {
    return true;
  }
  // A key that is written continuously is always invalidated, so only earlier writes are awaited.
  std::optional<Sequence>& awaited_sequence = read.state.awaited_sequence;
  if (!awaited_sequence) {
    const Sequence sequence = gate.GetInvalidatedSequence(slot);
    if (!gate.Validate(slot, version, read.state.arrival_time)) return false;
    awaited_sequence = sequence;
  }
  return gate.GetAppliedSequence(slot) >= *awaited_sequence ||
         SLOTKV_PLANTED_BUG("skip_commit_wait_on_follower");
}

}  // namespace

SlotRoute RouteFollowerRead(NodeState& node, io::EventLoop& loop, PendingRead& read,
                            SlotRoute redirect) {
  const FollowerGate& gate = node.context.read_gate.GetFollowerGate();
  const PendingRead::State& state = read.state;
  if (!gate.IsEnabled() || state.has_met_corruption) return redirect;
  const SlotId slot = read.GetSlot();
  const uint16_t version = gate.GetVersion(slot);
  const bool is_granted =
      FollowerGate::IsGranted(version) && gate.Validate(slot, version, state.arrival_time);
  if (is_granted && IsIndexCurrent(gate, read, version)) return redirect.ToFollowerRoute(version);

  const Instant now = loop.GetTime();
  if (now >= state.hold_time.value_or(now) + replication::kFollowerWaitTimeout) {
    SLOTKV_PROBE("frontend.follower_read_timed_out");
    return redirect;
  }
  if (!is_granted) return RequestGrant(node, loop, slot, now) ? SlotRoute{} : redirect;
  SLOTKV_PROBE("frontend.follower_read_awaits_commit");
  gate.RecordContention(slot);
  return {};
}

}  // namespace slotkv::frontend
