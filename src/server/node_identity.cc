#include "server/node_identity.h"

#include <nlohmann/json.hpp>

#include "base/bytes.h"
#include "base/check.h"
#include "base/checksum.h"

namespace slotkv::server {
namespace {

using nlohmann::json;

using storage::DigestAlgorithm;

// The versions differ only in the digest of long keys, which the segment footers store.
constexpr int kSha256FormatVersion = 1;
constexpr int kFormatVersion = 2;
constexpr const char* kFileName = "identity.json";

int GetFormatVersion(const NodeIdentity& identity) {
  return identity.digest_secret.algorithm == DigestAlgorithm::kSha256 ? kSha256FormatVersion
                                                                      : kFormatVersion;
}

// A wrong version, partition count or digest secret would silently hide keys, so the file has a
// checksum.
uint64_t ComputeIdentityChecksum(const NodeIdentity& identity) {
  const std::array<uint64_t, 4> words{identity.node, identity.partition_count,
                                      identity.digest_secret.low_word,
                                      identity.digest_secret.high_word};
  return ComputeChecksum(AsBytes(words), GetFormatVersion(identity) - 1);
}

std::string EncodeIdentity(const NodeIdentity& identity) {
  const json document{{"format_version", GetFormatVersion(identity)},
                      {"node_id", identity.node},
                      {"partition_count", identity.partition_count},
                      {"digest_secret", identity.digest_secret.GetWords()},
                      {"checksum", ComputeIdentityChecksum(identity)}};
  return document.dump(2) + "\n";
}

absl::Status MakeCorruptionError(std::string_view cause) {
  return absl::DataLossError(fmt::format(
      "{} in the data directory is corrupt ({}); empty the directory to rebuild the node from its "
      "peers",
      kFileName, cause));
}

absl::StatusOr<NodeIdentity> DecodeIdentity(const std::string& text) {
  try {
    const json document = json::parse(text);
    const int version = document.at("format_version");
    if (version < kSha256FormatVersion || version > kFormatVersion) {
      return absl::FailedPreconditionError(fmt::format(
          "the data directory has format version {}, but this release reads versions {} to {}",
          version, kSha256FormatVersion, kFormatVersion));
    }
    const std::array<uint64_t, 2> words = document.at("digest_secret");
    const auto algorithm =
        version == kSha256FormatVersion ? DigestAlgorithm::kSha256 : DigestAlgorithm::kSipHash;
    const NodeIdentity identity{
        document.at("node_id"), document.at("partition_count"), {words[0], words[1], algorithm}};
    if (document.at("checksum") != ComputeIdentityChecksum(identity)) {
      return MakeCorruptionError("checksum mismatch");
    }
    return identity;
  } catch (const json::exception& error) {
    return MakeCorruptionError(fmt::format("JSON error {}", error.id));
  }
}

}  // namespace

absl::StatusOr<NodeIdentity> LoadOrCreateIdentity(io::FileSystem& file_system,
                                                  const NodeIdentity& new_identity) {
  const absl::StatusOr<std::optional<std::string>> contents = file_system.ReadSmallFile(kFileName);
  if (!contents.ok()) return contents.status();
  const std::optional<std::string>& text = *contents;
  if (!text) {
    SLOTKV_RETURN_IF_ERROR(file_system.WriteSmallFile(kFileName, EncodeIdentity(new_identity)));
    return new_identity;
  }
  absl::StatusOr<NodeIdentity> identity = DecodeIdentity(*text);
  if (identity.ok() && identity->node != new_identity.node) {
    return absl::FailedPreconditionError(
        fmt::format("the data directory belongs to node {}, not to node {}", identity->node,
                    new_identity.node));
  }
  return identity;
}

}  // namespace slotkv::server
