// Scans of keys of up to 16 bytes, which need only the index of the fixture's store.
#include <fmt/core.h>

#include "base/instrumentation.h"
#include "protocol/scan_format.h"
#include "protocol/slot_hash.h"
#include "tests/unit/frontend/fixture.h"

namespace slotkv::frontend {
namespace {

using namespace std::chrono_literals;
using protocol::FrameType;
using protocol::KeyStatus;
using protocol::ScanPageHeader;
using testing::HasSubstr;
using testing::StartsWith;

struct Page {
  KeyStatus status;
  ScanPageHeader header;
  std::vector<std::string> keys;
};

std::string EncodeScan(SlotId slot, protocol::ScanPosition position = {}, uint16_t flags = 0) {
  const protocol::ScanItemHeader header{position, slot, flags, protocol::kMaxKeyBytes, 0};
  return EncodeFrame(FrameType::kScan, 1, 1, AsBytes(header));
}

Page ReadPage(TestClient& client) {
  const KeyResult result = client.ReadResults(1, 1).at(0);
  Page page{result.status};
  if (result.status != KeyStatus::kOk) return page;
  ByteReader reader(result.payload);
  page.header = reader.ReadFixed<ScanPageHeader>();
  while (!reader.IsAtEnd()) page.keys.emplace_back(protocol::ReadMutation(reader).key);
  return page;
}

class ScanTest : public FrontendTest {
 protected:
  static constexpr std::string_view kTag = "{b}";

  storage::PartitionIndex& GetIndex() { return store_->GetIndex().GetPartition(slot_ % 2); }

  std::vector<std::string> AddKeys(size_t key_count) {
    std::vector<std::string> keys;
    for (size_t index = 0; index < key_count; ++index) {
      keys.push_back(fmt::format("{}{}", kTag, index));
      EXPECT_TRUE(GetIndex().CanInsert(1));
      GetIndex().Set({slot_}, storage::MakeIndexKey(keys.back(), {}), {.offset = 4096, .size = 8},
                     std::nullopt, storage::CachePriority::kServing);
    }
    return keys;
  }

  // Returns the reply for the cursor of the first page, which must end at `slot_`.
  std::string ScanFromSlot(TestClient& client) const {
    const std::string page = client.Execute({"SCAN", "0"});
    const uint64_t cursor = std::stoull(page.substr(page.find('\n', page.find('$'))));
    EXPECT_EQ(cursor % kSlotCount, slot_);
    return client.Execute({"SCAN", std::to_string(cursor)});
  }

  // Drops the slot after `delay`, and returns whether the scan then took it for an empty one.
  bool ReportsDroppedSlotAsEmpty(Duration delay) {
    GetNode().SetRoute(kTag, RouteKind::kServe);
    AddKeys(1);
    client_.Send(EncodeScan(slot_));
    world_.RunFor(delay);
    GetNode().SetRoute(kTag, RouteKind::kRedirect);
    GetIndex().DropTable({slot_});
    const Page page = ReadPage(client_);
    return page.status == KeyStatus::kOk && page.keys.empty();
  }

  bool ReportsAnyDroppedSlotAsEmpty() {
    for (Duration delay = 0us; delay < 400us; delay += 200ns) {
      if (ReportsDroppedSlotAsEmpty(delay)) return true;
    }
    return false;
  }

