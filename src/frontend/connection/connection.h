#pragma once

#include <memory>
#include <string>

#include "frontend/auth/credentials.h"
#include "frontend/batch/deadline_estimator.h"
#include "frontend/connection/connection_balancer.h"
#include "frontend/connection/flow_control.h"
#include "frontend/connection/session.h"
#include "frontend/connection/slot_order.h"
#include "frontend/resp/command_shedder.h"
#include "frontend/resp/topology.h"
#include "io/loop/event_loop.h"
#include "protocol/resp_writer.h"
#include "replication/lease/read_time.h"

namespace slotkv::frontend {

class Core;

enum class Transport : uint8_t { kUnknown, kPlaintext, kTls };

// What a connection keeps when it moves to another core.
struct ClientState {
  uint64_t id = 0;
  uint64_t source_id = 0;  // See io::ComputeSourceId().
  Instant connect_time;
  bool is_peer = false;  // Another node's ForwardingLink, which the peer port has authenticated.
  bool is_rejected = false;  // It exceeds the connection limit, and only gets an error.
  bool must_evict = false;   // It exceeds the limit until its core closes an unauthenticated one.
  bool is_authenticated = false;
  Role role = Role::kReadOnly;  // If it is authenticated.
  Transport transport = Transport::kUnknown;
  uint8_t authentication_failure_count = 0;
  PasswordDigest password_digest{};
  bool allows_follower_reads = false;
  bool has_used_keys = false;      // It counts in NodeState::primary_pins.
  bool is_in_transaction = false;  // Between MULTI and EXEC or DISCARD.
  protocol::RespVersion resp_version = protocol::RespVersion::kResp2;
  std::string name;
  std::string library_name;
  std::string library_version;
  replication::ClientClock clock;
  DeadlineEstimator deadline_estimator;
};

// Where a connection is in the lists of its core. Only the core uses it.
struct ListMembership {
  size_t index = 0;
  bool is_scheduled = false;
  bool is_flush_scheduled = false;
};

// One client connection: its transport, session and lifetime. It outlives its stream until its
// operations have completed, and only the core destroys it. Threads: its core.
class Connection final : private io::StreamHandler {
 public:
  // The work of one request or key, beside the bytes that it copies.
  static constexpr size_t kItemWork = 512;

  Connection(Core& core, io::Socket socket, ClientState client);

  Core& GetCore() const { return core_; }
  ClientState& GetClient() { return client_; }
  io::Stream& GetStream() const { return *stream_; }
  FlowControl& GetFlowControl() { return flow_; }
  SlotOrder& GetSlotOrder() { return order_; }
  CommandShedder& GetShedder() { return shedder_; }
  bool IsOpen() const { return state_ == State::kOpen; }
  bool IsClosed() const { return state_ == State::kClosed; }
  // Returns a time that was read after the current request was received.
  Instant GetArrivalTime() const { return arrival_time_; }
  // Returns a time that was read in the current call of the session.
  Instant GetSliceTime() const { return slice_time_; }
  // Returns when the socket was last known to lack the current request.
  Instant GetMinArrivalTime() const { return min_arrival_time_; }
  // Returns whether every request that has arrived has started.
  bool IsAwaitingInput() const { return is_awaiting_input_; }
  bool HasAnsweredAllInput() const { return is_awaiting_input_ && !HasOperations(); }
  const protocol::WriteOrigin* FindUnansweredWrite() const {
    return session_ == nullptr ? nullptr : session_->FindUnansweredWrite();
  }
  void SendReplyType(uint64_t sequence, bool has_previous_value, bool may_close) {
    if (session_ != nullptr) session_->SendReplyType(sequence, has_previous_value, may_close);
  }

  // For sessions and the read, write and scan paths.

  bool IsRunning() const { return GetStall() == Stall::kNone && state_ == State::kOpen; }
  Stall GetStall() const { return flow_.GetStall(); }
  void SetStall(Stall stall) { flow_.SetStall(stall); }
  void Resume() { flow_.ResumeInput(); }
  void AddWork(size_t work) { flow_.AddWork(work); }
  // Returns the encoded topology, or null if the connection has stalled.
  const std::string* AdmitTopology(TopologyFormat format);

  bool HasOperations() const { return operation_count_ > 0 || shedder_.HasRefusals(); }
  void AddOperation() { ++operation_count_; }
  void ChargeOperation(Operation& operation, size_t bytes, bool is_held) {
    flow_.ChargeOperation(operation, bytes, is_held);
  }
  void CompleteOperation(Operation& operation);
  void CompleteWriteParts(PendingWrite& write, WritePartSet parts);
  void ReleaseOperation(Operation& operation);

  // Discards further input, and closes the connection once its replies are sent.
  void CloseAfterReplies();
  // Calls Close() in a later task.
  void ScheduleClose();
  void Close();

  // For the core.

  ListMembership& GetListMembership() { return membership_; }
  // Sends output, resumes input or closes, as far as the state allows.
  void Advance();
  void FlushResults() { session_->FlushResults(); }

 private:
  static constexpr std::chrono::seconds kAuthenticationTimeout{5};

  enum class State : uint8_t { kOpen, kClosing, kMoving, kClosed };

  size_t LimitNextReceive() override { return flow_.ComputeReceiveLimit(); }
  size_t OnReceive(std::string_view input) override;
  void OnOutputDrained() override;
  void OnBuffersChanged() override;
  void OnReadAhead() override { flow_.OnReadAhead(); }
  void OnClose(const absl::Status& status) override;

  // Returns false if the connection starts TLS or closes instead.
  bool StartSession(char first_byte);
  void StartTls();

  size_t ProcessInput(std::string_view input);
  // Finds memory for the incomplete request `input`, or refuses it. Returns the bytes consumed.
  size_t AdmitPartialRequest(std::string_view input);
  // Returns whether the connection moves to another core, with its `input_bytes` unconsumed.
  bool MoveIfUnbalanced(size_t input_bytes);
  // Closes the connection, whose replies are all sent, once their delivery is known.
  void CloseAfterLinger();
  void StartTimer(Duration delay);
  void OnTimer();

  Core& core_;
  ClientState client_;
  State state_ = State::kOpen;
  bool must_close_ = false;
  bool has_input_ended_ = false;
  bool has_output_ended_ = false;
  bool has_recent_input_ = false;  // While closing.
  bool is_awaiting_input_ = true;
  FlowControl flow_{core_, *this};
  SlotOrder order_{*this};
  CommandShedder shedder_;
  std::unique_ptr<Session> session_;  // Null until the first byte shows the protocol.
  std::unique_ptr<io::Stream> stream_;
  std::unique_ptr<io::Timer> timer_;  // Limits authentication and closing.

  Instant arrival_time_;
  Instant slice_time_;
  Instant min_arrival_time_;
  Instant drain_time_;  // Of the latest receive that has emptied the socket.
  Instant close_deadline_;
  size_t stalled_bytes_ = 0;  // The prefix of the unconsumed input that `arrival_time_` covers.
  size_t operation_count_ = 0;
  ConnectionBalancer::ConnectionLoad load_;
  ListMembership membership_;
};

}  // namespace slotkv::frontend
