#include "tests/simulation/cluster/frame_caller.h"

namespace slotkv::simulation {

using protocol::FrameHeader;

struct FrameCaller::NodeConnection final : io::StreamHandler {
  NodeConnection(FrameCaller& caller, NodeId node_id)
      : owner(caller),
        node(node_id),
        stream(caller.loop_.Connect(GetClientAddress(GetNodeName(node_id)), *this)) {}

  size_t OnReceive(std::string_view input) override {
    ByteReader reader(input);
    size_t consumed_size = 0;
    while (true) {
      const auto header = reader.ReadFixed<FrameHeader>();
      const std::string_view body = reader.ReadBytes(header.body_size);
      if (!reader.IsValid()) return consumed_size;
      consumed_size += sizeof(header) + body.size();
      const bool is_error = header.type == protocol::FrameType::kError;
      if (is_error && body.front() != static_cast<char>(protocol::ErrorCode::kOverloaded)) {
        owner.context_.Fail(fmt::format("node {} refused a frame: {}", node, body.substr(1)));
      }
      FinishCall(header.tag, is_error ? std::nullopt : std::optional<std::string>(body));
    }
  }

  void OnClose(const absl::Status&) override { owner.CloseConnection(node); }

  void FinishCall(uint32_t tag, std::optional<std::string> body) {
    auto call = calls.extract(tag);
    if (call.empty()) return;
    owner.loop_.Post(owner.loop_.GetIndex(),
                     std::bind_front(std::move(call.mapped()), std::move(body)));
  }

  FrameCaller& owner;
  NodeId node;
  std::unique_ptr<io::Stream> stream;
  std::map<uint32_t, ReplyCallback> calls;  // By tag.
};

FrameCaller::FrameCaller(RunContext& context, io::EventLoop& loop)
    : context_(context), loop_(loop) {}

FrameCaller::~FrameCaller() = default;

void FrameCaller::SendFrame(NodeId node, FrameHeader header, std::string_view body,
                            ReplyCallback on_reply) {
  constexpr Duration kTimeout = std::chrono::seconds(4);
  std::unique_ptr<NodeConnection>& connection = connections_[node];
  if (connection == nullptr) connection = std::make_unique<NodeConnection>(*this, node);
  header.body_size = body.size();
  header.tag = ++last_tag_;
  connection->calls[header.tag] = std::move(on_reply);
  connection->stream->Write(std::string(AsBytes(header)).append(body));
  context_.world.Schedule(kTimeout, [this, node, tag = header.tag] {
    const auto entry = connections_.find(node);
    if (entry != connections_.end() && entry->second->calls.contains(tag)) CloseConnection(node);
  });
}

void FrameCaller::CloseConnection(NodeId node) {
  const std::unique_ptr<NodeConnection> connection = std::move(connections_.extract(node).mapped());
  while (!connection->calls.empty()) {
    connection->FinishCall(connection->calls.begin()->first, std::nullopt);
  }
}

}  // namespace slotkv::simulation
