// A record is one mutation on disk: a checksum, the mutation, and zero padding to kRecordAlignment.
// The checksum is salted with the segment's generation and the record's offset, so neither the
// previous contents of a recycled segment nor a misdirected write can pass for a record.
#pragma once

#include <optional>
#include <string_view>

#include "base/bytes.h"
#include "base/checksum.h"
#include "base/vector_checksum.h"
#include "protocol/mutation.h"
#include "storage/index/lookup.h"

namespace slotkv::storage {

// Differs for each use of each segment of a partition.
using SegmentGeneration = uint64_t;

inline uint64_t SaltChecksum(uint64_t checksum, SegmentGeneration generation, uint64_t offset) {
  return checksum ^ ComputeChecksum(AsBytes(offset), generation);
}

inline uint64_t ComputeRecordChecksum(std::string_view bytes, SegmentGeneration generation,
                                      uint64_t offset) {
  return SaltChecksum(ComputeVectorChecksum(bytes), generation, offset);
}

inline uint32_t GetRecordSize(const protocol::Mutation& mutation) {
  return RoundUp(sizeof(uint64_t) + mutation.GetEncodedSize(), kRecordAlignment);
}

// Returns how many footer entries the record of `mutation` needs.
inline uint32_t CountFooterEntries(const protocol::Mutation& mutation) {
  return mutation.HasExpiry() ? 2 : 1;
}

// Writes GetRecordSize(mutation) bytes to `destination`, for the file offset `offset`.
inline void StoreRecord(char* destination, const protocol::Mutation& mutation,
                        SegmentGeneration generation, uint64_t offset) {
  StoreFixed(destination + GetRecordSize(mutation) - kRecordAlignment, uint64_t{0});
  char* const body = destination + sizeof(uint64_t);
  protocol::StoreMutation(body, mutation);
  StoreFixed(destination,
             ComputeRecordChecksum({body, mutation.GetEncodedSize()}, generation, offset));
}

// Like StoreRecord(), with the requirement of GetEncodedBytes(). It hashes the source, because
// loads from `destination` would wait for the cache misses of the stores.
inline void StoreDecodedRecord(char* destination, const protocol::Mutation& mutation,
                               SegmentGeneration generation, uint64_t offset) {
  const std::string_view body = GetEncodedBytes(mutation);
  StoreFixed(destination + GetRecordSize(mutation) - kRecordAlignment, uint64_t{0});
  StoreBytes(StoreFixed(destination, ComputeRecordChecksum(body, generation, offset)), body);
}

// Returns the mutation of the record with which `bytes` begin, or nullopt if it is not intact.
inline std::optional<protocol::Mutation> ParseRecord(std::string_view bytes,
                                                     SegmentGeneration generation,
                                                     uint64_t offset) {
  ByteReader reader(bytes);
  const auto checksum = reader.ReadFixed<uint64_t>();
  const protocol::Mutation mutation = protocol::ReadMutation(reader);
  if (!reader.IsValid()) return std::nullopt;
  const std::string_view body = bytes.substr(sizeof(uint64_t), mutation.GetEncodedSize());
  if (checksum != ComputeRecordChecksum(body, generation, offset)) return std::nullopt;
  return mutation;
}

}  // namespace slotkv::storage
