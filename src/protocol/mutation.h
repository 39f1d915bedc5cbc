// A mutation is one put or delete. Clients, peers and segments share its encoding, so a value is
// never re-encoded on its way to disk: MutationHeader, any expiry time, the key, the value.
#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "base/bytes.h"
#include "base/types.h"
#include "protocol/limits.h"
#include "protocol/write_origin.h"

namespace slotkv::protocol {

enum class MutationType : uint8_t { kPut = 1, kDelete = 2 };

// A put's 8-byte expiry time follows the header.
inline constexpr uint8_t kExpiryFlag = 1;

struct MutationHeader {
  MutationType type;
  uint8_t flags;  // kExpiryFlag or zero.
  uint16_t key_size;
  uint32_t value_size;
};
static_assert(sizeof(MutationHeader) == 8);

struct Mutation {
  MutationType type = MutationType::kPut;
  std::string_view key;
  std::string_view value;  // Empty for kDelete.
  // Zero for none, and for kDelete. In a log, it is the slot time after which the leader deletes
  // the key (replication/clock/slot_time.h). Clients send and receive Unix times.
  uint64_t expiry_time_ms = 0;

  bool HasExpiry() const { return expiry_time_ms != 0; }
  size_t GetKeyOffset() const {
    return sizeof(MutationHeader) + (HasExpiry() ? sizeof(expiry_time_ms) : 0);
  }
  size_t GetEncodedSize() const { return GetKeyOffset() + key.size() + value.size(); }

  MutationHeader GetHeader() const {
    return {type, HasExpiry() ? kExpiryFlag : uint8_t{0}, static_cast<uint16_t>(key.size()),
            static_cast<uint32_t>(value.size())};
  }
};

// Returns the address that follows the encoded mutation.
inline char* StoreMutation(char* destination, const Mutation& mutation) {
  destination = StoreFixed(destination, mutation.GetHeader());
  if (mutation.HasExpiry()) destination = StoreFixed(destination, mutation.expiry_time_ms);
  return StoreBytes(StoreBytes(destination, mutation.key), mutation.value);
}

inline void AppendMutation(std::string& output, const Mutation& mutation) {
  AppendFixed(output, mutation.GetHeader());
  if (mutation.HasExpiry()) AppendFixed(output, mutation.expiry_time_ms);
  output.append(mutation.key).append(mutation.value);
}

// Decodes one mutation, or fails `reader` if it is malformed. Does not check the size limits.
inline Mutation ReadMutation(ByteReader& reader) {
  const auto header = reader.ReadFixed<MutationHeader>();
  const bool is_delete = header.type == MutationType::kDelete && header.value_size == 0;
  if (header.type != MutationType::kPut && !is_delete) reader.Fail();
  uint64_t expiry_time_ms = 0;
  if (header.flags != 0) [[unlikely]] {
    expiry_time_ms = reader.ReadFixed<uint64_t>();
    if (header.flags != kExpiryFlag || is_delete || expiry_time_ms == 0 ||
        expiry_time_ms > 2 * kMaxExpiryMs) {
      reader.Fail();
    }
  }
  const std::string_view key = reader.ReadBytes(header.key_size);
  return {header.type, key, reader.ReadBytes(header.value_size), expiry_time_ms};
}

// Returns the encoding of `mutation`. Requires: it was decoded by ReadMutation().
inline std::string_view GetEncodedBytes(const Mutation& mutation) {
  return {mutation.key.data() - mutation.GetKeyOffset(), mutation.GetEncodedSize()};
}

// Returns whether `mutations` is a sequence of well-formed mutations within the size limits.
inline bool AreMutationsValid(std::string_view mutations) {
  ByteReader reader(mutations);
  while (!reader.IsAtEnd()) {
    const Mutation mutation = ReadMutation(reader);
    if (mutation.key.size() > kMaxKeyBytes || mutation.value.size() > kMaxValueBytes) return false;
  }
  return reader.IsValid();
}

// Requires: `mutations` are those of one write or entry, which has an expiry time only if it is a
// single put.
inline bool HasExpiryTime(std::string_view mutations) {
  return !mutations.empty() && LoadFixed<MutationHeader>(mutations.data()).flags != 0;
}

// Identifies one write of a native client across its retries. All zero for other writes.
// A slot remembers every ID with a timestamp above its floor and refuses the others, so clock skew
// can cause a refusal but never a duplicate.
struct RequestId {
  uint64_t nonce = 0;         // Unique per write, and not zero.
  uint64_t timestamp_ms = 0;  // The client's estimate of the server's Unix time.

  bool operator==(const RequestId&) const = default;
};

// The outcome of an entry's request. The entry of a request that has failed is a no-op, or deletes
// an expired key. It keeps any other attempt of the request from succeeding.
enum class EntryType : uint8_t {
  kWrite = 0,
  kConditionFailed = 1,
  kDiskFull = 2,
  kIndexFull = 3,
  kTableReplaced = 4,
  kRowSizeMismatch = 5,
};
inline constexpr size_t kEntryTypeCount = 6;

inline constexpr size_t kMaxAbsorbedCount = 63;

// One atomic step of a slot's log.
struct LogEntry {
  // Returns whether this is the first entry of its epoch.
  bool IsEpochStart() const { return type == EntryType::kWrite && mutations.empty(); }
  // Returns whether a replica must anchor its slot clock before it appends the entry.
  bool NeedsTimeStamp() const { return HasExpiryTime(mutations) || IsEpochStart(); }
  // Returns the epoch of the preceding entry, or zero if that is unknown. The first entry of an
  // epoch has it in place of a timestamp, unless release 0.2.0 has appended it.
  Epoch GetPreviousEpoch() const { return IsEpochStart() ? request.timestamp_ms : position.epoch; }
  uint8_t GetAbsorbedCount() const { return absorbed_requests.size() / sizeof(RequestId); }
  // Calls `visit(request)` for the absorbed requests, and then for the entry's own.
  template <typename Visitor>
  void VisitRequests(Visitor visit) const {
    for (size_t offset = 0, end = FindSeparator(); offset < end; offset += sizeof(RequestId)) {
      visit(LoadFixed<RequestId>(absorbed_requests.data() + offset));
    }
    visit(request);
  }
  // Returns the encoded WriteOrigins of the entry's RESP writes.
  std::string_view GetOrigins() const {
    return absorbed_requests.substr(
        std::min(FindSeparator() + sizeof(RequestId), absorbed_requests.size()));
  }
  // Returns the offset of the zero RequestId in `absorbed_requests`, or their size.
  size_t FindSeparator() const {
    size_t offset = 0;
    while (offset < absorbed_requests.size() &&
           LoadFixed<RequestId>(absorbed_requests.data() + offset).nonce != 0) {
      offset += sizeof(RequestId);
    }
    return offset;
  }

  LogPosition position;
  RequestId request;
  std::string_view mutations;  // Satisfies AreMutationsValid(); at most kMaxEntryBytes.
  EntryType type = EntryType::kWrite;
  // Up to kMaxAbsorbedCount encoded RequestIds of puts that `mutations` overwrite. They take effect
  // immediately before it, and have no entries of their own. A zero RequestId and
  // WriteOrigins may follow, within the same limit on the size.
  std::string_view absorbed_requests;
  bool is_delayable = false;  // Its sync may wait for the end of a commit window. It is not stored.
};

}  // namespace slotkv::protocol
