#include "control/catalog/catalog_requests.h"

#include <algorithm>

#include "base/instrumentation.h"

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
  const auto* const change = std::get_if<protocol::ChangeRequest>(&body);
  const bool is_query = change == nullptr;
  const auto identity = is_query ? std::nullopt : change->identity.trailer;
  if (identity && identity->request_id == 0) {
    return on_done({CatalogStatus::kInvalidArgument, "request_id must not be 0"});
  }
  const uint64_t request_id = identity ? identity->request_id : context_.loop.GetRandom() | 1;
  requests_.emplace(request_id, Request{.body = std::move(body),
                                        .on_done = std::move(on_done),
                                        .deadline = context_.loop.GetTime() + kTimeout,
                                        .is_synchronized = SLOTKV_PLANTED_BUG("read_stale_catalog"),
                                        .identity = identity});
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

// The log of requests may lose a result before Update() can find it there.
void CatalogRequests::RecordResult(uint64_t request_id, const protocol::CommandResult& result) {
  for (auto [entry, end] = requests_.equal_range(request_id); entry != end; ++entry) {
    if (!entry->second.result) entry->second.result = result;
  }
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
  std::optional<CatalogReply> reply;
  if (const auto* const query = std::get_if<CatalogQuery>(&request.body)) {
    if (request.is_synchronized && context_.IsCatalogUsable()) reply = AnswerQuery(*query);
  } else {
    reply = AdvanceCommand(request_id, request);
  }
  const auto is_hidden = [this](const protocol::TableRecord& table) {
    return context_.freeze_release.MustHideTable(table, context_.replica.GetCatalog());
  };
  if (reply && std::ranges::any_of(reply->tables, is_hidden)) reply.reset();
  if (reply || context_.loop.GetTime() < request.deadline) return reply;
  return CatalogReply{CatalogStatus::kUnavailable, std::string(DescribeDelay(request))};
}

std::optional<CatalogReply> CatalogRequests::AnswerQuery(const CatalogQuery& query) const {
  const protocol::Catalog& catalog = context_.replica.GetCatalog();
  CatalogReply reply = protocol::ExecuteQuery(query, catalog);
  const auto awaits_barrier = [&](const protocol::TableRecord& table) {
    return table.IsPublished() && protocol::FindLastDropVersion(table.definition.name, catalog) >
                                      catalog.GetBarrierVersion();
  };
  const bool is_listing = query.name.empty() && query.published_name_hashes.empty();
  if (is_listing || std::ranges::none_of(reply.tables, awaits_barrier)) return reply;
  return std::nullopt;
}

std::optional<CatalogReply> CatalogRequests::AdvanceCommand(uint64_t request_id,
                                                            Request& request) const {
  if (!context_.IsCatalogUsable()) return std::nullopt;
  const protocol::Catalog& catalog = context_.replica.GetCatalog();
  const auto& change = std::get<protocol::ChangeRequest>(request.body);
  if (!request.identity) request.identity = {request_id, catalog.GetVersion()};
  std::optional<protocol::CommandResult>& result = request.result;
  if (!result || result->freeze_version != 0) {
    result = catalog.GetRequests().FindResult(*request.identity);
  }
  if (result) {
    if (result->reply.status == CatalogStatus::kExpired && !change.identity.trailer) {
      result->reply.status = CatalogStatus::kUnavailable;
    }
    if (!result->IsDue(catalog.GetBarrierVersion())) return std::nullopt;
    CatalogReply reply = result->reply;
    // A publication takes effect at its switch, and a later command may start from this version.
    reply.version = std::max(reply.version, result->awaited_barrier_version);
    return reply;
  }
  const Instant now = context_.loop.GetTime();
  const NodeId controller = context_.map->controller.node;
  if (controller != kNoNode && now >= request.next_send_time && now < request.deadline) {
    request.next_send_time = now + kResendInterval;
    context_.host.SendMessage(controller, CommandRequest{{*request.identity, change.command}});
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
