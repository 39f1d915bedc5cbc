#include "tests/simulation/cluster/pipeline_client.h"

#include "protocol/slot_hash.h"

namespace slotkv::simulation {
namespace {

using namespace std::chrono_literals;
using ValueType = protocol::RespValue::Type;

constexpr std::string_view kKeyMarker = "}~";
constexpr size_t kMaxKeyCount = 16;  // Each unknown outcome leaves one behind.
constexpr size_t kScannedKeyCount = 24;
constexpr size_t kMaxUnansweredCount = 64;
constexpr size_t kVersionDigitCount = 8;
// Exceeds what a node reserves for the reply of a forwarded read at first.
constexpr size_t kLargeValueBytes = 1100;

std::string MakeKeyPrefix(SlotId slot) {
  for (uint32_t number = 0;; ++number) {
    const std::string tag = std::to_string(number);
    if (protocol::ComputeSlot(tag) == slot) return fmt::format("{{{}{}", tag, kKeyMarker);
  }
}

bool IsFailure(std::span<const protocol::RespValue> reply) {
  return reply.empty() || reply[0].type == ValueType::kError;
}

std::string FormatValue(const protocol::RespValue& value) {
  if (value.type == ValueType::kNull) return "null";
  return value.type == ValueType::kInteger ? std::to_string(value.integer)
                                           : std::string(value.text);
}

}  // namespace

class PipelineClient::Pipeline final : io::StreamHandler {
 public:
  Pipeline(RunContext& context, io::EventLoop& loop) : context_(context), loop_(loop) {}

  bool IsFull() const { return callbacks_.size() >= kMaxUnansweredCount; }
  void CloseIfIdle() {
    if (callbacks_.empty()) stream_.reset();
  }

  // `on_reply` must not send a command.
  void SendCommand(const std::vector<std::string>& command, Callback<void(Reply)> on_reply) {
    if (stream_ == nullptr) {
      const NodeId node = context_.random.DrawBelow(context_.scenario.node_count);
      stream_ = loop_.Connect(GetClientAddress(GetNodeName(node)), *this);
      parser_ = {};
    }
    std::string bytes;
    protocol::AppendRespCommand(bytes,
                                std::vector<std::string_view>(command.begin(), command.end()));
    stream_->Write(bytes);
    callbacks_.push_back(std::move(on_reply));
  }

 private:
  size_t OnReceive(std::string_view input) override {
    using Result = protocol::RespReplyParser::Result;
    size_t offset = 0;
    while (offset < input.size()) {
      const Result result = parser_.Parse(input.substr(offset));
      if (result == Result::kIncomplete) break;
      if (result == Result::kMalformed || callbacks_.empty()) {
        context_.Fail("a pipeline got a malformed or unsolicited RESP reply");
        break;
      }
      const Reply reply = parser_.GetValues();
      if (IsFailure(reply) &&
          (reply[0].text.starts_with("MOVED") || reply[0].text.starts_with("TRYAGAIN"))) {
        context_.Fail(fmt::format("a node that forwards has replied {}", reply[0].text));
      }
      callbacks_.front()(reply);
      callbacks_.pop_front();
      offset += parser_.GetSize();
    }
    return offset;
  }

  void OnClose(const absl::Status& /*status*/) override {
    stream_.reset();
    for (auto& callback : std::exchange(callbacks_, {})) callback({});
  }

