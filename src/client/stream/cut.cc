// The coordinator of a cut. replication/write/cut_gate.h has the protocol.
#include <fmt/core.h>

#include <map>
#include <ranges>

#include "base/instrumentation.h"
#include "client/core/batch_access.h"
#include "client/stream/stream_caller.h"

namespace slotkv {
namespace {

using client::PositionItem;
using client::StreamCaller;
using client::StreamRequest;
using protocol::StreamItemType;

CutResult DescribeFailedSlot(const PositionItem& item) {
  if (item.status != Status::kTimeout)
    return {item.status, std::string(DescribeStatus(item.status))};
  return {Status::kTimeout, fmt::format("slot {} is unavailable", item.query.slot)};
}

class CutAttempt {
 public:
  // `items` has the result of a read of each slot, which names its leader.
  CutAttempt(const StreamCaller& caller, std::vector<PositionItem> items, Duration wait_duration)
      : caller_(caller), wait_duration_(wait_duration), initial_items_(std::move(items)) {
    for (const PositionItem& item : initial_items_)
      leaders_[item.position.node].slot = item.position.slot;
  }

  // After kTimeout, another attempt may succeed.
  CutResult Run() {
    const Instant start_time = caller_.GetTime();
    CutResult result = SendToLeaders(StreamItemType::kHoldWrites);
    has_held_all_nodes_ = result.status == Status::kOk;
    if (has_held_all_nodes_) result = SendToLeaders(StreamItemType::kReleaseWrites);
    hold_duration_ = caller_.GetTime() - start_time;
    if (result.status == Status::kOk) result = CollectPositions();
    std::erase_if(leaders_, [](const auto& entry) { return entry.second.token == 0; });
    SendToLeaders(StreamItemType::kEndCut);
    return result;
  }

  // No node has held its writes for longer, unless it was silent.
  Duration GetHoldDuration() const { return hold_duration_; }
  bool HasHeldAllNodes() const { return has_held_all_nodes_; }

 private:
  struct Leader {
    SlotId slot = 0;  // One that it leads, so that a new routing table does not repeat the request.
    uint64_t token = 0;
  };

  // Returns the most severe failure.
  CutResult SendToLeaders(StreamItemType type) {
    std::vector<StreamRequest> requests;
    requests.reserve(leaders_.size());
    for (const auto& [node, leader] : leaders_) {
      const uint64_t argument =
          type == StreamItemType::kHoldWrites ? wait_duration_.count() : leader.token;
      requests.push_back(
          caller_.MakeRequest(node, {.type = type, .slot = leader.slot, .argument = argument}));
    }
    caller_.ExecuteRound(requests);
    RecordSlowestReply(requests);
    CutResult result;
    for (const StreamRequest& request : requests) {
      const auto token = ByteReader(request.result).ReadFixed<uint64_t>();
      if (request.status == Status::kOk && token != 0) {
        leaders_[request.node].token = token;
      } else if (request.status != Status::kOk && request.status != Status::kTimeout) {
        result = {request.status, std::string(DescribeStatus(request.status))};
      } else if (result.status == Status::kOk) {
        result = {Status::kTimeout, DescribeRefusal(type, request)};
      }
    }
    return result;
  }

  void RecordSlowestReply(std::span<const StreamRequest> requests) {
    auto replies = requests | std::views::filter([](const StreamRequest& request) {
                     return request.status == Status::kOk;
                   });
    if (replies.empty()) return;
    const auto [first, last] = std::ranges::minmax_element(replies, {}, &StreamRequest::reply_time);
    slowest_reply_ = std::max(slowest_reply_, {last->reply_time - first->reply_time, last->node});
  }

