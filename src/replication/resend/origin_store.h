#pragma once

#include "replication/resend/delivery_poller.h"
#include "replication/resend/origin_table.h"
#include "replication/resend/recent_writes.h"

namespace slotkv::replication {

// What every replica, leader or not, remembers of RESP writes. It learns them from its log and from
// copies, and keeps the unsettled ones within the part of the log that recovery reads.
class OriginStore {
 public:
  explicit OriginStore(const CoreServices& core);

  OriginTable& GetTable() { return table_; }
  RecentWrites& GetRecentWrites() { return recent_writes_; }
  DeliveryPoller& GetPoller() { return poller_; }

  // Call it before `entry` is appended. An entry that is later discarded leaves its write in doubt.
  void RecordEntry(const Replica& replica, const protocol::LogEntry& entry) {
    if (entry.absorbed_requests.empty()) return;
    AddOrigins(entry.GetOrigins(), replica.partition.GetLogOrdinal());
  }
  void RecordRecovery(const storage::RecoveryReport& report);
  // Call it before the copy is installed. `origins` are from OriginTable::ExportSlot().
  void RecordCopy(const Replica& replica, std::string_view origins);
  // See storage::PartitionListener.
  std::string CarryOrigins(size_t partition_index, uint32_t min_ordinal, size_t max_bytes);

  void Poll(Instant now);

 private:
  void AddOrigins(std::string_view origins, uint32_t ordinal);

  const CoreServices core_;
  OriginTable table_;
  RecentWrites recent_writes_;
  DeliveryPoller poller_{core_, table_};
  Instant query_time_ = Instant::max();
  Instant save_time_;
  size_t unqueried_count_ = 0;  // The origins that were added after the last queries.
};

}  // namespace slotkv::replication
