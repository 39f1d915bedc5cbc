#include "tools/bulk/npy_header.h"

#include <fmt/format.h>

#include <algorithm>
#include <charconv>
#include <optional>

#include "base/bytes.h"
#include "base/types.h"
#include "tools/common/errors.h"

namespace slotkv::tools {
namespace {

constexpr std::string_view kMagic = "\x93NUMPY";
constexpr size_t kMaxPreambleBytes = 12;  // The magic, the version and the header's size.
constexpr size_t kMaxHeaderBytes = kMiB;
constexpr size_t kMaxQuotedBytes = 100;
constexpr std::string_view kBfloat16Descriptor = "[('bfloat16', '<u2')]";  // slotkv.BFLOAT16

struct Explanation {
  std::string_view prefix;
  std::string_view text;
};

constexpr Explanation kOtherFormats[] = {
    {"PK", "it is a ZIP archive, such as .npz or .pt; extract or save each array as a .npy file"},
    {"\x1F\x8B", "it is compressed with gzip; decompress it first"},
    {"\x80", "it is a Python pickle; save the array with numpy.save"},
    {"\x89HDF", "it is an HDF5 file; save the array with numpy.save"},
    {"PAR1", "it is a Parquet file; use import_batches() and read_parquet() of the Python client"},
    {"SLOTKVDP", "it is a slotkv dump; use slotkv restore"},
    {"", "it lacks the .npy magic bytes; save the array with numpy.save"},
};

constexpr Explanation kOtherKinds[] = {
    {"O", "pickled Python objects"},
    {"b1", "booleans"},
    {"c", "complex numbers"},
    {"f12", "long doubles"},
    {"f16", "long doubles"},
    {"U", "strings"},
    {"S", "strings"},
    {"M", "dates"},
    {"datetime64", "dates"},
    {"m", "durations"},
    {"timedelta64", "durations"},
    {"V", "opaque bytes, such as bfloat16"},
    {"", "unknown elements"},
};

struct TypeAliases {
  std::string_view code;
  std::string_view aliases;  // Each is enclosed in spaces.
};

// The other strings that numpy.dtype() accepts. The C types have their sizes on 64-bit Linux; a
// file with other sizes fails CheckDataSize().
constexpr TypeAliases kTypeAliases[] = {
    {"f2", " e half float16 "},
    {"f4", " f single float32 "},
    {"f8", " d double float float_ float64 "},
    {"i1", " b byte int8 "},
    {"i2", " h short int16 "},
    {"i4", " i intc int32 "},
    {"i8", " l n p q int int_ int0 intp long longlong int64 "},
    {"u1", " B ubyte uint8 "},
    {"u2", " H ushort uint16 "},
    {"u4", " I uintc uint32 "},
    {"u8", " L N P Q uint uint0 uintp ulong ulonglong uint64 "},
    {"b1", " ? bool bool_ bool8 "},
    {"c8", " F D G complex csingle cdouble clongdouble complex64 complex128 complex256 "},
    {"f16", " g longdouble longfloat float128 "},
    {"O", " object object_ "},
    {"S", " a c bytes bytes_ str str_ unicode "},
    {"V", " void "},
};

// Returns the kind and size, such as "f4", for a dtype's character code or name.
std::string_view ResolveTypeAlias(std::string_view name) {
  const std::string word = fmt::format(" {} ", name);
  const auto* const entry = std::ranges::find_if(kTypeAliases, [&](const TypeAliases& row) {
    return row.aliases.find(word) != std::string_view::npos;
  });
  const bool is_alias = entry != std::end(kTypeAliases) && name.find(' ') == std::string_view::npos;
  return is_alias ? entry->code : name;
}

std::string_view FindExplanation(std::span<const Explanation> table, std::string_view bytes) {
  return std::ranges::find_if(table, [&](const auto& row) { return bytes.starts_with(row.prefix); })
      ->text;
}

// Returns NumPy's code without the byte order, such as "f4".
std::string GetTypeCode(DataType dtype) {
  return fmt::format("{}{}", GetDataTypeName(dtype).front(), GetElementBytes(dtype));
}

std::string FormatDescriptor(std::optional<DataType> dtype) {
  if (!dtype) return "'|V16'";
  if (dtype == DataType::kBfloat16) return std::string(kBfloat16Descriptor);
  return fmt::format("'{}{}'", GetElementBytes(*dtype) == 1 ? '|' : '<', GetTypeCode(*dtype));
}

void ParseDescriptor(std::string_view descriptor, bool is_ids_file, NpyHeader& header) {
  header.is_big_endian = descriptor.starts_with('>');
  const std::string_view code =
      ResolveTypeAlias(descriptor.substr(descriptor.find_first_of("<>|=") == 0 ? 1 : 0));
  for (int index = 0; index <= static_cast<int>(DataType::kUint64); ++index) {
    header.dtype = static_cast<DataType>(index);
    if (code == GetTypeCode(header.dtype)) return;
  }
  header.dtype = DataType::kUint8;
  header.has_wide_ids = is_ids_file && (code == "S16" || code == "V16");
  if (header.has_wide_ids) return;
  ThrowError("its dtype {:?} holds {}; expected {} or an integer type",
             descriptor.substr(0, kMaxQuotedBytes), FindExplanation(kOtherKinds, code),
             is_ids_file ? "S16, V16" : "float16, float32, float64");
}

// Parses the Python dictionary of a header.
class DictionaryParser {
 public:
  DictionaryParser(std::string_view text, bool is_ids_file)
      : text_(text), is_ids_file_(is_ids_file) {}

