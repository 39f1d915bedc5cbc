// Takes the votes of a node that answers heartbeats, but is full, slow or does not keep up. No I/O.
//
// A node cannot decide that by itself, since all nodes may be full or slow at once. It is suspended
// only while each of its slots has two other voters that are better off. It stays a learner, so its
// leaders go on measuring it under the real load. See journal/decisions/control/suspension.md.
#pragma once

#include <map>
#include <span>

#include "control/membership/cluster_activity.h"
#include "control/membership/delay_scores.h"
#include "control/placement/load_table.h"
#include "protocol/slot_map.h"
#include "protocol/slot_report.h"

namespace slotkv::control {

// A suspended node is readmitted once no report has concerned it for its probation period. That
// period doubles with each suspension that begins within kMaxProbation of the previous one's end.
inline constexpr Duration kMinProbation = std::chrono::seconds(3);
inline constexpr Duration kMaxProbation = std::chrono::seconds(192);
// No writer waits for a suspended node, so it may trail only because the others are saturated.
// After this long that stops prolonging its probation, and it catches up as an ordinary learner.
inline constexpr Duration kMaxTrailingExtension = std::chrono::seconds(8);

class SuspensionPolicy {
 public:
  explicit SuspensionPolicy(ClusterActivity& activity) : activity_(activity) {}

  // Adds the evidence in a report of `origin`. `map` is the latest one.
  void RecordReport(const protocol::SlotMap& map, Member origin,
                    const protocol::HealthReport& report, Instant now);

  void RecordSlotReports(std::span<const protocol::SlotReport> reports, Instant now);

  // Suspends and readmits nodes of `map`, and sets the impairment of each. Returns when to call it
  // again if no report arrives.
  Instant UpdateNodeStates(protocol::SlotMap& map, const LoadTable::Entries& loads, Instant now);

  // Returns the nodes that were recently suspended as slow. A learner serves no lookups, so they
  // have yet to show that they can, and get their leaderships back in small steps.
  std::set<NodeId> ListUnprovenNodes() const;

 private:
  // The highest value of a measurement since it was last low for kEvidenceLifetime.
  template <typename T>
  class RecentPeak {
   public:
    void Record(T value, Instant now) {
      if (value < Get(now)) return;
      value_ = value;
      expiry_time_ = now + kEvidenceLifetime;
    }
    T Get(Instant now) const { return now < expiry_time_ ? value_ : T{}; }

   private:
    static constexpr Duration kEvidenceLifetime = std::chrono::milliseconds(1500);

    T value_{};
    Instant expiry_time_ = Instant::min();
  };

  struct NodeRecord {
    RecentPeak<protocol::Impairment> shortage;
    Instant shortage_start_time;
    RecentPeak<bool> is_nearly_full;
    RecentPeak<bool> refuses_replicas;
    RecentPeak<bool> is_cpu_bound;
    RecentPeak<bool> has_stuck_slot;
    bool is_marked_stuck = false;
    std::optional<protocol::Resource> slow_resource;
    Instant slowness_start_time;
    Instant last_slow_time = Instant::min();
    std::map<NodeId, RecentPeak<bool>> is_trailing;  // By reporting leader.
    Instant trailing_confirmation_time;  // Before it, a single reporter does not suffice.
    Instant trailing_start_time;
    Instant report_time;  // Of the latest report that concerns it.
    Duration probation{};
    bool is_probation_interrupted = false;
    Instant suspension_start_time;
    Instant probation_end_time = Instant::min();
    protocol::Impairment suspension_cause = protocol::Impairment::kNone;

    size_t CountTrailingReports(Instant now) const;
    protocol::Impairment GetImpairment(Instant now) const;
  };

  // Returns whether the cluster's own work may cause the delays of `member`.
  bool IsDelayExpected(const protocol::SlotMap& map, Member member, Instant now) const;
  // Gives the next process of each node that was slow the record of that, and a short probation.
  void InheritSlowness(const protocol::SlotMap& map, Instant now);
  void UpdateStuckMarks(Instant now);
  void UpdateSlowResource(const protocol::SlotMap& map, const LoadTable::Entries& loads,
                          Member member, Instant now);
  // Returns whether many nodes have recently been slow, and have recovered.
  bool IsSlownessTransient(const protocol::SlotMap& map, Instant now) const;
  void UpdateNodeState(protocol::SlotMap& map, const LoadTable::Entries& loads, Member member,
                       Instant now);
  // Returns whether each slot of `member` has two other voters that do not share `impairment`.
  bool CanSuspend(const protocol::SlotMap& map, Member member, protocol::Impairment impairment,
                  Instant now) const;

  ClusterActivity& activity_;
  DelayScores delay_scores_;
  std::map<Member, NodeRecord> records_;
  Instant next_stuck_mark_time_ = Instant::min();
};

}  // namespace slotkv::control
