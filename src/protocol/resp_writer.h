// Encodes RESP2 and RESP3 values.
#pragma once

#include <charconv>
#include <cstdint>
#include <string>
#include <string_view>

#include "base/bytes.h"

namespace slotkv::protocol {

enum class RespVersion : uint8_t { kResp2 = 2, kResp3 = 3 };

inline constexpr std::string_view kRespLineEnd = "\r\n";
// Bounds what the encoding adds to a bulk string of less than 4 GiB, and the size of a null.
inline constexpr size_t kMaxBulkOverheadBytes = 16;

constexpr std::string_view GetRespNull(RespVersion version) {
  return version == RespVersion::kResp2 ? "$-1\r\n" : "_\r\n";
}

// Returns the address at which the `size` bytes of the string belong.
inline char* StoreBulkHeader(char* destination, size_t size) {
  *destination = '$';
  destination = std::to_chars(destination + 1, destination + kMaxBulkOverheadBytes, size).ptr;
  return StoreBytes(destination, kRespLineEnd);
}

// Returns the address that follows the encoded string.
inline char* StoreBulkString(char* destination, std::string_view bytes) {
  return StoreBytes(StoreBytes(StoreBulkHeader(destination, bytes.size()), bytes), kRespLineEnd);
}

// Appends values to a string. The elements of an aggregate follow the call that begins it.
class RespWriter {
 public:
  RespWriter(std::string& output, RespVersion version) : output_(output), version_(version) {}

  RespVersion GetVersion() const { return version_; }
  void SetVersion(RespVersion version) { version_ = version; }

  // Requires: `text` has no line break.
  void AddSimpleString(std::string_view text) { AddLine('+', text); }
  // `message` begins with the error code. Its line breaks are replaced by spaces.
  void AddError(std::string_view message);
  void AddInteger(int64_t value) { AddNumber(':', value); }
  void AddBulkString(std::string_view bytes);
  // Adds a verbatim string, which is a bulk string in RESP2.
  void AddText(std::string_view text);
  void AddNull() { output_.append(GetRespNull(version_)); }

  void BeginArray(size_t element_count) { AddNumber('*', element_count); }
  void BeginSet(size_t element_count);
  void BeginMap(size_t pair_count);

  // These add one pair of a map.
  void AddField(std::string_view name, std::string_view value);
  void AddField(std::string_view name, int64_t value);

 private:
  void AddLine(char marker, std::string_view text);
  void AddNumber(char marker, int64_t value);

  std::string& output_;
  RespVersion version_;
};

}  // namespace slotkv::protocol
