#pragma once

#include <atomic>
#include <memory>
#include <span>
#include <string>

#include "base/types.h"
#include "slotkv/table.h"

namespace slotkv::client {

// The state that the copies of a Table share: the time at which the catalog last listed the table.
// A handle works for kDuration after that time, and DropTable() waits for longer. So a call needs
// no catalog request of its own. See journal/tables.md. Threads: every method is thread-safe.
class TableLease : public std::enable_shared_from_this<TableLease> {
 public:
  // A failover of the catalog's slot fits between kRenewalInterval and kDuration.
  static constexpr std::chrono::milliseconds kDuration{5000};
  static constexpr std::chrono::milliseconds kRenewalInterval{1000};

  // One read of the catalog. The caller sends GetItems() as a batch and then calls Finish().
  class Renewal {
   public:
    explicit Renewal(TableLease& lease);
    std::span<GetItem> GetItems() { return {&item_, 1}; }
    // Returns kOk, kTableDropped, or the cause of the failure.
    Status Finish();

   private:
    TableLease& lease_;
    const Instant start_time_;
    std::string buffer_;
    GetItem item_;
  };

  TableLease(Client& client, TableInfo info);

  Client& GetClient() const { return client_; }
  const TableInfo& GetInfo() const { return info_; }

  // Returns whether the lease is unexpired. If so, starts an asynchronous renewal when one is due.
  bool CheckAndRenew();

 private:
  Client& client_;
  const TableInfo info_;
  const std::string catalog_key_;
  std::atomic<Instant> confirmation_time_{Instant::min()};
  std::atomic<bool> is_renewing_{false};
};

}  // namespace slotkv::client
