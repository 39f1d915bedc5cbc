#pragma once

#include <functional>
#include <vector>

#include "bulk/write_checkpoint.h"
#include "protocol/catalog/catalog_records.h"

namespace slotkv::bulk {

// One run of an import or restore. Nodes accept a write with its token only until another run takes
// over. protocol/catalog/job_rules.h has the rules. Every method throws if the cluster fails.
class Job {
 public:
  // Returns once no write of an earlier, conflicting run can take effect. Sets `command.run_id`.
  Job(Client& client, protocol::BeginJob command);

  protocol::WriterToken GetToken() const { return reply_.token; }
  const protocol::TableRecord& GetTable() const { return reply_.tables.at(0); }  // Of an import.

  // Calls `write_input`, finishes the job, and removes the checkpoint that it returned. Returns the
  // other jobs that keep the table hidden.
  std::vector<protocol::JobRecord> Run(const std::function<WriteCheckpoint()>& write_input) const;

 private:
  bool IsKnownToBeRevoked() const;

  Client& client_;
  protocol::CatalogReply reply_;
};

}  // namespace slotkv::bulk
