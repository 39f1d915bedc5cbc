#include "server/node_identity.h"

#include <spdlog/spdlog.h>

#include <nlohmann/json.hpp>

#include "base/bytes.h"
#include "base/check.h"
#include "base/checksum.h"
#include "base/json.h"
#include "storage/format/layout_file.h"

namespace slotkv::server {
namespace {

using nlohmann::json;

using storage::DigestAlgorithm;
using storage::MakeDirectoryError;

constexpr int kSha256FormatVersion = 1;
constexpr int kFormatVersion = 3;
constexpr const char* kFileName = "identity.json";

std::string GetAlgorithmName(DigestAlgorithm algorithm) {
  return algorithm == DigestAlgorithm::kSha256 ? "sha256" : "siphash";
}

// A wrong partition count, digest algorithm or secret would silently hide keys.
uint64_t ComputeIdentityChecksum(const NodeIdentity& identity, int version) {
  const std::array<uint64_t, 4> words{identity.node, identity.partition_count,
                                      identity.digest_secret.low_word,
                                      identity.digest_secret.high_word};
  std::string bytes(AsBytes(words));
  if (version == kFormatVersion) {
    bytes += GetAlgorithmName(identity.digest_secret.algorithm) + identity.cluster_id;
  }
  return ComputeChecksum(bytes, version - 1);
}

absl::Status WriteIdentity(io::FileSystem& file_system, const NodeIdentity& identity) {
  const json document{{"format_version", kFormatVersion},
                      {"node_id", identity.node},
                      {"cluster_id", identity.cluster_id},
                      {"partition_count", identity.partition_count},
                      {"digest_algorithm", GetAlgorithmName(identity.digest_secret.algorithm)},
                      {"digest_secret", identity.digest_secret.GetWords()},
                      {"checksum", ComputeIdentityChecksum(identity, kFormatVersion)}};
  return storage::UpdateFileAndCopy(file_system, kFileName, document.dump(2) + "\n");
}

absl::Status MakeCorruptionError(std::string_view cause) {
  return MakeDirectoryError(fmt::format("{} is corrupt ({})", kFileName, cause));
}

absl::StatusOr<NodeIdentity> DecodeIdentity(const std::string& text) try {
  const json document = ParseJson(text);
  const int version = document.at("format_version");
  if (version < kSha256FormatVersion || version > kFormatVersion) {
    return absl::FailedPreconditionError(fmt::format(
        "the data directory has format version {}, but this release reads versions {} to {}",
        version, kSha256FormatVersion, kFormatVersion));
  }
  const bool is_sha256 = version == kFormatVersion ? document.at("digest_algorithm") ==
                                                         GetAlgorithmName(DigestAlgorithm::kSha256)
                                                   : version == kSha256FormatVersion;
  const std::array<uint64_t, 2> words = document.at("digest_secret");
  NodeIdentity identity{
      document.at("node_id"),
      document.at("partition_count"),
      {words[0], words[1], is_sha256 ? DigestAlgorithm::kSha256 : DigestAlgorithm::kSipHash}};
  if (version == kFormatVersion) identity.cluster_id = document.at("cluster_id").get<std::string>();
  if (document.at("checksum") != ComputeIdentityChecksum(identity, version)) {
    return MakeCorruptionError("checksum mismatch");
  }
  return identity;
} catch (const json::exception& error) {
  return MakeCorruptionError(fmt::format("JSON error {}", error.id));
}

std::string DescribeUnusedMemory(size_t partition_count, size_t min_partition_count) {
  return fmt::format(
      "the setting `memory` needs {} partitions, not {}, because each uses at most 64 GiB",
      min_partition_count, partition_count);
}

absl::StatusOr<NodeIdentity> CreateIdentity(io::FileSystem& file_system,
                                            const IdentityOptions& options) {
  SLOTKV_RETURN_IF_ERROR(storage::CheckFileIsNew(file_system, kFileName));
  const absl::StatusOr<size_t> count = ChoosePartitionCount(options);
  SLOTKV_RETURN_IF_ERROR(count.status());
  NodeIdentity identity{options.node, *count, options.digest_secret};
  SLOTKV_RETURN_IF_ERROR(WriteIdentity(file_system, identity));
  return identity;
}

}  // namespace

absl::StatusOr<size_t> ChoosePartitionCount(const IdentityOptions& options) {
  const size_t min_count = storage::GetMinimumPartitionCount(options.store_bytes);
  // More partitions share fewer commits, each of which is padded
  // (journal/decisions/tooling/resource-defaults.md).
  constexpr size_t kMaxDefaultWriterCount = 16;
  const size_t writer_count = std::min(options.core_count, kMaxDefaultWriterCount);
  const size_t count =
      options.partition_count != 0 ? options.partition_count : RoundUp(min_count, writer_count);
  if (count < min_count) {
    return absl::InvalidArgumentError(DescribeUnusedMemory(count, min_count) +
                                      "; raise `partitions`, or lower `memory`");
  }
  return count;
}

absl::StatusOr<NodeIdentity> LoadOrCreateIdentity(io::FileSystem& file_system,
                                                  const IdentityOptions& options) {
  const auto contents = storage::ReadFileOrCopy(file_system, kFileName);
  SLOTKV_RETURN_IF_ERROR(contents.status());
  const std::optional<std::string>& text = *contents;
  if (!text) return CreateIdentity(file_system, options);
  absl::StatusOr<NodeIdentity> identity = DecodeIdentity(*text);
  SLOTKV_RETURN_IF_ERROR(identity.status());
  if (identity->node != options.node) {
    return MakeDirectoryError(fmt::format("{} belongs to node {}, but the setting `node` is {}",
                                          kFileName, identity->node, options.node));
  }
  // A first start that was refused has left nothing that depends on the identity.
  const bool has_other_count =
      options.partition_count != 0 && options.partition_count != identity->partition_count;
  if (has_other_count && identity->cluster_id.empty() &&
      storage::CheckFileIsNew(file_system, kFileName).ok()) {
    return CreateIdentity(file_system, options);
  }
  SLOTKV_RETURN_IF_ERROR(storage::UpdateFileAndCopy(file_system, kFileName, *text));
  // A directory's partition count cannot change, and its data must stay accessible.
  if (has_other_count) {
    spdlog::warn(
        "the setting `partitions` is {}, but the data directory keeps its {}; to change them, "
        "rebuild the node from an empty data directory",
        options.partition_count, identity->partition_count);
  }
  if (const size_t min_count = storage::GetMinimumPartitionCount(options.store_bytes);
      identity->partition_count < min_count) {
    spdlog::warn("{}; to use all of it, rebuild the node from an empty data directory",
                 DescribeUnusedMemory(identity->partition_count, min_count));
  }
  return identity;
}

absl::Status CheckClusterId(const NodeIdentity& identity, const std::string& cluster_id) {
  if (identity.cluster_id.empty() || identity.cluster_id == cluster_id) return absl::OkStatus();
  return MakeDirectoryError(fmt::format("{} belongs to cluster ID {}, but etcd has cluster ID {}",
                                        kFileName, identity.cluster_id, cluster_id));
}

absl::Status StoreClusterId(io::FileSystem& file_system, NodeIdentity& identity,
                            const std::string& cluster_id) {
  if (std::exchange(identity.cluster_id, cluster_id) == cluster_id) return absl::OkStatus();
  return WriteIdentity(file_system, identity);
}

}  // namespace slotkv::server
