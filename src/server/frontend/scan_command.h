// SCAN, over the slots that the node leads.
#pragma once

#include "protocol/resp_writer.h"
#include "server/frontend/command_table.h"
#include "server/frontend/scan_path.h"

namespace slotkv::frontend {

void ExecuteScan(CommandCall& call);

// Requires: `scan` is done and was started by ExecuteScan().
void AddScanReply(const PendingScan& scan, protocol::RespWriter& reply);

}  // namespace slotkv::frontend
