// The manifest says which segments of a partition's file are valid.
#pragma once

#include <optional>
#include <span>
#include <string_view>
#include <vector>

#include "storage/format/geometry.h"
#include "storage/format/log_format.h"

namespace slotkv::storage {

enum class SegmentKind : uint8_t {
  kFree = 0,
  kUnsealedLog = 1,  // Its footer does not count yet.
  kSealedLog = 2,
  kSurvivor = 3,  // Written by the cleaner.
};

// An ordinal can be used twice, after a crash or a rollback of the manifest, and recovery rewrites
// the footer of an unsealed segment. The two nonces keep the earlier bytes from passing a checksum.
// Both are zero in format versions 1 and 2.
struct ManifestEntry {
  SegmentKind kind : 8 = SegmentKind::kFree;
  uint32_t nonce : 24 = 0;  // Random for each process that allocates segments.
  SegmentOrdinal ordinal = 0;
  SegmentOrdinal min_ordinal = 0;  // The lowest stamp of its footer pages.
  uint32_t body_bytes = 0;
  uint16_t page_count = 0;
  uint16_t footer_nonce = 0;  // Changes with each recovery of an unsealed segment.

  bool HasFooter() const {
    return kind == SegmentKind::kSealedLog || kind == SegmentKind::kSurvivor;
  }
};

struct ManifestHeader {
  uint64_t version = 0;        // Increases with each write.
  LogAddress durable_end = 0;  // A log that ends before this address is damaged.
  // At least the request timestamps in the log segments below `replay_ordinal`.
  uint64_t forgotten_timestamp_ms = 0;
  uint32_t salt = 0;  // Random. A part of every SegmentGeneration.
  SegmentOrdinal last_ordinal = 0;
  // The log segments from this one on state the generation and the commit position of every slot.
  SegmentOrdinal replay_ordinal = 0;
  ReplicaGeneration last_generation = 0;
  uint64_t segment_count = 0;  // Those that have been pre-written.
};
static_assert(sizeof(ManifestEntry) == 20 && sizeof(ManifestHeader) == 48);

struct Manifest {
  ManifestHeader header;
  std::vector<ManifestEntry> entries;
};

constexpr uint64_t GetManifestSize(uint64_t segment_count) {
  return sizeof(uint64_t) + sizeof(ManifestHeader) + segment_count * sizeof(ManifestEntry);
}

// Every write has the size of the largest manifest, so that only the first can run out of space.
inline uint64_t GetManifestTransferBytes(const Geometry& geometry) {
  return RoundUp(GetManifestSize(geometry.segment_count), geometry.write_block_bytes);
}

// Fills `destination`, which has GetManifestTransferBytes() bytes.
void StoreManifest(std::span<char> destination, const Manifest& manifest, const Geometry& geometry,
                   PartitionId partition_id);
// Returns nullopt unless the manifest is intact and was stored with `geometry` and `partition_id`.
std::optional<Manifest> ParseManifest(std::string_view bytes, const Geometry& geometry,
                                      PartitionId partition_id);

}  // namespace slotkv::storage
