#include "bulk/format/block_file.h"

#include <fcntl.h>

#include <algorithm>

#include "base/bytes.h"
#include "base/checksum.h"
#include "base/throw_error.h"

namespace slotkv::bulk {
namespace {

constexpr std::string_view kMagic = "SLOTKVDP";
constexpr size_t kMaxPayloadBytes = 2 * kMiB;
constexpr size_t kMaxSummaryBytes = 64 * kMiB;  // Over twice the size of the largest catalog.
constexpr size_t kFlushBytes = 256 * kKiB;

struct BlockHeader {
  BlockType type;
  uint32_t payload_size;
  uint64_t checksum;
};
static_assert(sizeof(BlockHeader) == kBlockHeaderBytes);

}  // namespace

std::string EncodeFileHeader(uint64_t version, uint64_t file_id) {
  std::string header(kMagic);
  AppendFixed(header, version);
  AppendFixed(header, file_id);
  AppendFixed(header, ComputeChecksum(header));
  return header;
}

std::string EncodeBlockHeader(uint64_t file_id, uint64_t offset, BlockType type,
                              std::string_view payload) {
  const uint64_t seed = file_id + offset + (static_cast<uint64_t>(type) << 56);
  return std::string(AsBytes(
      BlockHeader{type, static_cast<uint32_t>(payload.size()), ComputeChecksum(payload, seed)}));
}

bool MayBeginWithBlock(std::string_view prefix, BlockType type) {
  return MatchesSignature(prefix, kMagic) &&
         MatchesSignature(prefix.substr(std::min(prefix.size(), kFileHeaderBytes)), AsBytes(type));
}

BlockReader::BlockReader(const std::filesystem::path& path) : file_(path, O_RDONLY) {
  const std::string header = file_.Read(0, std::min<uint64_t>(file_.GetSize(), kFileHeaderBytes));
  if (!kMagic.starts_with(header.substr(0, kMagic.size()))) {
    ThrowError("{} is not a slotkv dump, or it is compressed: it begins with {:?}", path.string(),
               header.substr(0, kMagic.size()));
  }
  if (header.size() < kFileHeaderBytes) {
    ThrowError("{} is truncated: it ends at byte {}", path.string(), header.size());
  }
  version_ = LoadFixed<uint64_t>(&header[kMagic.size()]);
  file_id_ = LoadFixed<uint64_t>(&header[kMagic.size() + sizeof(version_)]);
  if (header != EncodeFileHeader(version_, file_id_))
    ThrowDamage("its header has a wrong checksum");
  if (version_ != kLegacyDumpVersion && version_ != kDumpVersion) {
    ThrowError("{} has format version {}; this program reads versions up to {}", path.string(),
               version_, kDumpVersion);
  }
}

BlockType BlockReader::ReadBlock(uint64_t offset, std::string& payload) const {
  const std::string header_bytes = file_.Read(offset, kBlockHeaderBytes);
  const auto header = LoadFixed<BlockHeader>(header_bytes.data());
  if (header.payload_size >
      (header.type == BlockType::kSummary ? kMaxSummaryBytes : kMaxPayloadBytes)) {
    ThrowDamage(fmt::format("the block at byte {} has an invalid size", offset));
  }
  payload.resize(header.payload_size);
  file_.Read(offset + kBlockHeaderBytes, payload);
  if (header_bytes != EncodeBlockHeader(file_id_, offset, header.type, payload)) {
    ThrowDamage(fmt::format("the block at byte {} has a wrong checksum", offset));
  }
  return header.type;
}

void BlockReader::ReadBlock(uint64_t offset, BlockType expected_type, std::string& payload) const {
  if (ReadBlock(offset, payload) == expected_type) return;
  ThrowDamage(fmt::format("the block at byte {} has an unexpected type", offset));
}

void BlockReader::CheckEndOffset(uint64_t end_offset) const {
  if (end_offset == file_.GetSize()) return;
  ThrowDamage(fmt::format("bytes follow its end at byte {}", end_offset));
}

void BlockReader::ThrowDamage(std::string_view cause) const {
  ThrowError("{} is damaged: {}", file_.GetPath().string(), cause);
}

void BlockWriter::Restart(uint64_t file_id) {
  file_.Truncate(0);
  buffer_ = EncodeFileHeader(kDumpVersion, file_id);
  state_ = {file_id, buffer_.size()};
}

bool BlockWriter::CanResume(const State& state) const {
  return state.size >= kFileHeaderBytes && file_.GetSize() >= state.size &&
         file_.Read(0, kFileHeaderBytes) == EncodeFileHeader(kDumpVersion, state.file_id);
}

void BlockWriter::Resume(const State& state) {
  file_.Truncate(state.size);
  state_ = state;
}

uint64_t BlockWriter::AppendBlock(BlockType type, std::string_view payload) {
  const uint64_t offset = state_.size;
  buffer_.append(EncodeBlockHeader(state_.file_id, offset, type, payload)).append(payload);
  state_.size += kBlockHeaderBytes + payload.size();
  if (buffer_.size() >= kFlushBytes) Flush();
  return offset;
}

void BlockWriter::Flush() {
  file_.Write(state_.size - buffer_.size(), buffer_);
  buffer_.clear();
}

void BlockWriter::Sync() {
  Flush();
  file_.Sync();
}

}  // namespace slotkv::bulk
