#pragma once

#include <memory>
#include <string>

#include "io/event_loop.h"
#include "protocol/resp_writer.h"
#include "server/frontend/credentials.h"
#include "server/frontend/session.h"
#include "server/frontend/topology.h"

namespace slotkv::frontend {

class Core;

enum class Transport : uint8_t { kUnknown, kPlaintext, kTls };

// What a connection keeps when it moves to another core.
struct ClientState {
  uint64_t id = 0;
  Instant connect_time;
  bool is_rejected = false;  // It exceeds the connection limit, and only gets an error.
  bool must_evict = false;   // It exceeds the limit until its core closes an unauthenticated one.
  bool is_authenticated = false;
  Role role = Role::kReadOnly;  // If it is authenticated.
  Transport transport = Transport::kUnknown;
  uint8_t authentication_failure_count = 0;
  PasswordDigest password_digest{};
  bool is_read_only = false;
  protocol::RespVersion resp_version = protocol::RespVersion::kResp2;
  std::string name;
  std::string library_name;
  std::string library_version;
};

// Why a connection has paused its input. The request at which it stalled stays in the stream and
// is decoded again when the connection resumes.
enum class Stall : uint8_t {
  kNone,
  kYield,          // It has used its time slice.
  kBacklog,        // Its output and operations in flight are at their limit.
  kSlowClient,     // Memory is scarce, and its client has yet to read the earlier replies.
  kOperation,      // The request must follow an operation in flight.
  kWriteWindow,    // The core's writes in flight are at their limit.
  kReplyMemory,    // The budget has no room for a reply or an operation.
  kRequestMemory,  // The budget has no room for the rest of a large request.
  kExhaustion,     // The budget has no room for any more input.
  kFlashQueue,
  kTopology,  // The control loop is building the reply.
};

// How far received input has exceeded the budget.
enum class Exhaustion : uint8_t {
  kNone,
  kMild,    // Writers and new connections are paused before their next request.
  kSevere,  // So are readers.
};

// One client connection: its flow control, memory and lifetime. It outlives its stream until its
// operations have completed, and only the core destroys it. Threads: its core.
class Connection final : private io::StreamHandler {
 public:
  // Work is measured in bytes copied. A slice takes about 50 us.
  static constexpr size_t kSliceWork = 256 * kKiB;
  static constexpr size_t kItemWork = 512;

  Connection(Core& core, io::Socket socket, ClientState client);

  Core& GetCore() const { return core_; }
  ClientState& GetClient() { return client_; }
  io::Stream& GetStream() const { return *stream_; }
  bool IsOpen() const { return state_ == State::kOpen; }
  bool IsClosed() const { return state_ == State::kClosed; }
  // Returns a time that was read after the current request was received.
  Instant GetArrivalTime() const { return arrival_time_; }

  // For sessions and the read and write paths. The methods named Admit...() stall the connection
  // if they return false.

  bool IsRunning() const { return stall_ == Stall::kNone && state_ == State::kOpen; }
  void SetStall(Stall stall) { stall_ = stall; }
  // Records that a stalled write would delay reads that may overtake it.
  void RecordUnorderedRead() { has_unordered_reads_ = true; }
  void AddWork(size_t work) { slice_work_ += work; }

  // Admits a step that needs `bytes` for a reply or an operation.
  bool AdmitStep(size_t bytes) { return AdmitWork() && AdmitReplyMemory(bytes); }
  bool AdmitWrite(size_t bytes);
  // Returns the encoded topology, or null if the connection has stalled.
  const std::string* AdmitTopology(TopologyFormat format);
  // Admits a stage of reads. Returns how many bytes it may need without further admission, or 0 if
  // the connection has stalled.
  size_t AdmitStage();
  // Returns whether an operation that has started may take `bytes` more.
  bool ReserveMemory(size_t bytes);
  // Reports that ReserveMemory() has failed, which is a shortage unless the client is the cause.
  void ReportMemoryWait();
  // Returns whether one more operation may be held, without delaying other requests.
  bool CanHoldOperation() const;

  void AddOperation() { ++operation_count_; }
  void ChargeOperation(Operation& operation, size_t bytes, bool is_held);
  // Charges bytes that were added to an operation's `following_replies`, until its release.
  void ChargeQueuedReplies(size_t bytes) { active_bytes_ += bytes; }
  void CompleteOperation(Operation& operation);
  void ReleaseOperation(Operation& operation);

  // Discards further input, and closes the connection once its replies are sent.
  void CloseAfterReplies();

  // For the core.

