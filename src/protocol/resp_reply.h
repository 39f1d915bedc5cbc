// The client side of RESP2 and RESP3: a command encoder and an incremental reply parser.
#pragma once

#include <cstdint>
#include <initializer_list>
#include <span>
#include <string>
#include <string_view>
#include <vector>

namespace slotkv::protocol {

// Appends `arguments`, the first of which is the command's name, as an array of bulk strings.
void AppendRespCommand(std::string& output, std::span<const std::string_view> arguments);

inline void AppendRespCommand(std::string& output,
                              std::initializer_list<std::string_view> arguments) {
  AppendRespCommand(output, std::span(arguments.begin(), arguments.size()));
}

// A scalar, or the header of an aggregate.
struct RespValue {
  enum class Type : uint8_t {
    kSimpleString,  // Also a double, boolean or big number, as text.
    kError,
    kInteger,
    kBulkString,  // Also a verbatim string, without its format prefix.
    kNull,
    kArray,  // Also a set.
    kMap,
  };

  Type type = Type::kNull;
  std::string_view text;  // Of a string or an error.
  // The value of a kInteger, or an aggregate's number of direct children: two per pair of a kMap.
  int64_t integer = 0;

  bool operator==(const RespValue&) const = default;
};

// Parses the replies of one connection without copying them. Takes linear time however a reply is
// fragmented, and allocates only for a reply with more values than any before it.
class RespReplyParser {
 public:
  enum class Result : uint8_t { kComplete, kIncomplete, kMalformed };

  // Parses the reply with which `input` begins. After kIncomplete, the next `input` must begin with
  // the same bytes, at any address. After kComplete, it must begin GetSize() bytes later.
  Result Parse(std::string_view input);

  // Returns the values of the complete reply in pre-order: an aggregate precedes its children. They
  // refer to the last `input` and are valid until the next Parse().
  std::span<const RespValue> GetValues() const { return values_; }
  // Returns the encoded size of the complete reply.
  size_t GetSize() const { return size_; }

 private:
  // Parses values from `size_` on until none is missing.
  Result ParseValues(std::string_view input);

  std::vector<RespValue> values_;
  size_t size_ = 0;
  int64_t missing_value_count_ = 0;
};

}  // namespace slotkv::protocol
