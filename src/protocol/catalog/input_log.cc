#include "protocol/catalog/input_log.h"

#include <algorithm>

namespace slotkv::protocol {

bool InputLog::IsValid() const {
  return std::ranges::is_sorted(records_, {}, &InputRecord::name_hash);
}

std::span<const InputRecord> InputLog::ListRecords(uint64_t name_hash) const {
  return std::ranges::equal_range(records_, name_hash, {}, &InputRecord::name_hash);
}

void InputLog::AddRecord(const InputRecord& record, absl::FunctionRef<bool(uint64_t)> has_table) {
  const std::span<const InputRecord> own_records = ListRecords(record.name_hash);
  const bool is_name_full = own_records.size() >= kMaxRecordCountPerName;
  if (is_name_full || records_.size() >= kMaxRecordCount) {
    const InputRecord& oldest = (is_name_full ? own_records : SelectEvictedName(has_table)).front();
    records_.erase(records_.begin() + (&oldest - records_.data()));
  }
  records_.insert(std::ranges::upper_bound(records_, record.name_hash, {}, &InputRecord::name_hash),
                  record);
}

void InputLog::RemoveRecords(uint64_t name_hash,
                             absl::FunctionRef<bool(const InputRecord&)> is_removed) {
  const auto records = std::ranges::equal_range(records_, name_hash, {}, &InputRecord::name_hash);
  records_.erase(std::remove_if(records.begin(), records.end(), is_removed), records.end());
}

void InputLog::FinishRecord(uint64_t name_hash, WriterToken token,
                            std::optional<uint64_t> contents_id) {
  const auto records = std::ranges::equal_range(records_, name_hash, {}, &InputRecord::name_hash);
  const auto record = std::ranges::find(records, token, &InputRecord::token);
  if (record == records.end()) return;
  record->is_finished = true;
  if (contents_id) record->identity = {*contents_id};
  RemoveRecords(name_hash, [finished = *record](const InputRecord& other) {
    return other.token != finished.token && other.HasSameInput(finished);
  });
}

std::span<const InputRecord> InputLog::SelectEvictedName(
    absl::FunctionRef<bool(uint64_t)> has_table) const {
  std::span<const InputRecord> selection;
  const auto get_rank = [](std::span<const InputRecord> records, bool is_unused) {
    return std::tuple(is_unused, is_unused ? 0 : records.size(), ~records.front().token);
  };
  decltype(get_rank(selection, false)) max_rank;
  for (auto first = records_.begin(); first != records_.end();) {
    const auto last = std::find_if(first, records_.end(), [&](const InputRecord& record) {
      return record.name_hash != first->name_hash;
    });
    const std::span<const InputRecord> records(first, last);
    const auto rank = get_rank(records, first->table_id != 0 && !has_table(first->name_hash));
    if (selection.empty() || rank > max_rank)
      std::tie(selection, max_rank) = std::pair(records, rank);
    first = last;
  }
  return selection;
}

}  // namespace slotkv::protocol
