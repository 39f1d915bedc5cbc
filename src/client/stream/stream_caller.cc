#include "client/stream/stream_caller.h"

#include <algorithm>
#include <tuple>

#include "client/core/batch_access.h"

namespace slotkv::client {
namespace {

using protocol::StreamItemType;

constexpr Duration kMaxRoundDuration = std::chrono::seconds(5);

// Items with equal results can share a request. Neighboring slots usually have the same leader.
auto GetRequestKey(const PositionItem* item) {
  return std::tuple(item->node, item->cut_token,
                    item->query.slot / protocol::kMaxPositionQueryCount);
}

// The node omits the slots that it cannot answer, and may reorder the others.
void StorePositions(const StreamRequest& request, std::span<PositionItem* const> items) {
  Status status = request.status;
  for (ByteReader reader(request.result); status == Status::kOk && !reader.IsAtEnd();) {
    const auto position = reader.ReadFixed<protocol::SlotPosition>();
    const auto item = std::ranges::find_if(items, [&](const PositionItem* candidate) {
      return candidate->query.slot == position.slot && candidate->status != Status::kOk;
    });
    if (!reader.IsValid() || item == items.end()) {
      status = Status::kProtocolError;
    } else {
      (*item)->status = Status::kOk;
      (*item)->position = position;
    }
  }
  if (status == Status::kOk) return;
  for (PositionItem* const item : items) item->status = status;
}

}  // namespace

std::optional<StreamPage> DecodeStreamPage(std::string_view result) {
  ByteReader reader(result);
  StreamPage page{reader.ReadFixed<protocol::StreamPageHeader>()};
  while (!reader.IsAtEnd()) {
    const auto header = reader.ReadFixed<protocol::StreamEntryHeader>();
    const std::string_view mutations = reader.ReadBytes(header.mutations_size);
    if (header.slot >= kSlotCount || !protocol::AreMutationsValid(mutations)) return std::nullopt;
    page.entries.push_back({header, mutations});
  }
  if (!reader.IsValid() || page.header.required_page_bytes > protocol::kMaxStreamPageBytes) {
    return std::nullopt;
  }
  return page;
}

StreamCaller::StreamCaller(Client& client, ChangeOptions options, Client::Timeout timeout)
    : client_(client),
      options_(std::move(options)),
      timeout_(timeout ? std::clamp<std::chrono::microseconds>(*timeout, {}, std::chrono::years(10))
                       : BatchAccess::GetDefaultTimeout(client)),
      deadline_(GetTime() + timeout_) {}

Instant StreamCaller::GetTime() const { return BatchAccess::GetTime(client_); }

Status StreamCaller::CheckDeadline() const {
  if (client_.IsInterrupted()) return Status::kCancelled;
  return GetTime() < deadline_ ? Status::kOk : Status::kTimeout;
}

void StreamCaller::SleepFor(Duration duration) const {
  BatchAccess::SleepUntil(client_, std::min(GetTime() + duration, deadline_));
}

StreamRequest StreamCaller::MakeRequest(NodeId node, protocol::StreamItemHeader header,
                                        std::string_view list) const {
  if (options_.is_table_stream) header.flags |= protocol::StreamItemHeader::kTableFlag;
  if (options_.is_table_list) header.flags |= protocol::StreamItemHeader::kTableListFlag;
  return {header.slot, node, protocol::EncodeStreamItem({header, options_.key_prefix, list})};
}

void StreamCaller::ExecuteRound(std::span<StreamRequest> requests) const {
  const Duration timeout = std::min({deadline_ - GetTime(), timeout_ / 3, kMaxRoundDuration});
  BatchAccess::Execute(
      client_,
      {.stream_requests = requests,
       .table_check = MakeTableCheck(options_.key_prefix, options_.table_checksum)},
      std::chrono::ceil<std::chrono::microseconds>(timeout));
}

void StreamCaller::ReadPositions(std::span<PositionItem> items) const {
  ExecutePositionRound(items, protocol::kMaxPositionQueryCount);
  ExecutePositionRound(items, 1);
}

const PositionItem* StreamCaller::AwaitPositions(std::span<PositionItem> items) const {
  while (true) {
    ReadPositions(items);
    const auto failed_item = std::ranges::find_if(
        items, [](const PositionItem& item) { return item.status != Status::kOk; });
    if (failed_item == items.end()) return nullptr;
    if (failed_item->status != Status::kTimeout) return &*failed_item;
    if (const Status status = CheckDeadline(); status != Status::kOk) {
      failed_item->status = status;
      return &*failed_item;
    }
  }
}

void StreamCaller::ExecutePositionRound(std::span<PositionItem> items,
                                        size_t max_query_count) const {
  std::vector<PositionItem*> sorted_items;
  for (PositionItem& item : items) {
    if (item.status == Status::kTimeout) sorted_items.push_back(&item);
  }
  if (sorted_items.empty()) return;
  std::ranges::stable_sort(sorted_items, {}, GetRequestKey);
  std::vector<std::span<PositionItem*>> groups;
  std::vector<StreamRequest> requests;
  for (std::span rest(sorted_items); !rest.empty(); rest = rest.subspan(groups.back().size())) {
    const PositionItem& first = *rest.front();
    std::string list;
    for (const PositionItem* const item : rest.first(std::min(rest.size(), max_query_count))) {
      if (GetRequestKey(item) == GetRequestKey(&first)) AppendFixed(list, item->query);
    }
    groups.push_back(rest.first(list.size() / sizeof(protocol::PositionQuery)));
    requests.push_back(
        MakeRequest(first.node,
                    {.type = first.node == kNoNode ? StreamItemType::kLeaderPositions
                                                   : StreamItemType::kReplicaPositions,
                     .slot = static_cast<SlotId>(first.query.slot),
                     .argument = first.cut_token},
                    list));
  }
  ExecuteRound(requests);
  for (size_t index = 0; index < requests.size(); ++index) {
    StorePositions(requests[index], groups[index]);
  }
}

}  // namespace slotkv::client
