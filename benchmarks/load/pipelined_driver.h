#pragma once

#include <deque>
#include <list>
#include <memory>
#include <string>
#include <vector>

#include "benchmarks/load/connection.h"
#include "benchmarks/load/driver.h"

namespace slotkv::bench {

// The part of a driver that is common to protocols whose replies arrive in request order: it tracks
// the commands of each connection, timeouts and reconnection. It never resends a write whose
// outcome is unknown.
class PipelinedDriver : public Driver {
 public:
  void StartLookups(std::span<GetItem> items, Client::Completion on_done) final;
  void StartUpdates(std::span<WriteItem> items, Client::Completion on_done) final;
  void Poll(std::chrono::microseconds max_wait) final;

 protected:
  struct Call {
    Client::Completion on_done;
    Clock::time_point deadline;
    size_t pending_item_count;
  };

  // One request and its reply. Exactly one of `lookups` and `updates` is not empty.
  struct Command {
    std::list<Call>::iterator call;
    std::span<GetItem> lookups;
    std::span<WriteItem> updates;
    uint32_t redirect_count = 0;

    size_t GetItemCount() const { return lookups.size() + updates.size(); }
    std::string_view GetKey(size_t index) const {
      return lookups.empty() ? updates[index].key : lookups[index].key;
    }
    Command GetSlice(size_t first_index, size_t item_count) const;
  };

  // `workload` must outlive the driver.
  explicit PipelinedDriver(const Workload& workload) : workload_(workload) {}

  // Splits `batch` into commands and calls Send() for each.
  virtual void SendBatch(const Command& batch) = 0;
  virtual void EncodeCommand(const Command& command, std::string& output) = 0;
  // Handles the reply to `command`, with which `input` begins, by calling Complete() or Send().
  // Returns its size, or 0 if it is incomplete. Throws ConnectionError if it is malformed.
  virtual size_t HandleReply(size_t node_index, const Command& command, std::string_view input) = 0;
  virtual std::unique_ptr<Connection> OpenConnection(const std::string& address);
  // Called when the connection to a node has failed.
  virtual void HandleNodeFailure(size_t /*node_index*/) {}

  // Returns the index of the node with `address`, adding it if it is new.
  size_t FindOrAddNode(const std::string& address);
  size_t GetNodeCount() const { return nodes_.size(); }

  // Opens the connection to a node now rather than at its first command. Throws ConnectionError.
  void ConnectNode(size_t node_index);
  void Send(size_t node_index, const Command& command);
  // Requires: every item of `command` has its status.
  void Complete(const Command& command);
  // Gives every item of `command` the status for its kind, and completes it.
  void Complete(const Command& command, Status lookup_status, Status update_status);

  static void StoreValue(std::string_view value, GetItem& item);

  const Workload& workload_;

 private:
  struct Node {
    std::string address;
    std::unique_ptr<Connection> connection;
    std::deque<Command> commands;  // Sent, and not yet answered.
    Clock::time_point next_connect_time;
  };

  void StartCall(Command batch, Client::Completion on_done);
  void ServeNode(size_t node_index);
  void FailNode(size_t node_index, Status lookup_status);

  std::deque<Node> nodes_;
  std::list<Call> calls_;
  std::vector<pollfd> poll_requests_;
};

}  // namespace slotkv::bench
