#include "protocol/batch_request.h"

#include <fmt/core.h>

#include "protocol/catalog/catalog_request.h"
#include "protocol/scan_format.h"
#include "protocol/stream_format.h"

namespace slotkv::protocol {

bool AreWriteOptionsValid(const WriteOptions& options, const Mutation& mutation) {
  const ExpiryMode max_mode =
      mutation.type == MutationType::kPut ? ExpiryMode::kAbsolute : ExpiryMode::kNone;
  return options.condition <= WriteCondition::kIfEqual && options.expiry_mode <= max_mode &&
         options.reserved == 0 &&
         (options.condition == WriteCondition::kIfEqual || options.expected_value_size == 0) &&
         (options.expiry_mode >= ExpiryMode::kRelative) == (options.expiry_ms != 0) &&
         options.expiry_ms <= kMaxExpiryMs;
}

std::optional<FrameError> CheckRequestHeader(const FrameHeader& header) {
  if (header.magic != kBatchMagic) {
    return FrameError{
        ErrorCode::kMalformed,
        fmt::format("the magic byte is {:#04x}; expected {:#04x}", header.magic, kBatchMagic),
        true};
  }
  if (header.version != kBatchVersion) {
    return FrameError{ErrorCode::kUnsupportedVersion,
                      fmt::format("protocol version {} is not supported; expected {}",
                                  header.version, kBatchVersion),
                      true};
  }
  if (header.type < FrameType::kHello || header.type > FrameType::kStream) {
    return FrameError{ErrorCode::kMalformed,
                      fmt::format("frame type {} is not a request", static_cast<int>(header.type))};
  }
  const bool is_get = header.type == FrameType::kGet || header.type == FrameType::kGetWithExpiry;
  const bool may_use_followers = is_get || header.type == FrameType::kGetRoutes;
  const bool is_catalog_request = IsCatalogRequest(header.type);
  const int valid_flags =
      (may_use_followers ? kFollowerReadsFlag : 0) |
      (header.type == FrameType::kHello ? kKeepAliveFlag : 0) |
      (is_get ? kHedgingFlag | kLeaderlessFlag | kClockFlag | kRepeatedGetFlag | kRowKeysFlag : 0) |
      (header.type >= FrameType::kGet && !is_catalog_request
           ? kTimingFlag | GetTableChecksFlag(header.type)
           : 0);
  const int valid_write_flags =
      header.type == FrameType::kWrite ? kLowPriorityFlag | kDelayableFlag : 0;
  if ((header.flags & ~(valid_flags | valid_write_flags)) != 0) {
    return FrameError{ErrorCode::kMalformed,
                      fmt::format("flags {:#04x} are not valid for frame type {}", header.flags,
                                  static_cast<int>(header.type))};
  }
  const size_t max_size =
      is_catalog_request ? sizeof(FrameHeader) + kMaxCatalogRequestBytes : kMaxRequestBytes;
  if (const size_t size = sizeof(FrameHeader) + header.body_size; size > max_size) {
    return FrameError{
        ErrorCode::kLimitExceeded,
        fmt::format("a frame of {} bytes exceeds the limit of {} bytes", size, max_size)};
  }
  if (header.item_count > kMaxBatchKeys) {
    return FrameError{ErrorCode::kLimitExceeded,
                      fmt::format("a batch of {} keys exceeds the limit of {} keys",
                                  header.item_count, kMaxBatchKeys)};
  }
  return std::nullopt;
}

std::optional<FrameError> CheckRequestBody(const FrameHeader& header, std::string_view body) {
  ByteReader reader(body);
  ReadRequestTiming(header, reader);
  ReadClockClaim(header, reader);
  ReadTableChecks(header, reader);
  switch (header.type) {
    case FrameType::kGet:
    case FrameType::kGetWithExpiry:
      for (size_t index = 0; index < header.item_count; ++index) ReadGetItem(reader);
      break;
    case FrameType::kWrite:
      for (size_t index = 0; index < header.item_count; ++index) ReadWriteItem(reader);
      break;
    case FrameType::kScan:
      for (size_t index = 0; index < header.item_count; ++index) ReadScanItem(reader);
      break;
    case FrameType::kStream:
      for (size_t index = 0; index < header.item_count; ++index) ReadStreamItem(reader);
      break;
    case FrameType::kGetRoutes:
      reader.ReadFixed<MapVersion>();
      break;
    case FrameType::kReadCatalog:
    case FrameType::kChangeCatalog:
      if (!DecodeCatalogRequest(header.type, reader.ReadBytes(body.size()))) reader.Fail();
      break;
    default:
      return std::nullopt;
  }
  if (reader.IsValid() && reader.IsAtEnd()) return std::nullopt;
  return FrameError{ErrorCode::kMalformed,
                    fmt::format("a body of {} bytes is not valid for frame type {} with {} items",
                                body.size(), static_cast<int>(header.type), header.item_count)};
}

}  // namespace slotkv::protocol
