#pragma once

#include <memory>
#include <string>

#include "frontend/connection/connection_balancer.h"
#include "frontend/connection/flow_control.h"
#include "frontend/connection/session.h"
#include "frontend/connection/slot_order.h"
#include "frontend/resp/command_shedder.h"
#include "frontend/resp/topology.h"
#include "io/loop/event_loop.h"

namespace slotkv::frontend {

// Where a connection is in the lists of its core. Only the core uses it.
struct ListMembership {
  size_t index = 0;
  bool is_scheduled = false;
  bool is_flush_scheduled = false;
};

// One client connection: its transport, session and lifetime. It outlives its stream until its
// operations have completed, and only the core destroys it. Threads: its core.
class Connection final : public RequestContext, private io::StreamHandler {
 public:
  static constexpr Duration kDrainPollInterval = std::chrono::milliseconds(2);

  Connection(Core& core, io::Socket socket, ClientState client);

  io::Stream& GetStream() const { return *stream_; }
  FlowControl& GetFlowControl() { return flow_; }
  RequestBudget& GetBudget() override { return flow_; }
  SlotOrder& GetSlotOrder() { return order_; }
  CommandShedder& GetShedder() { return shedder_; }
  bool IsOpen() const { return state_ == State::kOpen; }
  bool IsResp() const { return is_resp_; }
  bool IsClosed() const override { return state_ == State::kClosed; }
  // Returns a time that was read in the current call of the session.
  Instant GetSliceTime() const { return slice_time_; }
  // Returns when the socket was last known to lack the current request.
  Instant GetMinArrivalTime() const { return min_arrival_time_; }
  // Returns whether every request that has arrived has started.
  bool IsAwaitingInput() const { return is_awaiting_input_; }
  bool HasAnsweredAllInput() const { return is_awaiting_input_ && !HasOperations(); }
  // A *pipeline* begins with input that arrives when all earlier replies are sent. Its client may
  // read no reply until it has sent all of it, and resends all of it if the connection fails.
  Instant GetPipelineStartTime() const { return pipeline_start_time_; }
  // Records that a RESP write starts. For the first of a pipeline, it returns the longest pause of
  // the input since the previous write, or Duration::max() if the client has awaited its replies.
  std::optional<Duration> TakePipelinePause();
  // Returns whether the current input is in a series; see protocol::kSeriesFlag.
  bool IsInSeries() const { return is_in_series_; }
  // Returns whether the node is stopping, and has finished the last pipeline of this connection.
  bool IsDrained() const { return is_drained_; }
  // Returns whether the client may resend commands although its host acknowledges all output.
  bool IsInterrupted() const { return is_interrupted_; }
  // Returns whether the resend guard has refused a write of this connection.
  bool HasPossibleResend() const { return has_possible_resend_; }
  const protocol::WriteOrigin* FindUnansweredWrite() const {
    return session_ == nullptr ? nullptr : session_->FindUnansweredWrite();
  }
  void SendReplyType(uint64_t sequence, bool has_previous_value, bool may_close) {
    if (session_ != nullptr) session_->SendReplyType(sequence, has_previous_value, may_close);
  }

  // For sessions and the read, write and scan paths.

  bool IsRunning() const { return GetStall() == Stall::kNone && state_ == State::kOpen; }
  Stall GetStall() const override { return flow_.GetStall(); }
  void SetStall(Stall stall) override { flow_.SetStall(stall); }
  void Resume() override { flow_.ResumeInput(); }
  void ScheduleAdvance() override;
  void AddWork(size_t work) override { flow_.AddWork(work); }
  // Returns the encoded topology, or null if the connection has stalled.
  const std::string* AdmitTopology(TopologyFormat format);

  bool HasOperations() const { return operation_count_ > 0 || shedder_.HasRefusals(); }
  void ChargeOperation(Operation& operation, size_t bytes, bool is_held) override {
    flow_.ChargeOperation(operation, bytes, is_held);
  }
  void CompleteOperation(Operation& operation) override;
  void CompleteWriteParts(PendingWrite& write, WritePartSet parts) override;
  void ReleaseOperation(Operation& operation) override;
  void AddWrite(WritePart& write) override { order_.AddWrite(write); }
  void RemoveWrite(const WritePart& write) override { order_.RemoveWrite(write); }

  // Discards further input, and closes the connection once its replies are sent.
  void CloseAfterReplies();
  // The same at the request of the client, which then expects no reply to later input.
  void Quit();
  // Calls Close() in a later task.
  void ScheduleClose();
  void Close();

