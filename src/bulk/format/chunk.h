// A *chunk* is a block with records of one slot. It has the offset of that slot's previous chunk,
// so the index of a file is one offset per slot, and a reader meets the newest record first.
#pragma once

#include <optional>
#include <vector>

#include "bulk/format/block_file.h"
#include "slotkv/changes.h"

namespace slotkv::bulk {

// Only a kSpooledChunk stores `sequence`, which is otherwise read as zero.
using Record = Change;

// The chunks of one slot in one file. From its last record backwards, it has the changes, the base,
// and obsolete records.
struct ChunkChain {
  static auto GetFields(auto& self) {
    return std::tie(self.last_offset, self.change_count, self.base_count);
  }

  uint64_t last_offset = 0;  // Zero if there is no chunk.
  uint64_t change_count = 0;
  std::optional<uint64_t> base_count;  // nullopt: the changes apply to the previous dump.
};

class ChunkWriter {
 public:
  ChunkWriter(BlockWriter& file, BlockType type) : file_(file), type_(type) {}

  // Each may update `chain.last_offset`. FinishChunk() must precede a record of another chain.
  void AppendRecord(const Record& record, ChunkChain& chain);
  void FinishChunk(ChunkChain& chain);

 private:
  BlockWriter& file_;
  const BlockType type_;
  std::string payload_;
};

struct Chunk {
  // Throws if the chunk is damaged. Otherwise `previous_offset` is below `offset`.
  void Read(const BlockReader& file, uint64_t offset, BlockType type);

  uint64_t previous_offset = 0;
  std::vector<Record> records;  // They refer to `payload`.
  std::string payload;
};

}  // namespace slotkv::bulk
