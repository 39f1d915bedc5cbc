#include "protocol/resp_writer.h"

#include <fmt/format.h>

namespace slotkv::protocol {

void RespWriter::AddError(std::string_view message) {
  output_.push_back('-');
  for (const char byte : message) output_.push_back(byte == '\r' || byte == '\n' ? ' ' : byte);
  output_.append(kRespLineEnd);
}

void RespWriter::AddBulkString(std::string_view bytes) {
  AddNumber('$', bytes.size());
  output_.append(bytes).append(kRespLineEnd);
}

void RespWriter::AddText(std::string_view text) {
  if (version_ == RespVersion::kResp2) return AddBulkString(text);
  constexpr std::string_view kFormat = "txt:";
  AddNumber('=', kFormat.size() + text.size());
  output_.append(kFormat).append(text).append(kRespLineEnd);
}

void RespWriter::BeginSet(size_t element_count) {
  AddNumber(version_ == RespVersion::kResp2 ? '*' : '~', element_count);
}

void RespWriter::BeginMap(size_t pair_count) {
  if (version_ == RespVersion::kResp2) return BeginArray(2 * pair_count);
  AddNumber('%', pair_count);
}

void RespWriter::AddField(std::string_view name, std::string_view value) {
  AddBulkString(name);
  AddBulkString(value);
}

void RespWriter::AddField(std::string_view name, int64_t value) {
  AddBulkString(name);
  AddInteger(value);
}

void RespWriter::AddLine(char marker, std::string_view text) {
  output_.push_back(marker);
  output_.append(text).append(kRespLineEnd);
}

void RespWriter::AddNumber(char marker, int64_t value) {
  const fmt::format_int digits(value);
  AddLine(marker, {digits.data(), digits.size()});
}

}  // namespace slotkv::protocol
