// The reads of both protocols, on the core that received them.
#pragma once

#include <array>
#include <span>
#include <vector>

#include "frontend/execution/expiry_clock.h"
#include "frontend/execution/follower_read.h"
#include "frontend/execution/read_waiters.h"
#include "frontend/execution/request_context.h"
#include "frontend/node_state.h"
#include "protocol/catalog/row_key.h"
#include "protocol/slot_hash.h"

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
  bool is_bulk = false;           // Whether the keys are part of a request that exceeds one stage.
  bool has_fetched_keys = false;  // The session itself gets all keys that other nodes lead.
  replication::ReadTime time;
  std::array<storage::Lookup, kCapacity> lookups;
  std::array<replication::ReadTicket, kCapacity> tickets;
  std::array<ReadStatus, kCapacity> statuses;
  std::array<uint32_t, kCapacity> end_offsets;
  std::array<protocol::RowKeyBuffer, kCapacity> row_keys;  // For keys that are not in the input.
};

// Returns whether a key of a stage needs a PendingRead.
constexpr bool IsDeferred(ReadStatus status) {
  return status == ReadStatus::kOnFlash || status == ReadStatus::kHeld;
}

// Threads: its core.
class ReadPath {
 public:
  ReadPath(NodeState& node, io::EventLoop& loop, CoreStats& stats);

  storage::Reader& GetReader() const { return reader_; }
  const replication::ReadAuthority& GetAuthority() const { return authority_; }
  ReadWaiters& GetWaiters() { return waiters_; }
  HedgeReporter& GetHedgeReporter() { return hedge_reporter_; }
  bool IsFlashCongested() const { return reader_.IsCongested(/*is_bulk=*/false); }
  // The stage is empty between the calls of sessions.
  ReadStage& GetStage() { return stage_; }

  // Looks up the keys of the stage and sets their statuses; the value of an absent key is empty.
  // Returns how many of the first keys `context` may answer now. If none, it has stalled.
  // Requires: a Reader::Scope, which lasts until those keys are answered or deferred.
  size_t ResolveStage(RequestContext& context, const replication::ReadTime& time);
  // For requests without a send time.
  size_t ResolveStage(RequestContext& context) {
    return ResolveStage(context, gate_.GetReadTime(context.GetMinReadTime()));
  }

  // Requests the confirmations that a later ResolveStage() of the same keys would wait for.
  void PrepareStage(RequestContext& context);

  // Continues the read of key `index` of the stage. It completes after this call has returned.
  // It is not repeated from `deadline` on. Requires: IsDeferred() of its status.
  PendingRead& DeferKey(RequestContext& context, size_t index, Instant deadline = Instant::max());

  // Starts the deletes of the expired keys from `begin` to `end` of the stage, which wait behind a
  // held read. They then share one commit, instead of holding the connection for one each.
  void RequestExpiries(size_t begin, size_t end);

  // Returns the memory that a read of `keys` needs apart from its values.
  static size_t GetReadBytes(std::span<const std::string_view> keys);
  // Prepares an atomic read of `keys`, which are all in `slot`.
  PendingRead& CreateRead(RequestContext& context, OperationType type, SlotId slot,
                          std::span<const std::string_view> keys);
  // Starts `read`, which may complete during the call. Returns whether it is held.
  bool StartRead(PendingRead& read, bool may_hold);

  void Recycle(PendingRead& read) { pool_.Release(read); }

 private:
  friend PendingRead;

  enum class Verdict : uint8_t { kValid, kMoved, kAwaitsSlot, kContended, kExpired };

  // Sets `reply_time_ms` of a valid `read`. Returns false if only the leader can.
  bool ResolveReplyTime(PendingRead& read) const;
  // Decides whether `lookups`, which were made if `ticket` allows that, may be answered.
  // Lowers `expired_by_ms` to the time of the slot, if a key has an expiry time.
  Verdict DecideRead(const replication::ReadTicket& ticket, const replication::ReadTime& time,
                     std::span<const storage::Lookup> lookups, uint64_t& expired_by_ms);

  void BeginStageReads(RequestContext& context);
  // Requests a confirmation for key `index` of the stage. Returns until when it is expected.
  Instant RequestStageConfirmation(size_t index, Instant now);
  // The same, but returns whether the confirmation is about to arrive.
  bool ExpectsConfirmation(size_t index);
  bool IsUnconfirmed(size_t index) const;
  // Requests them for the unconfirmed keys from `begin` on.
  void RequestStageConfirmations(size_t begin, Instant now);
  // Stalls `context` if the first key of the stage is about to get a confirmation. The requests
  // then wait in its input, which costs no lookup and no memory per key.
  bool StallForConfirmation(RequestContext& context);
  void LookUpServedKeys();
  // Makes one attempt on this core and sets the status of `read`.
  void AttemptRead(PendingRead& read);
  // Returns whether no key of `read` belongs to a later table. Otherwise it fails the read, or
  // makes its next attempt run on the owner core.
  bool CheckOrdinaryKeys(PendingRead& read) const;
  // Leaves `read` to the leader at a follower. On the owner core, starts the deletes that it has to
  // await.
  void HandleExpiredKeys(PendingRead& read, replication::SlotRoute route);
  bool AdmitValues(PendingRead& read, size_t bytes);
  // Copies the cached values of `read` and starts its flash reads. Requires: its Reader::Scope.
  void FetchValues(PendingRead& read);
  // Starts up to `count` more flash reads of `read`.
  void StartFlashReads(PendingRead& read, size_t count);
  // Acts on the status of `read`: completes it, holds it, or returns it to its origin.
  void ContinueRead(PendingRead& read);
  void HoldRead(PendingRead& read);
  // For a read that waits for memory, a delete, a repair or the end of contention.
  void ScheduleRetry(PendingRead& read);
  void RetryScheduledReads();
  void RetryRead(PendingRead& read, Instant now);

  NodeState& node_;
  io::EventLoop& loop_;
  CoreStats& stats_;
  storage::Reader& reader_;
  const replication::ReadGate& gate_;
  replication::ReadAuthority authority_{gate_};
  ReadWaiters waiters_;
  ConfirmationRequester& confirmations_ = waiters_.GetConfirmations();
  HedgeReporter hedge_reporter_{node_, loop_};
  ReadStage stage_;
  OperationPool<PendingRead> pool_;
  std::vector<PendingRead*> scheduled_reads_;
  std::vector<PendingRead*> retried_reads_;  // The current pass over the scheduled reads.
  size_t retry_index_ = 0;
  Instant last_hold_time_;
  bool has_new_holds_ = false;
  std::unique_ptr<io::Timer> retry_timer_;
};

}  // namespace slotkv::frontend
