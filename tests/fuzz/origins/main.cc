// Fuzzes the trailer of a log entry, and the table that takes its origins and their reports.
#include "base/check.h"
#include "replication/resend/origin_table.h"

namespace slotkv::replication {
namespace {

using protocol::WriteOrigin;

constexpr size_t kMaxExportBytes = 512;

bool HasMatch(OriginTable& table, WriteOrigin origin) {
  origin.connection_id = ComputeChecksum(AsBytes(origin), /*seed=*/1);
  origin.fingerprint &= ~WriteOrigin::kNoEffectBit;
  bool has_match = false;
  table.VisitMatches(origin, /*includes_ineffective=*/true,
                     [&](const OriginTable::Match&) { return has_match = true; });
  return has_match;
}

void FuzzTrailer(std::string_view input) {
  input.remove_suffix(input.size() % sizeof(protocol::RequestId));
  const protocol::LogEntry entry{.request = {1}, .absorbed_requests = input};
  entry.VisitRequests([](protocol::RequestId request) { SLOTKV_CHECK(request.nonce != 0); });

  OriginTable table(4 * kKiB);
  Instant now;
  protocol::VisitOrigins(entry.GetOrigins(), [&](const WriteOrigin& origin) {
    now += std::chrono::seconds(origin.flags);
    table.AddOrigin(origin, origin.core, now);
    const auto known = table.GetConnections().find(origin.connection_id);
    if (origin.kind > protocol::OriginKind::kSettled && known != table.GetConnections().end()) {
      table.ApplyReport(known->second, {origin.connection_id, ClientLiveness{origin.silence % 5U},
                                        origin.sequence, origin.fingerprint});
    } else if (origin.kind == protocol::OriginKind::kSettled) {
      table.ContinueSweep(now);
      table.FinishInterval(now);
    }
    HasMatch(table, origin);
    SLOTKV_CHECK(table.GetUsage() <= table.GetMaxUsage());
    SLOTKV_CHECK(table.ExportSlot(origin.GetSlot(), kMaxExportBytes, now).size() <=
                 kMaxExportBytes);
  });
  SLOTKV_CHECK(
      table.CarryOrigins([](SlotId) { return true; }, 256, 257, kMaxExportBytes, now).size() <=
      kMaxExportBytes);
}

}  // namespace
}  // namespace slotkv::replication

extern "C" int LLVMFuzzerTestOneInput(const char* data, size_t size) {
  slotkv::replication::FuzzTrailer({data, size});
  return 0;
}
