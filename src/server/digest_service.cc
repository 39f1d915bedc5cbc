#include "server/digest_service.h"

#include <fmt/core.h>

#include <nlohmann/json.hpp>

#include "base/checksum.h"
#include "protocol/slot_hash.h"

namespace slotkv::server {
namespace {

using nlohmann::json;

constexpr size_t kMaxConcurrentScans = 16;

}  // namespace

void DigestService::Execute(const json& request, const protocol::SlotMap& map, Member self,
                            ReplyCallback on_done) {
  if (request.value("positions", json()) == true) {
    control_loop_.Post(0, [this, self, on_done = std::move(on_done)]() mutable {
      CollectPositions(0, {{"node", self.node}, {"positions", json::array()}}, std::move(on_done));
    });
    return;
  }
  const absl::Status status = on_done_ != nullptr
                                  ? absl::UnavailableError("another digest request is running")
                                  : ParseRequest(request, map, self);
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
  try {
    request.at("slots").get_to(pairs);
  } catch (const json::exception&) {
    return error;
  }
  if (pairs.size() > kMaxSlotCount) return error;
  slots_.clear();
  size_t remaining_bucket_count = kMaxTotalBucketCount;
  for (const auto& [slot, bucket_count] : pairs) {
    if (slot >= kSlotCount || bucket_count == 0 || bucket_count > remaining_bucket_count) {
      return error;
    }
    remaining_bucket_count -= bucket_count;
    if (map.GetAssignment(slot).active.HasVoter(self)) {
      slots_.push_back({static_cast<SlotId>(slot), std::vector<uint64_t>(bucket_count)});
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

void DigestService::Scan(SlotDigest& digest, storage::ScanCursor cursor) {
  GetPartition(digest.slot)
      .ScanSlot(digest.slot, cursor, storage::ScanSource::kFlash,
                [this, &digest](const absl::Status& status, std::string_view puts,
                                storage::ScanCursor next_cursor) {
                  for (ByteReader reader(puts); !reader.IsAtEnd(); ++digest.key_count) {
                    const protocol::Mutation put = protocol::ReadMutation(reader);
                    const uint64_t key_hash = ComputeChecksum(put.key);
                    digest.digests[key_hash % digest.digests.size()] +=
                        ComputeChecksum(put.value, key_hash);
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
