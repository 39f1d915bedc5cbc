#include "tests/simulation/backup/serial_writer.h"

#include "base/throw_error.h"
#include "slotkv/versions.h"

namespace slotkv::simulation {
namespace {

using enum protocol::VersionRole;

constexpr size_t kKeyCount = 30;
constexpr size_t kRowCount = 20;
constexpr uint32_t kRowBytes = 8;

auto FindVersion(Contents& contents, const std::string& name, protocol::VersionRole role) {
  return std::ranges::find_if(contents.versions, [&](const auto& entry) {
    return entry.second.name == name && entry.second.role == role;
  });
}

}  // namespace

void ExecuteWrite(Client& client, WriteItem item) {
  client.WriteBatch({&item, 1});
  if (item.status != Status::kOk) ThrowError("a write failed: {}", DescribeStatus(item.status));
}

void SerialWriter::RunOperation(Client& client) {
  Random& random = context_.random;
  if (!operation_) {
    Contents& contents = history_.emplace_back(history_.back());
    if (GetBegunCount() <= kTableNames.size()) {
      operation_ = DrawCatalogChange(contents, kTableNames[GetBegunCount() - 1]);
    } else if (random.DrawBool(catalog_probability_)) {
      operation_ = DrawCatalogChange(contents, kTableNames[random.DrawBelow(kTableNames.size())]);
    } else {
      operation_ = random.DrawBool(0.5) ? DrawKeyWrite(contents) : DrawRowWrite(contents);
    }
  }
  operation_(client);
  operation_ = nullptr;
}

SerialWriter::Operation SerialWriter::DrawKeyWrite(Contents& contents) {
  const size_t index = context_.random.DrawBelow(kKeyCount);
  const std::string key = fmt::format("key{:0{}}", index, index % 3 * 10 + 2);
  if (context_.random.DrawBool(0.3)) {
    contents.keys.erase(key);
    return [key](Client& client) { ExecuteWrite(client, {key}); };
  }
  const auto& entry =
      contents.keys[key] = {std::to_string(GetBegunCount()), context_.random.DrawBool(0.2)};
  return [key, entry](Client& client) {
    ExecuteWrite(client, {.key = key,
                          .value = entry.first,
                          .time_to_live = std::chrono::years(entry.second ? 50 : 0)});
  };
}

SerialWriter::Operation SerialWriter::DrawRowWrite(Contents& contents) {
  Random& random = context_.random;
  auto& [seed, version] =
      *std::next(contents.versions.begin(), random.DrawBelow(contents.versions.size()));
  if (version.role == kReplaced) return DrawKeyWrite(contents);
  const uint64_t row_id = random.DrawBelow(kRowCount);
  const std::string key(AsBytes(tables_.at(seed).EncodeKey(row_id)));
  if (random.DrawBool(0.2)) {
    version.rows.erase(row_id);
    return [key](Client& client) { ExecuteWrite(client, {key}); };
  }
  const std::string& value = version.rows[row_id] =
      fmt::format("{:0{}}", GetBegunCount(), kRowBytes);
  return [key, value](Client& client) { ExecuteWrite(client, {key, value}); };
}

SerialWriter::Operation SerialWriter::DrawCatalogChange(Contents& contents,
                                                        const std::string& name) {
  const auto end = contents.versions.end();
  if (const auto replaced = FindVersion(contents, name, kReplaced); replaced != end) {
    const TableInfo info = tables_.at(replaced->first);
    contents.versions.erase(replaced);
    return [info](Client& client) { DropVersion(client, {client, info}); };
  }
  const auto published = FindVersion(contents, name, kPublished);
  if (const auto staged = FindVersion(contents, name, kStaged); staged != end) {
    published->second.role = kReplaced;
    staged->second.role = kPublished;
    return [info = tables_.at(staged->first)](Client& client) {
      PublishVersions(client, std::array{Table(client, info)});
    };
  }
  const uint64_t seed = GetBegunCount();
  const bool is_staged = published != end;
  contents.versions[seed] = {name, is_staged ? kStaged : kPublished};
  return [=, this](Client& client) {
    const TableSchema schema{.name = name,
                             .dtype = DataType::kFloat32,
                             .dimension = kRowBytes / sizeof(float),
                             .initializer = {Initializer::Type::kUniform, 1, seed}};
    tables_[seed] =
        (is_staged ? CreateVersion(client, schema) : CreateTable(client, schema)).GetInfo();
  };
}

}  // namespace slotkv::simulation
