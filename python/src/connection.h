#pragma once

#include <atomic>
#include <map>
#include <memory>

#include "slotkv/client.h"
#include "slotkv/table.h"

namespace slotkv::python {

// Interrupts the blocking calls of one thread, as a signal does those of the main thread.
class Cancellation {
 public:
  void Cancel() { is_cancelled_ = true; }  // Threads: any.
  // The object must outlive the attachment.
  void AttachToThread() const { attached = this; }
  static void DetachFromThread() { attached = nullptr; }
  static bool IsThreadCancelled() { return attached != nullptr && attached->is_cancelled_; }

 private:
  static inline thread_local const Cancellation* attached = nullptr;
  std::atomic<bool> is_cancelled_{false};
};

// A client and its table handles. Only the process that created it may use it; any may destroy it.
// Threads: every method requires the GIL.
class Connection {
 public:
  explicit Connection(ClientOptions options) : options_(std::move(options)) {}

  // Call it once. It must have returned before any method but Close() is called.
  void Connect();
  // Also interrupts Connect() and the waits of catalog calls.
  void Close();

  Client& GetClient() { return *client_; }
  // For another client of this cluster. The seeds include some of its present nodes.
  ClientOptions GetOptions() const;
  // Some nodes of the cluster, through which a copy can connect while the caller's seeds are down.
  const std::vector<std::string>& GetFallbackSeeds() const { return fallback_seeds_; }
  // The handles are kept, so that a call need not allocate one.
  const Table& GetTable(const TableInfo& info);
  // For a table of another cluster, returns a handle that behaves like that of a dropped table.
  const Table& GetTable(const TableInfo& info, std::string_view cluster_id);

 private:
  ClientOptions options_;
  std::vector<std::string> fallback_seeds_;
  std::atomic<bool> is_closed_{false};
  std::unique_ptr<Client> client_;
  std::multimap<uint64_t, Table> tables_;                             // By table ID.
  std::map<std::pair<std::string, uint64_t>, Table> foreign_tables_;  // By cluster and table ID.
};

}  // namespace slotkv::python
