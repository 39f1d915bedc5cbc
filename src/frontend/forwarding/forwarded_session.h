#pragma once

#include <absl/container/btree_map.h>

#include <vector>

#include "frontend/connection/connection.h"
#include "frontend/forwarding/forwarding_wire.h"

namespace slotkv::frontend {

// The leader's side of a ForwardingLink. The requests are of many clients, whose roles the sender
// has checked. One for a slot that is unavailable is refused at once, so that it waits at the
// sender and in its own client's memory.
class ForwardedSession final : public Session {
 public:
  explicit ForwardedSession(Connection& connection);

  size_t ProcessInput(std::string_view input) override;
  // The state of a run does not move to another core.
  bool IsBetweenRequests() const override { return false; }
  size_t GetRequestSizeBound() const override { return sizeof(header_) + header_.body_size; }
  void RefuseRequest(Refusal /*refusal*/) override { connection_.CloseAfterReplies(); }
  void OnOperationDone(Operation& operation) override;
  void DiscardResults() override;

 private:
  // Returns false if `body` is malformed. These may stall the connection instead of any effect.
  bool ExecuteRequest(std::string_view body, Instant now);
  void StartWrite(const ForwardedWrite& forwarded, Instant deadline);
  void StartRead(std::span<const std::string_view> keys, Instant deadline);
  bool StartQuery(std::span<const std::string_view> arguments);
  void StartPinQuery(uint64_t source_id);

  // Starts `first` and the reads that follow it in its run, until one is held.
  void StartReads(PendingRead& first);
  void StartUnblockedReads();
  // Returns why the slot of `header_` cannot be served now, or nullopt.
  std::optional<SlotRefusal> CheckSlot();
  void AddOperation(Operation& operation) const;
  void SendWriteReply(const PendingWrite& write);
  void SendReadReply(const Operation& operation);
  // Sends the header of a body of `size` bytes and returns true, or a refusal above `max_bytes`.
  bool BeginBody(uint32_t tag, size_t max_bytes, size_t size);
  void SendBody(uint32_t tag, size_t max_bytes, std::string_view body);
  void SendHeader(const ForwardedReply& reply) { connection_.GetStream().Write(AsBytes(reply)); }

  Connection& connection_;
  Core& core_;
  ForwardedHeader header_;                                              // Of the current request.
  protocol::TableId last_authorized_table_id_ = protocol::kMaxTableId;  // The same.
  uint32_t first_run_tag_ = 0;
  bool is_run_interrupted_ = false;  // The rest of the current run is refused.
  // The current run's last read, while it is held or queued. `next_reply` links a run's reads.
  PendingRead* last_waiting_read_ = nullptr;
  absl::btree_map<uint32_t, PendingRead*> queued_reads_;  // By tag. They have not started.
  std::vector<PendingRead*> unblocked_reads_;             // Their predecessors have finished.
  std::unique_ptr<io::Timer> start_timer_;
};

}  // namespace slotkv::frontend
