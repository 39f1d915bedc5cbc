#include "protocol/catalog/input_log.h"

#include <algorithm>

#include "base/checksum.h"

namespace slotkv::protocol {
namespace {

bool IsOfPrefix(const InputRecord& record) { return record.identity.prefix_row_count != 0; }

// A later run does not know the row count of a prefix, so it cannot compute its checksum.
uint64_t ComputeInputHash(uint64_t name_hash, const InputRecord& record) {
  const bool is_prefix = IsOfPrefix(record);
  return ComputeChecksum(AsBytes(std::array<uint64_t, 4>{
      name_hash, record.input_id, is_prefix, is_prefix ? 0 : record.identity.contents_id}));
}

// The name hash of the restores is zero, which is a poor key for a filter.
uint64_t ComputeNameKey(uint64_t name_hash) { return ComputeChecksum(AsBytes(name_hash)); }

}  // namespace

bool InputLog::IsValid() const {
  return std::ranges::is_sorted(records_, {}, &InputRecord::name_hash) &&
         forgotten_hashes_.IsValid();
}

bool InputLog::MayHaveForgotten(uint64_t name_hash, std::span<const InputRecord> inputs) const {
  return std::ranges::any_of(inputs, [&](const InputRecord& input) {
    return forgotten_hashes_.MayContain(ComputeInputHash(name_hash, input));
  });
}

bool InputLog::MayHaveForgottenAny(uint64_t name_hash) const {
  return forgotten_hashes_.MayContain(ComputeNameKey(name_hash));
}

std::span<const InputRecord> InputLog::ListRecords(uint64_t name_hash) const {
  return std::ranges::equal_range(records_, name_hash, {}, &InputRecord::name_hash);
}

void InputLog::AddRecord(const InputRecord& record, absl::FunctionRef<bool(uint64_t)> has_table) {
  const std::span<const InputRecord> own_records = ListRecords(record.name_hash);
  const bool is_name_full = own_records.size() >= kMaxRecordCountPerName;
  if (is_name_full || records_.size() >= kMaxRecordCount) {
    ForgetOldRecord(is_name_full ? own_records : SelectEvictedName(has_table));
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

void InputLog::ForgetOldRecord(std::span<const InputRecord> records) {
  // The hash of a prefix matches every input of its ID, so other records go first.
  const std::span<const InputRecord> older_half = records.first(records.size() / 2);
  const auto whole_record = std::ranges::find_if_not(older_half, IsOfPrefix);
  const InputRecord& record = whole_record != older_half.end() ? *whole_record : records.front();
  forgotten_hashes_.AddHash(ComputeInputHash(record.name_hash, record));
  forgotten_hashes_.AddHash(ComputeNameKey(record.name_hash));
  records_.erase(records_.begin() + (&record - records_.data()));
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
