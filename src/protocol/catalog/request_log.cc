#include "protocol/catalog/request_log.h"

#include <algorithm>

#include "base/instrumentation.h"

namespace slotkv::protocol {

bool CommandResult::IsDue(CatalogVersion barrier_version) const {
  return freeze_version == 0 &&
         (barrier_version >= awaited_barrier_version || SLOTKV_PLANTED_BUG("reply_before_barrier"));
}

bool RequestLog::BuildIndex() {
  CatalogVersion previous_version = 0;
  for (const Entry& entry : entries_) {
    if (entry.GetVersion() <= std::exchange(previous_version, entry.GetVersion()) ||
        !versions_.emplace(entry.request_id, entry.GetVersion()).second) {
      return false;
    }
    record_count_ += entry.CountRecords();
  }
  return true;
}

std::optional<CommandResult> RequestLog::FindResult(const RequestIdentity& identity) const {
  if (const auto version = versions_.find(identity.request_id); version != versions_.end()) {
    return std::ranges::lower_bound(entries_, version->second, {}, &Entry::GetVersion)->result;
  }
  if (identity.start_version >= forgotten_version_) return std::nullopt;
  return CommandResult::Refuse(CatalogStatus::kExpired,
                               "the catalog has executed too many commands during this request");
}

void RequestLog::AddResult(uint64_t request_id, CommandResult result) {
  const Entry& entry = entries_.emplace_back(Entry{request_id, std::move(result)});
  versions_.emplace(request_id, entry.GetVersion());
  record_count_ += entry.CountRecords();
  for (; record_count_ > kMaxRecordCount && entries_.size() > 1; entries_.pop_front()) {
    const Entry& oldest = entries_.front();
    forgotten_version_ = std::max(forgotten_version_, oldest.GetVersion());
    record_count_ -= oldest.CountRecords();
    versions_.erase(oldest.request_id);
  }
}

void RequestLog::EndPublication(CatalogVersion freeze_version, const CommandResult& result) {
  for (auto entry = std::ranges::lower_bound(entries_, freeze_version, {}, &Entry::GetVersion);
       entry != entries_.end(); ++entry) {
    if (entry->result.freeze_version != freeze_version) continue;
    entry->result.reply.status = result.reply.status;
    entry->result.reply.message = result.reply.message;
    entry->result.awaited_barrier_version = result.awaited_barrier_version;
    entry->result.freeze_version = 0;
  }
}

void RequestLog::RecordLostResults(CatalogVersion version) {
  // The replay of a batch of an earlier release must agree with a snapshot of that release.
  if (!entries_.empty()) forgotten_version_ = version;
}

}  // namespace slotkv::protocol