  const SlotId slot_ = protocol::ComputeSlot(kTag);
  TestClient& client_ = Connect();
};

TEST_F(ScanTest, ReturnsEachKeyOnceOverSeveralPages) {
  const std::vector<std::string> expected_keys = AddKeys(3000);
  std::vector<std::string> keys;
  size_t page_count = 0;
  for (Page page{}; page.header.flags != ScanPageHeader::kLastPageFlag; ++page_count) {
    client_.Send(EncodeScan(slot_, page.header.next_position));
    page = ReadPage(client_);
    ASSERT_EQ(page.status, KeyStatus::kOk);
    keys.insert(keys.end(), page.keys.begin(), page.keys.end());
  }
  EXPECT_GT(page_count, 1);
  std::ranges::sort(keys);
  EXPECT_EQ(keys.size(), expected_keys.size());
  for (const std::string& key : expected_keys) EXPECT_TRUE(std::ranges::binary_search(keys, key));
}

TEST_F(ScanTest, RestartsAtAPositionOfAnotherOrder) {
  AddKeys(5);
  client_.Send(EncodeScan(slot_, {.order_id = 2, .next_hash = UINT64_MAX}));
  const Page page = ReadPage(client_);
  EXPECT_EQ(page.header.flags, ScanPageHeader::kRestartFlag | ScanPageHeader::kLastPageFlag);
  EXPECT_EQ(page.keys.size(), 5);
}

TEST_F(ScanTest, RedirectsOrSkipsTheSlotOfAnotherLeader) {
  AddKeys(1);
  EXPECT_EQ(Connect().Execute({"SCAN", "0"}), "*2\r\n$1\r\n0\r\n*1\r\n$4\r\n{b}0\r\n");
  GetNode().SetRoute(kTag, RouteKind::kRedirect);
  GetNode().PublishMap(6, slot_);
  client_.Send(EncodeScan(slot_));
  EXPECT_EQ(ReadPage(client_).status, KeyStatus::kMoved);
  world_.RunFor(61min);  // Until then, SCAN also covers the node's former slots.
  EXPECT_EQ(Connect().Execute({"SCAN", "0"}), "*2\r\n$1\r\n0\r\n*0\r\n");
}

TEST_F(ScanTest, OldProcessCoversOnlyItsPresentAndFormerSlots) {
  world_.RunFor(61min);
  GetNode().PublishMap(6, slot_);
  const std::string cursor = std::to_string(kPeerFirstSlot);
  EXPECT_EQ(Connect().Execute({"SCAN", cursor}), "*2\r\n$1\r\n0\r\n*0\r\n");
  AddKeys(1);  // The node still serves the slot that the map has taken from it.
  EXPECT_THAT(Connect().Execute({"SCAN", std::to_string(slot_)}), testing::HasSubstr("{b}0"));
}

TEST_F(ScanTest, ProcessThatJoinsAServingClusterCoversAllSlotsForAnHourAfterItsFirstMap) {
  GetNode().PublishMap(0, slot_);  // It has no map yet.
  world_.RunFor(61min);
  GetNode().PublishMap(6, slot_);
  AddKeys(1);  // The node serves the slot, which its map gives to the peer.
  world_.RunFor(59min);
  EXPECT_THAT(Connect().Execute({"SCAN", std::to_string(slot_)}), HasSubstr("{b}0"));
  world_.RunFor(2min);
  EXPECT_EQ(Connect().Execute({"SCAN", "0"}), "*2\r\n$1\r\n0\r\n*0\r\n");
}

TEST_F(ScanTest, FailsIfASlotOfItsMapHasAnotherLeader) {
  AddKeys(1);
  GetNode().SetRoute(kTag, RouteKind::kRedirect);
  EXPECT_THAT(ScanFromSlot(client_), StartsWith("-TRYAGAIN"));
}

TEST_F(ScanTest, AdvancesOnceTheExpiredKeysOfAStepAreDeleted) {
  GetIndex().ExpectExpiringKeys();
  for (const std::string& key : AddKeys(100)) {
    EXPECT_TRUE(GetIndex().CanInsert(1));
    GetIndex().Set({slot_}, storage::MakeIndexKey(key, {}), {4096, 8, /*has_expiry=*/true},
                   std::nullopt, storage::CachePriority::kServing);
    GetIndex().SetExpiry({slot_}, storage::MakeIndexKey(key, {}), 1);
  }
  client_.Send("SCAN 0 COUNT 10\r\n");
  world_.RunFor(50ms);
  EXPECT_FALSE(client_.HasInput());
  EXPECT_EQ(GetNode().expired_keys.size(), 10);
  for (const std::string& key : GetNode().expired_keys) {
    GetIndex().Erase({slot_}, storage::MakeIndexKey(key, {}));
  }
  world_.RunFor(50ms);
  ASSERT_TRUE(client_.HasInput());
  EXPECT_THAT(client_.ReadReply(), testing::MatchesRegex(".2\r\n.[0-9]+\r\n[1-9][0-9]*\r\n.0\r\n"));
}

TEST_F(ScanTest, HoldsASlotWithoutDelayingGets) {
  AddKeys(1);
  GetNode().SetRoute(kTag, RouteKind::kHold);
  client_.Send(EncodeScan(slot_) + EncodeGets(2, {"other"}));
  EXPECT_EQ(client_.ReadResults(2, 1).at(0).status, KeyStatus::kNotFound);
  world_.RunFor(1s);
  GetNode().SetRoute(kTag, RouteKind::kServe);
  EXPECT_EQ(ReadPage(client_).keys.size(), 1);
}

TEST_F(ScanTest, RefusesASlotThatStaysHeld) {
  GetNode().SetRoute(kTag, RouteKind::kHold);
  client_.Send(EncodeScan(slot_));
  EXPECT_EQ(ReadPage(client_).status, KeyStatus::kUnavailable);
  EXPECT_THAT(ScanFromSlot(Connect()), StartsWith("-TRYAGAIN"));
}

TEST_F(ScanTest, RefusesMalformedItems) {
  for (const std::string& frame : {EncodeScan(kSlotCount), EncodeScan(slot_, {}, /*flags=*/4)}) {
    client_.Send(frame);
    EXPECT_THAT(client_.ReadFrame().body, HasSubstr("is not valid for frame type 5"));
  }
}

TEST_F(ScanTest, NeverTakesADroppedSlotForAnEmptyOne) {
  EXPECT_FALSE(ReportsAnyDroppedSlotAsEmpty());
  const instrumentation::ScopedPlantedBug bug("scan_skips_validation");
  EXPECT_TRUE(ReportsAnyDroppedSlotAsEmpty());
}

}  // namespace
}  // namespace slotkv::frontend
