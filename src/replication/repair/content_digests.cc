#include "replication/repair/content_digests.h"

#include <map>
#include <memory>
#include <string>

namespace slotkv::replication {
namespace {

struct DigestScan {
  storage::Partition& partition;
  SlotId slot;
  Callback<void(std::optional<ContentDigests>)> on_done;
  uint64_t digest = 0;
  // For each key of an uncommitted entry: its share of `digest`, which is zero if it is absent.
  std::map<std::string, uint64_t, std::less<>> checksums;
};

// Applies the uncommitted entries to `scan`, and returns its digest before and after each.
ContentDigests ApplyUncommittedEntries(DigestScan& scan) {
  const storage::SlotLogState log = scan.partition.GetLogState(scan.slot);
  ContentDigests digests{{log.committed, scan.digest}};
  for (Sequence sequence = log.committed.sequence + 1; sequence <= log.last.sequence; ++sequence) {
    const protocol::LogEntry entry = scan.partition.GetUncommittedEntry(scan.slot, sequence);
    for (ByteReader reader(entry.mutations); !reader.IsAtEnd();) {
      const protocol::Mutation mutation = protocol::ReadMutation(reader);
      const uint64_t checksum =
          mutation.type == protocol::MutationType::kPut ? ComputePutChecksum(mutation) : 0;
      scan.digest += checksum - std::exchange(scan.checksums[std::string(mutation.key)], checksum);
    }
    digests.push_back({entry.position, scan.digest});
  }
  return digests;
}

void ContinueScan(std::unique_ptr<DigestScan> scan, storage::ScanCursor cursor) {
  storage::Partition& partition = scan->partition;
  const SlotId slot = scan->slot;
  auto on_read = [scan = std::move(scan)](const absl::Status& status, std::string_view puts,
                                          storage::ScanCursor next_cursor) mutable {
    if (!status.ok()) return scan->on_done(ContentDigests{});
    // The index lacks a scanned key if the file's footers have digests of another secret.
    if (scan->partition.AddsKeys(scan->slot, puts)) return scan->on_done(std::nullopt);
    for (ByteReader reader(puts); !reader.IsAtEnd();) {
      const protocol::Mutation put = protocol::ReadMutation(reader);
      const uint64_t checksum = ComputePutChecksum(put);
      scan->digest += checksum;
      if (const auto entry = scan->checksums.find(put.key); entry != scan->checksums.end()) {
        entry->second = checksum;
      }
    }
    if (!next_cursor.is_done) return ContinueScan(std::move(scan), next_cursor);
    scan->on_done(ApplyUncommittedEntries(*scan));
  };
  partition.ScanSlot(slot, cursor, storage::ScanSource::kFlash, std::move(on_read));
}

}  // namespace

void ComputeContentDigests(storage::Partition& partition, SlotId slot,
                           Callback<void(std::optional<ContentDigests>)> on_done) {
  auto scan = std::make_unique<DigestScan>(DigestScan{partition, slot, std::move(on_done)});
  // This first pass only collects the keys of `checksums`.
  ApplyUncommittedEntries(*scan);
  scan->digest = 0;
  for (auto& [key, checksum] : scan->checksums) checksum = 0;
  ContinueScan(std::move(scan), {});
}

}  // namespace slotkv::replication
