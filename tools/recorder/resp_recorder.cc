#include "tools/recorder/resp_recorder.h"

#include <algorithm>

#include "protocol/batch_format.h"
#include "protocol/routing_table.h"
#include "protocol/slot_hash.h"
#include "tools/checker/conditional_requests.h"

namespace slotkv::recorder {
namespace {

using protocol::RespValue;

// Shorter than a failover, so that a paused leader finds requests that began after its successor's.
constexpr double kReplyTimeoutSeconds = 0.5;
constexpr int kMaxAttemptCount = 8;

RespValue ExecuteCommand(bench::RespSession& session, const Operation& operation) {
  if (operation.options) {
    const std::vector<std::string> command =
        checker::MakeRespCommand(operation.type, *operation.options, operation.key,
                                 operation.value.value_or(""), operation.expected_value);
    return session.ExecuteCommand(std::vector<std::string_view>(command.begin(), command.end()))[0];
  }
  if (operation.type == OperationType::kGet) return session.Execute({"GET", operation.key})[0];
  if (!operation.value) return session.Execute({"DEL", operation.key})[0];
  return session.Execute({"SET", operation.key, *operation.value})[0];
}

// Sends one frame of the batch protocol, and returns the body of its reply.
std::string ExchangeFrame(bench::Connection& connection, protocol::FrameHeader header,
                          std::string_view body) {
  header.body_size = body.size();
  connection.GetOutput().append(AsBytes(header)).append(body);
  const auto deadline = bench::Clock::now() + bench::ToDuration(kReplyTimeoutSeconds);
  const auto read_bytes = [&](size_t size) {
    while (connection.GetInput().size() < size) connection.AwaitInput(deadline);
    std::string bytes(connection.GetInput().substr(0, size));
    connection.Consume(size);
    return bytes;
  };
  return read_bytes(LoadFixed<protocol::FrameHeader>(read_bytes(sizeof(header)).data()).body_size);
}

// Returns the address of a follower of each slot, or of its leader if it has none. Only the batch
// protocol names followers.
std::vector<std::string> FetchFollowerAddresses(const bench::Workload& options) {
  bench::Connection connection(options.seeds.front(), options.access);
  ExchangeFrame(connection, {.type = protocol::FrameType::kHello}, options.access.password);
  const absl::StatusOr<protocol::RoutingTable> table = protocol::DecodeRoutingTable(ExchangeFrame(
      connection, {.type = protocol::FrameType::kGetRoutes, .flags = protocol::kFollowerReadsFlag},
      AsBytes(MapVersion{0})));
  if (!table.ok()) throw bench::ConnectionError(table.status().ToString());
  std::vector<std::string> addresses(kSlotCount);
  for (size_t slot = 0; slot < kSlotCount; ++slot) {
    const protocol::Followers& followers = table->followers.at(slot);
    for (const NodeId node : {table->leaders[slot], followers[0], followers[1]}) {
      if (node != kNoNode) addresses[slot] = table->addresses.at(node);
    }
  }
  return addresses;
}

}  // namespace

RespRecorder::RespRecorder(std::string name, Routing routing, const Workload& workload,
                           History& history)
    : name_(std::move(name)),
      routing_(routing),
      history_(history),
      connection_options_{.seeds = workload.seeds,
                          .access = workload.access,
                          .timeout_seconds = kReplyTimeoutSeconds},
      first_addresses_(kSlotCount) {}

void RespRecorder::ExecuteOperation(OperationType type, const std::string& key, Random& random) {
  Operation operation = history_.StartOperation(type, key);
  ExecuteOperation(operation, random);
}

void RespRecorder::ExecuteOperation(Operation& operation, Random& random) {
  std::string address = first_addresses_[protocol::ComputeSlot(operation.key)];
  if (address.empty()) return RefreshMap(random);
  int attempt_count = 0;
  while (!address.empty() && attempt_count++ < kMaxAttemptCount) {
    address = SendCommand(address, operation, random);
  }
  history_.FinishOperation(name_, operation);
  if (routing_ == Routing::kLeader && (attempt_count > 1 || operation.outcome != Outcome::kOk)) {
    RefreshMap(random);
  }
}

void RespRecorder::RefreshMap(Random& random) {
  std::ranges::shuffle(connection_options_.seeds, random);
  try {
    if (routing_ == Routing::kInitialFollower) {
      first_addresses_ = FetchFollowerAddresses(connection_options_);
      return;
    }
    for (const bench::SlotRange& range :
         bench::DiscoverTopology(connection_options_, bench::TopologyView::kLeaders).ranges) {
      std::fill(first_addresses_.begin() + range.first_slot,
                first_addresses_.begin() + range.last_slot + 1, range.addresses.front());
    }
  } catch (const bench::ConnectionError&) {
    return;  // The next operation fails and refreshes again.
  }
}

std::string RespRecorder::SendCommand(const std::string& address, Operation& operation,
                                      Random& random) {
  RespValue reply;
  try {
    const auto [session, is_new] = sessions_.try_emplace(address, address, connection_options_);
    if (is_new && routing_ == Routing::kInitialFollower) session->second.Execute({"READONLY"});
    reply = ExecuteCommand(session->second, operation);
  } catch (const bench::ConnectionError& error) {
    const bool was_connected = sessions_.erase(address) > 0;
    operation.outcome = was_connected ? Outcome::kUnknown : Outcome::kFailed;
    operation.error = error.what();
    const std::vector<std::string>& seeds = connection_options_.seeds;
    return was_connected ? "" : seeds[random() % seeds.size()];
  }
  if (reply.type == RespValue::Type::kError) {
    operation.outcome =
        reply.text.starts_with("UNKNOWNOUTCOME") ? Outcome::kUnknown : Outcome::kFailed;
    operation.error = reply.text;
    return reply.text.starts_with("MOVED ") ? operation.error.substr(reply.text.rfind(' ') + 1)
                                            : "";
  }
  operation.outcome = Outcome::kOk;
  operation.error.clear();
  if (operation.options) {
    const auto parse_value = [&](std::string_view value) {
      return ParseValue(operation.key, value);
    };
    checker::RecordRespReply(reply, parse_value, *operation.options);
    return "";
  }
  if (reply.type == RespValue::Type::kBulkString) operation.value = reply.text;
  if (reply.type == RespValue::Type::kInteger) operation.existed = reply.integer > 0;
  return "";
}

}  // namespace slotkv::recorder
