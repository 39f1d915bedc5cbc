// The keys that a dump, with its increments, restores. Every function throws an error that names
// the file and the cause.
#pragma once

#include <absl/functional/function_ref.h>

#include <filesystem>
#include <memory>

#include "bulk/format/part.h"
#include "bulk/reporter.h"
#include "slotkv/scan.h"

namespace slotkv::bulk {

struct RecordBlock {
  std::vector<ScanEntry> entries;  // They refer to `bytes`.
  std::string bytes;
};

// Has one record for each key of one part's slots. The order is the same in every run.
class RecordSource {
 public:
  struct Description {
    uint64_t dump_id = 0;                       // Of the last increment, if there is one.
    std::vector<protocol::TableRecord> tables;  // In any state, in order of ID.
    protocol::TableId last_row_table_id = 0;    // No row key of any part has a higher one.
    bool has_only_tables = false;               // Whether the dump was limited to `tables`.
    // Unless it is empty, it says what the last increment lacks of an earlier file's selection.
    std::string omission;
  };

  virtual ~RecordSource() = default;

  const Description& GetDescription() const { return description_; }

  // Verifies all that the part reads, and passes each record's key to `on_key`. Call it once,
  // before the methods below.
  virtual void CheckRecords(absl::FunctionRef<void(std::string_view)> on_key) = 0;
  // Moves to a record at or before `index`, and returns the index of that record.
  virtual uint64_t SeekRecord(uint64_t index) = 0;
  // Reads the next records. Returns false after the last one.
  virtual bool ReadRecords(RecordBlock& block) = 0;

 protected:
  Description description_;
};

// `paths` are a dump and its increments, oldest first. `reporter` must outlive the result.
std::unique_ptr<RecordSource> OpenRecordSource(std::span<const std::filesystem::path> paths,
                                               const Part& part, const Reporter& reporter);

}  // namespace slotkv::bulk
