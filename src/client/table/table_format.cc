#include "client/table/table_format.h"

#include <fmt/core.h>

#include <algorithm>

#include "base/bytes.h"
#include "protocol/catalog/table_definition.h"
#include "protocol/row/row_arithmetic.h"

namespace slotkv {
namespace {

using protocol::kElementTypes;

static_assert(sizeof(RowKey) == protocol::kRowKeyBytes);

std::optional<protocol::RowId> DecodeOwnId(const TableInfo& table, std::string_view key) {
  if (key.size() != table.GetKeyBytes() || protocol::DecodeRowKeyPrefix(key) != table.table_id) {
    return std::nullopt;
  }
  return protocol::DecodeRowId(key);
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

size_t TableInfo::GetKeyBytes() const { return protocol::GetRowKeyBytes(schema.GetIdWordCount()); }

uint64_t TableInfo::ComputeChecksum() const {
  return protocol::ComputeTableChecksum({.name = schema.name,
                                         .dtype = static_cast<protocol::ElementType>(schema.dtype),
                                         .dimension = static_cast<uint32_t>(schema.dimension),
                                         .id_bytes = static_cast<uint32_t>(schema.id_bytes)});
}

std::string TableInfo::EncodeKey(std::span<const uint64_t> id) const {
  protocol::RowKeyBuffer buffer;
  return std::string(protocol::EncodeRowKey(table_id, id.first(schema.GetIdWordCount()), buffer));
}

bool TableInfo::DecodeKey(std::string_view key, std::vector<uint64_t>& ids) const {
  const std::optional<protocol::RowId> id = DecodeOwnId(*this, key);
  if (id) std::ranges::copy(id->GetWords(), std::back_inserter(ids));
  return id.has_value();
}

RowKey TableInfo::EncodeKey(uint64_t row_id) const {
  protocol::RowKeyBuffer buffer;
  return LoadFixed<RowKey>(protocol::EncodeRowKey(table_id, {&row_id, 1}, buffer).data());
}

std::optional<uint64_t> TableInfo::DecodeKey(std::string_view key) const {
  const std::optional<protocol::RowId> id = DecodeOwnId(*this, key);
  return id && id->word_count == 1 ? std::optional(id->words[0]) : std::nullopt;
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
      static_cast<uint64_t>(schema.time_to_live.count()),
      static_cast<uint32_t>(std::min<size_t>(schema.id_bytes, UINT32_MAX))};
  ThrowIfInvalid(protocol::CheckTableDefinition(definition));
  return definition;
}

TableInfo MakeTableInfo(const protocol::TableRecord& table) {
  const protocol::TableDefinition& definition = table.definition;
  return {.schema = {definition.name, static_cast<DataType>(definition.dtype), definition.dimension,
                     ConvertOption<Initializer>(definition.initializer),
                     ConvertOption<Optimizer>(definition.optimizer),
                     std::chrono::milliseconds(definition.time_to_live_ms), definition.id_bytes},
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
  if (!protocol::DecodeRowId(key)) return std::nullopt;
  return protocol::DecodeRowKeyPrefix(key);
}

}  // namespace client
}  // namespace slotkv
