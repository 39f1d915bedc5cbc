#pragma once

#include <optional>

#include "frontend/connection/connection.h"
#include "frontend/execution/write_path.h"
#include "frontend/resp/command_table.h"
#include "protocol/resp_request.h"

namespace slotkv::frontend {

// RESP. Commands start in order, and their replies are sent in order. Writes and flash reads
// overlap. A read starts only after the earlier writes to its slot have completed, and nothing
// starts while a read is held, so no command overtakes an earlier one on the same slot. SlotOrder
// extends that to the commands that the client has to repeat.
class RespSession final : public Session {
 public:
  // Runs on the control loop, adds the reply to its first argument, and then calls its second.
  using ControlFunction = Callback<void(protocol::RespWriter, Callback<void()>)>;

  explicit RespSession(Connection& connection)
      : connection_(connection), core_(connection.GetCore()) {}

  size_t ProcessInput(std::string_view input) override;
  bool IsBetweenRequests() const override { return parser_.IsIdle(); }
  size_t GetRequestSizeBound() const override { return parser_.GetSizeBound(); }
  size_t GetMinRequestSize() const override { return parser_.GetMinSize(); }
  void RefuseRequest(Refusal refusal) override;
  void RefuseForMemory(std::string_view input) override;
  void OnOperationDone(Operation& operation) override;
  void DiscardResults() override;

  // For the handlers of commands. These may stall the connection instead of having any effect.

  Connection& GetConnection() const { return connection_; }
  void StartRead(OperationType type, SlotId slot, Arguments keys,
                 ReplyFormat format = ReplyFormat::kDefault);
  // The caller fills the buffer of the write. Returns null if the connection has stalled, or the
  // write is refused.
  PendingWrite* StartWrite(const WriteRequest& request);
  // Returns an upper bound on the size of this connection's writes in flight.
  size_t GetLargestWriteBytes() const { return order_.HasWrites() ? largest_write_bytes_ : 0; }
  // Returns whether all earlier commands have their replies.
  bool AdmitSerialCommand();
  // Runs `function` after all earlier commands and before all later ones.
  void StartControlOperation(ControlFunction function, bool is_administrative = false);
  // Takes over `operation`, which has started. No later command starts until it is done.
  void AddBarrier(Operation& operation);
  // Adds an encoded reply after those of all earlier commands.
  void WriteReply(std::string_view reply);

 private:
  // Adds the command to the stage if it is a GET that may start now.
  bool StageGet(const protocol::RespCommand& command, size_t end_offset);
  bool StageKey(std::string_view key, size_t end_offset);
  // Executes the staged GETs, or a prefix of them, and empties the stage. Returns the offset in the
  // input at which the executed commands end. The first begins at `begin_offset`.
  size_t ExecuteStage(size_t begin_offset);
  // Writes the run of available values that begins at key `begin`. Returns where it ends.
  size_t WriteStagedValues(size_t begin, size_t count);
  void ExecuteCommand(Arguments arguments);
  // Returns false after answering the current command, if `slot` is fenced.
  bool PassFences(SlotId slot, bool is_write);
  // Answers a command that has had no effect, and fences its slot.
  void RefuseCommand(SlotId slot, SlotRefusal refusal, uint32_t fingerprint);
  void QueueOperation(Operation& operation, uint32_t fingerprint);
  void FinishRead(PendingRead& read);
  // Returns whether a command would wait for `slot`, although it arrived with one that timed out.
  bool HasTimedOut(SlotId slot, bool is_write) const;

  // Returns a writer to the core's reply buffer, which FinishReply() writes and empties.
  protocol::RespWriter BeginReply();
  void FinishReply();
  void WriteError(std::string_view message);
  void SendReply(const Operation& operation);
  std::string FormatReadError(ReadStatus status, SlotId slot, NodeId leader);
  std::string FormatSlotError(protocol::KeyStatus status, SlotId slot, NodeId leader);

  Connection& connection_;
  Core& core_;
  protocol::RespRequestParser parser_{GetKeyLayout};
  ReplyQueue operations_;
  const Operation* barrier_ = nullptr;  // No later command starts until it is done.
  SlotOrder& order_ = connection_.GetSlotOrder();
  bool is_command_alone_ = false;  // See SlotOrder::Command.
  size_t largest_write_bytes_ = 0;
  // Commands that arrived together share one hold timeout.
  std::optional<Instant> timed_out_arrival_time_;
};

}  // namespace slotkv::frontend