  // Sends output, resumes input or closes, as far as the state allows.
  void Advance();
  // Returns whether the connection still waits for a resource that the core must poll.
  bool PollResource();
  void Resume();
  void PauseIfIdle();
  Stall GetStall() const { return stall_; }
  // Returns whether the connection holds memory that its client has long failed to free.
  bool IsBlockedByClient() const;
  // Returns for how long the calls of this method have seen a large reply make no progress.
  Duration MeasureBlockedOutput(Instant now);
  // Returns whether the connection holds pipelined input and has long waited for reply memory.
  bool IsStarved() const;
  bool HasOverdraft() const { return has_overdraft_; }
  size_t GetChargedBytes() const { return charged_bytes_; }
  bool HasOperations() const { return operation_count_ > 0; }
  void Close();

 private:
  friend Core;

  static constexpr std::chrono::seconds kAuthenticationTimeout{5};
  // The limit on the requests and on the backlog of a client that has not authenticated.
  static constexpr size_t kUnauthenticatedBytes = 4 * kKiB;

  enum class State : uint8_t { kOpen, kClosing, kMoving, kDetached, kClosed };

  size_t OnReceive(std::string_view input) override;
  void OnOutputDrained() override;
  void OnBuffersChanged() override;
  void OnClose(const absl::Status& status) override;

  bool AdmitWork();
  bool AdmitReplyMemory(size_t bytes);
  // Returns whether `bytes` of replies that wait for the client might take memory from others.
  bool IsMemoryScarce(size_t bytes) const;
  bool ReserveStepMemory(size_t bytes);
  // Returns false if the connection starts TLS or closes instead.
  bool StartSession(char first_byte);
  void StartTls();
  size_t GetReceiveLimit() const;
  bool HasPartialInput() const { return input_bytes_ > 0 || stream_->HasUndeliveredInput(); }

  size_t ProcessInput(std::string_view input);
  // Finds memory for the incomplete request `input`, or refuses it. Returns the bytes consumed.
  size_t AdmitPartialRequest(std::string_view input);
  bool ReserveRequestMemory(size_t bytes);
  bool ShouldRefuseRequest() const;
  bool HasWaitedTooLong() const;
  void PauseInput();
  void FinishReceiving();
  void MoveIfUnbalanced();
  void StartTimer(Duration delay);
  void OnTimer();

  size_t GetBacklogBytes() const { return stream_->GetOutputBytes() + active_bytes_; }
  size_t GetBacklogLimit() const;
  size_t GetMemoryAllowance();
  bool TakeOverdraft();
  void UpdateCharge();

  Core& core_;
  ClientState client_;
  std::unique_ptr<Session> session_;  // Null until the first byte shows the protocol.
  std::unique_ptr<io::Stream> stream_;
  std::unique_ptr<io::Timer> timer_;  // Limits authentication and closing.

  State state_ = State::kOpen;
  Stall stall_ = Stall::kNone;
  bool is_receiving_ = false;
  bool has_input_ended_ = false;
  bool has_recent_input_ = false;  // While closing.
  bool has_overdraft_ = false;
  bool has_unordered_reads_ = false;
  bool has_written_in_slice_ = false;
  bool has_consumed_input_ = false;  // In the last slice.
  bool has_awaited_memory_ = false;  // For the current request.
  bool is_client_behind_ = false;    // As of the last ReserveMemory() of more than a few bytes.
  bool is_reader_ = false;           // Its last slice had no write and left little input.

  Instant arrival_time_;
  Instant pause_time_;        // For kExhaustion.
  size_t stalled_bytes_ = 0;  // The prefix of the unconsumed input that `arrival_time_` covers.
  size_t input_bytes_ = 0;    // Unconsumed.
  size_t reserved_request_bytes_ = 0;
  size_t awaited_bytes_ = 0;  // For kReplyMemory and kRequestMemory.
  size_t active_bytes_ = 0;   // Of the operations that are not held.
  size_t held_bytes_ = 0;
  size_t blocked_output_bytes_ = 0;  // The unsent output since `blocked_output_time_`.
  Instant blocked_output_time_;
  size_t charged_bytes_ = 0;
  size_t operation_count_ = 0;

  size_t slice_work_ = 0;
  uint64_t progress_tick_ = 0;
  uint64_t load_tick_ = 0;
  uint64_t load_ = 0;  // The work during `load_tick_`.

  // The core's.
  size_t index_ = 0;
  bool is_scheduled_ = false;
  bool is_polled_ = false;
  bool is_flush_scheduled_ = false;
};

}  // namespace slotkv::frontend
