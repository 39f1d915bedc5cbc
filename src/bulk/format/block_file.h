// The framing of every file of a dump: a header and checksummed blocks. See docs/formats/dump.md.
// Every function throws an error that names the file and the damage.
#pragma once

#include <string>
#include <string_view>

#include "base/types.h"
#include "bulk/file.h"

namespace slotkv::bulk {

inline constexpr uint64_t kLegacyDumpVersion = 1;  // Of releases 0.2.0 and 0.3.0.
inline constexpr uint64_t kDumpVersion = 2;
inline constexpr size_t kFileHeaderBytes = 32;
inline constexpr size_t kBlockHeaderBytes = 16;

enum class BlockType : uint32_t {
  kLegacyRecords = 1,
  kLegacyTrailer,
  kLocator,
  kChunk,
  kSummary,
  kSpooledChunk,
};

// `file_id` is random. It salts every checksum, so a block of another file is not accepted.
std::string EncodeFileHeader(uint64_t version, uint64_t file_id);
// Returns the bytes that precede `payload` in a block that begins at `offset` of the file.
std::string EncodeBlockHeader(uint64_t file_id, uint64_t offset, BlockType type,
                              std::string_view payload);

// Returns whether `prefix` begins a file whose first block has `type`, as far as it reaches.
bool MayBeginWithBlock(std::string_view prefix, BlockType type);

class BlockReader {
 public:
  explicit BlockReader(const std::filesystem::path& path);  // Checks the header.

  const File& GetFile() const { return file_; }
  uint64_t GetVersion() const { return version_; }
  uint64_t GetFileId() const { return file_id_; }

  // Each reads the block at `offset` into `payload`, and verifies its checksum.
  BlockType ReadBlock(uint64_t offset, std::string& payload) const;
  void ReadBlock(uint64_t offset, BlockType expected_type, std::string& payload) const;
  void CheckEndOffset(uint64_t end_offset) const;

  [[noreturn]] void ThrowDamage(std::string_view cause) const;

 private:
  File file_;
  uint64_t version_ = 0;
  uint64_t file_id_ = 0;
};

// Appends blocks to a file through a buffer.
class BlockWriter {
 public:
  // Identifies a synced prefix of a file.
  struct State {
    static auto GetFields(auto& self) { return std::tie(self.file_id, self.size); }

    uint64_t file_id = 0;
    uint64_t size = 0;
  };

  // Creates or opens `path`, and locks it. Restart() or Resume() must follow.
  explicit BlockWriter(const std::filesystem::path& path) : file_(File::OpenLocked(path)) {}

  void Restart(uint64_t file_id);
  bool CanResume(const State& state) const;
  void Resume(const State& state);  // Discards the later blocks.

  File& GetFile() { return file_; }
  const State& GetState() const { return state_; }  // It includes the buffer.

  uint64_t AppendBlock(BlockType type, std::string_view payload);  // Returns its offset.
  void Flush();
  void Sync();  // Also flushes.

 private:
  File file_;
  State state_;
  std::string buffer_;
};

}  // namespace slotkv::bulk
