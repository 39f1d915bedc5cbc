#pragma once

#include <optional>

#include "frontend/connection/connection.h"
#include "frontend/execution/write_path.h"
#include "frontend/forwarding/command_router.h"
#include "frontend/forwarding/remote_fetch.h"
#include "frontend/resp/command_table.h"
#include "frontend/resp/multi_read.h"
#include "protocol/resp_request.h"

namespace slotkv::frontend {

// RESP. Commands start in order, and their replies are sent in order. Writes and flash reads
// overlap. A read starts only after the earlier writes to its slot have completed, and nothing
// starts while a read is held, so no command overtakes an earlier one on the same slot. A
// CommandRouter extends that to the commands that are forwarded or retried.
class RespSession final : public Session {
 public:
  // Runs on the control loop, adds the reply to its first argument, and then calls its second.
  using ControlFunction = Callback<void(protocol::RespWriter, Callback<void()>)>;

  explicit RespSession(Connection& connection);

  size_t ProcessInput(std::string_view input) override;
  bool IsBetweenRequests() const override {
    return parser_.IsIdle() && fetch_ == nullptr && multi_read_ == nullptr;
  }
  size_t GetRequestSizeBound() const override { return parser_.GetSizeBound(); }
  size_t GetMinRequestSize() const override { return parser_.GetMinSize(); }
  void RefuseRequest(Refusal refusal) override;
  void OnOperationDone(Operation& operation) override;
  const protocol::WriteOrigin* FindUnansweredWrite() const override;
  void SendReplyType(uint64_t sequence, bool has_previous_value, bool may_close) override;
  void DiscardResults() override;
  void OnRepliesSent() override;
  bool HasPartialReply() const override { return multi_read_ != nullptr; }

  // For the handlers of commands. These may stall the connection instead of having any effect.

  Connection& GetConnection() const { return connection_; }
  void StartRead(OperationType type, SlotId slot, Arguments keys,
                 ReplyFormat format = ReplyFormat::kDefault);
  // Reads keys of any slots, or rows of `table`, after all earlier commands and before all later
  // ones.
  void StartMultiRead(Arguments items, std::optional<TableReference> table = std::nullopt);
  // The caller fills the buffer of the write. Returns null if the connection has stalled, or the
  // write is refused.
  PendingWrite* StartWrite(WriteRequest request);
  // Runs a query after all earlier commands and before all later ones. It begins at `slot`.
  void StartQuery(OperationType type, SlotId slot, Arguments arguments,
                  ReplyFormat format = ReplyFormat::kDefault);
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
  // Takes the role of ProcessInput() while the CommandShedder is active.
  size_t ShedInput(std::string_view input);
  // Adds the command to the stage if it is a GET that may start now.
  bool StageGet(const protocol::RespCommand& command, size_t end_offset);
  bool StageKey(std::string_view key, size_t end_offset);
  // Executes the staged GETs, or a prefix of them, and empties the stage. Returns the offset in the
  // input at which the executed commands end. The first begins at `begin_offset`.
  size_t ExecuteStage(size_t begin_offset);
  // Returns whether the stage has to wait for `fetch_`.
  bool StartFetch();
  // Returns how many of these keys of `fetch_` had a result.
  size_t ConsumeFetchedKeys(size_t count);
  // `input` begins with the command of `multi_read_`. Returns its size once it has ended, or 0.
  size_t ContinueMultiRead(std::string_view input);
  void SetDetachedCommand(std::string_view command);
  void AddToMultiRead(const PendingRead& read);
  // Writes the run of available values that begins at key `begin`. Returns where it ends.
  size_t WriteStagedValues(size_t begin, size_t count);
  void ExecuteCommand(Arguments arguments);
  // Returns the error for a command that the client's role or credential does not permit, or "".
  std::string CheckPermission(const CommandSpec& spec, Arguments arguments);
  void QueueOperation(Operation& operation);

  CommandRouter& GetRouter();
  bool IsForwarding() const { return forwards_commands_ || multi_read_ != nullptr; }
  bool HasForwardedCommands(SlotId slot) const;
  // Returns whether the CommandRouter takes the result of an attempt of `operation`.
  bool ShouldRoute(const Operation& operation) const;
  bool ShouldForward(SlotId slot, bool allows_follower) const;
  // Returns false if the connection has stalled.
  bool ForwardRead(OperationType type, SlotId slot, Arguments keys, ReplyFormat format);
  // Sends `query` to the next node that it needs, if any. It is then not done.
  void ContinueQuery(PendingRead& query);

  void RecordTimeout(const Operation& operation);
  // Returns whether the current input arrived with a command that has timed out.
  bool HasTimedOutInput() const;
  // Returns whether a command would wait for `slot`, although it arrived with one that timed out.
  bool HasTimedOut(SlotId slot, bool is_write) const;

  // Returns a writer to the core's reply buffer, which FinishReply() writes and empties.
  protocol::RespWriter BeginReply();
  void FinishReply();
  void WriteError(std::string_view message);
  void SendReply(const Operation& operation);
  // Sends the reply without its first byte. Returns false if that is not `sent_reply_type_`.
  bool SendReplyRemainder(const PendingWrite& write);
  // Clients retry TRYAGAIN, behind their later commands.
  std::string_view GetRefusalCode() const {
    return forwards_commands_ ? "UNAVAILABLE" : "TRYAGAIN";
  }
  std::string FormatSlotError(protocol::KeyStatus status, SlotId slot, NodeId leader);

  Connection& connection_;
  Core& core_;
  protocol::RespRequestParser parser_{GetKeyLayout};
  ReplyQueue operations_;
  const Operation* barrier_ = nullptr;  // No later command starts until it is done.
  SlotOrder& order_ = connection_.GetSlotOrder();
  std::unique_ptr<CommandRouter> router_;  // Null until a command is forwarded.
  std::unique_ptr<RemoteFetch> fetch_;     // Of the next keys of the input.
  std::unique_ptr<MultiRead> multi_read_;
  // The command of `multi_read_`, once the shedder has consumed the input behind it. The first byte
  // of the input then belongs to no command, and stays so that the stream keeps delivering it.
  std::string detached_command_;
  Operation detached_command_charge_;  // Only holds the memory.
  std::string_view command_input_;     // Of the current command.
  const bool forwards_commands_;
  uint32_t next_tag_ = 0;
  char sent_reply_type_ = 0;  // Of the first operation, after SendReplyType().
  size_t largest_write_bytes_ = 0;
  // Commands that arrived together share one hold timeout.
  std::optional<Instant> timed_out_arrival_time_;
};

}  // namespace slotkv::frontend
