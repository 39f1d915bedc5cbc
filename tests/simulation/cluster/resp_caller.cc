#include "tests/simulation/cluster/resp_caller.h"

namespace slotkv::simulation {

struct RespCaller::NodeConnection final : io::StreamHandler {
  NodeConnection(RespCaller& caller, const std::string& node_address)
      : owner(caller), address(node_address), stream(caller.loop_.Connect(node_address, *this)) {
    if (owner.sends_readonly_) {
      stream->Write("READONLY\r\n");
      expected_prefix = "+OK\r\n";
    }
  }

  size_t OnReceive(std::string_view input) override {
    if (!input.starts_with(expected_prefix)) {
      if (!expected_prefix.starts_with(input)) owner.context_.Fail(address + " refused READONLY");
      return 0;
    }
    const size_t prefix_size = std::exchange(expected_prefix, {}).size();
    return prefix_size + ReceiveReply(input.substr(prefix_size));
  }

  size_t ReceiveReply(std::string_view input) {
    using Result = protocol::RespReplyParser::Result;
    const Result result = parser.Parse(input);
    if (result == Result::kIncomplete) return 0;
    if (result == Result::kMalformed || parser.GetSize() != input.size() || owner.IsIdle() ||
        owner.address_ != address) {
      owner.context_.Fail(fmt::format("{} sent a malformed or unsolicited RESP reply", address));
    } else {
      owner.FinishCommand(parser.GetValues());
    }
    return input.size();
  }

  void OnClose(const absl::Status&) override { owner.CloseConnection(address); }

  RespCaller& owner;
  std::string address;
  std::unique_ptr<io::Stream> stream;
  std::string_view expected_prefix;
  protocol::RespReplyParser parser;
};

RespCaller::RespCaller(RunContext& context, io::EventLoop& loop, bool sends_readonly)
    : context_(context),
      loop_(loop),
      sends_readonly_(sends_readonly),
      timer_(loop.CreateTimer([this] { CloseConnection(address_); })) {}

RespCaller::~RespCaller() = default;

void RespCaller::SendCommand(const std::string& address,
                             std::span<const std::string_view> arguments, Duration timeout,
                             ReplyCallback on_reply) {
  SLOTKV_CHECK(IsIdle());
  std::unique_ptr<NodeConnection>& connection = connections_[address];
  if (connection == nullptr) connection = std::make_unique<NodeConnection>(*this, address);
  std::string command;
  protocol::AppendRespCommand(command, arguments);
  connection->stream->Write(command);
  address_ = address;
  on_reply_ = std::move(on_reply);
  timer_->Start(timeout);
}

void RespCaller::FinishCommand(std::span<const protocol::RespValue> values) {
  timer_->Cancel();
  std::exchange(on_reply_, nullptr)(values);
}

void RespCaller::CloseConnection(const std::string& address) {
  const bool is_awaited = !IsIdle() && address == address_;
  connections_.erase(connections_.find(address));  // May destroy `address`.
  if (is_awaited) FinishCommand({});
}

}  // namespace slotkv::simulation
