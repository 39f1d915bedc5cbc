// The results of the latest requests, from which the catalog answers their further attempts.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>

#include "protocol/catalog/catalog_records.h"

namespace slotkv::protocol {

// The outcome of one command.
struct CommandResult {
  static CommandResult Refuse(CatalogStatus status, std::string message) {
    return {{.status = status, .message = std::move(message)}};
  }

  // The fields that a command sets. Snapshots have this encoding.
  static auto GetFields(auto& self) {
    return std::tie(self.reply.status, self.reply.message, self.reply.version,
                    self.reply.last_table_id, self.reply.token, self.reply.tables, self.reply.jobs,
                    self.awaited_barrier_version, self.freeze_version);
  }
  bool operator==(const CommandResult& other) const { return GetFields(*this) == GetFields(other); }
  // Returns whether `reply` may be sent, given Catalog::GetBarrierVersion().
  bool IsDue(CatalogVersion barrier_version) const;

  CatalogReply reply;
  // If not zero, the reply waits until Catalog::GetBarrierVersion() has reached this version.
  CatalogVersion awaited_barrier_version = 0;
  // If not zero, the result is not final until the pending publication of this version has ended.
  CatalogVersion freeze_version = 0;
};

class RequestLog {
 public:
  // A result counts as one record, plus its tables and jobs. Replays depend on this limit.
  static constexpr size_t kMaxRecordCount = 4096;

  static auto GetFields(auto& self) { return std::tie(self.entries_, self.forgotten_version_); }
  bool operator==(const RequestLog&) const = default;

  // Call it after decoding. Returns false if the entries are malformed.
  bool BuildIndex();

  bool IsEmpty() const { return entries_.empty(); }
  // Returns the result of the request's first attempt, kExpired if the log may have lost that, or
  // nullopt if no attempt has been executed.
  std::optional<CommandResult> FindResult(const RequestIdentity& identity) const;
  // Requires: FindResult() is nullopt, and `result.reply.version` exceeds all earlier ones.
  void AddResult(uint64_t request_id, CommandResult result);
  // Gives the status, message and barrier of `result` to the requests that await `freeze_version`.
  void EndPublication(CatalogVersion freeze_version, const CommandResult& result);
  // Accounts for the lost results of commands up to `version`.
  void RecordLostResults(CatalogVersion version);

 private:
  struct Entry {
    static auto GetFields(auto& self) { return std::tie(self.request_id, self.result); }
    bool operator==(const Entry&) const = default;
    CatalogVersion GetVersion() const { return result.reply.version; }
    size_t CountRecords() const {
      return 1 + result.reply.tables.size() + result.reply.jobs.size();
    }

    uint64_t request_id = 0;
    CommandResult result;
  };

  std::deque<Entry> entries_;             // In order of version.
  CatalogVersion forgotten_version_ = 0;  // No result that `entries_` omits has a higher version.
  absl::flat_hash_map<uint64_t, CatalogVersion> versions_;  // Of `entries_`, by request ID.
  size_t record_count_ = 0;
};

}  // namespace slotkv::protocol
