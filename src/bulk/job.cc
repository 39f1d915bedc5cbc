#include "bulk/job.h"

#include <algorithm>

#include "base/throw_error.h"
#include "bulk/write_interrupt.h"
#include "client/table/table_catalog.h"
#include "protocol/catalog/job_rules.h"

namespace slotkv::bulk {

Job::Job(Client& client, protocol::BeginJob command) : client_(client) {
  ThrowIfInterrupted(client);
  command.run_id = client.CreateWriteId().nonce;
  reply_ = client::ChangeCatalog(client, command);
}

void Job::RunWrites(const std::function<void()>& write_input) const {
  try {
    write_input();
  } catch (const std::runtime_error&) {
    const std::optional<protocol::CatalogReply> catalog = TryReadJobs();
    if (!catalog ||
        std::ranges::count(catalog->jobs, GetToken(), &protocol::JobRecord::token) > 0) {
      throw;
    }
    // Another part can finish a restore before this one has the reply to its last write.
    const auto job = std::ranges::find(catalog->ended_jobs, GetToken(), &protocol::EndedJob::token);
    if (job != catalog->ended_jobs.end() && job->is_finished) return;
    // The writes of a paused run can time out before a node refuses them. The error would then
    // wrongly advise a repetition.
    if (!reply_.tables.empty()) CheckIsNotReplaced();
    ThrowError("{}", protocol::kSupersededMessage);
  }
}

std::vector<protocol::JobRecord> Job::Finish(protocol::CatalogVersion checked_version) const {
  ThrowIfInterrupted(client_);
  return client::ChangeCatalog(client_, protocol::FinishJob{GetToken(), checked_version}).jobs;
}

std::vector<protocol::JobRecord> Job::FinishImport(uint64_t contents_id) const {
  ThrowIfInterrupted(client_);
  return client::ChangeCatalog(client_, protocol::FinishImport{{GetToken(), contents_id}}).jobs;
}

void Job::CheckIsNotReplaced() const {
  const protocol::CatalogReply catalog =
      client::ReadTablesOfName(client_, GetTable().definition.name);
  const protocol::TableRecord* const table = client::FindServedTable(catalog, GetTable().id);
  if (table == nullptr || table->role != protocol::VersionRole::kReplaced) return;
  ThrowError("a publication has replaced {}; this run stops", client::FormatReference(*table));
}

std::optional<protocol::CatalogReply> Job::TryReadJobs() const {
  constexpr std::chrono::seconds kTimeout(5);
  try {
    return ReadJobs(client_, kTimeout);
  } catch (const TableError&) {
    return std::nullopt;
  }
}

protocol::CatalogReply ReadJobs(Client& client, Client::Timeout timeout) {
  return client::ReadCatalogPage(
      client, {.first_table_id = protocol::kMaxTableId, .includes_jobs = true}, timeout);
}

}  // namespace slotkv::bulk