  // For the core.

  ListMembership& GetListMembership() { return membership_; }
  // Sends output, resumes input or closes, as far as the state allows.
  void Advance();
  void FlushResults() { session_->FlushResults(); }
  // Call it every kDrainPollInterval once the node has been stopping for `drain_time`. Returns
  // whether the connection may be closed once its writes have their replies.
  bool DrainPipeline(Duration drain_time);

 private:
  static constexpr std::chrono::seconds kAuthenticationTimeout{5};

  enum class State : uint8_t { kOpen, kClosing, kMoving, kClosed };
  // How a stopping node finds the end of input that it never catches up with. Once no reply is
  // sent, an asynchronous client stops sending, as any other does at the end of its pipeline.
  enum class Buffering : uint8_t {
    kNotStarted,
    kActive,    // The stream reads ahead, and no command starts.
    kComplete,  // The pipeline ends with the input that the stream holds.
    kAbandoned
  };

  size_t LimitNextReceive() override { return flow_.ComputeReceiveLimit(); }
  size_t OnReceive(std::string_view input) override;
  void OnOutputDrained() override;
  void OnBuffersChanged() override;
  void OnReadAhead() override { flow_.OnReadAhead(); }
  void OnClose(const absl::Status& status) override;

  // Returns false if the connection starts TLS or closes instead.
  bool StartSession(char first_byte);
  void StartTls();
  // Passes this connection of a peer to NodeState::accept_tunnel. Returns the bytes consumed.
  size_t AcceptTunnel();

  bool HasSentAllReplies() const { return HasAnsweredAllInput() && stream_->GetOutputBytes() == 0; }
  // Without replies, redis-py sends no later pipeline, which a stopping node would refuse too.
  bool IsWithholdingRefusals() const {
    return shedder_.IsPermanent() && shedder_.HasRefusals() && client_.IsRedisPy() && IsOpen();
  }
  // Sets `is_drained_` if no more input belongs to the current pipeline.
  void FindPipelineEnd(Duration drain_time);
  // Returns whether the end of the pipeline is known without Buffering while the node stops.
  bool CanDetectPipelineEnd();
  void UpdateBuffering(Duration drain_time);
  // Call it before each reply that an operation has delayed.
  void DetectClientTimeout();
  size_t ProcessInput(std::string_view input);
  // Finds memory for the incomplete request `input`, or refuses it. Returns the bytes consumed.
  size_t AdmitPartialRequest(std::string_view input);
  // Returns whether the connection moves to another core, with its `input_bytes` unconsumed.
  bool MoveIfUnbalanced(size_t input_bytes);
  // Closes the connection, whose replies are all sent, once their delivery is known.
  void CloseAfterLinger();
  void StartTimer(Duration delay);
  void OnTimer();

  State state_ = State::kOpen;
  bool is_resp_ = false;
  bool must_close_ = false;
  bool has_input_ended_ = false;
  bool has_output_ended_ = false;
  bool has_recent_input_ = false;  // While closing.
  bool is_awaiting_input_ = true;
  bool has_pipeline_write_ = false;
  bool is_in_series_ = false;
  bool is_drained_ = false;
  Buffering buffering_ = Buffering::kNotStarted;
  bool is_interrupted_ = false;
  bool has_possible_resend_ = false;
  bool has_quit_ = false;
  bool has_checked_hang_up_ = false;
  uint8_t idle_poll_count_ = 0;  // Of DrainPipeline(), minus the polls that have found input.
  FlowControl flow_{core_, *this};
  SlotOrder order_{*this};
  CommandShedder shedder_;
  std::unique_ptr<Session> session_;  // Null until the first byte shows the protocol.
  std::unique_ptr<io::Stream> stream_;
  std::unique_ptr<io::Timer> timer_;  // Limits authentication and closing.

  Instant slice_time_;
  Instant pipeline_start_time_;
  Duration buffering_check_time_{};  // Since the stop.
  Duration progress_time_{};         // Since the stop: when the client last sent or read.
  size_t undelivered_count_ = 0;     // Of bytes and refusals.
  size_t buffered_bytes_ = 0;        // As of that check.
  Instant min_arrival_time_;
  Instant drain_time_;  // Of the latest receive that has emptied the socket.
  Instant close_deadline_;
  size_t stalled_bytes_ = 0;  // The prefix of the unconsumed input that `arrival_time_` covers.
  ConnectionBalancer::ConnectionLoad load_;
  ListMembership membership_;
};

}  // namespace slotkv::frontend
