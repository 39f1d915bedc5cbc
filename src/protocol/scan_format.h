// The items and results of a kScan frame of the batch protocol. An item reads the next page of one
// slot.
#pragma once

#include <cstdint>
#include <string_view>

#include "base/bytes.h"
#include "base/types.h"
#include "protocol/limits.h"

namespace slotkv::protocol {

// All zero at the start of a slot.
struct ScanPosition {
  uint64_t order_id;  // Each process orders its keys by another hash.
  uint64_t next_hash;
};

// The key prefix follows it.
struct ScanItemHeader {
  static constexpr uint16_t kValuesFlag = 1;
  static constexpr uint16_t kOnlyCachedFlag = 2;
  // The prefix starts with that of a table, which the node checks.
  static constexpr uint16_t kTableFlag = 128;

  ScanPosition position;
  SlotId slot;
  uint16_t flags;
  uint16_t max_key_size;
  uint16_t prefix_size;
};
static_assert(sizeof(ScanItemHeader) == 24);

// Begins the payload of a kOk result. Puts follow it, with empty values unless kValuesFlag was set.
struct ScanPageHeader {
  static constexpr uint64_t kLastPageFlag = 1;
  // The position had another order_id, so this page is the slot's first.
  static constexpr uint64_t kRestartFlag = 2;

  ScanPosition next_position;
  uint64_t flags;
};
static_assert(sizeof(ScanPageHeader) == 24);

struct ScanItem {
  ScanItemHeader header;
  std::string_view key_prefix;
};

// Decodes one item of a kScan frame, or fails `reader`.
inline ScanItem ReadScanItem(ByteReader& reader) {
  const auto header = reader.ReadFixed<ScanItemHeader>();
  if (header.slot >= kSlotCount ||
      (header.flags & ~(ScanItemHeader::kValuesFlag | ScanItemHeader::kOnlyCachedFlag |
                        ScanItemHeader::kTableFlag)) != 0 ||
      header.prefix_size > kMaxKeyBytes) {
    reader.Fail();
  }
  return {header, reader.ReadBytes(header.prefix_size)};
}

}  // namespace slotkv::protocol
