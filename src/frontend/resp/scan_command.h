// SCAN, over the slots that the node leads.
#pragma once

#include "frontend/execution/scan_path.h"
#include "frontend/resp/command_table.h"
#include "protocol/resp_writer.h"

namespace slotkv::frontend {

void ExecuteScan(CommandCall& call);
// Returns a prefix of every key that the SCAN command `arguments` can list.
std::string GetScannedKeyPrefix(Arguments arguments);
// Returns the request for the arguments of an OperationType::kClusterScan, on the leader.
absl::StatusOr<ScanRequest> DecodeClusterScan(Core& core, Arguments arguments);

// Requires: `scan` is done and was started by ExecuteScan().
void AddScanReply(const PendingScan& scan, protocol::RespWriter& reply);

}  // namespace slotkv::frontend
