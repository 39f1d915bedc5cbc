#pragma once

#include <atomic>
#include <map>
#include <memory>

#include "slotkv/client.h"
#include "slotkv/table.h"

namespace slotkv::python {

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
  // The handles are kept, so that all Python objects of a table share one lease.
  const Table& GetTable(const TableInfo& info);

 private:
  ClientOptions options_;
  std::atomic<bool> is_closed_{false};
  std::unique_ptr<Client> client_;
  std::map<uint64_t, Table> tables_;  // By table ID.
};

}  // namespace slotkv::python
