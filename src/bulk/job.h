#pragma once

#include <functional>
#include <vector>

#include "bulk/write_checkpoint.h"
#include "protocol/catalog/catalog_records.h"

namespace slotkv::bulk {

// An earlier run has finished since the command read the catalog. The command must plan again, with
// this `start_version`.
struct OutdatedPlan : std::exception {
  explicit OutdatedPlan(protocol::CatalogVersion version) : start_version(version) {}

  protocol::CatalogVersion start_version;
};

// One run of an import or restore. Nodes accept a write with its token only until another run takes
// over. protocol/catalog/job_rules.h has the rules. Every method throws if the cluster fails.
class Job {
 public:
  // Returns once no write of an earlier, conflicting run can take effect. Sets `command.run_id`.
  // May throw OutdatedPlan.
  Job(Client& client, protocol::BeginJob command);

  protocol::WriterToken GetToken() const { return reply_.token; }
  const protocol::TableRecord& GetTable() const { return reply_.tables.at(0); }  // Of an import.

  // A run calls it before its first write of a row or key. A `record` without a token is
  // that of this job. See protocol::RecordInput.
  void RecordInput(protocol::InputRecord record,
                   std::vector<protocol::WriterToken> replaced_tokens = {}) const;
  // Calls `write_input`. If that fails because the token is revoked, the error says so.
  void RunWrites(const std::function<void()>& write_input) const;
  // Returns the jobs that keep the tables hidden. See protocol::FinishJob.
  std::vector<protocol::JobRecord> Finish(protocol::CatalogVersion checked_version = 0) const;
  std::vector<protocol::JobRecord> FinishImport(uint64_t contents_id) const;

 private:
  void CheckIsNotReplaced() const;
  std::optional<protocol::CatalogReply> TryReadJobs() const;

  Client& client_;
  protocol::CatalogReply reply_;
};

// Returns the catalog without its tables.
protocol::CatalogReply ReadJobs(Client& client, Client::Timeout timeout = {});
// Returns whether the catalog may have forgotten the record of one of `inputs`, which belong to the
// table `name`, or to restores if that is empty. See protocol::InputLog.
bool MayBeForgotten(Client& client, const std::string& name,
                    std::vector<protocol::InputRecord> inputs);

}  // namespace slotkv::bulk
