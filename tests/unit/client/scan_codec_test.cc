#include "client/core/scan_codec.h"

#include <gtest/gtest.h>

#include "protocol/mutation.h"
#include "protocol/scan_format.h"

namespace slotkv::client {
namespace {

using protocol::ScanPageHeader;

std::string EncodePage() {
  std::string payload(AsBytes(ScanPageHeader{{7, 9}, ScanPageHeader::kRestartFlag}));
  protocol::AppendMutation(payload, {.key = "key", .value = "value", .expiry_time_ms = 5});
  return payload;
}

TEST(ScanCodecTest, RefusesASlotOrPrefixBeyondItsLimit) {
  ScanItem item{.cursor = {.slot = kSlotCount}};
  EXPECT_FALSE(ValidateScanItem({}, item));
  EXPECT_EQ(item.status, Status::kInvalidSlot);
  item.cursor.slot = kSlotCount - 1;
  EXPECT_FALSE(ValidateScanItem({.key_prefix = std::string(1025, 'k')}, item));
  EXPECT_EQ(item.status, Status::kKeyTooLarge);
  EXPECT_TRUE(ValidateScanItem({.key_prefix = std::string(1024, 'k')}, item));
}

TEST(ScanCodecTest, DecodesAPageThatOutlivesItsPayload) {
  ScanItem item;
  ASSERT_EQ(DecodeScanPage(EncodePage(), item), Status::kOk);
  EXPECT_EQ(item.cursor.order_id, 7);
  EXPECT_EQ(item.cursor.position, 9);
  EXPECT_TRUE(item.has_restarted && !item.is_last_page);
  ASSERT_EQ(item.entries.size(), 1);
  EXPECT_EQ(item.entries[0].key, "key");
  EXPECT_EQ(item.entries[0].value, "value");
  EXPECT_EQ(item.entries[0].expiry_time.time_since_epoch().count(), 5);
}

TEST(ScanCodecTest, KeepsTheCursorAfterAMalformedPage) {
  const std::string payload = EncodePage();
  for (const size_t size : {size_t{0}, sizeof(ScanPageHeader) - 1, payload.size() - 1}) {
    ScanItem item;
    EXPECT_EQ(DecodeScanPage(payload.substr(0, size), item), Status::kProtocolError);
    EXPECT_EQ(item.cursor.position, 0);
    EXPECT_TRUE(item.entries.empty());
  }
}

}  // namespace
}  // namespace slotkv::client
