#include "bulk/job.h"

#include <algorithm>

#include "base/throw_error.h"
#include "client/table/table_catalog.h"
#include "protocol/catalog/job_rules.h"

namespace slotkv::bulk {

Job::Job(Client& client, protocol::BeginJob command) : client_(client) {
  command.run_id = client.CreateWriteId().nonce;
  reply_ = client::ChangeCatalog(client, command);
}

std::vector<protocol::JobRecord> Job::Run(
    const std::function<WriteCheckpoint()>& write_input) const {
  WriteCheckpoint checkpoint = [&] {
    try {
      return write_input();
    } catch (const std::runtime_error&) {
      // The writes of a paused run can time out before a node refuses them. The error would then
      // advise a repetition, which writes everything again if the successor has finished.
      if (IsKnownToBeRevoked()) ThrowError("{}", protocol::kSupersededMessage);
      throw;
    }
  }();
  protocol::CatalogReply reply = client::ChangeCatalog(client_, protocol::FinishJob{GetToken()});
  checkpoint.Remove();
  return std::move(reply.jobs);
}

bool Job::IsKnownToBeRevoked() const {
  constexpr std::chrono::seconds kTimeout(5);
  try {
    const protocol::CatalogReply catalog = client::ReadCatalog(
        client_, {.first_table_id = protocol::kMaxTableId, .includes_jobs = true}, kTimeout);
    return std::ranges::count(catalog.jobs, GetToken(), &protocol::JobRecord::token) == 0;
  } catch (const TableError&) {
    return false;
  }
}

}  // namespace slotkv::bulk