  std::string DescribeRefusal(StreamItemType type, const StreamRequest& request) const {
    if (request.status == Status::kTimeout) {
      return fmt::format("node {}, which leads slot {}, does not answer", request.node,
                         request.slot);
    }
    if (type == StreamItemType::kHoldWrites) {
      return fmt::format("node {} is busy with other cuts", request.node);
    }
    constexpr std::chrono::milliseconds kMillisecond(1);
    return fmt::format(
        "a cut took over {} ms, the most that writes wait; node {} answered {} ms after the first",
        protocol::kMaxCutHoldDuration / kMillisecond, slowest_reply_.second,
        slowest_reply_.first / kMillisecond);
  }

  CutResult CollectPositions() {
    std::vector<PositionItem> items;
    items.reserve(initial_items_.size());
    for (const PositionItem& item : initial_items_) {
      items.push_back({.query = item.query, .cut_token = leaders_[item.position.node].token});
    }
    caller_.ReadPositions(items);
    CutResult result;
    for (const PositionItem& item : items) {
      if (item.status != Status::kOk) return DescribeFailedSlot(item);
      const protocol::SlotPosition& position = item.position;
      const bool has_new_epoch =
          position.committed.epoch != initial_items_[position.slot].position.committed.epoch &&
          !SLOTKV_PLANTED_BUG("cut_ignores_new_epoch");
      if (position.is_cut_void != 0 || has_new_epoch) {
        SLOTKV_PROBE("client.cut_void");
        return {Status::kTimeout, fmt::format("slot {} is being reconfigured", position.slot)};
      }
      result.cut.slots.push_back(
          {position.slot, position.committed.epoch, position.committed.sequence});
    }
    return result;
  }

  const StreamCaller& caller_;
  const Duration wait_duration_;  // Since the call began, or it last held all nodes.
  std::vector<PositionItem> initial_items_;
  std::map<NodeId, Leader> leaders_;
  std::pair<Duration, NodeId> slowest_reply_{};
  Duration hold_duration_{};
  bool has_held_all_nodes_ = false;
};

}  // namespace

CutResult TakeCut(Client& client, Client::Timeout timeout) {
  const StreamCaller caller(client, {}, timeout);
  client::RandomSource random(client.CreateWriteId().nonce);
  Instant wait_start_time = caller.GetTime();
  CutResult result;
  for (size_t attempt_count = 1;; ++attempt_count) {
    std::vector<PositionItem> items(client::BatchAccess::GetSlotCount(client));
    for (size_t slot = 0; slot < items.size(); ++slot) items[slot].query.slot = slot;
    // This opens the connections, and finds an unavailable slot without delaying any write.
    const Instant start_time = caller.GetTime();
    const PositionItem* const failed_item = caller.AwaitPositions(items);
    CutResult attempt_result = failed_item ? DescribeFailedSlot(*failed_item) : CutResult{};
    Duration hold_duration{};
    if (failed_item == nullptr) {
      CutAttempt attempt(caller, std::move(items), start_time - wait_start_time);
      attempt_result = attempt.Run();
      hold_duration = attempt.GetHoldDuration();
      // Clients whose attempts always fail would otherwise outrank all later calls.
      if (attempt.HasHeldAllNodes()) wait_start_time = caller.GetTime();
    }
    // The deadline can end an attempt in any step, which says nothing about the cause.
    const Status deadline_status = caller.CheckDeadline();
    const bool is_truncated = attempt_result.status == Status::kTimeout && attempt_count > 1 &&
                              deadline_status != Status::kOk &&
                              caller.GetDeadline() - start_time < std::chrono::milliseconds(500);
    if (!is_truncated) result = std::move(attempt_result);
    result.attempt_count = attempt_count;
    if (result.status != Status::kTimeout) break;
    if (deadline_status != Status::kOk) {
      result.status = deadline_status;
      break;
    }
    // The jitter separates clients whose attempts have each held some of the nodes.
    caller.SleepFor(protocol::ComputeCutHoldInterval(hold_duration) +
                    random.DrawBackoff(attempt_count + 2, std::chrono::milliseconds(100)));
  }
  if (result.status == Status::kOk) result.cut.cluster_id = client.GetClusterId();
  return result;
}

}  // namespace slotkv
