#include "base/bytes.h"
#include "base/checksum.h"
#include "base/types.h"
#include "slotkv/changes.h"

namespace slotkv {
namespace {

constexpr std::string_view kMagic = "slotkvC1";

}  // namespace

std::string StreamCursor::Encode() const {
  std::string bytes(kMagic);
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
  if (reader.ReadBytes(kMagic.size()) != kMagic) return std::nullopt;
  StreamCursor cursor{std::string(reader.ReadString())};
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
