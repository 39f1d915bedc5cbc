#include "storage/format/log_format.h"

namespace slotkv::storage {
namespace {

uint64_t ComputeHeaderChecksum(const BatchHeader& header, Salt salt) {
  // The complement keeps a record of the same size from passing for a header.
  return ~ComputeRecordChecksum(AsBytes(header).substr(sizeof(header.checksum)), salt.generation,
                                salt.offset);
}

uint32_t ComputeHeaderChecksum(const FrameHeader& header, Salt salt,
                               std::string_view absorbed_requests) {
  uint64_t checksum = ComputeChecksum(AsBytes(header).substr(0, offsetof(FrameHeader, checksum)));
  if (!absorbed_requests.empty()) checksum ^= ComputeChecksum(absorbed_requests);
  return SaltChecksum(checksum, salt.generation, salt.offset);
}

}  // namespace

void StoreBatchHeader(char* destination, BatchHeader header, Salt salt) {
  header.checksum = ComputeHeaderChecksum(header, salt);
  StoreFixed(destination, header);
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

void StoreFrameHeader(char* destination, const FrameHeader& header, Salt salt,
                      std::string_view absorbed_requests) {
  StoreFixed(destination, header);
  StoreFixed(destination + offsetof(FrameHeader, checksum),
             ComputeHeaderChecksum(header, salt, absorbed_requests));
}

std::optional<Frame> ConsumeFrame(std::string_view& bytes, Salt salt) {
  ByteReader reader(bytes);
  Frame frame;
  const auto type = ByteReader(bytes).ReadFixed<FrameType>();
  if (type == FrameType::kClock) {
    frame.clock = reader.ReadFixed<ClockFrame>();
    frame.header.mark = {.type = type, .slot = frame.clock.slot};
  } else if (type < FrameType::kEntry || type > FrameType::kOrigins) {
    return std::nullopt;
  } else if (type == FrameType::kMark) {
    frame.header.mark = reader.ReadFixed<SlotMark>();
  } else {
    frame.header = reader.ReadFixed<FrameHeader>();
    frame.records = reader.ReadBytes(frame.header.records_bytes);
    frame.absorbed_requests =
        reader.ReadBytes(frame.header.absorbed_count * sizeof(protocol::RequestId));
    if (frame.header.checksum !=
        ComputeHeaderChecksum(frame.header, salt, frame.absorbed_requests)) {
      return std::nullopt;
    }
  }
  if (!reader.IsValid() || frame.header.mark.slot >= kSlotCount) return std::nullopt;
  bytes = reader.GetRemainder();
  return frame;
}

char* MoveMutation(char* destination, const protocol::Mutation& mutation) {
  const std::string_view bytes = GetEncodedBytes(mutation);
  std::memmove(destination, bytes.data(), bytes.size());
  return destination + bytes.size();
}

std::optional<std::string_view> ExtractMutations(const Frame& frame, char* frame_address,
                                                 Salt salt) {
  char* end = frame_address;
  const auto move_mutation = [&](const protocol::Mutation& mutation, Location) {
    end = MoveMutation(end, mutation);
  };
  if (!VisitRecords(frame.records, salt.Advance(sizeof(FrameHeader)), move_mutation)) {
    return std::nullopt;
  }
  return std::string_view(frame_address, end);
}

}  // namespace slotkv::storage
