#include "tests/simulation/cluster/resp_client.h"

#include "tools/checker/conditional_requests.h"

namespace slotkv::simulation {

using checker::OperationType;
using checker::Outcome;
using ValueType = protocol::RespValue::Type;
using std::chrono::milliseconds;

RespClient::RespClient(RunContext& context, History& history, Machine& machine, uint32_t id)
    : context_(context),
      history_(history),
      id_(id),
      process_(machine.StartProcess()),
      caller_(context, process_->GetLoop(0),
              id % 2 == 1 && context.scenario.follower_reads != FollowerReads::kOff),
      addresses_(context.scenario.slot_count) {}

void RespClient::StartWorkload() {
  is_workload_running_ = true;
  IssueRandomCommand();
}

void RespClient::IssueRandomCommand() {
  if (!is_workload_running_) return;
  Random& random = context_.random;
  Register* const conditional_target = history_.DrawConditionalRegister();
  Register& target = conditional_target != nullptr ? *conditional_target : history_.DrawRegister();
  // Every other client only reads, so that no held write keeps it from reading at a stale leader.
  const bool is_write = id_ % 2 == 0 && random.DrawBool(context_.scenario.write_probability);
  const OperationType type = is_write ? history_.DrawWriteType() : OperationType::kGet;
  const OperationHandle handle =
      conditional_target != nullptr && is_write && random.DrawBool(0.9)
          ? history_.BeginConditionalWrite(target, /*is_native=*/false, id_)
          : history_.BeginOperation(target, type, id_);

  std::vector<std::string> command = MakeCommand(handle);
  const std::string& other_key =
      history_.GetRegisters()[get_count_ % history_.GetRegisters().size()].keys.front();
  const bool spans_slots = command[0] == "GET" && ++get_count_ % 3 == 0;
  if (spans_slots) command = {"MGET", other_key, command[1]};
  const std::vector<std::string_view> arguments(command.begin(), command.end());
  std::string& address = addresses_[target.slot];
  if (address.empty()) {
    address = GetClientAddress(GetNodeName(random.DrawBelow(context_.scenario.node_count)));
  }
  const auto timeout = DrawOneOf<Duration>(random, {milliseconds(400), milliseconds(5000)});
  caller_.SendCommand(address, arguments, timeout, [this, handle, spans_slots](Reply reply) {
    if (spans_slots && reply.size() == 3) reply = reply.last(1);
    if (!HandleReply(handle, reply)) {
      context_.Fail(
          fmt::format("key {}: unexpected RESP reply ({} values, text \"{}\", integer {})",
                      handle.target->keys.front(), reply.size(),
                      reply[0].type == ValueType::kError ? reply[0].text : "", reply[0].integer));
    }
    context_.world.Schedule(history_.DrawThinkTime(), [this] { IssueRandomCommand(); });
  });
}

std::vector<std::string> RespClient::MakeCommand(OperationHandle handle) const {
  const checker::Operation& operation = handle.GetOperation();
  const std::vector<std::string>& keys = handle.target->keys;
  if (operation.options) {
    return checker::MakeRespCommand(operation.type, *operation.options, keys[0],
                                    history_.MakeValue(keys[0], operation.value.value_or(0)),
                                    history_.MakeValue(keys[0], operation.options->expected_value));
  }
  std::vector<std::string> command = {keys.size() > 1 ? "MGET" : "GET"};
  if (operation.type == OperationType::kPut) command = {keys.size() > 1 ? "MSET" : "SET"};
  if (operation.type == OperationType::kDelete) command = {"DEL"};
  for (const std::string& key : keys) {
    command.push_back(key);
    if (operation.value) command.push_back(history_.MakeValue(key, *operation.value));
  }
  return command;
}

bool RespClient::HandleReply(OperationHandle handle, Reply reply) {
  if (reply.empty()) {
    addresses_[handle.target->slot].clear();
    history_.EndOperation(handle, Outcome::kUnknown);
    return true;
  }
  if (reply[0].type == ValueType::kError) return HandleError(handle, reply[0].text);
  const size_t key_count = handle.target->keys.size();
  checker::Operation& operation = handle.GetOperation();
  if (operation.options) {
    const auto parse_value = [&](std::string_view value) {
      return history_.ParseValue(handle.target->keys[0], value);
    };
    checker::RecordRespReply(reply[0], parse_value, *operation.options);
    history_.EndOperation(handle, Outcome::kOk);
    return reply.size() == 1;
  }
  if (operation.type == OperationType::kGet) {
    const Reply values = key_count == 1 ? reply : reply.subspan(1);
    return values.size() == key_count && HandleValues(handle, values);
  }
  if (operation.type == OperationType::kDelete) operation.existed = reply[0].integer != 0;
  history_.EndOperation(handle, Outcome::kOk);
  if (operation.type == OperationType::kPut) return reply[0].text == "OK";
  return reply[0].type == ValueType::kInteger &&
         (reply[0].integer == 0 || reply[0].integer == static_cast<int64_t>(key_count));
}

bool RespClient::HandleError(OperationHandle handle, std::string_view error) {
  const bool is_unknown = error.starts_with("UNKNOWNOUTCOME ");
  history_.EndOperation(handle, is_unknown ? Outcome::kUnknown : Outcome::kFailed);
  std::string& address = addresses_[handle.target->slot];
  const bool may_redirect = context_.scenario.resp_topology == server::RespTopology::kLeaders;
  if (may_redirect && error.starts_with("MOVED ")) {
    if (!caller_.SendsReadOnly()) {
      address = error.substr(error.rfind(' ') + 1);
    } else if (context_.random.DrawBool(0.3)) {
      address.clear();  // Following the redirect would leave it at the leader.
    }
    return true;
  }
  address.clear();
  return is_unknown || (may_redirect && error.starts_with("TRYAGAIN ")) ||
         error.starts_with("CLUSTERDOWN ") || error.starts_with("UNAVAILABLE ") ||
         (context_.may_lack_space && error.starts_with("DISKFULL ")) ||
         (context_.scenario.may_fill_index && error.starts_with("OOM "));
}

bool RespClient::HandleValues(OperationHandle handle, Reply values) {
  const std::vector<std::string>& keys = handle.target->keys;
  std::optional<uint64_t> value_id;
  if (values[0].type == ValueType::kBulkString) {
    history_.EndGet(handle, keys[0], values[0].text);
    value_id = handle.GetOperation().value;
  } else {
    history_.EndGet(handle, keys[0], std::nullopt);
  }
  for (size_t index = 0; index < keys.size(); ++index) {
    if (value_id ? values[index].text != history_.MakeValue(keys[index], *value_id)
                 : values[index].type != ValueType::kNull) {
      context_.Fail(
          fmt::format("MGET saw keys {} and {} in different states", keys[0], keys[index]));
    }
  }
  return true;
}

}  // namespace slotkv::simulation
