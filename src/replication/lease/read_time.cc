#include "replication/lease/read_time.h"

#include "base/instrumentation.h"

namespace slotkv::replication {
namespace {

// Only a lease that was requested after the anchor counts, so an anchor must be older than the last
// answered heartbeat. The drift margin grows with its age, and must not consume a follower's lease.
constexpr Duration kLeaseAnchorInterval = std::chrono::milliseconds(400);
// The drift margin of an older anchor exceeds every lease.
constexpr uint64_t kMaxAnchorAgeNs = protocol::kMaxAnchorAge.count();

}  // namespace

ReadTime ClientClock::ConvertSendTime(uint64_t send_time_ns, const protocol::ClockClaim& claim,
                                      Instant arrival_time) {
  const ReadTime node_time = ReadTime::FromNodeClock(arrival_time);
  if (SLOTKV_PLANTED_BUG("ignore_client_clock")) return node_time;
  const Anchor request{send_time_ns, arrival_time};
  ReadTime time = lease_anchors_.ConvertRequest(request, claim, kLeaseAnchorInterval);
  time.min_append_time = append_anchors_.ConvertRequest(request, claim, kFollowerCommitDelay)
                             .GetMinRequestTime(kUsableFollowerCommitDelay);
  if (SLOTKV_PLANTED_BUG("entry_age_by_node_clock")) {
    time.min_append_time = node_time.min_append_time;
  }
  return time;
}

ReadTime ClientClock::AnchorPair::ConvertRequest(Anchor request, const protocol::ClockClaim& claim,
                                                 Duration anchor_interval) {
  const Instant arrival_time = request.arrival_time;
  if (!next_anchor_ || arrival_time >= next_anchor_->arrival_time + anchor_interval) {
    anchor_ = next_anchor_.value_or(request);
    next_anchor_ = request;
  }
  for (const Anchor& anchor : {anchor_, *next_anchor_}) {
    if (IsAnchorCovered(anchor, request, claim)) return ConvertByAnchor(anchor, request, claim);
  }
  // The client's next claims will exclude both anchors too.
  if (claim.max_anchor_age_ns > 0) next_anchor_ = request;
  return ReadTime::WithoutClock(arrival_time);
}

bool ClientClock::IsAnchorCovered(Anchor anchor, Anchor request,
                                  const protocol::ClockClaim& claim) {
  // A `send_time_ns` before the anchor's wraps around.
  return request.send_time_ns - anchor.send_time_ns <
         std::min(claim.max_anchor_age_ns, kMaxAnchorAgeNs);
}

ReadTime ClientClock::ConvertByAnchor(Anchor anchor, Anchor request,
                                      const protocol::ClockClaim& claim) {
  const uint64_t age_ns = request.send_time_ns - anchor.send_time_ns;
  const uint64_t lost_time_ns = SLOTKV_PLANTED_BUG("ignore_lost_time") ? 0 : claim.max_lost_time_ns;
  if (lost_time_ns > kMaxAnchorAgeNs) return ReadTime::WithoutClock(request.arrival_time);
  const Instant max_start_time =
      anchor.arrival_time + AddDriftMargin(Duration(age_ns + lost_time_ns));
  return {request.arrival_time, anchor.arrival_time,
          std::max(max_start_time, request.arrival_time)};
}

}  // namespace slotkv::replication
