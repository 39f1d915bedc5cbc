#include "client/table/table_lease.h"

#include <algorithm>
#include <ctime>

#include "client/table/table_format.h"

namespace slotkv::client {

TableLease::Renewal::Renewal(List leases)
    : leases_(std::move(leases)), start_time_(ReadClock()), records_(leases_.size()) {
  for (size_t index = 0; index < leases_.size(); ++index) {
    items_.push_back({.key = leases_[index]->catalog_key_, .value_output = &records_[index]});
  }
}

Status TableLease::Renewal::FinishLease(size_t index) {
  const Status status = items_[index].status;
  if (status != Status::kOk && status != Status::kNotFound) return status;
  if (records_[index].size() > kMaxCatalogShardBytes) return Status::kProtocolError;
  TableLease& lease = *leases_[index];
  try {
    CatalogShard shard = CatalogShard::Decode(records_[index]);
    const TableInfo* const info = shard.FindCurrentTable(lease.info_.schema.name);
    const bool is_live = info != nullptr && info->table_id == lease.info_.table_id &&
                         info->schema == lease.info_.schema;
    // Concurrent renewals may store in any order: each time is one at which the table was live.
    lease.confirmation_time_ = is_live ? start_time_ : Instant::min();
    return is_live ? Status::kOk : Status::kTableDropped;
  } catch (const TableError&) {
    return Status::kProtocolError;
  }
}

bool TableLease::Renewal::IsTableUnused(size_t index) const {
  return CatalogShard::Decode(records_[index]).IsTableUnused(leases_[index]->info_.table_id);
}

void TableLease::Renewal::RunInBackground(Client& client, List leases) {
  const auto renewal = std::make_shared<Renewal>(std::move(leases));
  client.GetBatchAsync(
      renewal->GetItems(),
      [renewal] {
        for (size_t index = 0; index < renewal->leases_.size(); ++index) {
          renewal->FinishLease(index);
          renewal->leases_[index]->is_renewing_ = false;
        }
      },
      kDuration);
}

Instant TableLease::ReadClock() {
  timespec time{};
  clock_gettime(CLOCK_BOOTTIME, &time);
  return Instant(std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec));
}

TableLease::TableLease(Client& client, TableInfo info)
    : client_(client),
      info_(std::move(info)),
      catalog_key_(GetCatalogShardKey(GetCatalogShardIndex(info_.schema.name))) {}

}  // namespace slotkv::client
