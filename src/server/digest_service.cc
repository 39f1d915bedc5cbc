#include "server/digest_service.h"

#include <fmt/core.h>

#include <nlohmann/json.hpp>

#include "base/checksum.h"
#include "protocol/slot_hash.h"
#include "replication/repair/content_digests.h"

namespace slotkv::server {
namespace {

using nlohmann::json;

constexpr size_t kMaxConcurrentScans = 16;
constexpr size_t kMaxRecordsPerListedBucket = 256;  // On average.

}  // namespace

void DigestService::ListPositions(NodeId node, ReplyCallback on_done) {
  control_loop_.Post(0, [this, node, on_done = std::move(on_done)]() mutable {
    CollectPositions(0, {{"node", node}, {"positions", json::array()}}, std::move(on_done));
  });
}

void DigestService::Execute(const json& request, const protocol::SlotMap& map, Member self,
                            ReplyCallback on_done) {
  const absl::Status status =
      on_done_ != nullptr ? absl::UnavailableError(kBusyMessage) : ParseRequest(request, map, self);
  if (!status.ok()) {
    control_loop_.Post(kControlLoop,
                       [status, on_done = std::move(on_done)]() mutable { on_done(status); });
    return;
  }
  on_done_ = std::move(on_done);
  started_count_ = finished_count_ = 0;
  control_loop_.Post(kControlLoop, [this] { StartScans(); });
}

absl::Status DigestService::ParseRequest(const json& request, const protocol::SlotMap& map,
                                         Member self) {
  absl::Status error = absl::InvalidArgumentError(fmt::format(
      "\"slots\" must list at most {} pairs of a slot and a positive bucket count, with "
      "at most {} buckets in total",
      kMaxSlotCount, kMaxTotalBucketCount));
  std::vector<std::pair<size_t, size_t>> pairs;
  std::set<std::pair<size_t, size_t>> listed_buckets;
  try {
    request.at("slots").get_to(pairs);
    if (request.contains("listed_buckets")) request.at("listed_buckets").get_to(listed_buckets);
  } catch (const json::exception&) {
    return error;
  }
  if (pairs.size() > kMaxSlotCount) return error;
  if (listed_buckets.size() > kMaxListedBucketCount) {
    return absl::InvalidArgumentError(
        fmt::format("\"listed_buckets\" has {} entries; the limit is {}", listed_buckets.size(),
                    kMaxListedBucketCount));
  }
  slots_.clear();
  size_t remaining_bucket_count = kMaxTotalBucketCount;
  for (const auto& [slot, bucket_count] : pairs) {
    if (slot >= kSlotCount || bucket_count == 0 || bucket_count > remaining_bucket_count) {
      return error;
    }
    remaining_bucket_count -= bucket_count;
    if (map.GetAssignment(slot).active.HasVoter(self)) {
      slots_.push_back({static_cast<SlotId>(slot), std::vector<uint64_t>(bucket_count)});
      for (auto entry = listed_buckets.lower_bound({slot, 0});
           entry != listed_buckets.end() && entry->first == slot;
           entry = listed_buckets.erase(entry)) {
        slots_.back().listed_buckets.insert(entry->second);
      }
    }
  }
  return absl::OkStatus();
}

void DigestService::StartScans() {
  if (finished_count_ == slots_.size()) return SendReply();
  while (started_count_ < std::min(slots_.size(), finished_count_ + kMaxConcurrentScans)) {
    SlotDigest& digest = slots_[started_count_++];
    control_loop_.Post(GetOwner(digest.slot), [this, &digest] {
      digest.start_position = GetPartition(digest.slot).GetLogState(digest.slot).committed;
      Scan(digest, {});
    });
  }
}

void DigestService::SendReply() {
  json replicas = json::array();
  for (const SlotDigest& digest : std::exchange(slots_, {})) {
    replicas.push_back(
        {{"slot", digest.slot},
         {"key_count", digest.key_count},
         {"digests", digest.digests},
         {"sequence", digest.is_unchanged ? json(digest.start_position.sequence) : json()},
         {"is_readable", digest.is_readable}});
    if (digest.listed_buckets.empty()) continue;
    const bool is_complete =
        digest.records.size() < digest.listed_buckets.size() * kMaxRecordsPerListedBucket;
    replicas.back()["records"] = is_complete ? json(digest.records) : json();
  }
  std::exchange(on_done_, nullptr)(json{{"replicas", replicas}}.dump());
}

void DigestService::CollectPositions(LoopIndex core, json reply, ReplyCallback on_done) {
  json& positions = reply["positions"];
  for (SlotId slot = 0; slot < kSlotCount; ++slot) {
    if (GetOwner(slot) != core) continue;
    const LogPosition last = GetPartition(slot).GetLogState(slot).last;
    if (last.sequence > 0) positions.push_back({slot, last.epoch, last.sequence});
  }
  const LoopIndex next = core + size_t{1} < loops_.size() ? core + 1 : kControlLoop;
  loops_[core]->Post(
      next, [this, next, reply = std::move(reply), on_done = std::move(on_done)]() mutable {
        if (next == kControlLoop) return on_done(reply.dump());
        CollectPositions(next, std::move(reply), std::move(on_done));
      });
}

void DigestService::AddRecord(SlotDigest& digest, const protocol::Mutation& put) {
  const uint64_t key_hash = ComputeChecksum(put.key);
  const uint64_t checksum = replication::ComputePutChecksum(put);
  const size_t bucket = key_hash % digest.digests.size();
  digest.digests[bucket] += checksum;
  if (digest.listed_buckets.contains(bucket) &&
      digest.records.size() < digest.listed_buckets.size() * kMaxRecordsPerListedBucket) {
    digest.records.emplace_back(key_hash, checksum);
  }
}

void DigestService::Scan(SlotDigest& digest, storage::ScanCursor cursor) {
  GetPartition(digest.slot)
      .ScanSlot(digest.slot, cursor, storage::ScanSource::kFlash,
                [this, &digest](const absl::Status& status, std::string_view puts,
                                storage::ScanCursor next_cursor) {
                  for (ByteReader reader(puts); !reader.IsAtEnd(); ++digest.key_count) {
                    AddRecord(digest, protocol::ReadMutation(reader));
                  }
                  if (status.ok() && !next_cursor.is_done) return Scan(digest, next_cursor);
                  digest.is_readable = status.ok();
                  digest.is_unchanged =
                      digest.start_position ==
                      GetPartition(digest.slot).GetLogState(digest.slot).committed;
                  loops_[GetOwner(digest.slot)]->Post(kControlLoop, [this] {
                    ++finished_count_;
                    StartScans();
                  });
                });
}

storage::Partition& DigestService::GetPartition(SlotId slot) {
  return store_.GetPartition(protocol::GetPartitionIndex(slot, partition_count_));
}

LoopIndex DigestService::GetOwner(SlotId slot) const {
  return protocol::GetOwnerCore(slot, partition_count_, loops_.size());
}

}  // namespace slotkv::server
