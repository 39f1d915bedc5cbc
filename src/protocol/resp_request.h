// The server side of RESP: an incremental parser of commands that enforces the size limits.
#pragma once

#include <algorithm>
#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

namespace slotkv::protocol {

// Which arguments of a command are keys, in the terms of Redis's COMMAND. The name has index 0.
struct KeyLayout {
  int first = 0;  // Zero if there are no keys.
  int last = 0;   // -1 if the keys extend to the last argument.
  int step = 0;

  bool IsKey(size_t index) const;
  size_t CountKeys(size_t argument_count) const;
};

// The output of the parser. One instance can serve any number of parsers.
struct RespCommand {
  // Refer to the input or to `inline_storage`. Empty for a blank line, which gets no reply.
  std::vector<std::string_view> arguments;
  size_t size = 0;  // The number of input bytes to consume.
  std::string error;
  std::string inline_storage;  // The quoted words of an inline command, until the next Parse().
};

// Parses arrays of bulk strings and inline commands, in linear time however they are fragmented.
class RespRequestParser {
 public:
  enum class Result : uint8_t {
    kComplete,    // `arguments` and `size` are set.
    kIncomplete,  // The next input must begin with the same bytes, at any address.
    kRefused,     // A limit is exceeded: `error` is set, and the parser discards the command.
    kDiscarded,   // `size` bytes of a refused command are to be consumed.
    kMalformed,   // `error` is set. The start of the next command is unknown.
  };
  using KeyLayoutFunction = KeyLayout (*)(std::string_view command_name);

  explicit RespRequestParser(KeyLayoutFunction get_key_layout) : get_key_layout_(get_key_layout) {}

  // Parses the command with which `input` begins. Refuses it at the first header that shows an
  // exceeded limit. Requires: `input` is not empty.
  Result Parse(std::string_view input, RespCommand& command);

  bool IsIdle() const { return state_ == State::kIdle; }
  // Returns an upper bound on the size of the incomplete command.
  size_t GetSizeBound() const;
  // Returns a lower bound on it, from the headers that have arrived.
  size_t GetMinSize() const {
    return state_ == State::kInArray ? std::max(offset_, argument_end_) : 0;
  }
  // Discards the incomplete command, beginning with the next input.
  void Discard();
  // Forgets the incomplete or refused command, so that any command can be parsed next.
  void Reset() { *this = RespRequestParser(get_key_layout_); }

 private:
  enum class State : uint8_t { kIdle, kInArray, kInLine, kDiscardingArray, kDiscardingLine };

  Result ParseArray(std::string_view input, RespCommand& command);
  Result ParseArguments(std::string_view input, RespCommand& command);
  Result ParseInline(std::string_view input, RespCommand& command);
  Result DiscardArray(std::string_view input, RespCommand& command);
  Result DiscardLine(std::string_view input, RespCommand& command);
  // Returns false, and sets the error, if argument `index` of `size` bytes exceeds a limit.
  bool CheckArgument(std::string_view name, size_t index, size_t size, RespCommand& command) const;
  Result Refuse();

  KeyLayoutFunction get_key_layout_;
  State state_ = State::kIdle;
  size_t offset_ = 0;  // Where parsing or discarding continues.
  size_t argument_count_ = 0;
  size_t argument_index_ = 0;  // Of the argument at `offset_`.
  size_t argument_end_ = 0;    // Of that argument, once its header has arrived; otherwise zero.
  size_t name_offset_ = 0;
  size_t name_size_ = 0;
};

}  // namespace slotkv::protocol
