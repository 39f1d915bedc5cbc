#include "client/core/scan_codec.h"

#include <algorithm>

#include "protocol/mutation.h"
#include "protocol/scan_format.h"

namespace slotkv::client {

using protocol::ScanItemHeader;
using protocol::ScanPageHeader;

bool ValidateScanItem(const ScanOptions& options, ScanItem& item) {
  item.is_last_page = item.has_restarted = false;
  item.entries.clear();
  item.status = item.cursor.slot >= kSlotCount                       ? Status::kInvalidSlot
                : options.key_prefix.size() > protocol::kMaxKeyBytes ? Status::kKeyTooLarge
                                                                     : Status::kOk;
  return item.status == Status::kOk;
}

size_t GetEncodedScanSize(const ScanOptions& options) {
  return sizeof(ScanItemHeader) + options.key_prefix.size();
}

char* StoreScanItem(char* destination, const ScanOptions& options, const ScanItem& item) {
  const ScanItemHeader header{
      .position = {item.cursor.order_id, item.cursor.position},
      .slot = item.cursor.slot,
      .flags = static_cast<uint16_t>(
          (options.includes_values ? ScanItemHeader::kValuesFlag : 0) |
          (options.includes_uncached_keys ? 0 : ScanItemHeader::kOnlyCachedFlag) |
          (options.is_table_scan ? ScanItemHeader::kTableFlag : 0)),
      .max_key_size = static_cast<uint16_t>(std::min(options.max_key_size, protocol::kMaxKeyBytes)),
      .prefix_size = static_cast<uint16_t>(options.key_prefix.size())};
  return StoreBytes(StoreFixed(destination, header), options.key_prefix);
}

Status DecodeScanPage(std::string_view payload, ScanItem& item) {
  item.buffer.assign(payload.begin(), payload.end());
  ByteReader reader({item.buffer.data(), item.buffer.size()});
  const auto header = reader.ReadFixed<ScanPageHeader>();
  while (!reader.IsAtEnd()) {
    const protocol::Mutation put = protocol::ReadMutation(reader);
    item.entries.push_back(
        {put.key, put.value, ExpiryTime(std::chrono::milliseconds(put.expiry_time_ms))});
  }
  if (!reader.IsValid()) {
    item.entries.clear();
    return Status::kProtocolError;
  }
  item.cursor.order_id = header.next_position.order_id;
  item.cursor.position = header.next_position.next_hash;
  item.is_last_page = (header.flags & ScanPageHeader::kLastPageFlag) != 0;
  item.has_restarted = (header.flags & ScanPageHeader::kRestartFlag) != 0;
  return Status::kOk;
}

}  // namespace slotkv::client
