#include "connection.h"

#include <algorithm>
#include <random>

#include "gil.h"

namespace slotkv::python {
namespace {

// A new client asks all of its seeds at once, so it gets only a few more.
std::vector<std::string> SampleNodeAddresses(const Client& client) {
  constexpr size_t kFallbackSeedCount = 3;
  std::vector<std::string> addresses;
  std::ranges::sample(client.ListNodeAddresses(), std::back_inserter(addresses), kFallbackSeedCount,
                      std::minstd_rand(std::random_device{}()));
  return addresses;
}

}  // namespace

void Connection::Connect() {
  options_.is_interrupted = [this] {
    return is_closed_ || Cancellation::IsThreadCancelled() || CheckSignals();
  };
  std::unique_ptr<Client> client;
  std::vector<std::string> seeds;
  RunWithoutGil([&] {
    client = std::make_unique<Client>(options_);
    seeds = SampleNodeAddresses(*client);
  });
  fallback_seeds_ = std::move(seeds);
  client_ = std::move(client);
  if (is_closed_) Close();
}

ClientOptions Connection::GetOptions() const {
  ClientOptions options = options_;
  RunWithoutGil([&] {
    for (const std::string& seed : SampleNodeAddresses(*client_)) {
      if (std::ranges::count(options.seeds, seed) == 0) options.seeds.push_back(seed);
    }
  });
  return options;
}

void Connection::Close() {
  is_closed_ = true;
  if (Client* const client = client_.get()) RunWithoutGil([client] { client->Close(); });
}

const Table& Connection::GetTable(const TableInfo& info) {
  // After a return to a cold copy, two tables can have one ID.
  for (auto [entry, end] = tables_.equal_range(info.table_id); entry != end; ++entry) {
    if (entry->second.GetInfo().schema == info.schema) return entry->second;
  }
  return tables_.emplace(info.table_id, Table(*client_, info))->second;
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
