// The commands that create and publish the versions of a table. See docs/formats/tables.md.
//
// A publication has three steps. Publish *freezes* the outgoing versions, whose writes then wait.
// The barrier of that command *switches* all names in one catalog version. The reply follows a
// second barrier, after which every voter resolves the names to the new versions.
#pragma once

#include "protocol/catalog/catalog.h"

namespace slotkv::protocol {

CommandResult ExecuteCommand(const CreateVersion& command, Catalog& catalog);
// If the status is kOk, FindPublicationReply() gives the reply.
CommandResult ExecuteCommand(const Publish& command, Catalog& catalog);

// Returns the reply to `command`, which the catalog has accepted, or nullopt until that is due.
std::optional<CatalogReply> FindPublicationReply(const Publish& command, const Catalog& catalog);

// Switches the names of each pending publication whose barrier has completed.
void SwitchPublications(Catalog& catalog);

// Returns the refusal to drop the served `table`, by a DropVersion if `is_version_drop`, or else by
// a DropTable.
std::optional<CommandResult> CheckDrop(const TableRecord& table, bool is_version_drop,
                                       const Catalog& catalog);

}  // namespace slotkv::protocol