  RunContext& context_;
  io::EventLoop& loop_;
  std::unique_ptr<io::Stream> stream_;
  protocol::RespReplyParser parser_;
  std::deque<Callback<void(Reply)>> callbacks_;
};

PipelineClient::PipelineClient(RunContext& context, Machine& machine)
    : context_(context),
      process_(machine.StartProcess()),
      slot_(context.random.DrawBelow(context.scenario.slot_count)),
      key_prefix_(MakeKeyPrefix(slot_)),
      writer_(std::make_unique<Pipeline>(context, process_->GetLoop(0))),
      reader_(std::make_unique<Pipeline>(context, process_->GetLoop(0))),
      scanner_(std::make_unique<Pipeline>(context, process_->GetLoop(0))) {}

PipelineClient::~PipelineClient() { process_->Crash(); }

bool PipelineClient::OwnsKey(std::string_view key) {
  return key.find(kKeyMarker) != std::string_view::npos;
}

void PipelineClient::StartWorkload() {
  is_running_ = true;
  SendBurst();
  StoreScannedKeys();
}

void PipelineClient::SendBurst() {
  if (!is_running_) return;
  if (keys_.empty() || keys_.back().has_unknown_outcome) {
    if (keys_.size() == kMaxKeyCount) return;
    keys_.push_back({fmt::format("{}k{}", key_prefix_, keys_.size())});
  }
  Random& random = context_.random;
  if (random.DrawBool(0.1)) writer_->CloseIfIdle();
  if (random.DrawBool(0.3)) reader_->CloseIfIdle();
  for (size_t count = random.DrawBetween(1, 6); count > 0; --count) {
    if (!writer_->IsFull()) SendWriterCommand();
    if (!reader_->IsFull()) SendRead();
  }
  const auto max_pause = DrawOneOf<Duration>(random, {1ms, 50ms});
  context_.world.Schedule(random.DrawDuration({{}, max_pause}), [this] { SendBurst(); });
}

void PipelineClient::SendWriterCommand() {
  Random& random = context_.random;
  KeyState& key = keys_.back();
  std::vector<std::string> command = {
      DrawOneOf<std::string>(random, {"SET", "SET", "SETNX", "SETNX", "GETSET", "DEL", "GET"}),
      key.name};
  if (command[0] != "DEL" && command[0] != "GET") {
    command.push_back(fmt::format("{:0{}}", next_version_++, kVersionDigitCount));
    if (random.DrawBool(0.05)) command.back().resize(kLargeValueBytes, 'v');
  }
  writer_->SendCommand(
      command, [this, &key, command](Reply reply) { CheckWriterReply(key, command, reply); });
}

void PipelineClient::CheckWriterReply(KeyState& key, const std::vector<std::string>& command,
                                      Reply reply) {
  const std::string& name = command[0];
  key.has_unknown_outcome |= reply.empty() || reply[0].text.starts_with("UNKNOWNOUTCOME");
  if (key.has_unknown_outcome || IsFailure(reply)) return;
  std::string expected_reply = key.value.value_or("null");
  if (name == "SET") expected_reply = "OK";
  if (name == "SETNX") expected_reply = key.value ? "0" : "1";
  if (name == "DEL") expected_reply = std::exchange(key.value, std::nullopt) ? "1" : "0";
  if (command.size() > 2 && expected_reply != "0") key.value = command[2];
  if (const std::string actual_reply = FormatValue(reply[0]); actual_reply != expected_reply) {
    context_.Fail(fmt::format("pipelined {} {} returned {:.8}, but {:.8} was expected", name,
                              key.name, actual_reply, expected_reply));
  }
}

void PipelineClient::SendRead() {
  const KeyState& key = keys_.back();
  reader_->SendCommand({"GET", key.name}, [this, &key](Reply reply) {
    if (key.has_unknown_outcome || IsFailure(reply) || reply[0].type == ValueType::kNull) return;
    if (reply[0].text < last_read_value_) {
      context_.Fail(fmt::format("pipelined GET {} returned {:.8} after {:.8}", key.name,
                                reply[0].text, last_read_value_));
    }
    last_read_value_ = reply[0].text;
  });
}

void PipelineClient::StoreScannedKeys() {
  if (!is_running_) return;
  std::vector<std::string> command = {"MSET"};
  for (size_t index = 0; index < kScannedKeyCount; ++index) {
    command.insert(command.end(), {fmt::format("{}s{}", key_prefix_, index), ""});
  }
  scanner_->SendCommand(command, [this](Reply reply) {
    context_.world.Schedule(100ms, [this, has_failed = IsFailure(reply)] {
      has_failed ? StoreScannedKeys() : RequestScanPage(slot_);
    });
  });
}

void PipelineClient::RequestScanPage(uint64_t cursor) {
  if (!is_running_) return;
  for (size_t index = 0; cursor == slot_ && index < kScannedKeyCount; ++index) {
    unscanned_keys_.insert(fmt::format("{}s{}", key_prefix_, index));
  }
  scanner_->CloseIfIdle();
  scanner_->SendCommand(
      {"SCAN", std::to_string(cursor), "COUNT", "4"}, [this, cursor](Reply reply) {
        uint64_t next_cursor = cursor;
        if (!IsFailure(reply)) {
          next_cursor = std::stoull(std::string(reply[1].text));
          for (const auto& key : reply.subspan(3)) unscanned_keys_.erase(std::string(key.text));
        }
        if (next_cursor % kSlotCount != slot_) {
          if (!unscanned_keys_.empty())
            context_.Fail("SCAN missed key " + *unscanned_keys_.begin());
          next_cursor = slot_;
        }
        context_.world.Schedule(context_.random.DrawDuration({{}, 300ms}),
                                [this, next_cursor] { RequestScanPage(next_cursor); });
      });
}

}  // namespace slotkv::simulation
