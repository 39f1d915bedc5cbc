// Encoding and decoding of little-endian binary formats.
#pragma once

#include <bit>
#include <cstdint>
#include <cstring>
#include <string>
#include <string_view>
#include <type_traits>

namespace slotkv {

static_assert(std::endian::native == std::endian::little);

// A type without padding, whose object representation is its disk or wire format.
template <typename T>
concept FixedLayout = std::has_unique_object_representations_v<T> && !std::is_pointer_v<T>;

template <FixedLayout T>
std::string_view AsBytes(const T& value) {
  return {reinterpret_cast<const char*>(&value), sizeof(T)};
}

template <FixedLayout T>
T LoadFixed(const char* source) {
  T value;
  std::memcpy(&value, source, sizeof(T));
  return value;
}

// Returns the address that follows the stored bytes.
template <FixedLayout T>
char* StoreFixed(char* destination, const T& value) {
  std::memcpy(destination, &value, sizeof(T));
  return destination + sizeof(T);
}

// Returns the address that follows the stored bytes.
inline char* StoreBytes(char* destination, std::string_view bytes) {
  if (!bytes.empty()) std::memcpy(destination, bytes.data(), bytes.size());
  return destination + bytes.size();
}

template <FixedLayout T>
void AppendFixed(std::string& output, const T& value) {
  output.append(AsBytes(value));
}

// Appends `value` as unsigned LEB128.
inline void AppendVarint(std::string& output, uint64_t value) {
  for (; value >= 0x80; value >>= 7) output.push_back(static_cast<char>(value | 0x80));
  output.push_back(static_cast<char>(value));
}

// Appends the size of `bytes` as a varint, then `bytes`.
inline void AppendString(std::string& output, std::string_view bytes) {
  AppendVarint(output, bytes.size());
  output.append(bytes);
}

// Decodes untrusted bytes. After a read fails, IsValid() is false and every read returns a zero
// value, so a decoder checks once at its end.
class ByteReader {
 public:
  explicit ByteReader(std::string_view input) : input_(input) {}

  std::string_view ReadBytes(size_t size) {
    if (size > input_.size()) {
      Fail();
      return {};
    }
    const std::string_view bytes(input_.data(), size);
    input_.remove_prefix(size);
    return bytes;
  }

  template <FixedLayout T>
  T ReadFixed() {
    const std::string_view bytes = ReadBytes(sizeof(T));
    return bytes.empty() ? T{} : LoadFixed<T>(bytes.data());
  }

  // Fails if the value exceeds `maximum`.
  uint64_t ReadVarint(uint64_t maximum = UINT64_MAX) {
    uint64_t value = 0;
    for (int shift = 0; shift < 64; shift += 7) {
      const auto byte = ReadFixed<uint8_t>();
      value |= uint64_t{byte & 0x7FU} << shift;
      if (value > maximum) break;
      if (byte < 0x80) return is_valid_ ? value : 0;
    }
    Fail();
    return 0;
  }

  std::string_view ReadString() { return ReadBytes(ReadVarint()); }

  void Fail() {
    is_valid_ = false;
    input_ = {};
  }

  bool IsValid() const { return is_valid_; }
  bool IsAtEnd() const { return input_.empty(); }
  std::string_view GetRemainder() const { return input_; }

 private:
  std::string_view input_;
  bool is_valid_ = true;
};

}  // namespace slotkv
