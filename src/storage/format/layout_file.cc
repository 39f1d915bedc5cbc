#include "storage/format/layout_file.h"

#include <fmt/core.h>
#include <spdlog/spdlog.h>

#include "base/check.h"
#include "base/checksum.h"

namespace slotkv::storage {
namespace {

constexpr std::string_view kMagic = "slotkvSL";
constexpr size_t kHeaderBytes = kMagic.size() + sizeof(kFormatVersion);
constexpr std::string_view kPartitionFilePrefix = "partition-";
constexpr std::string_view kPartitionFileSuffix = ".data";
constexpr const char* kCopySuffix = ".copy";

std::string EncodeLayout(uint64_t version, std::string_view fields) {
  std::string bytes(kMagic);
  AppendFixed(bytes, version);
  bytes += fields;
  AppendFixed(bytes, ComputeChecksum(bytes));
  return bytes;
}

}  // namespace

std::string GetPartitionFileName(size_t partition_index) {
  return fmt::format("{}{}{}", kPartitionFilePrefix, partition_index, kPartitionFileSuffix);
}

absl::Status MakeDirectoryError(std::string_view problem) {
  return absl::DataLossError(
      fmt::format("{}; restore the node's own files, or empty the data directory to rebuild the "
                  "node from its peers",
                  problem));
}

absl::Status CheckFileIsNew(io::FileSystem& file_system, std::string_view name) {
  const auto existing_names = file_system.ListFiles();
  SLOTKV_RETURN_IF_ERROR(existing_names.status());
  for (const std::string& existing_name : *existing_names) {
    if (existing_name == kLayoutFileName || (existing_name.starts_with(kPartitionFilePrefix) &&
                                             existing_name.ends_with(kPartitionFileSuffix))) {
      return MakeDirectoryError(
          fmt::format("the data directory has {}, but {} is missing", existing_name, name));
    }
  }
  return absl::OkStatus();
}

absl::StatusOr<std::optional<std::string>> ReadFileOrCopy(io::FileSystem& file_system,
                                                          const std::string& name) {
  auto contents = file_system.ReadSmallFile(name);
  if (contents.ok()) return contents;
  auto copy = file_system.ReadSmallFile(name + kCopySuffix);
  if (!copy.ok() || !copy->has_value()) return contents;
  spdlog::warn("{}; using its copy", std::string(contents.status().message()));
  return copy;
}

absl::Status UpdateFileAndCopy(io::FileSystem& file_system, const std::string& name,
                               const std::string& contents) {
  const auto update_file = [&](const std::string& file_name) {
    const auto stored = file_system.ReadSmallFile(file_name);
    return stored.ok() && *stored == contents ? absl::OkStatus()
                                              : file_system.WriteSmallFile(file_name, contents);
  };
  SLOTKV_RETURN_IF_ERROR(update_file(name));
  const absl::Status status = update_file(name + kCopySuffix);
  return absl::IsResourceExhausted(status) ? absl::OkStatus() : status;
}

absl::StatusOr<Layout> DecodeLayout(std::string_view bytes) {
  ByteReader reader(bytes);
  reader.ReadBytes(kMagic.size());
  const auto version = reader.ReadFixed<uint64_t>();
  std::string fields(
      reader.ReadBytes(bytes.size() - std::min(bytes.size(), kHeaderBytes + sizeof(uint64_t))));
  if (EncodeLayout(version, fields) != bytes) {
    return MakeDirectoryError(fmt::format("{} is corrupt", kLayoutFileName));
  }
  if (version > kFormatVersion) {
    return absl::FailedPreconditionError(
        fmt::format("{} has storage format version {}; this build reads versions up to {}",
                    kLayoutFileName, version, kFormatVersion));
  }
  fields.resize(sizeof(Geometry));
  return Layout{version, LoadFixed<Geometry>(fields.data())};
}

absl::StatusOr<std::optional<Geometry>> ReadLayoutFile(io::FileSystem& file_system,
                                                       uint64_t directory_id) {
  const auto contents = ReadFileOrCopy(file_system, kLayoutFileName);
  SLOTKV_RETURN_IF_ERROR(contents.status());
  const std::optional<std::string>& bytes = *contents;
  if (!bytes) {
    SLOTKV_RETURN_IF_ERROR(CheckFileIsNew(file_system, kLayoutFileName));
    return std::nullopt;
  }
  const absl::StatusOr<Layout> layout = DecodeLayout(*bytes);
  SLOTKV_RETURN_IF_ERROR(layout.status());
  if (layout->version != kFormatVersion) {
    return absl::FailedPreconditionError(
        fmt::format("{} has storage format version {}, and needs a migration to {}",
                    kLayoutFileName, layout->version, kFormatVersion));
  }
  if (layout->geometry.directory_id != directory_id) {
    return MakeDirectoryError(
        fmt::format("{} and identity.json come from different data directories", kLayoutFileName));
  }
  return layout->geometry;
}

absl::Status WriteLayoutFile(io::FileSystem& file_system, const Geometry& geometry) {
  return UpdateFileAndCopy(file_system, kLayoutFileName,
                           EncodeLayout(kFormatVersion, AsBytes(geometry)));
}

}  // namespace slotkv::storage
