// The commands of imports and restores. See docs/formats/tables.md.
//
// Two jobs *conflict* if they import into one table and have the same name or the same `input_id`,
// or if they are restores with the same name, other than two parts of one input. Of two conflicting
// runs, the one that begins later revokes the other's token. A run cannot begin once a conflicting
// one has begun or ended since its `start_version`. So a run that was paused at any point writes
// nothing after its successor has received a token.
#pragma once

#include "protocol/catalog/catalog.h"

namespace slotkv::protocol {

inline constexpr size_t kMaxJobNameBytes = 512;
// At this limit, a new job ends the oldest import into a live table, or else is refused.
// It is twice as high beside a restore of over 256 parts, whose jobs alone can exceed it.
inline constexpr size_t kMaxEncodedJobBytes = 256 * kKiB;
// AddTables raises the last table ID no further, so that a dump does not use up the cluster's IDs.
inline constexpr TableId kMaxRequestedId = kMaxTableId / 4 * 3;

inline constexpr std::string_view kSupersededMessage =
    "another run has taken over, or the table was dropped; this run stops";

// Makes room for a BeginJob by ending the oldest restores of selected tables that own no table.
// They have written no row, and no drop can end them.
void EvictRestoresWithoutTables(Catalog& catalog);

// Each returns whether `job` conflicts with `command`, whose table is `table_id`.
bool HasConflict(const BeginJob& command, TableId table_id, const JobRecord& job);
bool HasConflict(const BeginJob& command, TableId table_id, const EndedJob& job);

// Returns the token and, for an import, the table, which it creates in kImporting if it is absent.
// The reply waits until no write of a conflicting job can commit.
CommandResult ExecuteCommand(const BeginJob& command, Catalog& catalog);

// Returns one table in kImporting for each of the command, and creates those that the restore does
// not own yet. A new table gets its `preferred_id` if that exceeds every earlier ID, and otherwise
// an ID above `min_last_table_id`. A refusal may follow the creation of some tables.
CommandResult ExecuteCommand(const AddTables& command, Catalog& catalog);

// Makes the job's tables live, or else returns the other jobs that keep its table in kImporting.
// The parts of a restore finish together, or else the result has their jobs.
CommandResult ExecuteCommand(const FinishJob& command, Catalog& catalog);
CommandResult ExecuteCommand(const FinishImport& command, Catalog& catalog);

// Stores the record in place of that of its token, of those of `replaced_tokens`, and of those of
// unfinished runs of the same input that have ended. The end of its job marks it as finished.
CommandResult ExecuteCommand(const RecordInput& command, Catalog& catalog);

}  // namespace slotkv::protocol
