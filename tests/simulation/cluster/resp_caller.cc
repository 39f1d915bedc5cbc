#include "tests/simulation/cluster/resp_caller.h"

namespace slotkv::simulation {

struct RespCaller::NodeConnection final : io::StreamHandler {
  NodeConnection(RespCaller& caller, const std::string& node_address)
      : owner(caller), address(node_address), stream(caller.loop_.Connect(node_address, *this)) {}

  size_t OnReceive(std::string_view input) override {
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
  protocol::RespReplyParser parser;
};

RespCaller::RespCaller(RunContext& context, io::EventLoop& loop)
    : context_(context),
      loop_(loop),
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
