#include "storage/read/put_reader.h"

#include <memory>

namespace slotkv::storage {

void ReadCurrentPut(PartitionContext& context, const SegmentTable& segments, ExtentReader& reader,
                    SlotId slot, std::string_view key, Callback<void(std::string_view)> on_done) {
  const IndexKey index_key = MakeIndexKey(key, context.digest_secret);
  const auto selected = std::make_shared<Location>();
  const auto select = [&context, slot, index_key, selected]() -> std::vector<Location> {
    const std::optional<Location> location = context.index.Find({slot}, index_key);
    if (!location) return {};
    *selected = *location;
    return {*location};
  };
  auto finish = [&context, &segments, slot, index_key, selected,
                 on_done = std::move(on_done)](std::span<const std::span<char>> records) mutable {
    // The read pins its segment, so an equal location is the same record.
    if (records.empty() || context.index.Find({slot}, index_key) != *selected) return on_done({});
    const auto put = ParseRecord({records.front().data(), records.front().size()},
                                 segments.GetSalt(selected->offset).generation, selected->offset);
    if (!put) context.ReportDamage({slot}, index_key, *selected);
    on_done(put ? GetEncodedBytes(*put) : std::string_view());
  };
  reader.Submit({IoClass::kCatchUp, select, std::move(finish)});
}

}  // namespace slotkv::storage
