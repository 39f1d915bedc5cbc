// Checks that a dump is either refused or read whole, and that no damage to it is accepted.
#include <optional>

#include "base/bytes.h"
#include "bulk/dump/part_output.h"
#include "bulk/dump/status_board.h"
#include "bulk/format/record_file.h"
#include "bulk/restore/restore_input.h"
#include "bulk/write_checkpoint.h"
#include "protocol/limits.h"
#include "tests/fuzz/memory_file.h"

namespace slotkv::bulk {
namespace {

constexpr uint64_t kDumpId = 7;

bool IsAccepted(std::string_view contents) {
  const MemoryFile file(contents);
  const RestoreOptions options{.paths = {file.GetPath()}};
  std::optional<RestoreInput> input;
  try {
    input.emplace(options);
  } catch (const std::runtime_error&) {
    return false;
  }
  uint64_t record_count = input->GetSource().SeekRecord(0);
  for (RecordBlock block; input->GetSource().ReadRecords(block);)
    record_count += block.entries.size();
  SLOTKV_CHECK(record_count == input->GetRecordCount());
  return true;
}

void CheckDamageIsRefused(std::string contents, uint16_t bit_index) {
  const size_t offset = bit_index / 8 % contents.size();
  SLOTKV_CHECK(!IsAccepted(contents.substr(0, offset)));
  contents[offset] = static_cast<char>(contents[offset] ^ 1 << bit_index % 8);
  SLOTKV_CHECK(!IsAccepted(contents));
}

// Each of these two takes payloads from `reader`, and gives them valid checksums.
std::string EncodeLegacyBlocks(ByteReader reader) {
  std::string contents = EncodeFileHeader(kLegacyDumpVersion, kDumpId);
  while (!reader.IsAtEnd()) {
    const std::string_view payload = reader.ReadString();
    const auto type = reader.IsAtEnd() ? BlockType::kLegacyTrailer : BlockType::kLegacyRecords;
    contents += EncodeBlockHeader(kDumpId, contents.size(), type, payload).append(payload);
  }
  return contents;
}

std::string EncodeBlocks(ByteReader reader) {
  constexpr size_t kFirstOffset = kLocatorOffset + kBlockHeaderBytes + sizeof(uint64_t);
  std::string blocks;
  uint64_t offset = 0;
  while (!reader.IsAtEnd()) {
    const std::string_view payload = reader.ReadString();
    const auto type = reader.IsAtEnd() ? BlockType::kSummary : BlockType::kChunk;
    offset = kFirstOffset + blocks.size();
    blocks += EncodeBlockHeader(kDumpId, offset, type, payload).append(payload);
  }
  return EncodeFileHeader(kDumpVersion, kDumpId) +
         EncodeBlockHeader(kDumpId, kLocatorOffset, BlockType::kLocator, AsBytes(offset))
             .append(AsBytes(offset)) +
         blocks;
}

// Returns a valid dump of one slot, with records from `reader`.
std::string EncodeRecords(ByteReader reader) {
  const MemoryFile memory_file("");
  BlockWriter file(memory_file.GetPath());
  BeginPartFile(file, kDumpId);
  ChunkWriter chunks(file, BlockType::kChunk);
  ChunkChain chain{.base_count = 0};
  while (!reader.IsAtEnd()) {
    const auto action = reader.ReadFixed<uint8_t>();
    Record record{.key = reader.ReadString().substr(0, protocol::kMaxKeyBytes)};
    if (action % 2 == 0) record.value = reader.ReadString();
    chunks.AppendRecord(record, chain);
    ++(action % 3 == 0 ? chain.change_count : *chain.base_count);
    if (action % 5 == 0) chunks.FinishChunk(chain);
    if (action % 7 == 0) chain.base_count = 0;
  }
  chunks.FinishChunk(chain);
  FinishPartFile(file, {{{.chain = chain}}, Manifest{.slot_count = 1}});
  return file.GetFile().Read(0, file.GetState().size);
}

void CheckInput(std::string_view input) {
  ByteReader reader(input);
  const int mode = reader.ReadFixed<uint8_t>() % 4;
  const auto bit_index = reader.ReadFixed<uint16_t>();
  if (mode == 0) {
    const std::string_view bytes = reader.GetRemainder();
    IsAccepted(bytes);
    IsAccepted(EncodeFileHeader(bit_index % 3, kDumpId).append(bytes));
    ReadRecordFile<SharedCut>(MemoryFile(bytes).GetPath());
    DecodeRecord<SharedCut>(bytes);
    DecodeRecord<PartStatus>(bytes);
    DecodeRecord<std::vector<SlotCapture>>(bytes);
    WriteCheckpoint::State::Decode(bytes);
  } else if (mode == 1) {
    const std::string contents = EncodeLegacyBlocks(reader);
    if (IsAccepted(contents)) CheckDamageIsRefused(contents, bit_index);
  } else if (mode == 2) {
    IsAccepted(EncodeBlocks(reader));  // It may have chunks that nothing refers to.
  } else {
    const std::string contents = EncodeRecords(reader);
    SLOTKV_CHECK(IsAccepted(contents));
    CheckDamageIsRefused(contents, bit_index);
  }
}

}  // namespace
}  // namespace slotkv::bulk

// NOLINTNEXTLINE(readability-identifier-naming): libFuzzer requires this name.
extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  slotkv::bulk::CheckInput({reinterpret_cast<const char*>(data), size});
  return 0;
}
