#include "bulk/format/chunk.h"

#include <fmt/core.h>

#include <algorithm>

#include "base/bytes.h"
#include "protocol/limits.h"

namespace slotkv::bulk {
namespace {

constexpr size_t kChunkBytes = 128 * kKiB;  // A chunk ends with the record that reaches this size.

}  // namespace

void ChunkWriter::AppendRecord(const Record& record, ChunkChain& chain) {
  if (payload_.empty()) AppendVarint(payload_, chain.last_offset);
  if (type_ == BlockType::kSpooledChunk) AppendVarint(payload_, record.sequence);
  AppendString(payload_, record.key);
  AppendVarint(payload_, record.value ? record.value->size() + 1 : 0);
  if (record.value) {
    payload_.append(*record.value);
    // Release 0.2.0 let a time to live end after the latest expiry time that a write may state.
    AppendVarint(payload_, std::min<uint64_t>(record.expiry_time.time_since_epoch().count(),
                                              protocol::kMaxExpiryMs));
  }
  if (payload_.size() >= kChunkBytes) FinishChunk(chain);
}

void ChunkWriter::FinishChunk(ChunkChain& chain) {
  if (payload_.empty()) return;
  chain.last_offset = file_.AppendBlock(type_, payload_);
  payload_.clear();
}

void Chunk::Read(const BlockReader& file, uint64_t offset, BlockType type) {
  file.ReadBlock(offset, type, payload);
  records.clear();
  ByteReader reader(payload);
  previous_offset = reader.ReadVarint(offset - 1);
  while (!reader.IsAtEnd()) {
    Record& record = records.emplace_back();
    if (type == BlockType::kSpooledChunk) record.sequence = reader.ReadVarint();
    record.key = reader.ReadBytes(reader.ReadVarint(protocol::kMaxKeyBytes));
    const uint64_t size_field = reader.ReadVarint(protocol::kMaxValueBytes + 1);
    if (size_field == 0) continue;
    record.value = reader.ReadBytes(size_field - 1);
    record.expiry_time += std::chrono::milliseconds(reader.ReadVarint(protocol::kMaxExpiryMs));
  }
  if (!reader.IsValid()) file.ThrowDamage(fmt::format("the chunk at byte {} is malformed", offset));
}

}  // namespace slotkv::bulk
