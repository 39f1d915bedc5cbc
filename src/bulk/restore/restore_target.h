#pragma once

#include <set>

#include "bulk/restore/restore_input.h"
#include "bulk/write_checkpoint.h"

namespace slotkv::bulk {

// Decides whether one part of a restore may write to a cluster. It examines only the keys of that
// part's slots, since the other parts may be writing. It changes nothing, so that a refused run
// does not stop another. Every method throws an error that names the cause.
class RestoreTarget {
 public:
  RestoreTarget(Client& client, const RestoreInput& input, const RestoreOptions& options)
      : client_(client), input_(input), options_(options) {}

  // Returns whether this run continues an earlier one. Throws if it may neither do that nor start
  // from the beginning.
  bool CheckStart(const protocol::CatalogReply& catalog, const WriteCheckpoint& checkpoint) const;
  // Accepts the hidden tables of this restore, which have only the dump's rows.
  void CheckIsEmpty() const;
  // Returns the table IDs of the cluster's row keys, or at least those that the dump prefers.
  std::set<uint64_t> ListTableIdsWithRows() const;

  // Returns an unfinished restore with the job name of this one, or null.
  const protocol::JobRecord* FindRestoreJob(const protocol::CatalogReply& catalog) const;

 private:
  // Returns the input of such a restore that began last, or zero if the catalog has forgotten it.
  uint64_t GetLastRestoredInputId(const protocol::CatalogReply& catalog) const;
  // Returns whether the keys that `checkpoint` has passed may be gone, because an operator has
  // dropped the restore's tables or, if it has none, has emptied the cluster. Throws if that is
  // unclear.
  bool IsAbandoned(const protocol::CatalogReply& catalog, const WriteCheckpoint& checkpoint) const;
  // Throws if `checkpoint` has passed keys that were live at its save, and the cluster has none of
  // them.
  void CheckPassedKeyExists(const WriteCheckpoint& checkpoint) const;
  // Returns a key of the part's slots that is neither reserved nor a row of this restore.
  std::optional<std::string> FindKey() const;

  Client& client_;
  const RestoreInput& input_;
  const RestoreOptions& options_;
};

}  // namespace slotkv::bulk
