#pragma once

#include <map>

#include "protocol/load_report.h"

namespace slotkv::control {

// The controller's view of the load on each node. A node that is idle or unreachable
// has no report.
class LoadTable {
 public:
  struct Entry {
    protocol::LoadReport report;
    Instant arrival_time;
  };

  using Entries = std::map<NodeId, Entry>;

  void RecordReport(NodeId node, protocol::LoadReport report, Instant now) {
    entries_[node] = {std::move(report), now};
  }

  // Erases the reports that their nodes have not replaced in time, and returns the others.
  const Entries& CollectFreshReports(Instant now) {
    std::erase_if(entries_, [&](const auto& entry) {
      return now - entry.second.arrival_time > protocol::kLoadReportInterval * 5 / 2;
    });
    return entries_;
  }

 private:
  Entries entries_;
};

}  // namespace slotkv::control
