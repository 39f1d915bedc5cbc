#pragma once

#include <sys/types.h>

#include <map>
#include <memory>

#include "slotkv/client.h"
#include "slotkv/table.h"

namespace slotkv::python {

// A client and its table handles. Only the process that created it may use it; any may destroy it.
// Threads: every method requires the GIL.
class Connection {
 public:
  explicit Connection(ClientOptions options);
  ~Connection();

  Client& GetClient() { return *client_; }
  // The handles are kept, so that all Python objects of a table share one lease.
  const Table& GetTable(const TableInfo& info);

 private:
  const pid_t process_id_;
  std::unique_ptr<Client> client_;
  std::map<uint64_t, Table> tables_;  // By table ID.
};

}  // namespace slotkv::python
