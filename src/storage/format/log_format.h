// The body of a log segment is a sequence of batches, each written by one group commit. A batch is
// a sequence of frames. docs/formats/storage.md describes the layout.
#pragma once

#include <cstdint>
#include <optional>
#include <string_view>

#include "base/boot_id.h"
#include "protocol/mutation.h"
#include "storage/format/geometry.h"
#include "storage/format/record.h"

namespace slotkv::storage {

// Differs for each arrival of a slot in a partition. Zero stands for none.
using ReplicaGeneration = uint32_t;

// A segment's ordinal and an offset in that segment. Increases along the log.
using LogAddress = uint64_t;

constexpr LogAddress MakeLogAddress(SegmentOrdinal ordinal, uint32_t offset) {
  return uint64_t{ordinal} << 32 | offset;
}

struct BatchHeader {
  uint64_t checksum = 0;  // Of the rest of this header.
  uint64_t frames_checksum = 0;
  LogAddress previous_end = 0;  // The log was durable up to here before this batch was written.
  uint64_t frames_bytes = 0;
};

enum class FrameType : uint8_t {
  kEntry = 1,          // A log entry, or a fragment of one.
  kReloggedEntry = 2,  // Repeats an uncommitted entry. Void unless a kRelogEnd covers it.
  kRelogEnd = 3,       // The relogged entries from `position.sequence` on replace their originals.
  kCopy = 4,           // Mutations of an uninstalled copy.
  kInstall = 5,        // The slot is now `generation`, committed through `position`.
  kMark = 6,           // Like kInstall, but encoded as a SlotMark.
  kOrigins = 7,        // Only the protocol::WriteOrigins of an entry, for any slots.
  kClock = 8,          // Encoded as a ClockFrame.
};

inline constexpr uint8_t kFirstFragment = 1;
inline constexpr uint8_t kLastFragment = 2;
inline constexpr uint8_t kCorruptRecordsFlag = 4;  // Of a kMark: the slot has corrupt records.
inline constexpr uint8_t kEntryTypeShift = 4;      // Of the protocol::EntryType in the flags.

// Also the prefix of every FrameHeader.
struct SlotMark {
  FrameType type = FrameType::kMark;
  uint8_t flags = 0;
  SlotId slot = 0;
  ReplicaGeneration generation = 0;
  LogPosition position;
};

// A StoredClock. The last one of a slot counts.
struct ClockFrame {
  FrameType type = FrameType::kClock;
  uint8_t reserved = 0;
  SlotId slot = 0;
  BootId boot_id = 0;
  int64_t slot_time_ns = 0;
  int64_t monotonic_time_ns = 0;
};
static_assert(sizeof(ClockFrame) == 24);

struct FrameHeader {
  SlotMark mark;
  // kInstall: only the timestamp. kRelogEnd: the nonce is the address at which the relog began.
  protocol::RequestId request;
  uint32_t records_bytes : 24 = 0;
  uint32_t absorbed_count : 8 = 0;  // The RequestIds that follow the records of a last fragment.
  // Of the fields above and the absorbed requests, for reads that do not verify the whole batch.
  uint32_t checksum = 0;
};
static_assert(sizeof(BatchHeader) == 32 && sizeof(SlotMark) == 24 && sizeof(FrameHeader) == 48);

struct Frame {
  // Returns the entry whose last fragment this is.
  protocol::LogEntry MakeEntry(std::string_view mutations = {}) const {
    const auto type = static_cast<protocol::EntryType>(header.mark.flags >> kEntryTypeShift);
    return {header.mark.position, header.request, mutations, type, absorbed_requests};
  }

  FrameHeader header;        // Only `mark` is set for kMark, and its type and slot for kClock.
  std::string_view records;  // Not verified.
  std::string_view absorbed_requests;
  ClockFrame clock;  // For kClock.
};

// Where bytes are stored. Every checksum depends on it.
struct Salt {
  SegmentGeneration generation = 0;
  uint64_t offset = 0;  // In the file.

  Salt Advance(uint64_t byte_count) const { return {generation, offset + byte_count}; }
};

// Sets `header.checksum`.
void StoreBatchHeader(char* destination, BatchHeader header, Salt salt);
std::optional<BatchHeader> ParseBatchHeader(std::string_view bytes, Salt salt);
// Returns the frames of the batch with which `bytes` begin, or nullopt if they are not intact.
std::optional<std::string_view> GetBatchFrames(std::string_view bytes, const BatchHeader& header);

void StoreFrameHeader(char* destination, const FrameHeader& header, Salt salt,
                      std::string_view absorbed_requests = {});
// Removes one frame from `bytes`. Returns nullopt if it is malformed.
std::optional<Frame> ConsumeFrame(std::string_view& bytes, Salt salt);

// Calls `visit(mutation, location)` for each record. Returns false at one that is not intact.
// `visit` may overwrite the record that it is given and those before it.
template <typename Visitor>
bool VisitRecords(std::string_view records, Salt salt, Visitor visit) {
  while (!records.empty()) {
    const auto mutation = ParseRecord(records, salt.generation, salt.offset);
    if (!mutation) return false;
    const uint32_t size = GetRecordSize(*mutation);
    if (size > records.size()) return false;
    visit(*mutation, Location{salt.offset, size});
    records.remove_prefix(size);
    salt = salt.Advance(size);
  }
  return true;
}

// Moves the encoding of `mutation` down to `destination`, and returns the address that follows it.
// Results are assembled inside the read buffer, so that a large value is in memory only once.
char* MoveMutation(char* destination, const protocol::Mutation& mutation);
// Overwrites `frame`, which begins at `frame_address` and `salt`, with its mutations and returns
// those. Returns nullopt if a record is not intact.
std::optional<std::string_view> ExtractMutations(const Frame& frame, char* frame_address,
                                                 Salt salt);

}  // namespace slotkv::storage
