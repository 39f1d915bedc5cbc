// The inputs that imports and restores have begun to write, by which a command recognizes that it
// may be a repetition. See docs/formats/tables.md.
#pragma once

#include <absl/functional/function_ref.h>

#include <span>

#include "protocol/catalog/catalog_records.h"
#include "protocol/catalog/hash_filter.h"

namespace slotkv::protocol {

class InputLog {
 public:
  // Replays depend on these limits. The restores together count as one name.
  static constexpr size_t kMaxRecordCount = 65'536;
  static constexpr size_t kMaxRecordCountPerName = 8192;

  static auto GetFields(auto& self) { return std::tie(self.records_); }
  // A snapshot has these apart from the fields, because it can end between them.
  static auto& GetForgottenHashes(auto& self) { return self.forgotten_hashes_; }
  bool operator==(const InputLog&) const = default;

  bool IsValid() const;                                                // Call it after decoding.
  std::span<const InputRecord> ListRecords(uint64_t name_hash) const;  // Oldest first.

  // Each errs only towards true. The first compares `input_id` and `identity`, and treats all
  // identities of prefixes as equal.
  bool MayHaveForgotten(uint64_t name_hash, std::span<const InputRecord> inputs) const;
  bool MayHaveForgottenAny(uint64_t name_hash) const;

  // At a limit, *forgets* an old record of this name, of a name for which `has_table` is false, or
  // of the name with the most records: only a hash of it remains.
  void AddRecord(const InputRecord& record, absl::FunctionRef<bool(uint64_t name_hash)> has_table);
  void RemoveRecords(uint64_t name_hash, absl::FunctionRef<bool(const InputRecord&)> is_removed);
  // If `token` has a record, marks it as finished, and removes the others of its input and table.
  // `contents_id` replaces the checksum of a prefix.
  void FinishRecord(uint64_t name_hash, WriterToken token, std::optional<uint64_t> contents_id);

 private:
  std::span<const InputRecord> SelectEvictedName(absl::FunctionRef<bool(uint64_t)> has_table) const;
  void ForgetOldRecord(std::span<const InputRecord> records);

  std::vector<InputRecord> records_;  // In order of `name_hash`, and then of their addition.
  HashFilter forgotten_hashes_;       // Of the forgotten records, and of their names.
};

}  // namespace slotkv::protocol
