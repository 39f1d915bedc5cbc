#include "control/catalog/catalog_requests.h"

#include <algorithm>

#include "base/instrumentation.h"
#include "protocol/catalog/version_rules.h"

namespace slotkv::control {
namespace {

using protocol::CatalogQuery;
using protocol::CatalogReply;
using protocol::CatalogStatus;

constexpr Duration kPollInterval = std::chrono::milliseconds(50);

}  // namespace

CatalogRequests::CatalogRequests(const CatalogContext& context)
    : context_(context), timer_(context.loop.CreateTimer([this] { Update(); })) {}

void CatalogRequests::StartRequest(protocol::CatalogRequest body, ReplyCallback on_done) {
  if (context_.map == nullptr) {
    return on_done({CatalogStatus::kUnavailable, "the node has not joined its cluster yet"});
  }
  const uint64_t request_id = context_.loop.GetRandom() | 1;
  const bool is_query = std::holds_alternative<CatalogQuery>(body);
  requests_[request_id] = {.body = std::move(body),
                           .on_done = std::move(on_done),
                           .deadline = context_.loop.GetTime() + kTimeout,
                           .is_synchronized = SLOTKV_PLANTED_BUG("read_stale_catalog")};
  timer_->Start(Duration::zero());
  if (!is_query) return;
  context_.host.SynchronizeMap([this, request_id](const absl::Status& status) {
    const auto entry = requests_.find(request_id);
    if (entry == requests_.end()) return;
    entry->second.is_synchronized = status.ok();
    if (!status.ok()) entry->second.deadline = Instant::min();
    timer_->Start(Duration::zero());
  });
}

void CatalogRequests::RecordResult(uint64_t request_id, protocol::CommandResult result) {
  const auto entry = requests_.find(request_id);
  if (entry != requests_.end() && !entry->second.result) entry->second.result = std::move(result);
}

void CatalogRequests::Update() {
  for (auto entry = requests_.begin(); entry != requests_.end();) {
    const std::optional<CatalogReply> reply = AdvanceRequest(entry->first, entry->second);
    if (reply) entry->second.on_done(*reply);
    entry = reply ? requests_.erase(entry) : std::next(entry);
  }
  if (!requests_.empty()) timer_->StartIfInactive(kPollInterval);
}

std::optional<CatalogReply> CatalogRequests::AdvanceRequest(uint64_t request_id,
                                                            Request& request) const {
  const protocol::Catalog& catalog = context_.replica.GetCatalog();
  const auto* const query = std::get_if<CatalogQuery>(&request.body);
  if (query != nullptr && request.is_synchronized && context_.IsCatalogUsable()) {
    CatalogReply reply = protocol::ExecuteQuery(*query, catalog);
    const auto awaits_barrier = [&](const protocol::TableRecord& table) {
      return table.IsPublished() && protocol::FindLastDropVersion(table.definition.name, catalog) >
                                        catalog.GetBarrierVersion();
    };
    const bool is_listing = query->name.empty() && query->published_name_hashes.empty();
    if (is_listing || std::ranges::none_of(reply.tables, awaits_barrier)) return reply;
  }
  const auto* const publish =
      std::get_if<protocol::Publish>(std::get_if<protocol::ClientCommand>(&request.body));
  if (publish != nullptr && request.result && request.result->reply.status == CatalogStatus::kOk) {
    if (auto reply = protocol::FindPublicationReply(*publish, catalog)) return reply;
  } else if (request.result &&
             (catalog.GetBarrierVersion() >= request.result->awaited_barrier_version ||
              SLOTKV_PLANTED_BUG("reply_before_barrier"))) {
    return request.result->reply;
  }
  const Instant now = context_.loop.GetTime();
  if (now >= request.deadline) {
    return CatalogReply{CatalogStatus::kUnavailable, std::string(DescribeDelay(request))};
  }
  const NodeId controller = context_.map->controller.node;
  if (query == nullptr && !request.result && controller != kNoNode &&
      now >= request.next_send_time) {
    request.next_send_time = now + kResendInterval;
    context_.host.SendMessage(
        controller, CommandRequest{request_id, std::get<protocol::ClientCommand>(request.body)});
  }
  return std::nullopt;
}

std::string_view CatalogRequests::DescribeDelay(const Request& request) const {
  if (!context_.IsCatalogUsable()) return context_.DescribeProblem();
  const bool is_query = std::holds_alternative<CatalogQuery>(request.body);
  if (is_query && !request.is_synchronized) return "the node cannot reach a majority of the nodes";
  return is_query || request.result
             ? "a change of the table catalog awaits a slot that is unavailable"
             : "a change of the table catalog needs etcd and a majority of the nodes";
}

}  // namespace slotkv::control
