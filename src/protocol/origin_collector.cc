#include "protocol/origin_collector.h"

#include <algorithm>
#include <utility>

namespace slotkv::protocol {

void OriginCollector::AddSettlement(const WriteOrigin& origin) {
  Settlement& settlement = settlements_[origin.connection_id];
  settlement.sequence = std::max(settlement.sequence, origin.sequence);
  settlement.finished_series_sequence =
      std::max(settlement.finished_series_sequence, origin.fingerprint);
}

void OriginCollector::AddOrigin(const WriteOrigin& origin) {
  const auto entry = settlements_.find(origin.connection_id);
  const Settlement settlement = entry == settlements_.end() ? Settlement() : entry->second;
  if (entry == settlements_.end() ||
      (origin.sequence > settlement.sequence && origin.kind != OriginKind::kSettledWrite)) {
    return AppendFixed(unsettled_origins_, origin);
  }
  if ((origin.flags & kSeriesFlag) == 0 || settlement.sequence == UINT64_MAX ||
      origin.sequence <= settlement.finished_series_sequence) {
    return;
  }
  if (settled_writes_.size() == kMaxSettledWriteCount) settled_writes_.pop_front();
  settled_writes_.emplace_back(origin).kind = OriginKind::kSettledWrite;
}

std::string OriginCollector::TakeOrigins() {
  for (; !settled_writes_.empty(); settled_writes_.pop_front()) {
    AppendFixed(unsettled_origins_, settled_writes_.front());
  }
  return std::exchange(unsettled_origins_, {});
}

}  // namespace slotkv::protocol
