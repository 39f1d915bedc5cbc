#include "bulk/format/record_file.h"

#include <fcntl.h>

#include "base/checksum.h"
#include "bulk/format/block_file.h"

namespace slotkv::bulk {
namespace {

constexpr std::string_view kSignature = "SLOTKVRF";
constexpr size_t kMaxFileBytes = 16 * kMiB;  // Over five times the largest checkpoint.

bool IsAbsentOrRecordFile(const std::filesystem::path& path) {
  return MatchesSignature(ReadFilePrefix(path, kSignature.size()), kSignature) ||
         ReadRecordPayload(path);
}

}  // namespace

void WriteRecordPayload(const std::filesystem::path& path, std::string_view payload) {
  CheckRecordFile(path);
  std::string contents(kSignature);
  AppendFixed(contents, ComputeChecksum(payload, kDumpVersion));
  AppendString(contents, payload);
  File(path, O_WRONLY | O_CREAT).Write(0, contents);
}

std::optional<std::string> ReadRecordPayload(const std::filesystem::path& path) {
  const std::string contents = ReadFilePrefix(path, kMaxFileBytes);
  ByteReader reader(contents);
  if (contents.starts_with(kSignature)) reader.ReadBytes(kSignature.size());
  const auto checksum = reader.ReadFixed<uint64_t>();
  const std::string_view payload = reader.ReadString();
  if (checksum != ComputeChecksum(payload, kDumpVersion)) return std::nullopt;
  return std::string(payload);
}

void CheckRecordFile(const std::filesystem::path& path) {
  if (!IsAbsentOrRecordFile(path)) ThrowForeignFile(path);
}

void RemoveRecordFile(const std::filesystem::path& path) {
  if (IsAbsentOrRecordFile(path)) remove(path);
}

}  // namespace slotkv::bulk
