#include "client/table_lease.h"

#include <algorithm>

#include "client/table_format.h"

namespace slotkv::client {

TableLease::Renewal::Renewal(TableLease& lease)
    : lease_(lease),
      start_time_(std::chrono::steady_clock::now()),
      buffer_(kMaxCatalogShardBytes, '\0'),
      item_{.key = lease.catalog_key_, .buffer = buffer_} {}

Status TableLease::Renewal::Finish() {
  if (item_.status == Status::kBufferTooSmall) return Status::kProtocolError;
  if (item_.status != Status::kOk && item_.status != Status::kNotFound) return item_.status;
  try {
    CatalogShard shard = CatalogShard::Decode(item_.GetValue());
    const TableInfo* const info = shard.FindLiveTable(lease_.info_.schema.name);
    const bool is_live = info != nullptr && *info == lease_.info_;
    // Concurrent renewals may store in any order: each time is one at which the table was live.
    lease_.confirmation_time_ = is_live ? start_time_ : Instant::min();
    return is_live ? Status::kOk : Status::kTableDropped;
  } catch (const TableError&) {
    return Status::kProtocolError;
  }
}

TableLease::TableLease(Client& client, TableInfo info)
    : client_(client),
      info_(std::move(info)),
      catalog_key_(GetCatalogShardKey(GetCatalogShardIndex(info_.schema.name))) {}

bool TableLease::CheckAndRenew() {
  const Instant confirmation_time = confirmation_time_;
  const Instant now = std::chrono::steady_clock::now();
  if (now >= confirmation_time + kDuration) return false;
  if (now >= confirmation_time + kRenewalInterval && !is_renewing_.exchange(true)) {
    const auto renewal = std::make_shared<Renewal>(*this);
    client_.GetBatchAsync(
        renewal->GetItems(),
        [renewal, lease = shared_from_this()] {
          renewal->Finish();
          lease->is_renewing_ = false;
        },
        kDuration);
  }
  return true;
}

}  // namespace slotkv::client
