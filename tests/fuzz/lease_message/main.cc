// Forges the messages of read leases and leaderless sessions between the voters of a slot, among
// writes and timers. The leader must then still commit a write and return it.
#include <fuzzer/FuzzedDataProvider.h>
#include <spdlog/spdlog.h>

#include "base/check.h"
#include "tests/unit/replication/scripted_cluster.h"

namespace slotkv::replication {
namespace {

using namespace std::chrono_literals;
using enum MessageType;

constexpr std::array kLeaseTypes{kLeaseRequest, kLeaseReply, kInvalidate, kInvalidateReply,
                                 kRevalidate};
constexpr std::array kSessionTypes{kLeaderProbe, kLeaderlessRequest, kLeaderlessReply};

NodeId ConsumeVoter(FuzzedDataProvider& provider) {
  return provider.ConsumeIntegralInRange<NodeId>(0, protocol::kReplicaCount - 1);
}

// Mostly returns a small value, which passes the checks of slots, epochs, IDs and indexes.
uint64_t ConsumeWord(FuzzedDataProvider& provider) {
  const auto value = provider.ConsumeIntegral<uint8_t>();
  return value < 224 ? value % 16 : provider.ConsumeIntegral<uint64_t>();
}

std::string ConsumeMessage(FuzzedDataProvider& provider) {
  const MessageType type = provider.ConsumeBool() ? provider.PickValueInArray(kLeaseTypes)
                                                  : provider.PickValueInArray(kSessionTypes);
  std::string message(AsBytes(MessageHeader{type, provider.ConsumeIntegral<uint8_t>()}));
  const auto size = provider.ConsumeIntegralInRange<size_t>(sizeof(MessageHeader), 255);
  while (message.size() < size) AppendFixed(message, ConsumeWord(provider));
  message.resize(size);
  return message;
}

void RunCluster(FuzzedDataProvider& provider) {
  ScriptedCluster cluster(kSecondSlot);
  for (const NodeId node : {1, 2}) cluster.GetReplicator(node).KeepLeases();
  SLOTKV_CHECK(cluster.Write(0, "k", "first") == protocol::KeyStatus::kOk);
  while (provider.remaining_bytes() > 0) {
    const NodeId sender = ConsumeVoter(provider);
    const NodeId receiver = ConsumeVoter(provider);
    if (sender != receiver) {
      cluster.GetReplicator(receiver).HandleMessage({cluster.GetMember(sender)},
                                                    ConsumeMessage(provider));
      continue;
    }
    if (sender == 0) {
      cluster.Submit(0, "k", "concurrent");
    } else {
      cluster.GetReplicator(sender).SuspectLeader(kTestSlot);
    }
    cluster.RunFor(provider.ConsumeIntegralInRange(0, 7) * 1ms);
  }
  cluster.RunFor(2 * kReadLeaseDuration);
  const ScriptedWrite& write = cluster.Submit(0, "k", "last");
  cluster.RunFor(2 * kReadLeaseDuration);
  SLOTKV_CHECK(write.status == protocol::KeyStatus::kOk);
  SLOTKV_CHECK(cluster.Read(0, "k") == "last");
}

}  // namespace
}  // namespace slotkv::replication

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  spdlog::set_level(spdlog::level::off);
  FuzzedDataProvider provider(data, size);
  slotkv::replication::RunCluster(provider);
  return 0;
}
