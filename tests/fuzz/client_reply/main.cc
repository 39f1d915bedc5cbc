// Feeds arbitrary replies, connection failures and delays to a client that has calls in flight.
// Each call must complete exactly once, and its memory, which is freed then, must not be accessed.
#include <fuzzer/FuzzedDataProvider.h>

#include <array>
#include <list>

#include "tests/unit/client/fake_environment.h"

namespace slotkv::client {
namespace {

using protocol::FrameType;

constexpr Duration kCallTimeout = std::chrono::milliseconds(600);
constexpr size_t kMaxStepCount = 100;

class FuzzedCall final : public BatchObserver {
 public:
  FuzzedCall(Core& core, FrameType type) {
    Batch batch{.timeout = kCallTimeout};
    if (type == FrameType::kReadCatalog) {
      batch.catalog_request = &memory_->catalog_request;
    } else if (type == FrameType::kWrite) {
      batch.writes = memory_->writes;
    } else {
      batch.gets = memory_->gets;
    }
    SLOTKV_CHECK(core.Submit(batch, *this));
  }

  void OnBatchDone() override {
    SLOTKV_CHECK(!IsDone());
    for (const GetItem& item : memory_->gets) {
      SLOTKV_CHECK(item.status != Status::kOk || item.value_size <= item.buffer.size());
    }
    memory_.reset();
  }

  bool IsDone() const { return memory_ == nullptr; }

 private:
  struct Memory {
    CatalogRequest catalog_request;
    std::vector<char> buffer = std::vector<char>(8);
    std::array<GetItem, 4> gets = {{{"a", buffer}, {"b", buffer}, {"c", buffer}, {"b", {}}}};
    std::array<WriteItem, 3> writes = {{{"a", "value"}, {"b"}, {"c", ""}}};
  };

  std::unique_ptr<Memory> memory_ = std::make_unique<Memory>();
};

// Each of the two nodes leads half of the slots and follows the others.
std::string EncodeReplicatedRoutes(const std::vector<std::string>& addresses) {
  protocol::SlotMap map{.version = 1};
  for (const NodeId node : {0, 1}) {
    map.nodes[node] = {.incarnation = 1, .client_address = addresses[node]};
    const auto follower = static_cast<NodeId>(1 - node);
    protocol::AppendRange(map.ranges, node * kSlotCount / 2, (node + 1) * kSlotCount / 2 - 1,
                          {.active = {.epoch = 1, .voters = {{node, 1}, {follower, 1}}}});
  }
  return EncodeFrame(FrameType::kRoutes, protocol::EncodeRoutingTable(map, true));
}

std::string DrawReply(FuzzedDataProvider& input, const std::vector<std::string>& addresses) {
  const auto draw_number = [&](uint8_t maximum) {
    return input.ConsumeIntegralInRange<uint8_t>(0, maximum);
  };
  const uint32_t tag = draw_number(4);
  std::string bytes = input.ConsumeRandomLengthString(64);
  switch (draw_number(6)) {
    case 0:
      return EncodeHelloReply(input.ConsumeIntegral<uint64_t>());
    case 1: {
      const std::vector<NodeId> leaders = {draw_number(2), draw_number(2)};
      return EncodeRoutes(draw_number(255), addresses, leaders);
    }
    case 2: {
      const size_t item_index = draw_number(3);
      return EncodeResult(tag, item_index, static_cast<protocol::KeyStatus>(draw_number(13)),
                          bytes);
    }
    case 3: {
      const auto type = static_cast<FrameType>(128 + draw_number(5));
      return EncodeFrame(type, bytes, tag, draw_number(4));
    }
    case 5:
      return EncodeHelloReplyWithClock(input.ConsumeIntegral<uint64_t>());
    case 6: {
      const auto time_ns = input.ConsumeIntegral<uint64_t>();
      std::string body(AsBytes(time_ns >> draw_number(63)));
      const uint8_t item_count = draw_number(2);
      for (uint16_t index = 0; index < item_count; ++index) {
        AppendFixed(body,
                    protocol::ResultHeader{index, {}, 0, static_cast<uint32_t>(bytes.size())});
        body += bytes;
      }
      return SetFlags(EncodeFrame(FrameType::kResults, body, tag, item_count),
                      protocol::kClockFlag);
    }
    default:
      return bytes;
  }
}

void RunSession(FuzzedDataProvider& input) {
  constexpr uint8_t kHelloFlags = protocol::kClockFlag | protocol::kFollowerReadsFlag;
  const std::vector<std::string> addresses = {"n0", "n1"};
  FakeEnvironment environment;
  Core core({.seeds = addresses,
             .follower_reads = input.PickValueInArray(
                 {FollowerReads::kOff, FollowerReads::kAuto, FollowerReads::kAllSlots})},
            environment);
  environment.AdvanceTime(core, {});
  environment.Deliver("n0", EncodeHelloReplyWithClock(0, kHelloFlags));
  environment.Deliver("n0", EncodeReplicatedRoutes(addresses));
  if (input.ConsumeBool()) environment.Deliver("n1", EncodeHelloReplyWithClock(0, kHelloFlags));
  if (input.ConsumeBool()) environment.AdvanceTime(core, {});
  std::list<FuzzedCall> calls;
  for (size_t count = 0; count < kMaxStepCount && input.remaining_bytes() > 0; ++count) {
    const std::string& address = addresses[input.ConsumeBool() ? 1 : 0];
    const auto action = input.ConsumeIntegralInRange(0, 7);
    if (action < 2) {
      calls.emplace_back(core, input.PickValueInArray(
                                   {FrameType::kGet, FrameType::kWrite, FrameType::kReadCatalog}));
    } else if (action == 2 || !environment.IsConnected(address)) {
      environment.AdvanceTime(core, std::chrono::milliseconds(input.ConsumeIntegral<uint8_t>()));
    } else if (action == 3) {
      environment.Close(address);
    } else {
      environment.Deliver(address, DrawReply(input, addresses));
    }
  }
  environment.AdvanceTime(core, kCallTimeout);
  SLOTKV_CHECK(std::ranges::all_of(calls, &FuzzedCall::IsDone));
}

}  // namespace
}  // namespace slotkv::client

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  FuzzedDataProvider input(data, size);
  slotkv::client::RunSession(input);
  return 0;
}
