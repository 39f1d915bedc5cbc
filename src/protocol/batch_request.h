// The server side of the native batch protocol: validates and decodes request frames.
#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "base/bytes.h"
#include "protocol/batch_format.h"
#include "protocol/row/row_update.h"

namespace slotkv::protocol {

struct FrameError {
  ErrorCode code = ErrorCode::kMalformed;
  std::string message;
  bool is_fatal = false;  // The start of the next frame is unknown.
};

// Checks all that the header of a request shows, including the limits on its size and item count.
std::optional<FrameError> CheckRequestHeader(const FrameHeader& header);

// Checks that `body` has the format that `header` announces. The sizes of keys and values are not
// checked, since they have a status per item. Requires: `header` passed CheckRequestHeader().
std::optional<FrameError> CheckRequestBody(const FrameHeader& header, std::string_view body);

// Decodes what precedes the items of a body, or fails `reader`.
inline RequestTiming ReadRequestTiming(const FrameHeader& header, ByteReader& reader) {
  return (header.flags & kTimingFlag) != 0 ? reader.ReadFixed<RequestTiming>() : RequestTiming{};
}

// Requires: ReadRequestTiming() precedes it.
inline ClockClaim ReadClockClaim(const FrameHeader& header, ByteReader& reader) {
  return (header.flags & kClockFlag) != 0 ? reader.ReadFixed<ClockClaim>() : ClockClaim{};
}

// Returns the encoded TableChecks. Requires: ReadClockClaim() precedes it.
inline std::string_view ReadTableChecks(const FrameHeader& header, ByteReader& reader) {
  if ((header.flags & GetTableChecksFlag(header.type)) == 0) return {};
  return reader.ReadBytes(size_t{reader.ReadFixed<uint32_t>()} * sizeof(TableCheck));
}

// Decodes one item of a kGet or kGetWithExpiry frame, or fails `reader`.
inline std::string_view ReadGetItem(ByteReader& reader) {
  return reader.ReadBytes(reader.ReadFixed<uint16_t>());
}

struct WriteItem {
  WriteItemHeader header;
  WriteOptions options;
  std::string_view expected_value;
  Mutation mutation;  // Without an expiry time.
  RowUpdate update;
};

// Returns whether the fields of `options` agree with each other and with `mutation`.
bool AreWriteOptionsValid(const WriteOptions& options, const Mutation& mutation);

// Decodes one item of a kWrite frame, or fails `reader`.
inline WriteItem ReadWriteItem(ByteReader& reader) {
  WriteItem item{reader.ReadFixed<WriteItemHeader>()};
  const bool has_options = (item.header.flags & kOptionsFlag) != 0;
  if (has_options) {
    item.options = reader.ReadFixed<WriteOptions>();
    item.expected_value = reader.ReadBytes(item.options.expected_value_size);
  }
  const bool has_update = (item.header.flags & kUpdateFlag) != 0;
  if (has_update) item.update = reader.ReadFixed<RowUpdate>();
  item.mutation = ReadMutation(reader);
  if (has_update && (has_options || (item.header.flags & kRowFlag) == 0 || !item.update.IsValid() ||
                     item.mutation.type != MutationType::kPut)) {
    reader.Fail();
  }
  if ((item.header.flags & ~(kCatalogCheckMask | kRetryFlag | kOptionsFlag | kUpdateFlag)) != 0 ||
      item.mutation.HasExpiry() ||
      (has_options && !AreWriteOptionsValid(item.options, item.mutation))) {
    reader.Fail();
  }
  return item;
}

}  // namespace slotkv::protocol
