#pragma once

#include <memory>
#include <string>

#include "frontend/connection/connection.h"
#include "frontend/execution/read_path.h"
#include "frontend/resp/command_table.h"
#include "protocol/catalog/table_view.h"

namespace slotkv::frontend {

// The table of SLOTKV GETROWS.
struct TableReference {
  std::string name;
  protocol::TableId version = 0;  // Zero for the published one.
  size_t id_word_count = 1;       // Of each ID of the command.
};

inline std::string_view DescribeIdSyntax(size_t id_word_count) {
  return id_word_count == 1 ? "a 64-bit decimal integer" : "32 hexadecimal digits";
}

// An MGET across slots, or a SLOTKV GETROWS. The session reads its keys like pipelined GETs, while
// the command stays in the input and no other one runs. This collects the replies into one array.
// A long array is sent as it grows, except for its last byte, and a failure then closes the
// connection. Threads: the connection's core.
class MultiRead {
 public:
  // `items` are the last arguments of `command`: keys, or the row IDs of `table`.
  MultiRead(Connection& connection, std::string_view command, Arguments items,
            std::optional<TableReference> table);
  ~MultiRead();

  size_t GetCommandSize() const { return command_size_; }
  size_t GetKeyCount() const { return item_count_; }
  bool IsStreaming() const { return is_streaming_; }
  // Adds the next keys to `stage`, and returns the offset at which they begin.
  size_t FillStage(std::string_view command, ReadStage& stage) const;
  // The keys before `offset`, which is from ReadStage::end_offsets, have started.
  void SetOffset(size_t offset) { offset_ = offset; }

  // Removes what a client does not see of a stored row.
  void OmitOptimizerStates(std::span<storage::Lookup> lookups) const;
  void AddLookups(std::span<const storage::Lookup> lookups);
  void AddEncodedValues(std::string_view values);
  // Requires: `read` has succeeded.
  void AddRead(const PendingRead& read);
  // Another node has read a key with this Core::GetCatalogMapVersion().
  void RecordCatalog(MapVersion version) {
    catalog_map_version_ = std::max(catalog_map_version_, version);
  }
  void Fail(std::string_view error);

  // Call it when every started key has its value, and FillStage() adds none. Returns whether the
  // command has ended. Otherwise it starts again, or the connection has stalled.
  bool Finish();

 private:
  // Returns whether `table_id_` is the requested version and is live, after all reads so far.
  bool CheckTable();
  // Returns the size of the first stage, whose rows are held until the version is pinned.
  size_t ComputeFirstRowCount() const;
  void SelectTable(const protocol::TableView& tables, protocol::TableId table_id);
  void BeginArray();
  void FlushIfLarge();

  Connection& connection_;
  Core& core_;
  const std::optional<TableReference> table_;
  protocol::TableId table_id_ = 0;
  protocol::RowLayout
      row_layout_;  // Of `table_id_`. The core may lack its catalog when a row arrives.
  MapVersion catalog_map_version_ = 0;
  const size_t command_size_;
  const size_t item_count_;
  std::string inline_items_;  // The items of an inline command, as bulk strings.
  size_t first_offset_ = 0;   // Offsets are in `inline_items_`, or else in the command.
  size_t offset_ = 0;
  std::string reply_;
  Operation charge_;  // Only holds the memory.
  bool has_resolved_name_ = false;
  // The first stage has shown that the name meant `table_id_` during the command.
  bool is_version_pinned_ = false;
  bool is_streaming_ = false;
  bool has_failed_ = false;
  std::optional<Instant> catalog_deadline_;
  std::unique_ptr<io::Timer> catalog_timer_;
};

}  // namespace slotkv::frontend
