// The reads of both protocols, on the core that received them.
#pragma once

#include <array>
#include <span>
#include <vector>

#include "protocol/slot_hash.h"
#include "server/frontend/connection.h"
#include "server/frontend/node_state.h"

namespace slotkv::frontend {

// Independent single-key reads that are looked up together.
struct ReadStage {
  static constexpr size_t kCapacity = 128;

  bool IsFull() const { return size == kCapacity; }

  // `end_offset` is where the request for `key` ends in the input.
  void AddKey(std::string_view key, size_t end_offset) {
    lookups[size].key = key;
    lookups[size].slot = protocol::ComputeSlot(key);
    end_offsets[size++] = end_offset;
  }

  size_t size = 0;
  std::array<storage::Lookup, kCapacity> lookups;
  std::array<replication::SlotRoute, kCapacity> routes;
  std::array<ReadStatus, kCapacity> statuses;
  std::array<uint32_t, kCapacity> end_offsets;
};

// Returns whether a key of a stage needs a PendingRead.
constexpr bool IsDeferred(ReadStatus status) {
  return status == ReadStatus::kOnFlash || status == ReadStatus::kHeld ||
         status == ReadStatus::kUnconfirmed;
}

// Threads: its core.
class ReadPath {
 public:
  ReadPath(NodeState& node, io::EventLoop& loop, CoreStats& stats);

  storage::Reader& GetReader() const { return reader_; }
  bool IsFlashCongested() const { return reader_.IsCongested(); }
  // The stage is empty between the calls of sessions.
  ReadStage& GetStage() { return stage_; }

  // Looks up the keys of the stage and sets their statuses; the value of an absent key is empty.
  // Returns how many of the first keys `connection` may answer now. If none, it has stalled.
  // Requires: a Reader::Scope, which lasts until those keys are answered or deferred.
  size_t ResolveStage(Connection& connection);

  // Continues the read of key `index` of the stage. It completes after this call has returned.
  // Requires: IsDeferred() of its status.
  PendingRead& DeferKey(Connection& connection, size_t index);

  // Starts the deletes of the expired keys from `begin` to `end` of the stage, which wait behind a
  // held read. They then share one commit, instead of holding the connection for one each.
  void RequestExpiries(size_t begin, size_t end);

  // Returns the memory that a read of `keys` needs apart from its values.
  static size_t GetReadBytes(std::span<const std::string_view> keys);
  // Prepares an atomic read of `keys`, which are all in `slot`.
  PendingRead& CreateRead(Connection& connection, OperationType type, SlotId slot,
                          std::span<const std::string_view> keys);
  // Starts `read`, which may complete during the call. Returns whether it is held.
  bool StartRead(PendingRead& read, bool may_hold);

  void Recycle(PendingRead& read) { pool_.Release(read); }

 private:
  friend PendingRead;

  void LookUpServedKeys(Connection& connection);
  // Makes one attempt on this core and sets the status of `read`.
  void AttemptRead(PendingRead& read);
  // Returns whether a key of `read` has expired. If so, it sets the status, and on the owner core
  // starts the deletes that the read has to await.
  bool HandleExpiredKeys(PendingRead& read, replication::SlotRoute route);
  bool AdmitValues(PendingRead& read, size_t bytes);
  // Copies the cached values of `read` and starts its flash reads. Requires: its Reader::Scope.
  void FetchValues(PendingRead& read);
  // Acts on the status of `read`: completes it, holds it, or returns it to its origin.
  void ContinueRead(PendingRead& read);
  void HoldRead(PendingRead& read);
  void RetryHeldReads();
  // Returns false if `read` was not attempted and remains held.
  bool RetryRead(PendingRead& read, Instant now);
  ReadStatus GetUnvalidatedStatus(SlotId slot, replication::SlotRoute route) const;

  NodeState& node_;
  io::EventLoop& loop_;
  CoreStats& stats_;
  storage::Reader& reader_;
  const replication::ReadGate& gate_;
  ReadStage stage_;
  OperationPool<PendingRead> pool_;
  std::vector<PendingRead*> held_reads_;
  std::vector<PendingRead*> retried_reads_;  // The current pass over the held reads.
  size_t retry_index_ = 0;
  Instant last_hold_time_;
  bool has_new_holds_ = false;
  std::unique_ptr<io::Timer> retry_timer_;
};

}  // namespace slotkv::frontend
