#pragma once

#include <absl/container/flat_hash_map.h>

#include "frontend/connection/connection.h"
#include "protocol/batch_request.h"

namespace slotkv::frontend {

// The native batch protocol. Each item completes independently of all others.
class BatchSession final : public Session {
 public:
  explicit BatchSession(Connection& connection)
      : connection_(connection), core_(connection.GetCore()) {}

  size_t ProcessInput(std::string_view input) override;
  bool IsBetweenRequests() const override { return remaining_bytes_ == 0; }
  size_t GetRequestSizeBound() const override { return sizeof(header_) + header_.body_size; }
  void RefuseRequest(Refusal refusal) override;
  void OnOperationDone(Operation& operation) override;
  void OnWritePartsDone(PendingWrite& write, WritePartSet parts) override;
  void FlushResults() override;
  void OnInputPaused() override;
  void DiscardResults() override;

 private:
  struct Result;

  // These return how many bytes of their argument are consumed.
  size_t BeginFrame(std::string_view input);
  size_t ProcessGets(std::string_view items);
  size_t ProcessWrites(std::string_view items);
  size_t ProcessSingleWrite(std::string_view items);
  size_t ProcessScans(std::string_view items);
  size_t ProcessStreamItem(std::string_view items);
  // Answers get or scan items with kUnavailable.
  size_t RefuseReads(std::string_view items);
  bool HasFrameExpired() const;
  // Fails the frame of `header_`, and returns false, unless `credential` permits all of its items.
  bool AuthorizeFrame(const NamedCredential& credential, std::string_view body);
  // The same, unless the encoded TableChecks `checks` hold. `credential` may be null.
  bool CheckTables(std::string_view checks, const NamedCredential* credential);

  replication::ReadTime ComputeReadTime(const protocol::RequestTiming& timing,
                                        const protocol::ClockClaim& claim);
  // Fails those of the first `count` keys of the stage whose tables this core does not serve. The
  // rows of a table are deleted only once every core refuses it, so a check that does not precede
  // the lookup's task never lets a deleted row pass as absent.
  void CheckStageTables(size_t count);
  // Fails those whose values exceed kMaxFetchedValueBytes.
  void RefuseLargeValues(size_t count);
  // Defers those of the first `count` keys of the stage that need it.
  void DeferKeys(size_t count);
  // Answers the others in one frame.
  template <bool kIncludesExpiry>
  void WriteStageResults(size_t count);
  // Sends `value` from the cache, in a frame of its own.
  void WriteLargeValue(size_t item_index, std::string_view value);
  void ExecuteHello(std::string_view password);
  void StartCatalogRequest(std::string_view body);
  void FinishCatalogRequest(Operation& operation);
  bool ExecuteGetRoutes(MapVersion known_version);  // Returns false if the connection has stalled.

  void AddOperation(Operation& operation, size_t item_index);
  // Returns `result`, unless `operation` reads a table that this core does not serve now.
  Result CheckTable(const Operation& operation, std::string_view key, const Result& result) const;
  Result GetResult(const Operation& operation) const;
  // Both call `visit(item_index, result)`: for each unanswered item, and for each of `parts`.
  template <typename Visitor>
  void VisitResults(Operation& operation, Visitor visit) const;
  template <typename Visitor>
  void VisitWriteResults(PendingWrite& write, WritePartSet parts, Visitor visit) const;
  Result GetWriteResult(const WritePart& write) const;
  Result GetReadResult(ReadStatus status, const storage::Lookup& lookup, NodeId leader) const;
  Result GetMovedResult(SlotId slot, NodeId leader) const;
  char* StoreResult(char* destination, size_t item_index, const Result& result);
  // The prefix of a frame of results is its header, and the node's time if the client needs that.
  // A FetchLink gets Core::GetCatalogMapVersion() instead of the time.
  size_t GetResultsPrefixSize() const {
    return sizeof(protocol::FrameHeader) + (reports_time_ || is_peer_ ? sizeof(uint64_t) : 0);
  }
  char* StoreResultsPrefix(char* destination, uint32_t tag, size_t item_count,
                           size_t body_size) const;
  // Reserves a frame with `body_size` bytes of results, and returns their address.
  char* BeginResults(uint32_t tag, size_t item_count, size_t body_size);
  void CommitResults(size_t body_size);
  void WriteReply(protocol::FrameType type, uint32_t tag, std::string_view body);
  void WriteError(const protocol::FrameError& error);
  // Answers the frame of `header_` with `error`, and discards it.
  void FailFrame(const protocol::FrameError& error);

  Connection& connection_;
  Core& core_;
  const bool is_peer_ = connection_.GetClient().is_peer;
  protocol::FrameHeader header_;  // Of the current frame.
  size_t remaining_bytes_ = 0;    // Of that frame, once it is being executed or discarded.
  size_t item_index_ = 0;
  replication::ReadTime read_time_;  // Of the current frame.
  Instant deadline_;                 // Of the current frame.
  bool is_discarding_ = false;
  bool reports_time_ = false;                                 // See protocol::kClockFlag.
  bool has_outdated_routes_ = false;                          // See protocol::kOutdatedRoutesFlag.
  absl::flat_hash_map<uint32_t, uint32_t> operation_counts_;  // Not done yet, by tag.
  ReplyQueue results_;                                        // Done, and waiting to share a frame.
  std::unique_ptr<io::Timer> keep_alive_timer_;
};

}  // namespace slotkv::frontend
