#include "connection.h"

#include <unistd.h>

#include "gil.h"

namespace slotkv::python {

Connection::Connection(ClientOptions options) : process_id_(getpid()) {
  options.is_interrupted = CheckSignals;
  RunWithoutGil([&] { client_ = std::make_unique<Client>(options); });
}

Connection::~Connection() {
  // A forked child lacks the client's threads, may have inherited its mutex locked, and shares its
  // epoll instance with the parent. So it leaks the client.
  if (getpid() != process_id_) std::ignore = client_.release();
}

const Table& Connection::GetTable(const TableInfo& info) {
  return tables_.try_emplace(info.table_id, *client_, info).first->second;
}

}  // namespace slotkv::python
