#include "frontend/resp/cursor_table.h"

#include "base/bytes.h"
#include "base/checksum.h"
#include "base/instrumentation.h"

namespace slotkv::frontend {
namespace {

// From its lowest bit, a cursor holds the slot, a nonce and the leading bits of the next hash.
constexpr int kSlotBits = 14;
constexpr int kNonceBits = 15;
// Marks an entry whose cursor has not been redeemed.
constexpr uint64_t kOutstandingFlag = uint64_t{1} << 63;

}  // namespace

uint64_t CursorTable::IssueCursor(SlotId slot, uint64_t next_hash, uint64_t order_id) {
  const uint64_t hash_bits = next_hash >> (64 - kHashBits);
  if (hash_bits == 0) return slot;
  const uint64_t random_bits = ComputeChecksum(AsBytes(issued_count_.fetch_add(1)), order_id);
  const uint64_t nonce = random_bits >> (64 - kNonceBits);
  const uint64_t cursor = (hash_bits << kNonceBits | nonce) << kSlotBits | slot;
  const std::span set = GetSet(cursor);
  for (std::atomic<uint64_t>& entry : set) {
    uint64_t old_entry = entry.load();
    if (old_entry < kOutstandingFlag &&
        entry.compare_exchange_strong(old_entry, cursor | kOutstandingFlag)) {
      return cursor;
    }
  }
  set[random_bits % kSetSize].store(cursor | kOutstandingFlag);
  return cursor;
}

uint64_t CursorTable::RedeemCursor(uint64_t cursor) {
  const uint64_t next_hash = cursor >> (kSlotBits + kNonceBits) << (64 - kHashBits);
  if (next_hash == 0 || SLOTKV_PLANTED_BUG("trust_foreign_cursor")) return next_hash;
  for (std::atomic<uint64_t>& entry : GetSet(cursor)) {
    uint64_t old_entry = cursor | kOutstandingFlag;
    if (entry.compare_exchange_strong(old_entry, cursor) || old_entry == cursor) return next_hash;
  }
  SLOTKV_PROBE("frontend.cursor_restarted_slot");
  return 0;
}

std::span<std::atomic<uint64_t>> CursorTable::GetSet(uint64_t cursor) {
  return std::span(entries_).subspan(ComputeChecksum(AsBytes(cursor)) % kSetCount * kSetSize,
                                     kSetSize);
}

}  // namespace slotkv::frontend
