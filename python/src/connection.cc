#include "connection.h"

#include "gil.h"

namespace slotkv::python {

void Connection::Connect() {
  options_.is_interrupted = [this] { return is_closed_ || CheckSignals(); };
  std::unique_ptr<Client> client;
  RunWithoutGil([&] { client = std::make_unique<Client>(options_); });
  client_ = std::move(client);
  if (is_closed_) Close();
}

void Connection::Close() {
  is_closed_ = true;
  if (Client* const client = client_.get()) RunWithoutGil([client] { client->Close(); });
}

const Table& Connection::GetTable(const TableInfo& info) {
  return tables_.try_emplace(info.table_id, *client_, info).first->second;
}

const Table& Connection::GetTable(const TableInfo& info, std::string_view cluster_id) {
  if (cluster_id == client_->GetClusterId() || cluster_id.empty()) return GetTable(info);
  // This cluster may have a table with that ID, as after a restore. No table has the ID 0.
  const TableInfo absent_info{.schema = info.schema, .table_id = 0};
  return foreign_tables_
      .try_emplace({std::string(cluster_id), info.table_id}, *client_, absent_info)
      .first->second;
}

}  // namespace slotkv::python
