#pragma once

#include <set>

#include "bulk/restore/restore_input.h"
#include "bulk/write_checkpoint.h"

namespace slotkv::bulk {

// Returns whether the catalog shows that the job of `state` has finished.
bool HasFinished(const protocol::CatalogReply& catalog, const WriteCheckpoint::State& state);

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
  // For a run that continues no other. Returns whether an earlier run has restored this input, and
  // the caller has chosen to write nothing. Throws if the caller has yet to choose.
  bool CheckFinishedRestore(const protocol::CatalogReply& catalog,
                            const WriteCheckpoint& checkpoint) const;
  protocol::InputIdentity GetIdentity() const;
  // Returns the version that BeginJob needs, for a run that began at `start_version`.
  protocol::CatalogVersion AdvanceStartVersion(const protocol::CatalogReply& catalog,
                                               protocol::CatalogVersion start_version) const;
  // Accepts the hidden tables of this restore, which have only the dump's rows.
  void CheckIsEmpty() const;
  // Returns the table IDs of the cluster's row keys, or at least those that the dump prefers.
  std::set<uint64_t> ListTableIdsWithRows() const;

  // Returns an unfinished restore with the job name of this one, or null.
  const protocol::JobRecord* FindRestoreJob(const protocol::CatalogReply& catalog) const;

 private:
  // Returns whether a selected name may have got its published table after the job `token` began.
  bool MayReplaceLaterTable(const protocol::CatalogReply& catalog,
                            protocol::WriterToken token) const;
  // Returns the record of the last run of this input. Another part of this restore is such a run.
  std::optional<protocol::InputRecord> FindLastRun(const protocol::CatalogReply& catalog,
                                                   bool includes_other_parts) const;
  // Returns the restores with this job name that the catalog remembers, in order of token. A
  // running one has no `end_version`.
  std::vector<protocol::EndedJob> ListRestores(const protocol::CatalogReply& catalog) const;
  bool IsOtherPart(const protocol::EndedJob& job) const;  // A running one, of this restore.
  // Returns the last of ListRestores() that is no such part.
  std::optional<protocol::EndedJob> FindPreviousRestore(
      const protocol::CatalogReply& catalog) const;
  // Returns whether a restore of another input or part count has replaced the run of `state`.
  bool IsObsolete(const protocol::CatalogReply& catalog, const WriteCheckpoint::State& state) const;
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
