#include "protocol/stream_format.h"

#include "protocol/limits.h"

namespace slotkv::protocol {
namespace {

bool AreQueriesValid(const StreamItem& item) {
  if (item.list.empty() || item.list.size() % sizeof(PositionQuery) != 0 ||
      item.GetQueryCount() > kMaxPositionQueryCount) {
    return false;
  }
  for (size_t index = 0; index < item.GetQueryCount(); ++index) {
    if (item.GetQuery(index).slot >= kSlotCount) return false;
  }
  return item.GetQuery(0).slot == item.header.slot;
}

bool IsItemValid(const StreamItem& item) {
  const StreamItemHeader& header = item.header;
  const bool has_valid_flags =
      item.HasTableList() ? header.prefix_size > 0 && header.prefix_size % kRowKeyPrefixBytes == 0
                          : (header.flags & ~StreamItemHeader::kTableFlag) == 0;
  if (header.type < StreamItemType::kLeaderPositions || header.type > StreamItemType::kEndCut ||
      !has_valid_flags || header.slot >= kSlotCount || header.prefix_size > kMaxKeyBytes ||
      header.max_page_bytes > kMaxStreamPageBytes) {
    return false;
  }
  if (item.ReadsPositions()) return AreQueriesValid(item);
  return item.list.size() == (header.type == StreamItemType::kLogEntries ? kSlotBitmapBytes : 0);
}

}  // namespace

bool StreamItem::SelectsKey(std::string_view key) const {
  for (size_t index = 0; index < GetPrefixCount(); ++index) {
    if (key.starts_with(GetPrefix(index))) return true;
  }
  return false;
}

StreamItem ReadStreamItem(ByteReader& reader) {
  StreamItem item{reader.ReadFixed<StreamItemHeader>()};
  item.key_prefix = reader.ReadBytes(item.header.prefix_size);
  item.list = reader.ReadBytes(item.header.list_size);
  if (!IsItemValid(item)) reader.Fail();
  return item;
}

std::string EncodeStreamItem(StreamItem item) {
  item.header.prefix_size = item.key_prefix.size();
  item.header.list_size = item.list.size();
  std::string bytes(AsBytes(item.header));
  bytes.append(item.key_prefix).append(item.list);
  return bytes;
}

}  // namespace slotkv::protocol
