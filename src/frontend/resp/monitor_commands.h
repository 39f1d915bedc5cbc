// The commands that report the slow requests and the hot spots of a node.
#pragma once

#include "frontend/resp/command_table.h"

namespace slotkv::frontend {

void ExecuteSlowLogGet(CommandCall& call);
void ExecuteSlowLogLength(CommandCall& call);
void ExecuteSlowLogReset(CommandCall& call);
void ExecuteHotKeys(CommandCall& call);
void ExecuteHotSlots(CommandCall& call);

}  // namespace slotkv::frontend
