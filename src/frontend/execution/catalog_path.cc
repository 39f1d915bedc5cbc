#include "frontend/execution/catalog_path.h"

#include "base/check.h"
#include "frontend/auth/authorizer.h"
#include "frontend/core.h"
#include "protocol/catalog/table_view.h"

namespace slotkv::frontend {
namespace {

// Covers the decoded request and a typical reply.
size_t EstimateMemoryBytes(const protocol::CatalogRequest& request, size_t body_size) {
  const auto* const query = std::get_if<protocol::CatalogQuery>(&request);
  const bool is_listing = query != nullptr && (query->name.empty() || query->includes_jobs);
  return (is_listing ? 64 * kKiB : kKiB) + 4 * body_size;
}

}  // namespace

bool CatalogPath::StartRequest(RequestContext& context, const protocol::FrameHeader& header,
                               std::string_view body,
                               std::shared_ptr<const NamedCredential> credential) {
  const bool is_query = header.type == protocol::FrameType::kReadCatalog;
  if (GetOperationCount(is_query) == kMaxOperationCount ||
      !context.GetBudget().CanHoldOperation()) {
    return false;
  }
  std::optional<protocol::CatalogRequest> request =
      protocol::DecodeCatalogRequest(header.type, body);
  SLOTKV_CHECK(request.has_value(), "the body of frame {} was not checked", header.tag);
  ++GetOperationCount(is_query);
  CatalogOperation& operation = pool_.Acquire(OperationType::kCatalog, context);
  operation.tag = header.tag;
  operation.is_query = is_query;
  if (credential != nullptr) operation.request = *request;
  operation.credential = std::move(credential);
  context.AddOperation();
  context.ChargeOperation(operation, EstimateMemoryBytes(*request, body.size()),
                          /*is_held=*/true);
  core_.GetLoop().Post(kControlLoop, [this, &operation, request = *std::move(request)]() mutable {
    core_.GetNode().context.host.ExecuteCatalogRequest(
        std::move(request), [this, &operation](const protocol::CatalogReply& reply) {
          PostReply(operation, EncodeRecord(reply));
        });
  });
  return true;
}

void CatalogPath::PostReply(CatalogOperation& operation, std::string reply) {
  core_.GetNode().context.control_loop.Post(core_.GetLoop().GetIndex(),
                                            [this, &operation, reply = std::move(reply)]() mutable {
                                              operation.reply = std::move(reply);
                                              if (operation.credential != nullptr)
                                                FilterReply(operation);
                                              operation.context->CompleteOperation(operation);
                                            });
}

void CatalogPath::FilterReply(CatalogOperation& operation) {
  const Authorizer authorizer(*operation.credential, core_.GetTables().GetNames());
  auto reply = DecodeRecord<protocol::CatalogReply>(operation.reply).value();
  const Decision decision = authorizer.FilterCatalogReply(operation.request, reply);
  operation.is_denied = decision == Decision::kDeny;
  if (operation.is_denied) {
    core_.GetAccessControl().CountDenial();
    operation.reply = authorizer.DescribeRefusal(decision);
    return;
  }
  if (decision == Decision::kRetry) {
    reply = {protocol::CatalogStatus::kUnavailable, authorizer.DescribeRefusal(decision)};
  }
  operation.reply = EncodeRecord(reply);
}

std::string EncodeCatalogOverloadReply() {
  return EncodeRecord(protocol::CatalogReply{protocol::CatalogStatus::kUnavailable,
                                             "the node has too many requests in progress"});
}

}  // namespace slotkv::frontend
