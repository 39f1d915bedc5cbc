// The dump file; see docs/formats/dump.md.
#pragma once

#include <cstdint>
#include <functional>
#include <string>
#include <string_view>
#include <vector>

#include "slotkv/scan.h"
#include "tools/bulk/file.h"
#include "tools/bulk/superseded_records.h"

namespace slotkv::tools {

inline constexpr size_t kDumpHeaderBytes = 32;
// A writer ends a block with the record that reaches this size.
inline constexpr size_t kDumpBlockBytes = 512 * kKiB;

enum class DumpBlockType : uint32_t { kRecords = 1, kTrailer = 2 };

// `dump_id` is random. It salts every checksum, so a block of another dump is not accepted.
std::string EncodeDumpHeader(uint64_t dump_id);
// Returns the bytes that precede `payload` in a block that begins at `offset` of the file.
std::string EncodeDumpBlockHeader(uint64_t dump_id, uint64_t offset, DumpBlockType type,
                                  std::string_view payload);
void AppendDumpRecord(std::string& payload, const ScanEntry& entry);
std::string EncodeDumpTrailer(uint64_t record_count, const SupersededRecords& superseded);

// Checks the header of `file`, and throws an error that names the cause if it is not a dump's.
uint64_t ReadDumpId(const File& file);

struct DumpBlock {
  std::vector<char> payload;
  std::vector<ScanEntry> entries;  // They refer to `payload`.
};

// Every method throws an error that names the file and the damage.
class DumpReader {
 public:
  // Reads and checks the whole file, and calls `on_progress` with each offset that it has reached.
  // It calls `on_record`, if set, with each record and its index.
  DumpReader(
      const std::filesystem::path& path,
      const std::function<void(uint64_t offset, uint64_t file_size)>& on_progress,
      const std::function<void(const ScanEntry& entry, uint64_t index)>& on_record = nullptr);

  uint64_t GetDumpId() const { return dump_id_; }
  uint64_t GetRecordCount() const { return record_count_; }  // With the superseded ones.
  const SupersededRecords& GetSupersededRecords() const { return superseded_; }

  // Reads and checks the next block of records. Returns false after the last one.
  bool ReadRecords(DumpBlock& block);
  void Rewind() { offset_ = kDumpHeaderBytes; }

 private:
  // Reads the block at `offset_` and advances past it.
  DumpBlockType ReadBlock(DumpBlock& block);
  void ParseTrailer(std::string_view payload);

  File file_;
  const uint64_t dump_id_;
  uint64_t offset_ = kDumpHeaderBytes;
  uint64_t record_count_ = 0;
  SupersededRecords superseded_;
};

}  // namespace slotkv::tools
