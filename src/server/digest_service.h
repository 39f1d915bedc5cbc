// Answers the administration request with which `slotkv cluster verify` compares replicas:
//
//   {"command": "digest", "slots": [[SLOT, BUCKET_COUNT], ...]}
//
// The reply is {"replicas": [...]}, with an object for each of these slots that has this process as
// an active voter:
//
//   {"slot": 7, "key_count": 310, "digests": [...],
//    "sequence": 412,      The commit sequence, or null if it changed during the scan.
//    "is_readable": true}  False if a record is corrupt or the replica was replaced meanwhile.
//
// A hash of the key selects a bucket, whose digest is the sum of the checksums of its records.
// These cover the expiry times. If the request has
// "listed_buckets": [[SLOT, BUCKET], ...], each object also has the records of those buckets, as
// "records": [[KEY_HASH, CHECKSUM], ...], or null if they are too many.
//
// `slotkv cluster force-recover` finds the holders of each slot, named by the map or not, with
//
//   {"command": "digest", "positions": true}
//
// The reply is {"node": ID, "positions": [[SLOT, EPOCH, SEQUENCE], ...]}, with the last position of
// each log that is not empty.
#pragma once

#include <absl/status/statusor.h>

#include <memory>
#include <nlohmann/json_fwd.hpp>
#include <set>
#include <string>
#include <vector>

#include "io/loop/event_loop.h"
#include "protocol/mutation.h"
#include "protocol/slot_map.h"
#include "storage/store.h"

namespace slotkv::server {

// Threads: the control loop. The scans run on the owner cores, as paced background reads.
class DigestService {
 public:
  using ReplyCallback = Callback<void(absl::StatusOr<std::string>)>;

  static constexpr const char* kBusyMessage = "another digest request is running";
  static constexpr size_t kMaxSlotCount = 256;
  static constexpr size_t kMaxTotalBucketCount = 16384;
  static constexpr size_t kMaxListedBucketCount = 1024;

  DigestService(io::EventLoop& control_loop, std::vector<io::EventLoop*> loops,
                storage::Store& store, size_t partition_count)
      : control_loop_(control_loop),
        loops_(std::move(loops)),
        store_(store),
        partition_count_(partition_count) {}

  // Calls `on_done` later. Refuses a request for digests as unavailable while another is running.
  void Execute(const nlohmann::json& request, const protocol::SlotMap& map, Member self,
               ReplyCallback on_done);
  // Executes the request with "positions".
  void ListPositions(NodeId node, ReplyCallback on_done);

 private:
  // Belongs to the slot's owner core while its scan runs.
  struct SlotDigest {
    SlotId slot = 0;
    std::vector<uint64_t> digests;
    std::set<size_t> listed_buckets;
    std::vector<std::pair<uint64_t, uint64_t>> records;  // Of `listed_buckets`.
    uint64_t key_count = 0;
    LogPosition start_position;
    bool is_unchanged = false;
    bool is_readable = true;
  };

  absl::Status ParseRequest(const nlohmann::json& request, const protocol::SlotMap& map,
                            Member self);
  static void AddRecord(SlotDigest& digest, const protocol::Mutation& put);
  void StartScans();
  void SendReply();

  // These three run on the owner core.
  // Adds the positions of the slots of `core` and of the later cores to `reply`, and sends that.
  void CollectPositions(LoopIndex core, nlohmann::json reply, ReplyCallback on_done);
  void Scan(SlotDigest& digest, storage::ScanCursor cursor);
  storage::Partition& GetPartition(SlotId slot);

  LoopIndex GetOwner(SlotId slot) const;

  io::EventLoop& control_loop_;
  std::vector<io::EventLoop*> loops_;
  storage::Store& store_;
  size_t partition_count_;

  ReplyCallback on_done_;  // Null between requests.
  std::vector<SlotDigest> slots_;
  size_t started_count_ = 0;
  size_t finished_count_ = 0;
};

}  // namespace slotkv::server
