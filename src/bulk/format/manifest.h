// What describes the files of a dump. See docs/formats/dump.md. Every function throws an error that
// names the file and the cause.
#pragma once

#include <memory>

#include "bulk/format/chunk.h"
#include "bulk/format/part.h"

namespace slotkv::bulk {

// The locator follows the header, and holds the offset of the summary. It is written last.
inline constexpr uint64_t kLocatorOffset = kFileHeaderBytes;

// A ChangeCursor without its slot.
struct StreamPosition {
  static auto GetFields(auto& self) { return std::tie(self.epoch, self.sequence); }
  static StreamPosition FromCursor(const ChangeCursor& cursor) {
    return {cursor.epoch, cursor.sequence};
  }
  ChangeCursor ToCursor(SlotId slot) const { return {slot, epoch, sequence}; }
  bool operator==(const StreamPosition&) const = default;

  uint64_t epoch = 0;
  uint64_t sequence = 0;
};

struct SlotSummary {
  static auto GetFields(auto& self) { return std::tie(self.cut_position, self.chain); }

  StreamPosition cut_position;
  std::optional<ChunkChain> chain;  // nullopt: as in the previous dump, or empty without one.
};

struct PartFile {
  static auto GetFields(auto& self) { return std::tie(self.name, self.file_id); }

  std::string name;  // In the directory of the manifest.
  uint64_t file_id = 0;
};

struct Manifest {
  static auto GetFields(auto& self) {
    return std::tie(self.cluster_id, self.slot_count, self.previous_dump_id, self.full_dump_id,
                    self.increment_number, self.other_parts, self.table_references,
                    self.last_row_table_id, self.tables);
  }

  std::string cluster_id;
  uint16_t slot_count = 0;
  uint64_t previous_dump_id = 0;              // These three are zero for a full dump.
  uint64_t full_dump_id = 0;                  // Of the first dump of its series.
  uint64_t increment_number = 0;              // Counted from that dump.
  std::vector<PartFile> other_parts;          // From index 1 on.
  std::vector<std::string> table_references;  // Empty if the dump has the whole cluster.
  protocol::TableId last_row_table_id = 0;    // The highest in any row key of the dump.
  std::vector<protocol::TableRecord> tables;  // At the cut, in order of ID.
};

struct PartSummary {
  static auto GetFields(auto& self) { return std::tie(self.slots, self.manifest); }

  std::vector<SlotSummary> slots;    // In the order of ListSlots().
  std::optional<Manifest> manifest;  // Of part 0.
};

std::vector<protocol::TableId> ListTableIds(std::span<const protocol::TableRecord> tables);

// Returns the name that a dump to `path` gives to another part than 0. It has `file_id`, so that no
// part replaces one of an earlier dump.
std::filesystem::path MakePartPath(const std::filesystem::path& path, uint32_t part_index,
                                   uint64_t file_id);

// Restarts `file` with a locator that marks it as incomplete.
void BeginPartFile(BlockWriter& file, uint64_t file_id);
// Appends `summary`, points the locator to it, and syncs `file`.
void FinishPartFile(BlockWriter& file, const PartSummary& summary);

// Returns the manifest in the finished file of part 0, without opening the other parts.
std::optional<Manifest> ReadManifest(const std::filesystem::path& path);

// A complete dump of the present format version. It opens one part at a time.
class StoredDump {
 public:
  explicit StoredDump(std::filesystem::path path);

  const std::filesystem::path& GetPath() const { return path_; }
  uint64_t GetDumpId() const { return dump_id_; }
  uint64_t GetFullDumpId() const {
    return manifest_.increment_number == 0 ? dump_id_ : manifest_.full_dump_id;
  }
  const Manifest& GetManifest() const { return manifest_; }
  uint32_t GetPartCount() const { return manifest_.other_parts.size() + 1; }
  // Prefers a file that is named after GetPath() to the one that the manifest names.
  std::filesystem::path GetPartPath(uint32_t part_index) const;

  // Each requires: `slot` is below the manifest's `slot_count`.
  const SlotSummary& GetSummary(SlotId slot) const { return slots_[slot]; }
  std::shared_ptr<const BlockReader> OpenFileOfSlot(SlotId slot);

 private:
  void OpenPart(uint32_t part_index);
  void StoreSlots(const PartSummary& summary);  // Of the open part.

  const std::filesystem::path path_;
  std::shared_ptr<const BlockReader> open_file_;
  uint32_t open_part_index_ = 0;
  const uint64_t dump_id_;
  Manifest manifest_;
  // Both are by slot.
  std::vector<SlotSummary> slots_;
  std::vector<uint32_t> part_indexes_;
};

}  // namespace slotkv::bulk
