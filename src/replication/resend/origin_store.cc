#include "replication/resend/origin_store.h"

#include "base/instrumentation.h"

namespace slotkv::replication {
namespace {

constexpr Duration kPollInterval = std::chrono::milliseconds(100);
// Most reports arrive within this time after their queries.
constexpr Duration kSaveDelay = std::chrono::milliseconds(10);
constexpr Duration kSweepInterval = std::chrono::milliseconds(1);
constexpr size_t kMaxUnqueriedCount = 2048;

}  // namespace

OriginStore::OriginStore(const CoreServices& core)
    : core_(core),
      table_(core.options.resend_guard_bytes / 4 * 3),
      recent_writes_(core.options.resend_guard_bytes / 4) {}

void OriginStore::RecordRecovery(const storage::RecoveryReport& report) {
  if (!report.slots.empty()) recent_writes_.RecordGap(core_.host.GetTime());
  if (SLOTKV_PLANTED_BUG("restart_forgets_origins")) return;
  // With the acknowledgements first, a full table drops acknowledged writes and needs no summary.
  protocol::VisitOrigins(report.unsettled_origins, [&](const protocol::WriteOrigin& origin) {
    if (origin.kind != protocol::OriginKind::kAcknowledged) return;
    table_.AddOrigin(origin, 0, core_.host.GetTime());
  });
  AddOrigins(report.unsettled_origins, 0);
}

void OriginStore::RecordCopy(const Replica& replica, std::string_view origins) {
  recent_writes_.RecordGap(core_.host.GetTime());
  if (origins.empty() || SLOTKV_PLANTED_BUG("copy_omits_origins")) return;
  AddOrigins(origins, replica.partition.GetLogOrdinal());
  replica.partition.AppendOrigins(origins);
}

std::string OriginStore::CarryOrigins(size_t partition_index, uint32_t min_ordinal,
                                      size_t max_bytes) {
  if (SLOTKV_PLANTED_BUG("sealing_forgets_origins")) return {};
  return table_.CarryOrigins(
      [&](SlotId slot) { return core_.replicas.GetPartitionIndex(slot) == partition_index; },
      min_ordinal, core_.options.partitions[partition_index]->GetLogOrdinal(), max_bytes,
      core_.host.GetTime());
}

void OriginStore::AddOrigins(std::string_view origins, uint32_t ordinal) {
  if (origins.empty()) return;
  const Instant now = core_.host.GetTime();
  protocol::VisitOrigins(origins, [&](const protocol::WriteOrigin& origin) {
    table_.AddOrigin(origin, ordinal, now);
    if (origin.kind == protocol::OriginKind::kWrite) recent_writes_.AddWrite(origin, now);
    ++unqueried_count_;
  });
  const bool is_filling =
      unqueried_count_ > std::min(table_.GetCapacity() / 16, kMaxUnqueriedCount);
  query_time_ = std::min(query_time_, is_filling ? Instant::min() : now + kPollInterval);
  core_.poll_timer.RequestPoll(query_time_);
}

void OriginStore::Poll(Instant now) {
  if (table_.GetConnections().empty()) {
    query_time_ = Instant::max();
    return;
  }
  if (now >= query_time_) {
    poller_.SendPeriodicQueries(query_time_ == Instant::min() ? kPressureFlag : 0, now);
    unqueried_count_ = 0;
    query_time_ = Instant::max();
    save_time_ = std::min(save_time_, now + kSaveDelay);
  }
  if (table_.ContinueSweep(now)) core_.poll_timer.RequestPoll(now + kSweepInterval);
  // Without a map, a partition may still be recovering.
  if (now >= save_time_ && !core_.cluster.HasMap()) save_time_ = Instant::max();
  if (now >= save_time_) {
    save_time_ = Instant::max();
    const std::string settlements = table_.FinishInterval(now);
    for (storage::Partition* const partition : core_.options.partitions) {
      if (partition != nullptr && !settlements.empty()) partition->AppendOrigins(settlements);
    }
  }
  query_time_ = std::min(query_time_, now + kPollInterval);
  core_.poll_timer.RequestPoll(std::min(query_time_, save_time_));
}

}  // namespace slotkv::replication
