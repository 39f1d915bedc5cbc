// The commands that create and publish the versions of a table. See docs/formats/tables.md.
//
// A publication has three steps. Publish *freezes* the outgoing versions, whose writes then wait.
// The barrier of that command *switches* all names in one catalog version. The reply follows a
// second barrier, after which every voter resolves the names to the new versions.
#pragma once

#include <span>

#include "protocol/catalog/catalog.h"

namespace slotkv::protocol {

CommandResult ExecuteCommand(const CreateVersion& command, Catalog& catalog);
CommandResult ExecuteCommand(const Publish& command, Catalog& catalog);

// Returns a nonzero checksum of what decides whether `table` should be dropped: its own state, and
// if it is live and published, the other served `versions` of its name, which are in order of ID.
uint64_t ComputeDropChecksum(const TableRecord& table,
                             std::span<const TableRecord* const> versions);

// Returns the refusal of a drop or a publication whose tables are not as its caller saw them.
std::optional<CommandResult> CheckCallerState(const ClientCommand& command,
                                              const RequestIdentity& identity,
                                              const Catalog& catalog);

// Switches the names of each pending publication whose barrier has completed.
void SwitchPublications(Catalog& catalog);

// Returns the refusal to drop the served `table`, by a DropVersion if `is_version_drop`, or else by
// a DropTable.
std::optional<CommandResult> CheckDrop(const TableRecord& table, bool is_version_drop,
                                       const Catalog& catalog);

}  // namespace slotkv::protocol
