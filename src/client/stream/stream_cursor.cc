#include "base/bytes.h"
#include "base/checksum.h"
#include "base/types.h"
#include "slotkv/changes.h"

namespace slotkv {
namespace {

constexpr std::string_view kMagic = "slotkvC1";
constexpr std::string_view kTableMagic = "slotkvC2";  // A table ID follows it.

}  // namespace

std::string StreamCursor::Encode() const {
  std::string bytes(table_id == 0 ? kMagic : kTableMagic);
  if (table_id != 0) AppendVarint(bytes, table_id);
  AppendString(bytes, cluster_id);
  AppendVarint(bytes, slots.size());
  for (const ChangeCursor& cursor : slots) {
    AppendVarint(bytes, cursor.epoch);
    AppendVarint(bytes, cursor.sequence);
  }
  AppendFixed(bytes, ComputeChecksum(bytes));
  return bytes;
}

std::optional<StreamCursor> StreamCursor::Decode(std::string_view bytes) {
  ByteReader reader(bytes);
  const std::string_view magic = reader.ReadBytes(kMagic.size());
  if (magic != kMagic && magic != kTableMagic) return std::nullopt;
  StreamCursor cursor{.table_id = magic == kTableMagic ? reader.ReadVarint() : 0};
  cursor.cluster_id = reader.ReadString();
  const size_t slot_count = reader.ReadVarint(kSlotCount);
  for (SlotId slot = 0; slot < slot_count; ++slot) {
    cursor.slots.push_back({slot, reader.ReadVarint(), reader.ReadVarint()});
  }
  bytes.remove_suffix(reader.GetRemainder().size());
  if (reader.ReadFixed<uint64_t>() != ComputeChecksum(bytes) || !reader.IsValid() ||
      !reader.IsAtEnd()) {
    return std::nullopt;
  }
  return cursor;
}

}  // namespace slotkv
