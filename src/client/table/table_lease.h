#pragma once

#include <atomic>
#include <memory>
#include <span>
#include <string>
#include <vector>

#include "base/types.h"
#include "slotkv/table.h"

namespace slotkv::client {

// The state that the copies of a Table share: the time at which the catalog last listed the table.
// A handle works for kDuration after that time, and DropTable() waits for longer. So a call needs
// no catalog request of its own. See journal/decisions/tables/tables.md.
// Threads: every method is thread-safe.
class TableLease {
 public:
  using List = std::vector<std::shared_ptr<TableLease>>;

  // A failover of the catalog's slot fits between kRenewalInterval and kDuration.
  static constexpr std::chrono::milliseconds kDuration{5000};
  static constexpr std::chrono::milliseconds kRenewalInterval{1000};

  // One read of the catalog for several leases. The caller sends GetItems() as a batch, and then
  // calls FinishLease() for each index of `leases`.
  class Renewal {
   public:
    explicit Renewal(List leases);
    std::span<GetItem> GetItems() { return items_; }
    // Returns kOk, kTableDropped, or the cause of the failure.
    Status FinishLease(size_t index);
    // Returns whether no handle of the table works any more. Requires: FinishLease() has returned
    // kTableDropped.
    bool IsTableUnused(size_t index) const;

    // Requires: ClaimRenewal() has returned true for each of `leases`, which belong to `client`.
    static void RunInBackground(Client& client, List leases);

   private:
    const List leases_;
    const Instant start_time_;
    std::vector<std::string> records_;
    std::vector<GetItem> items_;
  };

  TableLease(Client& client, TableInfo info);

  Client& GetClient() const { return client_; }
  const TableInfo& GetInfo() const { return info_; }

  // Reads CLOCK_BOOTTIME, which unlike the steady clock advances while the machine is suspended.
  static Instant ReadClock();

  // For both, `now` is from ReadClock().
  bool IsExpired(Instant now) const { return now >= confirmation_time_.load() + kDuration; }
  // Returns true if a background renewal is due and none is running. The caller must start it.
  bool ClaimRenewal(Instant now) {
    return now >= confirmation_time_.load() + kRenewalInterval && !is_renewing_.exchange(true);
  }

 private:
  Client& client_;
  const TableInfo info_;
  const std::string catalog_key_;
  std::atomic<Instant> confirmation_time_{Instant::min()};
  std::atomic<bool> is_renewing_{false};
};

}  // namespace slotkv::client
