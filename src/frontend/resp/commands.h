// The handlers of the RESP commands. The command table has checked their arity.
#pragma once

#include "frontend/resp/command_table.h"
#include "frontend/resp/resp_session.h"
#include "frontend/resp/topology.h"

namespace slotkv::frontend {

// data_commands.cc
void ExecuteGet(CommandCall& call);
void ExecuteMultiGet(CommandCall& call);
void ExecuteGetRows(CommandCall& call);
void ExecuteExists(CommandCall& call);
void ExecuteSet(CommandCall& call);
void ExecuteMultiSet(CommandCall& call);
void ExecuteMultiSetIfAbsent(CommandCall& call);
void ExecuteDelete(CommandCall& call);

// connection_commands.cc
void ExecutePing(CommandCall& call);
void ExecuteEcho(CommandCall& call);
void ExecuteQuit(CommandCall& call);
void ExecuteAuth(CommandCall& call);
void ExecuteHello(CommandCall& call);
void ExecuteSelect(CommandCall& call);
void ExecuteReadOnly(CommandCall& call);
void ExecuteReadWrite(CommandCall& call);
void ExecuteMulti(CommandCall& call);
void ExecuteExec(CommandCall& call);
void ExecuteDiscard(CommandCall& call);
void ExecuteClientSetName(CommandCall& call);
void ExecuteClientGetName(CommandCall& call);
void ExecuteClientSetInfo(CommandCall& call);
void ExecuteClientId(CommandCall& call);
void ExecuteClientInfo(CommandCall& call);

// node_commands.cc
void ExecuteInfo(CommandCall& call);
void ExecuteRole(CommandCall& call);
void ExecuteDatabaseSize(CommandCall& call);
void ExecuteConfigGet(CommandCall& call);
void ExecuteClusterMyId(CommandCall& call);
void ExecuteClusterKeySlot(CommandCall& call);
void ExecuteStatus(CommandCall& call);
void ExecuteAdmin(CommandCall& call);
void ReplyWithTopology(CommandCall& call, TopologyFormat format, bool shows_leaders);

// With `kShowsLeaders`, the reply does not depend on the node's RespTopology.
template <TopologyFormat kFormat, bool kShowsLeaders = false>
void ExecuteTopology(CommandCall& call) {
  ReplyWithTopology(call, kFormat, kShowsLeaders);
}

}  // namespace slotkv::frontend
