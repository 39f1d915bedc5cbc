#include "bulk/job.h"

#include <algorithm>

#include "base/throw_error.h"
#include "bulk/write_interrupt.h"
#include "client/core/batch_access.h"
#include "client/table/table_catalog.h"
#include "protocol/catalog/job_rules.h"

namespace slotkv::bulk {

namespace {

using client::BatchAccess;
using protocol::BeginJob;
using protocol::CatalogReply;
using protocol::CatalogVersion;

// A live run records its input within a few round trips after the start of its job.
constexpr std::chrono::seconds kRecordTimeout(3);
constexpr std::chrono::milliseconds kPollInterval(50);

// For a `command` that the catalog has refused as overtaken. The cause may be the last request of
// an earlier, killed run. Throws OutdatedPlan if that has finished its job. Returns true if it may
// have begun one: the only later job has the same input ID, and has written nothing.
bool MayBeOvertakenByKilledRun(const BeginJob& command, const CatalogReply& catalog) {
  const std::vector<protocol::EndedJob>& ended_jobs = catalog.ended_jobs;
  if (ended_jobs.size() == protocol::Catalog::kMaxEndedJobCount &&
      ended_jobs.front().end_version > command.start_version) {
    return false;
  }
  protocol::TableId table_id = 0;
  if (command.definition) {
    const protocol::TableRecord* const table = client::FindServedTable(catalog, command.table_id);
    table_id = table != nullptr && !command.creates_version ? table->id : catalog.last_table_id + 1;
  }
  const protocol::JobRecord* later_job = nullptr;
  for (const protocol::JobRecord& job : catalog.jobs) {
    if (job.token <= command.start_version || !HasConflict(command, table_id, job)) continue;
    if (later_job != nullptr) return false;
    later_job = &job;
  }
  CatalogVersion finish_version = 0;
  for (const protocol::EndedJob& job : ended_jobs) {
    // A named credential does not see what an ended restore was.
    const bool may_conflict = HasConflict(command, table_id, job) ||
                              (table_id == 0 && job.table_id == 0 && job.input_id == 0);
    if (job.end_version <= command.start_version || !may_conflict) continue;
    const bool was_replaced = later_job != nullptr && later_job->token == job.end_version;
    if (job.token > command.start_version || !(job.is_finished || was_replaced)) return false;
    if (job.is_finished && finish_version == 0) finish_version = job.end_version;
  }
  if (finish_version != 0) throw OutdatedPlan(finish_version);
  return later_job != nullptr && later_job->input_id == command.input_id &&
         later_job->part == command.part && catalog.inputs.trailer &&
         std::ranges::count(*catalog.inputs.trailer, later_job->token,
                            &protocol::InputRecord::token) == 0;
}

// Returns a start version from which `command` replaces such a job, if that stays without a record.
std::optional<CatalogVersion> AwaitKilledRun(Client& client, const BeginJob& command) {
  const protocol::CatalogQuery query{.name = command.definition ? command.definition->name : "",
                                     .includes_jobs = true};
  const Instant deadline = BatchAccess::GetTime(client) + kRecordTimeout;
  while (true) {
    const bool is_late = BatchAccess::GetTime(client) >= deadline;
    const CatalogReply catalog = client::ReadCatalog(client, query);
    if (!MayBeOvertakenByKilledRun(command, catalog)) return std::nullopt;
    if (is_late) return catalog.version;
    BatchAccess::SleepUntil(client, BatchAccess::GetTime(client) + kPollInterval);
    ThrowIfInterrupted(client);
  }
}

}  // namespace

Job::Job(Client& client, BeginJob command) : client_(client) {
  ThrowIfInterrupted(client);
  command.run_id = client.CreateWriteId().nonce;
  try {
    reply_ = client::ChangeCatalog(client, command);
  } catch (const TableError& error) {
    const std::optional<CatalogVersion> start_version = error.what() == protocol::kSupersededMessage
                                                            ? AwaitKilledRun(client, command)
                                                            : std::nullopt;
    if (!start_version) throw;
    command.start_version = *start_version;
    reply_ = client::ChangeCatalog(client, command);
  }
}

void Job::RecordInput(protocol::InputRecord record,
                      std::vector<protocol::WriterToken> replaced_tokens) const {
  ThrowIfInterrupted(client_);
  if (record.token == 0) record.token = GetToken();
  client::ChangeCatalog(client_,
                        protocol::RecordInput{GetToken(), record, std::move(replaced_tokens)});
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

bool MayBeForgotten(Client& client, const std::string& name,
                    std::vector<protocol::InputRecord> inputs) {
  const protocol::CatalogQuery query{
      .name = name, .first_page = {protocol::FirstPage{}}, .inputs = {std::move(inputs)}};
  return client::ReadCatalogPage(client, query).has_forgotten_input.trailer.has_value();
}

}  // namespace slotkv::bulk
