// The driver for RESP servers, standalone or clustered.
#include <algorithm>

#include "benchmarks/load/pipelined_driver.h"
#include "benchmarks/load/resp_session.h"
#include "protocol/slot_hash.h"

namespace slotkv::bench {
namespace {

using protocol::RespReplyParser;
using protocol::RespValue;

constexpr uint32_t kMaxRedirectCount = 8;

class RespDriver final : public PipelinedDriver {
 public:
  explicit RespDriver(const Workload& workload) : PipelinedDriver(workload) {
    const Topology topology = DiscoverTopology(workload, workload.resp_routing);
    has_one_shard_ = topology.ranges.size() == 1 && topology.ranges[0].addresses.size() > 1;
    leaders_.resize(topology.is_cluster ? kSlotCount : 1);
    for (const SlotRange& range : topology.ranges) {
      const size_t node_index = FindOrAddNode(range.addresses[0]);
      const size_t end_slot = std::min<size_t>(range.last_slot + 1, leaders_.size());
      std::fill(leaders_.begin() + range.first_slot, leaders_.begin() + end_slot, node_index);
    }
  }

 private:
  SlotId GetSlot(std::string_view key) const {
    return leaders_.size() == 1 ? 0 : protocol::ComputeSlot(key);
  }

  void SendBatch(const Command& batch) override {
    for (size_t first = 0, end = 0; first < batch.GetItemCount(); first = end) {
      const SlotId slot = GetSlot(batch.GetKey(first));
      end = first + 1;
      while (workload_.protocol == Protocol::kRespMulti && end < batch.GetItemCount() &&
             ((has_one_shard_ && batch.updates.empty()) || GetSlot(batch.GetKey(end)) == slot) &&
             (batch.updates.empty() ||
              batch.updates[end].value.has_value() == batch.updates[first].value.has_value())) {
        ++end;
      }
      Send(leaders_[slot], batch.GetSlice(first, end - first));
    }
  }

  void EncodeCommand(const Command& command, std::string& output) override {
    const bool is_multi = command.GetItemCount() > 1;
    arguments_.clear();
    if (!command.lookups.empty()) {
      arguments_.emplace_back(is_multi ? "MGET" : "GET");
    } else if (command.updates[0].value) {
      arguments_.emplace_back(is_multi ? "MSET" : "SET");
    } else {
      arguments_.emplace_back("DEL");
    }
    for (const GetItem& item : command.lookups) arguments_.push_back(item.key);
    for (const WriteItem& item : command.updates) {
      arguments_.push_back(item.key);
      if (item.value) arguments_.push_back(*item.value);
    }
    protocol::AppendRespCommand(output, arguments_);
  }

  size_t HandleReply(size_t node_index, const Command& command, std::string_view input) override {
    if (parsers_.size() <= node_index) parsers_.resize(node_index + 1);
    RespReplyParser& parser = parsers_[node_index];
    const RespReplyParser::Result result = parser.Parse(input);
    if (result == RespReplyParser::Result::kIncomplete) return 0;
    if (result == RespReplyParser::Result::kMalformed) throw ConnectionError("malformed reply");
    const size_t size = parser.GetSize();
    const std::span<const RespValue> values = parser.GetValues();
    if (values[0].type == RespValue::Type::kError) {
      HandleError(command, values[0].text);
    } else if (command.lookups.empty()) {
      Complete(command, Status::kOk, Status::kOk);
    } else {
      StoreValues(command, values.subspan(command.lookups.size() > 1 ? 1 : 0));
    }
    return size;
  }

  void StoreValues(const Command& command, std::span<const RespValue> values) {
    if (values.size() != command.lookups.size()) throw ConnectionError("wrong number of values");
    for (size_t index = 0; index < values.size(); ++index) {
      if (values[index].type == RespValue::Type::kNull) {
        command.lookups[index].status = Status::kNotFound;
      } else {
        StoreValue(values[index].text, command.lookups[index]);
      }
    }
    Complete(command);
  }

  void HandleError(Command command, std::string_view message) {
    if (message.starts_with("MOVED ") && ++command.redirect_count <= kMaxRedirectCount) {
      const size_t node_index = FindOrAddNode(std::string(message.substr(message.rfind(' ') + 1)));
      leaders_[GetSlot(command.GetKey(0))] = node_index;
      return Send(node_index, command);
    }
    const bool is_refusal = std::ranges::any_of(
        std::array{"MOVED ", "TRYAGAIN ", "UNAVAILABLE ", "CLUSTERDOWN ", "OOM "},
        [message](std::string_view code) { return message.starts_with(code); });
    Complete(command, Status::kProtocolError,
             is_refusal ? Status::kProtocolError : Status::kUnknownOutcome);
  }

  std::unique_ptr<Connection> OpenConnection(const std::string& address) override {
    return RespSession(address, workload_).ReleaseConnection();
  }

  // Routes the node's slots to another node, which redirects to their current leaders.
  void HandleNodeFailure(size_t node_index) override {
    if (node_index < parsers_.size()) parsers_[node_index] = {};
    std::ranges::replace(leaders_, node_index, (node_index + 1) % GetNodeCount());
  }

  std::vector<uint16_t> leaders_;         // Node indexes by slot. One element if standalone.
  std::vector<RespReplyParser> parsers_;  // By node index.
  std::vector<std::string_view> arguments_;
  bool has_one_shard_ = false;  // As slotkv advertises, whose MGET may span slots.
};

}  // namespace

std::unique_ptr<Driver> CreateRespDriver(const Workload& workload) {
  return std::make_unique<RespDriver>(workload);
}

}  // namespace slotkv::bench
