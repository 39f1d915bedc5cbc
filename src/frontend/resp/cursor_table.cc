#include "frontend/resp/cursor_table.h"

#include "base/bytes.h"
#include "base/checksum.h"
#include "base/instrumentation.h"

namespace slotkv::frontend {
namespace {

// From its lowest bit, a cursor holds the slot, a nonce or tag, and the leading bits of the next
// hash.
constexpr int kSlotBits = 14;
constexpr int kNonceBits = 15;
constexpr uint64_t kNonceCount = uint64_t{1} << kNonceBits;
// Marks an entry whose cursor has not been redeemed.
constexpr uint64_t kOutstandingFlag = uint64_t{1} << 63;

}  // namespace

bool CursorTable::HasTag(uint64_t cursor, uint64_t tag) {
  return (cursor >> kSlotBits) % kNonceCount == tag % kNonceCount;
}

uint64_t CursorTable::IssueCursor(SlotId slot, uint64_t next_hash, uint64_t order_id,
                                  std::optional<uint64_t> tag) {
  const uint64_t hash_bits = next_hash >> (64 - kHashBits);
  if (hash_bits == 0) return tag.value_or(0) % kNonceCount << kSlotBits | slot;
  const uint64_t random_bits = ComputeChecksum(AsBytes(issued_count_.fetch_add(1)), order_id);
  const uint64_t nonce = tag.value_or(random_bits >> (64 - kNonceBits)) % kNonceCount;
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
