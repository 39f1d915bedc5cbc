#include "bulk/restore/legacy_source.h"

#include <fmt/core.h>
#include <gmock/gmock.h>

namespace slotkv::bulk {
namespace {

using protocol::TableRecord;
using enum protocol::TableState;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::ThrowsMessage;

TEST(LegacySourceTest, ResolvesTheAliasOfAnImportingTable) {
  const protocol::TableDefinition items{"items", protocol::ElementType::kInt8, 1};
  const std::string record = "slotkv-tables 1 0\nitems:importing int8 1 180319906955269 dropped";
  EXPECT_THAT(DecodeCatalogRecord(record), ElementsAre(TableRecord{5, items, kImporting}));
  EXPECT_THAT(DecodeCatalogRecord(record + "\nitems int8 1 1029 live"),
              ElementsAre(TableRecord{5, items, kDropping}, TableRecord{1029, items, kLive}));
}

TEST(LegacySourceTest, ResolvesAnAliasThatOmitsTheLastCharacterOfTheName) {
  const uint64_t id_field = uint64_t{'z'} << 48 | uint64_t{1} << 44 | uint64_t{1} << 42 | 5;
  const std::string record =
      fmt::format("slotkv-tables 1 0\n{:n>128} int8 1 {} dropped", ':', id_field);
  EXPECT_EQ(DecodeCatalogRecord(record).at(0).definition.name, fmt::format("{:n>128}", 'z'));
}

TEST(LegacySourceTest, RefusesInvalidRecords) {
  EXPECT_THAT([] { DecodeCatalogRecord("slotkv-tables 2"); },
              ThrowsMessage<std::runtime_error>(HasSubstr("format version \"2\"")));
  for (const std::string_view record :
       {"other", "slotkv-tables 1", "slotkv-tables 1 x", "slotkv-tables 1 1\n",
        "slotkv-tables 1 1\nitems float32 0 1 live", "slotkv-tables 1 1\nitems bool 1 1 live",
        "slotkv-tables 1 1\nitems float32 1 1 other"}) {
    EXPECT_THAT([&] { DecodeCatalogRecord(record); },
                ThrowsMessage<std::runtime_error>(HasSubstr("malformed")))
        << record;
  }
}

}  // namespace
}  // namespace slotkv::bulk
