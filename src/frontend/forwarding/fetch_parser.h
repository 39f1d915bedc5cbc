#pragma once

#include <optional>
#include <string_view>

#include "base/bytes.h"
#include "protocol/batch_format.h"

namespace slotkv::frontend {

// A node refuses a larger value, so a fetched result is short and needs no reservation.
inline constexpr size_t kMaxFetchedValueBytes = 16 * kKiB;

// Decodes the replies of a FetchLink result by result, so that no frame has to be buffered.
class FetchParser {
 public:
  void ExpectResults(size_t count) { pending_count_ += count; }
  size_t GetPendingCount() const { return pending_count_; }

  // Calls `on_frame(tag, catalog_map_version, parse_results)` for each frame, or part of one, in
  // `input`. That must call `parse_results(on_result)`, which calls `on_result(header, payload)`.
  // Returns how many bytes are consumed, or nullopt if `input` is malformed.
  template <typename FrameHandler>
  std::optional<size_t> ParseFrames(std::string_view input, FrameHandler on_frame) {
    ByteReader reader(input);
    size_t consumed_bytes = 0;
    bool is_malformed = false;
    while (reader.IsValid() && !reader.IsAtEnd()) {
      if (frame_.item_count == 0) {
        const auto header = reader.ReadFixed<protocol::FrameHeader>();
        catalog_map_version_ = reader.ReadFixed<uint64_t>();
        if (!reader.IsValid()) break;
        if (header.type != protocol::FrameType::kResults || header.item_count > pending_count_) {
          return std::nullopt;
        }
        frame_ = header;
        consumed_bytes = input.size() - reader.GetRemainder().size();
      }
      on_frame(frame_.tag, catalog_map_version_, [&](auto on_result) {
        for (; frame_.item_count > 0; --frame_.item_count, --pending_count_) {
          const auto result = reader.ReadFixed<protocol::ResultHeader>();
          is_malformed = reader.IsValid() && result.payload_size > kMaxFetchedValueBytes;
          const std::string_view payload = reader.ReadBytes(result.payload_size);
          if (is_malformed || !reader.IsValid()) break;
          consumed_bytes = input.size() - reader.GetRemainder().size();
          on_result(result, payload);
        }
      });
      if (is_malformed) return std::nullopt;
    }
    return consumed_bytes;
  }

 private:
  size_t pending_count_ = 0;
  protocol::FrameHeader frame_;         // `item_count` counts the results that are still to come.
  MapVersion catalog_map_version_ = 0;  // Of `frame_`.
};

}  // namespace slotkv::frontend