  NpyHeader ParseHeader() {
    NpyHeader header;
    std::vector<std::string_view> missing_keys = {"descr", "fortran_order", "shape"};
    ExpectToken("{");
    ParseElements("}", [&] {
      const std::string_view key = ParseString();
      if (std::erase(missing_keys, key) == 0) ThrowSyntaxError("descr, fortran_order and shape");
      ExpectToken(":");
      if (key == "descr") {
        ParseType(header);
      } else if (key == "fortran_order") {
        header.is_fortran_order = ConsumeToken("True");
        if (!header.is_fortran_order) ExpectToken("False");
      } else {
        ExpectToken("(");
        ParseElements(")", [&] { header.shape.push_back(ParseInteger()); });
      }
    });
    if (!missing_keys.empty()) ThrowSyntaxError(missing_keys.front());
    SkipSpaces();
    if (!text_.empty()) ThrowSyntaxError("the end of the header");
    return header;
  }

 private:
  [[noreturn]] void ThrowSyntaxError(std::string_view expected) const {
    ThrowError("its header is malformed: expected {} at {:?}", expected,
               text_.substr(0, kMaxQuotedBytes));
  }

  void ParseType(NpyHeader& header) {
    if (ConsumeToken(kBfloat16Descriptor)) {
      header.dtype = DataType::kBfloat16;
      return;
    }
    if (ConsumeToken("[")) ThrowError("it is a structured array; save each field by itself");
    if (ConsumeToken("(")) ThrowError("its dtype is a tuple; save the array with numpy.save");
    ParseDescriptor(ParseString(), is_ids_file_, header);
  }

  void SkipSpaces() {
    text_.remove_prefix(std::min(text_.find_first_not_of(" \t\r\n"), text_.size()));
  }

  bool ConsumeToken(std::string_view token) {
    SkipSpaces();
    if (!text_.starts_with(token)) return false;
    text_.remove_prefix(token.size());
    return true;
  }

  void ExpectToken(std::string_view token) {
    if (!ConsumeToken(token)) ThrowSyntaxError(token);
  }

  template <typename ElementParser>
  void ParseElements(std::string_view closing_token, ElementParser parse_element) {
    while (!ConsumeToken(closing_token)) {
      parse_element();
      if (!ConsumeToken(",")) return ExpectToken(closing_token);
    }
  }

