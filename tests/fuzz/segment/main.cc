// Fuzzes the parsers of a partition's file. Each input is also given valid checksums, which a
// fuzzer cannot find, so that it reaches the checks behind them.
#include <string>

#include "base/check.h"
#include "storage/format/footer.h"
#include "storage/format/log_format.h"
#include "storage/format/manifest.h"
#include "tests/unit/storage/test_geometry.h"

namespace slotkv::storage {
namespace {

void ParseFrames(std::string_view frames) {
  for (std::string_view bytes = frames; !bytes.empty();) {
    const Salt salt = kSalt.Advance(frames.size() - bytes.size());
    const auto frame = ConsumeFrame(bytes, salt);
    if (!frame) return;
    SLOTKV_CHECK(frame->header.mark.slot < kSlotCount);
    VisitRecords(frame->records, salt.Advance(sizeof(FrameHeader)),
                 [&](const protocol::Mutation& mutation, Location location) {
                   SLOTKV_CHECK(location.offset + location.size <= kSalt.offset + frames.size());
                   SLOTKV_CHECK(frames.find(GetEncodedBytes(mutation)) != std::string_view::npos);
                 });
  }
}

void FuzzBatch(std::string_view input) {
  if (const auto header = ParseBatchHeader(input, kSalt)) GetBatchFrames(input, *header);
  GetBatchFrames(input, ByteReader(input).ReadFixed<BatchHeader>());
  ParseFrames(input);
  if (input.size() < sizeof(FrameHeader)) return;

  std::string frames(input);
  StoreFrameHeader(frames.data(), LoadFixed<FrameHeader>(frames.data()), kSalt);
  for (size_t offset = sizeof(FrameHeader); offset + sizeof(uint64_t) < frames.size();) {
    ByteReader reader(std::string_view(frames).substr(offset + sizeof(uint64_t)));
    const protocol::Mutation mutation = protocol::ReadMutation(reader);
    if (!reader.IsValid()) break;
    StoreFixed(
        frames.data() + offset,
        ComputeRecordChecksum(GetEncodedBytes(mutation), kSalt.generation, kSalt.offset + offset));
    offset += GetRecordSize(mutation);
  }
  ParseFrames(frames);
}

void FuzzFooterPage(std::string_view input) {
  std::vector<FooterEntry> entries;
  ParseFooterPage(input, kGeometry, kSalt, entries);
  std::string page(input);
  page.resize(kGeometry.page_bytes);
  StoreFixed(page.data(),
             ComputeRecordChecksum(page.substr(sizeof(uint64_t)), kSalt.generation, kSalt.offset));
  entries.clear();
  if (!ParseFooterPage(page, kGeometry, kSalt, entries)) return;
  for (const FooterEntry& entry : entries) {
    const Location location = entry.GetLocation(0);
    SLOTKV_CHECK(entry.slot < kSlotCount);
    SLOTKV_CHECK(entry.IsExpiryTime() ? entry.GetExpiryTime() <= 2 * protocol::kMaxExpiryMs
                                      : entry.IsTombstone() || location.offset + location.size <=
                                                                   kGeometry.segment_bytes);
  }
}

void FuzzManifest(std::string_view input) {
  ParseManifest(input, kGeometry, kPartitionId);
  ByteReader reader(input);
  Manifest manifest{.header = reader.ReadFixed<ManifestHeader>()};
  while (manifest.entries.size() < std::min<uint64_t>(manifest.header.segment_count, 20)) {
    manifest.entries.push_back(reader.ReadFixed<ManifestEntry>());
  }
  std::string bytes(GetManifestTransferBytes(kGeometry), '\0');
  StoreManifest(bytes, manifest, kGeometry, kPartitionId);
  const auto parsed = ParseManifest(bytes, kGeometry, kPartitionId);
  if (!parsed) return;
  SLOTKV_CHECK(parsed->entries.size() <= kGeometry.segment_count);
  for (const ManifestEntry& entry : parsed->entries) {
    SLOTKV_CHECK(entry.body_bytes <= kGeometry.segment_bytes &&
                 entry.page_count <= kGeometry.segment_bytes / kGeometry.page_bytes);
  }
}

}  // namespace
}  // namespace slotkv::storage

// NOLINTNEXTLINE(readability-identifier-naming)
extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  const std::string_view input(reinterpret_cast<const char*>(data), size);
  slotkv::storage::FuzzBatch(input);
  slotkv::storage::FuzzFooterPage(input);
  slotkv::storage::FuzzManifest(input);
  return 0;
}
