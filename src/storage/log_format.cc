#include "storage/log_format.h"

namespace slotkv::storage {
namespace {

uint64_t ComputeHeaderChecksum(const BatchHeader& header, Salt salt) {
  // The complement keeps a record of the same size from passing for a header.
  return ~ComputeRecordChecksum(AsBytes(header).substr(sizeof(header.checksum)), salt.generation,
                                salt.offset);
}

uint32_t ComputeHeaderChecksum(const FrameHeader& header, Salt salt) {
  return ComputeRecordChecksum(AsBytes(header).substr(0, offsetof(FrameHeader, checksum)),
                               salt.generation, salt.offset);
}

}  // namespace

void StoreBatchHeader(char* batch, size_t frames_bytes, LogAddress previous_end, Salt salt) {
  BatchHeader header{
      .frames_checksum = ComputeVectorChecksum({batch + sizeof(BatchHeader), frames_bytes}),
      .previous_end = previous_end,
      .frames_bytes = frames_bytes};
  header.checksum = ComputeHeaderChecksum(header, salt);
  StoreFixed(batch, header);
}

std::optional<BatchHeader> ParseBatchHeader(std::string_view bytes, Salt salt) {
  const auto header = ByteReader(bytes).ReadFixed<BatchHeader>();
  if (header.frames_bytes == 0 || header.checksum != ComputeHeaderChecksum(header, salt)) {
    return std::nullopt;
  }
  return header;
}

std::optional<std::string_view> GetBatchFrames(std::string_view bytes, const BatchHeader& header) {
  ByteReader reader(bytes);
  reader.ReadBytes(sizeof(BatchHeader));
  const std::string_view frames = reader.ReadBytes(header.frames_bytes);
  if (!reader.IsValid() || ComputeVectorChecksum(frames) != header.frames_checksum)
    return std::nullopt;
  return frames;
}

void StoreFrameHeader(char* destination, FrameHeader header, Salt salt) {
  header.checksum = ComputeHeaderChecksum(header, salt);
  StoreFixed(destination, header);
}

std::optional<Frame> ConsumeFrame(std::string_view& bytes, Salt salt) {
  ByteReader reader(bytes);
  Frame frame;
  const auto type = ByteReader(bytes).ReadFixed<FrameType>();
  if (type < FrameType::kEntry || type > FrameType::kMark) return std::nullopt;
  if (type == FrameType::kMark) {
    frame.header.mark = reader.ReadFixed<SlotMark>();
  } else {
    frame.header = reader.ReadFixed<FrameHeader>();
    if (frame.header.checksum != ComputeHeaderChecksum(frame.header, salt)) return std::nullopt;
    frame.records = reader.ReadBytes(frame.header.records_bytes);
  }
  if (!reader.IsValid() || frame.header.mark.slot >= kSlotCount) return std::nullopt;
  bytes = reader.GetRemainder();
  return frame;
}

}  // namespace slotkv::storage
