#include "protocol/resp_request.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <fmt/format.h>

#include <algorithm>
#include <charconv>

#include "protocol/limits.h"
#include "protocol/resp_writer.h"

namespace slotkv::protocol {
namespace {

using Result = RespRequestParser::Result;

constexpr size_t kMaxLengthDigits = 18;
constexpr size_t kMaxArgumentCount = 1 + 2 * kMaxBatchKeys;

Result FailParse(RespCommand& command, std::string_view reason) {
  command.error = fmt::format("ERR Protocol error: {}", reason);
  return Result::kMalformed;
}

// Parses the line `marker`, `length`, CRLF at `offset`. On success, moves `offset` past it.
inline Result ParseLength(std::string_view input, char marker, size_t& offset, size_t& length,
                          RespCommand& command) {
  if (offset == input.size()) return Result::kIncomplete;
  if (input[offset] != marker) [[unlikely]] {
    return FailParse(command, fmt::format("expected '{}', got '{}'", marker,
                                          absl::CHexEscape({&input[offset], 1})));
  }
  const size_t digits_begin = offset + 1;
  const size_t digits_limit = std::min(input.size(), digits_begin + kMaxLengthDigits);
  size_t end = digits_begin;
  for (length = 0; end < digits_limit && absl::ascii_isdigit(input[end]); ++end) {
    length = 10 * length + (input[end] - '0');
  }
  if (input.size() - end < kRespLineEnd.size()) return Result::kIncomplete;
  if (end == digits_begin || input[end] != '\r' || input[end + 1] != '\n') [[unlikely]] {
    return FailParse(command, marker == '$' ? "invalid bulk length" : "invalid multibulk length");
  }
  offset = end + kRespLineEnd.size();
  return Result::kComplete;
}

// Removes the escape sequence that follows a backslash from `line` and returns its byte.
// Requires: `line` is not empty.
char TakeEscapedByte(std::string_view& line) {
  constexpr size_t kHexEscapeBytes = 3;
  uint8_t byte = 0;
  if (line.size() >= kHexEscapeBytes && line.front() == 'x' &&
      std::from_chars(&line[1], line.data() + kHexEscapeBytes, byte, 16).ptr ==
          line.data() + kHexEscapeBytes) {
    line.remove_prefix(kHexEscapeBytes);
    return static_cast<char>(byte);
  }
  constexpr std::string_view kLetters = "nrtba";
  constexpr std::string_view kControlBytes = "\n\r\t\b\a";
  const char letter = line.front();
  line.remove_prefix(1);
  const size_t index = kLetters.find(letter);
  return index == std::string_view::npos ? letter : kControlBytes[index];
}

// Moves one word of an inline command from `line` to `output`. Returns false if a quote is not
// closed, or is closed inside the word.
bool TakeWord(std::string_view& line, std::string& output) {
  const auto is_at_word_end = [&] { return line.empty() || absl::ascii_isspace(line.front()); };
  char quote = 0;
  while (quote == 0 ? !is_at_word_end() : !line.empty()) {
    const char byte = line.front();
    line.remove_prefix(1);
    if (quote == 0 && (byte == '"' || byte == '\'')) {
      quote = byte;
    } else if (quote != 0 && byte == quote) {
      return is_at_word_end();
    } else if (quote != 0 && byte == '\\' && !line.empty() &&
               (quote == '"' || line.front() == quote)) {
      output.push_back(TakeEscapedByte(line));
    } else {
      output.push_back(byte);
    }
  }
  return quote == 0;
}

bool SplitWords(std::string_view line, RespCommand& command) {
  std::string& storage = command.inline_storage;
  storage.reserve(line.size());  // The arguments refer to it, so it must not be reallocated.
  while (!line.empty()) {
    if (absl::ascii_isspace(line.front())) {
      line.remove_prefix(1);
      continue;
    }
    const size_t word_offset = storage.size();
    const std::string_view source = line;
    if (!TakeWord(line, storage)) return false;
    const std::string_view word = std::string_view(storage).substr(word_offset);
    const bool is_quoted = word.size() != source.size() - line.size();
    command.arguments.push_back(is_quoted ? word : source.substr(0, word.size()));
    if (!is_quoted) storage.resize(word_offset);
  }
  return true;
}

}  // namespace

bool KeyLayout::IsKey(size_t index) const {
  const auto position = static_cast<int64_t>(index);
  return first > 0 && position >= first && (last < 0 || position <= last) &&
         (position - first) % step == 0;
}

size_t KeyLayout::CountKeys(size_t argument_count) const {
  const size_t end = last < 0 ? argument_count : std::min<size_t>(argument_count, last + 1);
  return first == 0 || end <= static_cast<size_t>(first) ? 0 : (end - first + step - 1) / step;
}

Result RespRequestParser::Parse(std::string_view input, RespCommand& command) {
  command.arguments.clear();
  command.inline_storage.clear();
  switch (state_) {
    case State::kDiscardingArray:
      return DiscardArray(input, command);
    case State::kDiscardingLine:
      return DiscardLine(input, command);
    case State::kInArray:
      // The earlier arguments are not stored, so a second pass follows once all have arrived.
      if (const Result result = ParseArguments(input, command); result != Result::kComplete) {
        return result;
      }
      command.arguments.clear();
      return ParseArray(input, command);
    default:
      return input.front() == '*' ? ParseArray(input, command) : ParseInline(input, command);
  }
}

size_t RespRequestParser::GetSizeBound() const {
  if (state_ == State::kInLine) return kMaxInlineCommandBytes;
  if (state_ != State::kInArray) return 1 + kMaxLengthDigits + kRespLineEnd.size();
  const size_t unseen_count = argument_count_ - argument_index_ - (argument_end_ == 0 ? 0 : 1);
  return std::min(kMaxRequestBytes,
                  GetMinSize() + unseen_count * (kMaxValueBytes + kMaxBulkOverheadBytes));
}

void RespRequestParser::Discard() {
  state_ = state_ == State::kInArray ? State::kDiscardingArray : State::kDiscardingLine;
}

Result RespRequestParser::ParseArray(std::string_view input, RespCommand& command) {
  size_t offset = 0;
  const Result result = ParseLength(input, '*', offset, argument_count_, command);
  if (result != Result::kComplete) return result;
  state_ = State::kInArray;
  offset_ = offset;
  argument_index_ = 0;
  if (argument_count_ > kMaxArgumentCount) {
    command.error = fmt::format("ERR a command of {} arguments exceeds the limit of {} keys",
                                argument_count_, kMaxBatchKeys);
    return Refuse();
  }
  return ParseArguments(input, command);
}

Result RespRequestParser::ParseArguments(std::string_view input, RespCommand& command) {
  for (; argument_index_ < argument_count_; ++argument_index_) {
    argument_end_ = 0;
    size_t begin = offset_;
    size_t size = 0;
    const Result result = ParseLength(input, '$', begin, size, command);
    if (result != Result::kComplete) return result;
    argument_end_ = begin + size + kRespLineEnd.size();
    if (argument_index_ == 0) {
      name_offset_ = begin;
      name_size_ = size;
    }
    if (size > kMaxKeyBytes || (argument_index_ == 1 && argument_count_ > kMaxBatchKeys)) {
      const std::string_view name =
          argument_index_ == 0 ? std::string_view() : input.substr(name_offset_, name_size_);
      if (!CheckArgument(name, argument_index_, size, command)) return Refuse();
    }
    if (argument_end_ > kMaxRequestBytes) {
      command.error =
          fmt::format("ERR a request of at least {} bytes exceeds the limit of {} bytes",
                      argument_end_, kMaxRequestBytes);
      return Refuse();
    }
    if (argument_end_ > input.size()) return Result::kIncomplete;
    if (input[begin + size] != '\r' || input[begin + size + 1] != '\n') {
      return FailParse(command, "a bulk string is not followed by CRLF");
    }
    command.arguments.emplace_back(input.data() + begin, size);
    offset_ = argument_end_;
  }
  command.size = offset_;
  state_ = State::kIdle;
  return Result::kComplete;
}

Result RespRequestParser::ParseInline(std::string_view input, RespCommand& command) {
  input = input.substr(0, kMaxInlineCommandBytes);
  const size_t line_size = input.find('\n', state_ == State::kInLine ? offset_ : 0);
  state_ = State::kInLine;
  if (line_size == std::string_view::npos) {
    offset_ = input.size();
    if (input.size() < kMaxInlineCommandBytes) return Result::kIncomplete;
    command.error = fmt::format("ERR an inline command exceeds the limit of {} bytes", offset_);
    return Refuse();
  }
  if (!SplitWords(input.substr(0, line_size), command)) {
    return FailParse(command, "unbalanced quotes in request");
  }
  argument_count_ = command.arguments.size();
  for (size_t index = 0; index < argument_count_; ++index) {
    const size_t size = command.arguments[index].size();
    if (size > kMaxKeyBytes && !CheckArgument(command.arguments.front(), index, size, command)) {
      return Refuse();
    }
  }
  command.size = line_size + 1;
  state_ = State::kIdle;
  return Result::kComplete;
}

Result RespRequestParser::DiscardArray(std::string_view input, RespCommand& command) {
  while (offset_ < input.size() && argument_index_ < argument_count_) {
    size_t size = 0;
    const Result result = ParseLength(input, '$', offset_, size, command);
    // Bytes before a malformed header are consumed first, so fragmentation changes no result.
    if (result != Result::kComplete && offset_ == 0) return result;
    if (result != Result::kComplete) break;
    offset_ += size + kRespLineEnd.size();
    ++argument_index_;
  }
  command.size = std::min(offset_, input.size());
  offset_ -= command.size;
  if (offset_ == 0 && argument_index_ == argument_count_) state_ = State::kIdle;
  return Result::kDiscarded;
}

Result RespRequestParser::DiscardLine(std::string_view input, RespCommand& command) {
  const size_t line_size = input.find('\n');
  const bool has_ended = line_size != std::string_view::npos;
  command.size = has_ended ? line_size + 1 : input.size();
  if (has_ended) state_ = State::kIdle;
  return Result::kDiscarded;
}

bool RespRequestParser::CheckArgument(std::string_view name, size_t index, size_t size,
                                      RespCommand& command) const {
  const KeyLayout layout = get_key_layout_(name);
  const size_t key_count = layout.CountKeys(argument_count_);
  const bool is_key = layout.IsKey(index);
  const size_t max_size = is_key ? kMaxKeyBytes : kMaxValueBytes;
  if (key_count > kMaxBatchKeys) {
    command.error = fmt::format("ERR a command of {} keys exceeds the limit of {} keys", key_count,
                                kMaxBatchKeys);
  } else if (size > max_size) {
    command.error = fmt::format("ERR a {} of {} bytes exceeds the limit of {} bytes",
                                is_key ? "key" : "value", size, max_size);
  }
  return key_count <= kMaxBatchKeys && size <= max_size;
}

Result RespRequestParser::Refuse() {
  Discard();
  return Result::kRefused;
}

}  // namespace slotkv::protocol
