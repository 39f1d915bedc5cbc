// A binary codec for records that list their fields once:
//
//   struct Point {
//     static auto GetFields(auto& self) { return std::tie(self.x, self.y); }
//     ...
//
// An unsigned integer, a bool or an enumerator is a varint. A string or a vector is its size and
// its elements, an optional is a bool and any value, and a variant is its index and its value. An
// enumeration names its highest enumerator kMaxValue. A double is the varint of its bits.
#pragma once

#include <bit>
#include <limits>
#include <optional>
#include <tuple>
#include <variant>
#include <vector>

#include "base/bytes.h"

namespace slotkv {

// An optional field at the end of the outermost record. It is absent if no bytes remain.
template <typename T>
struct Trailing {
  bool operator==(const Trailing&) const = default;

  std::optional<T> trailer;
};

template <typename T>
void AppendField(std::string& output, const T& value) {
  if constexpr (std::is_unsigned_v<T> || std::is_enum_v<T>) {
    AppendVarint(output, static_cast<uint64_t>(value));
  } else if constexpr (std::is_same_v<T, double>) {
    AppendVarint(output, std::bit_cast<uint64_t>(value));
  } else if constexpr (std::is_same_v<T, std::string>) {
    AppendString(output, value);
  } else if constexpr (requires { T::GetFields(value); }) {
    std::apply([&](const auto&... fields) { (AppendField(output, fields), ...); },
               T::GetFields(value));
  } else if constexpr (requires { value.trailer; }) {
    if (value.trailer) AppendField(output, *value.trailer);
  } else if constexpr (requires { value.has_value(); }) {
    AppendField(output, value.has_value());
    if (value) AppendField(output, *value);
  } else if constexpr (requires { value.index(); }) {
    AppendVarint(output, value.index());
    std::visit([&](const auto& alternative) { AppendField(output, alternative); }, value);
  } else {
    AppendVarint(output, value.size());
    for (const auto& element : value) AppendField(output, element);
  }
}

// Fails `reader` if the field is malformed. Requires: `value` is value-initialized.
template <typename T>
void ReadField(ByteReader& reader, T& value) {
  if constexpr (std::is_unsigned_v<T>) {
    value = static_cast<T>(reader.ReadVarint(std::numeric_limits<T>::max()));
  } else if constexpr (std::is_enum_v<T>) {
    value = static_cast<T>(reader.ReadVarint(static_cast<uint64_t>(T::kMaxValue)));
  } else if constexpr (std::is_same_v<T, double>) {
    value = std::bit_cast<double>(reader.ReadVarint());
  } else if constexpr (std::is_same_v<T, std::string>) {
    value = reader.ReadString();
  } else if constexpr (requires { T::GetFields(value); }) {
    std::apply([&](auto&... fields) { (ReadField(reader, fields), ...); }, T::GetFields(value));
  } else if constexpr (requires { value.trailer; }) {
    if (!reader.IsAtEnd()) ReadField(reader, value.trailer.emplace());
  } else if constexpr (requires { value.has_value(); }) {
    if (reader.ReadVarint(1) != 0) ReadField(reader, value.emplace());
  } else if constexpr (requires { value.index(); }) {
    const size_t index = reader.ReadVarint(std::variant_size_v<T> - 1);
    [&]<size_t... kIndexes>(std::index_sequence<kIndexes...>) {
      ((index == kIndexes ? ReadField(reader, value.template emplace<kIndexes>()) : void()), ...);
    }(std::make_index_sequence<std::variant_size_v<T>>());
  } else {
    for (size_t count = reader.ReadVarint(); count > 0 && reader.IsValid(); --count) {
      ReadField(reader, value.emplace_back());
    }
  }
}

template <typename T>
std::string EncodeRecord(const T& record) {
  std::string bytes;
  AppendField(bytes, record);
  return bytes;
}

// Returns nullopt unless `bytes` is exactly one well-formed record.
template <typename T>
std::optional<T> DecodeRecord(std::string_view bytes) {
  ByteReader reader(bytes);
  T record{};
  ReadField(reader, record);
  if (!reader.IsValid() || !reader.IsAtEnd()) return std::nullopt;
  return record;
}

}  // namespace slotkv
