#include "frontend/execution/catalog_path.h"

#include "base/check.h"
#include "frontend/core.h"
#include "protocol/catalog/catalog_request.h"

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
                               std::string_view body) {
  if (operation_count_ == kMaxOperationCount || !context.GetBudget().CanHoldOperation()) {
    return false;
  }
  std::optional<protocol::CatalogRequest> request =
      protocol::DecodeCatalogRequest(header.type, body);
  SLOTKV_CHECK(request.has_value(), "the body of frame {} was not checked", header.tag);
  ++operation_count_;
  CatalogOperation& operation = pool_.Acquire(OperationType::kCatalog, context);
  operation.tag = header.tag;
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
                                            [&operation, reply = std::move(reply)]() mutable {
                                              operation.reply = std::move(reply);
                                              operation.context->CompleteOperation(operation);
                                            });
}

std::string EncodeCatalogOverloadReply() {
  return EncodeRecord(protocol::CatalogReply{protocol::CatalogStatus::kUnavailable,
                                             "the node has too many requests in progress"});
}

}  // namespace slotkv::frontend
