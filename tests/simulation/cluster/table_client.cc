#include "tests/simulation/cluster/table_client.h"

#include "protocol/scan_format.h"
#include "protocol/slot_hash.h"

namespace slotkv::simulation {
namespace {

using protocol::FrameHeader;
using protocol::FrameType;
using protocol::KeyStatus;
using RequestType = TableClient::RowRequest::Type;

constexpr Duration kRetryDelay = std::chrono::milliseconds(10);

std::pair<FrameHeader, std::string> EncodeRowRequest(const TableClient::RowRequest& request) {
  const auto key_size = static_cast<uint16_t>(request.key.size());
  FrameHeader header{.type = FrameType::kGet, .item_count = 1};
  std::string body;
  if (request.type == RequestType::kPut) {
    header.type = FrameType::kWrite;
    AppendFixed(body,
                protocol::WriteItemHeader{.flags = protocol::kRowFlag |
                                                   request.token << protocol::kWriterTokenShift});
    protocol::AppendMutation(body, {.key = request.key, .value = request.value});
    return {header, body};
  }
  if (request.type == RequestType::kScan) {
    header.type = FrameType::kScan;
    AppendFixed(body, protocol::ScanItemHeader{.slot = protocol::ComputeSlot(request.key),
                                               .flags = protocol::ScanItemHeader::kTableFlag,
                                               .max_key_size = key_size,
                                               .prefix_size = key_size});
  } else {
    AppendFixed(body, key_size);
  }
  if (request.type == RequestType::kGet) {
    header.flags = protocol::kRowKeysFlag | protocol::kFollowerReadsFlag;
  }
  return {header, body + request.key};
}

protocol::CatalogRequest AddIdentity(const TableClient::CatalogRequest& request,
                                     std::optional<protocol::RequestIdentity> identity) {
  if (const auto* const query = std::get_if<protocol::CatalogQuery>(&request)) return *query;
  return protocol::ChangeRequest{std::get<protocol::ClientCommand>(request), {identity}};
}

bool IsRetryable(KeyStatus status) {
  return status == KeyStatus::kMoved || status == KeyStatus::kUnavailable ||
         status == KeyStatus::kUnknownOutcome;
}

}  // namespace

TableClient::TableClient(RunContext& context, Machine& machine)
    : context_(context), process_(machine.StartProcess()), caller_(context, process_->GetLoop(0)) {}

NodeId TableClient::DrawNode() { return context_.random.DrawBelow(context_.scenario.node_count); }

void TableClient::SendRowRequest(const RowRequest& request, RowCallback on_result) {
  const SlotId slot = protocol::ComputeSlot(request.key);
  const NodeId node = request.type == RequestType::kGet
                          ? DrawNode()
                          : leaders_.try_emplace(slot, DrawNode()).first->second;
  const auto [header, body] = EncodeRowRequest(request);
  caller_.SendFrame(node, header, body,
                    [this, slot, type = request.type,
                     on_result = std::move(on_result)](std::optional<std::string> reply) mutable {
                      const RowResult result =
                          reply ? ParseResult(type, slot, *reply) : RowResult{};
                      if (IsRetryable(result.status) && result.status != KeyStatus::kMoved &&
                          type != RequestType::kGet) {
                        leaders_.erase(slot);
                      }
                      on_result(result);
                    });
}

TableClient::RowResult TableClient::ParseResult(RequestType type, SlotId slot,
                                                std::string_view body) {
  ByteReader reader(body);
  const auto header = reader.ReadFixed<protocol::ResultHeader>();
  const std::string_view payload = reader.ReadBytes(header.payload_size);
  if (header.status == KeyStatus::kMoved) {
    leaders_[slot] = LoadFixed<protocol::MovedPayload>(payload.data()).leader;
  }
  if (type != RequestType::kScan || header.status != KeyStatus::kOk) {
    return {header.status, std::string(payload)};
  }
  if (payload.size() > sizeof(protocol::ScanPageHeader)) return {KeyStatus::kOk};
  const bool is_last_page = (LoadFixed<protocol::ScanPageHeader>(payload.data()).flags &
                             protocol::ScanPageHeader::kLastPageFlag) != 0;
  return {is_last_page ? KeyStatus::kNotFound : KeyStatus::kUnavailable};
}

void TableClient::SendCatalogRequest(const CatalogRequest& request, CatalogCallback on_reply) {
  SendAttempt(AddIdentity(request, std::nullopt), std::move(on_reply));
}

void TableClient::SendAttempt(const protocol::CatalogRequest& request, CatalogCallback on_reply) {
  const bool is_query = std::holds_alternative<protocol::CatalogQuery>(request);
  caller_.SendFrame(
      DrawNode(), {.type = is_query ? FrameType::kReadCatalog : FrameType::kChangeCatalog},
      std::visit([](const auto& body) { return EncodeRecord(body); }, request),
      [this, on_reply = std::move(on_reply)](std::optional<std::string> bytes) mutable {
        const auto reply = bytes ? DecodeRecord<protocol::CatalogReply>(*bytes).value()
                                 : protocol::CatalogReply{protocol::CatalogStatus::kUnavailable};
        known_version_ = std::max(known_version_, reply.version);
        on_reply(reply);
      });
}

void TableClient::ExecuteRowRequest(const RowRequest& request, RowCallback on_result) {
  SendRowRequest(request, [=, this, on_result = std::move(on_result)](const auto& result) mutable {
    if (!IsRetryable(result.status)) return on_result(result);
    context_.world.Schedule(kRetryDelay, [=, this, on_result = std::move(on_result)]() mutable {
      ExecuteRowRequest(request, std::move(on_result));
    });
  });
}

void TableClient::ExecuteCatalogRequest(const CatalogRequest& request, CatalogCallback on_reply) {
  const protocol::RequestIdentity identity{context_.random.DrawBetween(1, INT64_MAX),
                                           known_version_};
  // Without an identity, only the command's own rules make its retries safe.
  const bool has_identity = context_.random.DrawBool(0.5);
  RepeatAttempts(AddIdentity(request, has_identity ? std::optional(identity) : std::nullopt),
                 std::move(on_reply));
}

void TableClient::RepeatAttempts(const protocol::CatalogRequest& request,
                                 CatalogCallback on_reply) {
  SendAttempt(request, [=, this, on_reply = std::move(on_reply)](const auto& reply) mutable {
    if (reply.status != protocol::CatalogStatus::kUnavailable) return on_reply(reply);
    if (!reply.message.empty()) spdlog::debug("a catalog request failed: {}", reply.message);
    context_.world.Schedule(kRetryDelay, [=, this, on_reply = std::move(on_reply)]() mutable {
      RepeatAttempts(request, std::move(on_reply));
    });
  });
}

}  // namespace slotkv::simulation
