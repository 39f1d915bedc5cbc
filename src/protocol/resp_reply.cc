#include "protocol/resp_reply.h"

#include <charconv>

#include "protocol/resp_writer.h"

namespace slotkv::protocol {
namespace {

using Result = RespReplyParser::Result;
using Type = RespValue::Type;

constexpr size_t kMaxLineBytes = 65536;
constexpr size_t kVerbatimPrefixBytes = 4;

// Parses the payload of a string of `length` bytes and removes it from `input`.
Result ParsePayload(std::string_view& input, char marker, size_t length, RespValue& value) {
  if (input.size() < length + kRespLineEnd.size()) return Result::kIncomplete;
  const size_t prefix_size = marker == '=' ? kVerbatimPrefixBytes : 0;
  if (length < prefix_size || !input.substr(length).starts_with(kRespLineEnd)) {
    return Result::kMalformed;
  }
  value = {marker == '!' ? Type::kError : Type::kBulkString,
           input.substr(prefix_size, length - prefix_size)};
  input.remove_prefix(length + kRespLineEnd.size());
  return Result::kComplete;
}

// Parses one value. On success, removes it from `input`.
Result ParseValue(std::string_view& input, RespValue& value) {
  const size_t line_size = input.find(kRespLineEnd);
  if (line_size == std::string_view::npos) {
    return input.size() > kMaxLineBytes ? Result::kMalformed : Result::kIncomplete;
  }
  if (line_size == 0) return Result::kMalformed;
  const char marker = input.front();
  const std::string_view text = input.substr(1, line_size - 1);
  input.remove_prefix(line_size + kRespLineEnd.size());
  switch (marker) {
    case '+':
    case ',':
    case '#':
    case '(':
      value = {Type::kSimpleString, text};
      return Result::kComplete;
    case '-':
      value = {Type::kError, text};
      return Result::kComplete;
    case '_':
      value = {Type::kNull};
      return Result::kComplete;
    default:
      break;
  }

  int64_t number = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), number);
  if (error != std::errc() || end != text.end()) return Result::kMalformed;
  if (marker == ':') {
    value = {Type::kInteger, {}, number};
  } else if (number == -1 && (marker == '$' || marker == '*')) {
    value = {Type::kNull};
  } else if (number < 0 || number > INT32_MAX) {
    return Result::kMalformed;
  } else if (marker == '*' || marker == '~') {
    value = {Type::kArray, {}, number};
  } else if (marker == '%') {
    value = {Type::kMap, {}, 2 * number};
  } else {
    const bool is_string = marker == '$' || marker == '=' || marker == '!';
    return is_string ? ParsePayload(input, marker, number, value) : Result::kMalformed;
  }
  return Result::kComplete;
}

}  // namespace

void AppendRespCommand(std::string& output, std::span<const std::string_view> arguments) {
  RespWriter writer(output, RespVersion::kResp2);
  writer.BeginArray(arguments.size());
  for (const std::string_view argument : arguments) writer.AddBulkString(argument);
}

Result RespReplyParser::Parse(std::string_view input) {
  if (missing_value_count_ > 0) {
    // The earlier values refer to earlier input, so a second pass follows once all have arrived.
    if (const Result result = ParseValues(input); result != Result::kComplete) return result;
  }
  size_ = 0;
  missing_value_count_ = 1;
  return ParseValues(input);
}

Result RespReplyParser::ParseValues(std::string_view input) {
  values_.clear();
  std::string_view remainder = input.substr(size_);
  while (missing_value_count_ > 0) {
    RespValue value;
    if (const Result result = ParseValue(remainder, value); result != Result::kComplete) {
      return result;
    }
    const bool is_aggregate = value.type == Type::kArray || value.type == Type::kMap;
    missing_value_count_ += (is_aggregate ? value.integer : 0) - 1;
    size_ = input.size() - remainder.size();
    values_.push_back(value);
  }
  return Result::kComplete;
}

}  // namespace slotkv::protocol
