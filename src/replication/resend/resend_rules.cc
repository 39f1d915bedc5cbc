#include "replication/resend/resend_rules.h"

#include "base/instrumentation.h"

namespace slotkv::replication {
namespace {

// A write that has taken longer may have been given up, although its node has not seen the
// connection end.
constexpr Duration kMaxTransitTime = std::chrono::seconds(1);

// A pause is detected late, so a probe can seem to precede it. A reply has no second first byte.
Instant ConvertTime(const OriginConnection& connection, uint64_t time, Duration offset) {
  return std::max(
      Instant(Duration(connection.pause.AdjustTime(time) + offset.count())),
      time > connection.probe_report_time ? connection.probe_query_time : Instant::min());
}

// The bounds of this node's clock when that of the reporter of `connection` showed `time`.
Instant GetMinLocalTime(const OriginConnection& connection, uint64_t time) {
  return ConvertTime(connection, time, connection.min_clock_offset);
}
Instant GetMaxLocalTime(const OriginConnection& connection, uint64_t time) {
  return ConvertTime(connection, time, connection.max_clock_offset);
}

}  // namespace

Evidence CheckForResend(const ArrivedWrite& write, const OriginTable::Match& match) {
  const OriginConnection& other = match.connection;
  if (other.liveness == ClientLiveness::kLost) return Evidence::kInDoubt;
  // Only a report from after the arrival shows a reset that preceded the resend.
  if ((other.query_time < write.arrival_time && !SLOTKV_PLANTED_BUG("trust_old_report")) ||
      other.liveness == ClientLiveness::kClosing) {
    return Evidence::kIncomplete;
  }
  // A client that reads no reply must not delay the unrelated writes that the sketch matches.
  if (match.is_in_sketch) {
    if (other.liveness == ClientLiveness::kHungUp) return Evidence::kIncomplete;
    return other.liveness == ClientLiveness::kOpen &&
                   write.arrival_time < other.series.resend_deadline
               ? Evidence::kInDoubt
               : Evidence::kDistinct;
  }
  if (write.connection.query_time < write.arrival_time ||
      (other.liveness != ClientLiveness::kOpen &&
       write.connection.liveness == ClientLiveness::kOpen)) {
    return Evidence::kIncomplete;
  }
  if (SLOTKV_PLANTED_BUG("trust_open_connection")) return Evidence::kDistinct;
  const auto has_started_earlier = [&](uint64_t sequence, Duration lead) {
    return other.reporter.node == write.origin.node
               ? sequence + lead.count() < write.origin.sequence
               : GetMaxLocalTime(other, sequence + lead.count()) <
                     GetMinLocalTime(write.connection, write.origin.sequence);
  };
  // A client closes its socket before it resends.
  if (other.liveness == ClientLiveness::kOpen && !other.has_long_input &&
      GetMinLocalTime(other, other.confirmed_open_time) > write.arrival_time) {
    return Evidence::kDistinct;
  }
  // Replies are in order, so two pipelines would deadlock if a write awaited one that has started
  // later. Any missing reply, not only that of `match`, can make a client resend a pipeline.
  const bool awaits_reply = (match.unacknowledged_time <= write.arrival_time &&
                             has_started_earlier(match.unacknowledged_sequence, {})) ||
                            has_started_earlier(other.acknowledged_sequence + 1, kMinClientTimeout);
  return awaits_reply ? Evidence::kIncomplete : Evidence::kDistinct;
}

Evidence CheckForLateAttempt(const ArrivedWrite& write, Instant other_time, Instant gap_end_time,
                             Instant protection_time) {
  const OriginConnection& connection = write.connection;
  if (SLOTKV_PLANTED_BUG("apply_late_attempt")) return Evidence::kDistinct;
  if (connection.query_time < write.arrival_time) return Evidence::kIncomplete;
  const Instant max_resend_time = std::max(other_time, gap_end_time);
  const Instant alive_time = GetMaxLocalTime(connection, connection.alive_time);
  const Instant arrival_time = std::min(write.arrival_time, protection_time);
  const auto is_recent = [&](Instant time) {
    return time >= std::max(arrival_time - kMinClientTimeout, protection_time - kMaxTransitTime);
  };
  // A client closes its socket before it resends.
  const auto excludes_resend = [&](uint64_t open_time) {
    return max_resend_time <= GetMinLocalTime(connection, open_time) ||
           is_recent(GetMaxLocalTime(connection, open_time));
  };
  const bool was_open = excludes_resend(connection.open_time);
  const Evidence probe_evidence = was_open || SLOTKV_PLANTED_BUG("overlook_queued_close")
                                      ? Evidence::kDistinct
                                      : Evidence::kUnprobed;
  if (connection.liveness != ClientLiveness::kOpen) {
    const Instant min_alive_time = GetMinLocalTime(connection, connection.alive_time);
    if (max_resend_time > min_alive_time && (connection.HasEnded() || !is_recent(alive_time))) {
      if (connection.HasEnded()) return Evidence::kInDoubt;
      if (max_resend_time <= min_alive_time + kMinClientTimeout) return probe_evidence;
      // A faster report may show that the equal write has preceded this one.
      return max_resend_time <= alive_time ? Evidence::kIncomplete : Evidence::kInDoubt;
    }
    if (write.origin.silence == 0 || was_open) return Evidence::kDistinct;
    return connection.HasEnded() ? Evidence::kInDoubt : probe_evidence;
  }
  if (other_time > GetMinLocalTime(connection, write.origin.sequence) &&
      arrival_time - kMaxTransitTime > GetMaxLocalTime(connection, write.origin.sequence)) {
    if (connection.has_long_input) return Evidence::kInDoubt;
    if (was_open && !excludes_resend(connection.confirmed_open_time)) return Evidence::kIncomplete;
  }
  return probe_evidence;
}

}  // namespace slotkv::replication
