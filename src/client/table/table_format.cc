#include "client/table/table_format.h"

#include <fmt/core.h>

#include <algorithm>

#include "protocol/catalog/table_definition.h"
#include "protocol/row/row_arithmetic.h"

namespace slotkv {
namespace {

using protocol::kElementTypes;
using protocol::kRowKeyPrefixBytes;

static_assert(sizeof(RowKey) == protocol::kRowKeyBytes);

uint64_t LoadDigits(std::string_view digits) {
  uint64_t value = 0;
  for (const char digit : digits) value = value << 7 | (digit & 0x7F);
  return value;
}

void ThrowIfInvalid(const std::optional<std::string>& error) {
  if (error) throw TableError(TableError::Code::kInvalidArgument, *error);
}

}  // namespace

std::string_view GetDataTypeName(DataType dtype) {
  return kElementTypes.at(static_cast<size_t>(dtype)).name;
}

size_t GetElementBytes(DataType dtype) {
  return kElementTypes.at(static_cast<size_t>(dtype)).element_bytes;
}

DataType ParseDataType(std::string_view name) {
  if (const auto dtype = protocol::FindElementType(name)) return static_cast<DataType>(*dtype);
  std::string message = fmt::format("dtype {} is not one of", protocol::QuoteText(name));
  for (const auto& type : kElementTypes) message += fmt::format(" {}", type.name);
  throw TableError(TableError::Code::kInvalidArgument, message);
}

DataType TableSchema::GetOperandType() const {
  return static_cast<DataType>(protocol::GetOperandType(static_cast<protocol::ElementType>(dtype)));
}

std::optional<std::string_view> TableSchema::ExtractRow(std::string_view value) const {
  const size_t row_bytes = GetRowBytes();
  const size_t state_bytes =
      client::ConvertOption<protocol::Optimizer>(optimizer).CountAccumulators(dimension) *
      sizeof(float);
  if (value.size() != row_bytes && value.size() != row_bytes + state_bytes) return std::nullopt;
  return value.substr(0, row_bytes);
}

std::string TableInfo::GetKeyPrefix() const { return protocol::EncodeRowKeyPrefix(table_id); }

RowKey TableInfo::EncodeKey(uint64_t row_id) const {
  return protocol::EncodeRowKey(table_id, row_id);
}

std::optional<uint64_t> TableInfo::DecodeKey(std::string_view key) const {
  if (key.size() != sizeof(RowKey)) return std::nullopt;
  const uint64_t row_id =
      protocol::MixBits(LoadDigits(key.substr(kRowKeyPrefixBytes)), protocol::kUnmixMultiplier);
  if (!std::ranges::equal(EncodeKey(row_id), key)) return std::nullopt;
  return row_id;
}

namespace client {

void ValidateTableName(std::string_view name) { ThrowIfInvalid(protocol::CheckTableName(name)); }

protocol::TableDefinition MakeTableDefinition(const TableSchema& schema) {
  protocol::TableDefinition definition{
      schema.name,
      static_cast<protocol::ElementType>(schema.dtype),
      static_cast<uint32_t>(std::min<size_t>(schema.dimension, UINT32_MAX)),
      ConvertOption<protocol::Initializer>(schema.initializer),
      ConvertOption<protocol::Optimizer>(schema.optimizer),
      static_cast<uint64_t>(schema.time_to_live.count())};
  ThrowIfInvalid(protocol::CheckTableDefinition(definition));
  return definition;
}

TableInfo MakeTableInfo(const protocol::TableRecord& table) {
  const protocol::TableDefinition& definition = table.definition;
  return {.schema = {definition.name, static_cast<DataType>(definition.dtype), definition.dimension,
                     ConvertOption<Initializer>(definition.initializer),
                     ConvertOption<Optimizer>(definition.optimizer),
                     std::chrono::milliseconds(definition.time_to_live_ms)},
          .table_id = table.id,
          .is_dropped = !table.IsServed(),
          .is_importing = table.state == protocol::TableState::kImporting,
          .role = static_cast<VersionRole>(table.role)};
}

std::string FormatReference(const protocol::TableRecord& table) {
  if (table.role == protocol::VersionRole::kPublished) return table.definition.name;
  return fmt::format("{}@{}", table.definition.name, table.id);
}

std::optional<uint64_t> DecodeTableId(std::string_view key) {
  if (key.size() != sizeof(RowKey)) return std::nullopt;
  const TableInfo info{.table_id = LoadDigits(key.substr(0, kRowKeyPrefixBytes))};
  if (!info.DecodeKey(key)) return std::nullopt;
  return info.table_id;
}

}  // namespace client
}  // namespace slotkv