  std::string_view ParseString() {
    const char quote = ConsumeToken("\"") ? '"' : '\'';
    if (quote == '\'') ExpectToken("'");
    const size_t size = text_.find(quote);
    if (size == std::string_view::npos) ThrowSyntaxError("the end of a string");
    return std::exchange(text_, text_.substr(size + 1)).substr(0, size);
  }

  uint64_t ParseInteger() {
    uint64_t value = 0;
    const auto [end, error] = std::from_chars(text_.begin(), text_.end(), value);
    if (error != std::errc()) ThrowSyntaxError("a size");
    text_ = {end, text_.end()};
    ConsumeToken("L");  // Python 2 wrote this suffix.
    return value;
  }

  std::string_view text_;
  const bool is_ids_file_;
};

void CheckDataSize(const NpyHeader& header, uint64_t file_size) {
  uint64_t expected_size = header.has_wide_ids ? kWideIdBytes : GetElementBytes(header.dtype);
  for (const uint64_t length : header.shape) {
    if (__builtin_mul_overflow(expected_size, length, &expected_size)) {
      ThrowError("its shape exceeds the limit of 2^64 bytes");
    }
  }
  const uint64_t size = file_size - header.data_offset;
  if (size == expected_size) return;
  ThrowError("{}: its shape needs {} bytes of data, and it has {}",
             size < expected_size ? "it is truncated" : "it has several arrays or trailing bytes",
             expected_size, size);
}

NpyHeader ParseFile(const bulk::File& file, bool is_ids_file) {
  const uint64_t file_size = file.GetSize();
  if (file_size == 0) ThrowError("it is empty");
  const std::string preamble = file.Read(0, std::min<uint64_t>(file_size, kMaxPreambleBytes));
  if (!kMagic.starts_with(preamble.substr(0, kMagic.size()))) {
    ThrowError("{}", FindExplanation(kOtherFormats, preamble));
  }
  ByteReader reader(preamble);
  reader.ReadBytes(kMagic.size());
  const auto major = reader.ReadFixed<uint8_t>();
  const auto minor = reader.ReadFixed<uint8_t>();
  const uint32_t size = major == 1 ? reader.ReadFixed<uint16_t>() : reader.ReadFixed<uint32_t>();
  const size_t offset = preamble.size() - reader.GetRemainder().size();
  if (reader.IsValid() && (major < 1 || major > 3 || minor != 0)) {
    ThrowError("it has format version {}.{}; expected 1.0, 2.0 or 3.0", major, minor);
  }
  if (!reader.IsValid() || offset + size > file_size) ThrowError("it is truncated in its header");
  if (size > kMaxHeaderBytes) {
    ThrowError("its header of {} bytes exceeds the limit of {} bytes", size, kMaxHeaderBytes);
  }
  NpyHeader header = DictionaryParser(file.Read(offset, size), is_ids_file).ParseHeader();
  header.data_offset = offset + size;
  CheckDataSize(header, file_size);
  return header;
}

}  // namespace

NpyHeader ReadNpyHeader(const bulk::File& file, bool is_ids_file) {
  try {
    return ParseFile(file, is_ids_file);
  } catch (const std::runtime_error& error) {
    ThrowError("cannot import {}: {}", file.GetPath().string(), error.what());
  }
}

std::string EncodeNpyHeader(std::optional<DataType> dtype, std::span<const uint64_t> shape) {
  std::string header(kMagic);
  header.append({1, 0});
  AppendFixed(header,
              static_cast<uint16_t>(kEncodedNpyHeaderBytes - header.size() - sizeof(uint16_t)));
  header += fmt::format("{{'descr': {}, 'fortran_order': False, 'shape': {}, }}",
                        FormatDescriptor(dtype), FormatShape(shape));
  header.resize(kEncodedNpyHeaderBytes - 1, ' ');
  return header + '\n';
}

std::string FormatShape(std::span<const uint64_t> shape) {
  return fmt::format("({}{})", fmt::join(shape, ", "), shape.size() == 1 ? "," : "");
}

}  // namespace slotkv::tools
