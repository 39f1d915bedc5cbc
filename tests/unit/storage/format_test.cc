// Each format round-trips, and rejects every changed byte and every other salt.
#include <gtest/gtest.h>

#include <functional>

#include "storage/format/footer.h"
#include "storage/format/log_format.h"
#include "storage/format/manifest.h"
#include "tests/unit/storage/test_geometry.h"

namespace slotkv::storage {
namespace {

using Parser = std::function<bool(std::string_view, Salt)>;

void ExpectOnlyOriginalParses(std::string bytes, const Parser& parse) {
  EXPECT_TRUE(parse(bytes, kSalt));
  EXPECT_FALSE(parse(bytes, {kSalt.generation + 1, kSalt.offset}));
  EXPECT_FALSE(parse(bytes, kSalt.Advance(512)));
  for (size_t i = 0; i < bytes.size(); ++i) {
    EXPECT_FALSE(parse(std::string_view(bytes).substr(0, i), kSalt)) << "truncated at " << i;
    bytes[i] ^= 1;
    EXPECT_FALSE(parse(bytes, kSalt)) << "changed at " << i;
    bytes[i] ^= 1;
  }
}

TEST(StorageFormatTest, Frame) {
  const protocol::Mutation mutation{.key = "key", .value = "value"};
  const FrameHeader header{.mark = {FrameType::kEntry, kFirstFragment, 7, 3, {2, 9}},
                           .request = {4, 5},
                           .records_bytes = GetRecordSize(mutation)};
  std::string bytes(sizeof(header) + header.records_bytes, '\0');
  StoreFrameHeader(bytes.data(), header, kSalt);
  StoreRecord(bytes.data() + sizeof(header), mutation, kSalt.generation,
              kSalt.offset + sizeof(header));
  ExpectOnlyOriginalParses(bytes, [&](std::string_view input, Salt salt) {
    const auto frame = ConsumeFrame(input, salt);
    return frame && VisitRecords(frame->records, salt.Advance(sizeof(header)),
                                 [&](const protocol::Mutation& parsed, Location) {
                                   EXPECT_EQ(frame->header.mark.position, header.mark.position);
                                   EXPECT_EQ(frame->header.request, header.request);
                                   EXPECT_EQ(parsed.value, "value");
                                 });
  });
}

TEST(StorageFormatTest, IncrementalChecksumIsIndependentOfTheParts) {
  IncrementalChecksum checksum;
  std::string bytes;
  for (size_t size = 0; size < 3000; ++size) {
    const size_t first_size = size * (size % 7) / 6;
    checksum.AddBytes(std::string_view(bytes).substr(0, first_size));
    checksum.AddBytes(std::string_view(bytes).substr(first_size));
    ASSERT_EQ(checksum.Finish(), ComputeChecksum(bytes)) << size;
    bytes.push_back(static_cast<char>(ComputeChecksum(bytes)));
  }
}

TEST(StorageFormatTest, Batch) {
  std::string bytes = std::string(sizeof(BatchHeader), '\0') + "frames";
  StoreBatchHeader(bytes.data(),
                   {.frames_checksum = ComputeChecksum("frames"),
                    .previous_end = MakeLogAddress(3, 512),
                    .frames_bytes = 6},
                   kSalt);
  EXPECT_EQ(ParseBatchHeader(bytes, kSalt)->previous_end, 0x300000200);
  ExpectOnlyOriginalParses(bytes, [](std::string_view input, Salt salt) {
    const auto header = ParseBatchHeader(input, salt);
    return header && GetBatchFrames(input, *header).has_value();
  });
}

std::string EncodeFooterPage(const FooterEntry& entry) {
  std::string page(kGeometry.page_bytes, 'x');
  StoreFixed(page.data() + sizeof(FooterPageHeader), entry);
  StoreFooterPageHeader(page, {.stamp = 6, .entry_count = 1}, kSalt);
  return page;
}

TEST(StorageFormatTest, FooterPage) {
  const FooterEntry entry{{1, 2}, 64, 32, 3, 7, 16};
  ExpectOnlyOriginalParses(EncodeFooterPage(entry), [&](std::string_view input, Salt salt) {
    std::vector<FooterEntry> entries;
    const auto stamp = ParseFooterPage(input, kGeometry, salt, entries);
    if (stamp) {
      EXPECT_EQ(*stamp, 6);
      EXPECT_EQ(AsBytes(entries.at(0)), AsBytes(entry));
    }
    return stamp.has_value();
  });
}

TEST(StorageFormatTest, FooterPageRejectsEntriesOutOfRange) {
  for (const FooterEntry& entry :
       {FooterEntry{.slot = kSlotCount}, FooterEntry{.key_size_code = 18},
        FooterEntry{.offset_or_origin = 8184, .record_bytes = 16},
        FooterEntry{.record_bytes = 2056},
        FooterEntry{.record_bytes = 2064, .kind = FooterEntry::Kind::kExpiringPut},
        FooterEntry{.kind = FooterEntry::Kind::kExpiringPut},
        FooterEntry{}.MakeExpiryEntry(UINT64_MAX),
        FooterEntry{.offset_or_origin = 4, .record_bytes = 16}}) {
    std::vector<FooterEntry> entries;
    EXPECT_FALSE(ParseFooterPage(EncodeFooterPage(entry), kGeometry, kSalt, entries));
  }
}

TEST(StorageFormatTest, Manifest) {
  const Manifest manifest{{.version = 8, .segment_count = 2},
                          {{SegmentKind::kSurvivor, 9, 4, 2, 512, 1, 3}, {}}};
  std::string bytes(GetManifestTransferBytes(kGeometry), 'x');
  StoreManifest(bytes, manifest, kGeometry, kPartitionId);
  Geometry grown = kGeometry;
  grown.segment_count *= 2;
  EXPECT_EQ(AsBytes(ParseManifest(bytes, grown, kPartitionId).value().entries.at(0)),
            AsBytes(manifest.entries[0]));
  // The geometry is the manifest's salt.
  ExpectOnlyOriginalParses(bytes.substr(0, GetManifestSize(2)),
                           [](std::string_view input, Salt salt) {
                             Geometry geometry = kGeometry;
                             geometry.partition_count += salt.generation - kSalt.generation;
                             geometry.segment_bytes += salt.offset - kSalt.offset;
                             return ParseManifest(input, geometry, kPartitionId).has_value();
                           });
}

}  // namespace
}  // namespace slotkv::storage
