#include "benchmarks/load/pipelined_driver.h"

#include <algorithm>

#include "base/bytes.h"

namespace slotkv::bench {
namespace {

constexpr auto kReconnectInterval = std::chrono::milliseconds(50);

}  // namespace

PipelinedDriver::Command PipelinedDriver::Command::GetSlice(size_t first_index,
                                                            size_t item_count) const {
  if (lookups.empty()) return {call, {}, updates.subspan(first_index, item_count)};
  return {call, lookups.subspan(first_index, item_count), {}};
}

void PipelinedDriver::StartLookups(std::span<GetItem> items, Client::Completion on_done) {
  StartCall({.lookups = items}, std::move(on_done));
}

void PipelinedDriver::StartUpdates(std::span<WriteItem> items, Client::Completion on_done) {
  StartCall({.updates = items}, std::move(on_done));
}

void PipelinedDriver::StartCall(Command batch, Client::Completion on_done) {
  const Clock::time_point deadline = Clock::now() + ToDuration(workload_.timeout_seconds);
  batch.call = calls_.insert(calls_.end(), {std::move(on_done), deadline, batch.GetItemCount()});
  SendBatch(batch);
}

void PipelinedDriver::Poll(std::chrono::microseconds max_wait) {
  if (max_wait.count() > 0) {
    poll_requests_.clear();
    for (const Node& node : nodes_) {
      if (!node.commands.empty()) poll_requests_.push_back(node.connection->GetPollRequest());
    }
    WaitForEvents(poll_requests_, max_wait);
  }
  for (size_t node_index = 0; node_index < nodes_.size(); ++node_index) {
    if (nodes_[node_index].commands.empty()) continue;
    try {
      ServeNode(node_index);
    } catch (const ConnectionError&) {
      FailNode(node_index, Status::kCancelled);
    }
  }
}

void PipelinedDriver::ServeNode(size_t node_index) {
  Node& node = nodes_[node_index];
  node.connection->Flush();
  if (!node.connection->Receive()) {
    if (Clock::now() > node.commands.front().call->deadline) FailNode(node_index, Status::kTimeout);
    return;
  }
  while (!node.commands.empty()) {
    const size_t size = HandleReply(node_index, node.commands.front(), node.connection->GetInput());
    if (size == 0) return;
    node.connection->Consume(size);
    node.commands.pop_front();
  }
}

void PipelinedDriver::FailNode(size_t node_index, Status lookup_status) {
  Node& node = nodes_[node_index];
  for (const Command& command : node.commands) {
    Complete(command, lookup_status, Status::kUnknownOutcome);
  }
  node.commands.clear();
  node.connection.reset();
  node.next_connect_time = Clock::now() + kReconnectInterval;
  HandleNodeFailure(node_index);
}

std::unique_ptr<Connection> PipelinedDriver::OpenConnection(const std::string& address) {
  return std::make_unique<Connection>(address);
}

size_t PipelinedDriver::FindOrAddNode(const std::string& address) {
  const size_t node_index = std::ranges::find(nodes_, address, &Node::address) - nodes_.begin();
  if (node_index == nodes_.size()) nodes_.emplace_back().address = address;
  return node_index;
}

void PipelinedDriver::ConnectNode(size_t node_index) {
  nodes_[node_index].connection = OpenConnection(nodes_[node_index].address);
}

void PipelinedDriver::Send(size_t node_index, const Command& command) {
  Node& node = nodes_[node_index];
  if (node.connection == nullptr && Clock::now() >= node.next_connect_time) {
    try {
      ConnectNode(node_index);
    } catch (const ConnectionError&) {
      FailNode(node_index, Status::kCancelled);
    }
  }
  if (node.connection == nullptr) return Complete(command, Status::kCancelled, Status::kCancelled);
  EncodeCommand(command, node.connection->GetOutput());
  node.commands.push_back(command);
}

void PipelinedDriver::Complete(const Command& command) {
  command.call->pending_item_count -= command.GetItemCount();
  if (command.call->pending_item_count > 0) return;
  const Client::Completion on_done = std::move(command.call->on_done);
  calls_.erase(command.call);
  on_done();
}

void PipelinedDriver::Complete(const Command& command, Status lookup_status, Status update_status) {
  for (GetItem& item : command.lookups) item.status = lookup_status;
  for (WriteItem& item : command.updates) item.status = update_status;
  Complete(command);
}

void PipelinedDriver::StoreValue(std::string_view value, GetItem& item) {
  item.value_size = value.size();
  item.status = value.size() <= item.buffer.size() ? Status::kOk : Status::kBufferTooSmall;
  if (item.status == Status::kOk) StoreBytes(item.buffer.data(), value);
}

}  // namespace slotkv::bench
