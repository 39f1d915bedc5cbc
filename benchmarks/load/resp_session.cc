#include "benchmarks/load/resp_session.h"

#include <fmt/format.h>

namespace slotkv::bench {
namespace {

using protocol::RespReplyParser;
using protocol::RespValue;

// Removes the first value of `values`, with its descendants, and returns them.
std::span<const RespValue> TakeSubtree(std::span<const RespValue>& values) {
  size_t size = 1;
  for (size_t index = 0; index < size; ++index) {
    if (index == values.size()) throw ConnectionError("CLUSTER SLOTS has too few elements");
    const RespValue::Type type = values[index].type;
    if (type == RespValue::Type::kArray || type == RespValue::Type::kMap) {
      size += values[index].integer;
    }
  }
  const std::span<const RespValue> subtree = values.first(size);
  values = values.subspan(size);
  return subtree;
}

SlotRange ParseSlotRange(std::span<const RespValue> fields) {
  const int64_t first_slot = TakeSubtree(fields)[0].integer;
  const int64_t last_slot = TakeSubtree(fields)[0].integer;
  if (first_slot < 0 || last_slot < first_slot || last_slot >= int64_t{kSlotCount}) {
    throw ConnectionError(fmt::format("CLUSTER SLOTS has the range {}-{}", first_slot, last_slot));
  }
  SlotRange range{static_cast<SlotId>(first_slot), static_cast<SlotId>(last_slot), {}};
  do {
    std::span<const RespValue> node = TakeSubtree(fields).subspan(1);
    const std::string_view host = TakeSubtree(node)[0].text;
    range.addresses.push_back(fmt::format("{}:{}", host, TakeSubtree(node)[0].integer));
  } while (!fields.empty());
  return range;
}

Topology FetchTopology(const std::string& seed, const Workload& workload, TopologyView view) {
  RespSession session(seed, workload);
  if (const RespValue reply = session.Execute({"PING"})[0]; reply.type == RespValue::Type::kError) {
    throw ConnectionError(fmt::format("{} answered PING with {:?}", seed, reply.text));
  }
  std::span<const RespValue> values;
  if (view == TopologyView::kLeaders) values = session.Execute({"SLOTKV", "LEADERS"});
  if (values.empty() || values[0].type == RespValue::Type::kError) {
    values = session.Execute({"CLUSTER", "SLOTS"});
  }
  if (values[0].type == RespValue::Type::kError) return {false, {{0, kSlotCount - 1, {seed}}}};
  Topology topology{true, {}};
  for (values = values.subspan(1); !values.empty();) {
    topology.ranges.push_back(ParseSlotRange(TakeSubtree(values).subspan(1)));
  }
  if (topology.ranges.empty()) throw ConnectionError(fmt::format("{} reports no slots", seed));
  return topology;
}

}  // namespace

RespSession::RespSession(const std::string& address, const Workload& workload)
    : connection_(std::make_unique<Connection>(address, workload.access)),
      timeout_(ToDuration(workload.timeout_seconds)) {
  if (workload.access.GetRespPassword().empty()) return;
  const RespValue reply = Execute({"AUTH", workload.access.GetRespPassword()})[0];
  if (reply.type == RespValue::Type::kError) {
    throw ConnectionError(fmt::format("{} rejected the password: {:?}", address, reply.text));
  }
}

std::span<const RespValue> RespSession::ExecuteCommand(
    std::span<const std::string_view> arguments) {
  const Clock::time_point deadline = Clock::now() + timeout_;
  protocol::AppendRespCommand(connection_->GetOutput(), arguments);
  RespReplyParser::Result result;
  do {
    connection_->AwaitInput(deadline);
    result = parser_.Parse(connection_->GetInput());
  } while (result == RespReplyParser::Result::kIncomplete);
  if (result == RespReplyParser::Result::kMalformed) throw ConnectionError("the reply is not RESP");
  connection_->Consume(parser_.GetSize());
  return parser_.GetValues();
}

Topology DiscoverTopology(const Workload& workload, TopologyView view) {
  std::string causes;
  for (const std::string& seed : workload.seeds) {
    try {
      return FetchTopology(seed, workload, view);
    } catch (const ConnectionError& error) {
      causes += fmt::format("; {}", error.what());
    }
  }
  throw ConnectionError("no seed answered" + causes);
}

}  // namespace slotkv::bench
