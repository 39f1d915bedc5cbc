#include "frontend/batch/frame_prefetch.h"

#include "protocol/batch_request.h"

namespace slotkv::frontend {
namespace {

using protocol::FrameHeader;

constexpr size_t kMaxFrameKeyCount = 8;
constexpr size_t kMaxKeyCount = 32;  // Their values fit in the L1 cache.

// Returns the size of the frame with which `input` begins if it is a whole, small get, or else 0.
size_t MeasureSmallFrame(std::string_view input) {
  if (input.size() < sizeof(FrameHeader)) return 0;
  const auto header = LoadFixed<FrameHeader>(input.data());
  const size_t size = sizeof(FrameHeader) + header.body_size;
  const bool is_small_get = header.type == protocol::FrameType::kGet &&
                            header.item_count <= kMaxFrameKeyCount && size <= input.size();
  return is_small_get ? size : 0;
}

}  // namespace

size_t PrefetchSmallFrames(std::string_view input, ReadStage& stage, storage::Reader& reader) {
  size_t frame_size = MeasureSmallFrame(input);
  if (frame_size == 0 || MeasureSmallFrame(input.substr(frame_size)) == 0) return 0;
  size_t offset = 0;
  while (frame_size > 0 && stage.size < kMaxKeyCount) {
    ByteReader items(input.substr(offset, frame_size).substr(sizeof(FrameHeader)));
    const auto header = LoadFixed<FrameHeader>(input.data() + offset);
    protocol::ReadRequestTiming(header, items);
    protocol::ReadClockClaim(header, items);
    protocol::ReadTableChecks(header, items);
    for (size_t count = 0; count < kMaxFrameKeyCount && !items.IsAtEnd(); ++count) {
      stage.AddKey(protocol::ReadGetItem(items), 0);
    }
    offset += frame_size;
    frame_size = MeasureSmallFrame(input.substr(offset));
  }
  reader.Prefetch({stage.lookups.data(), std::exchange(stage.size, 0)});
  return offset;
}

}  // namespace slotkv::frontend
