#pragma once

#include "frontend/execution/operation.h"
#include "protocol/catalog/catalog_request.h"

namespace slotkv::frontend {

class Core;
class NamedCredential;

struct CatalogOperation final : Operation {
  size_t GetMemoryBytes() const { return sizeof(*this) + reply.capacity(); }

  std::string reply;  // An encoded CatalogReply, or the error message if `is_denied`.
  bool is_denied = false;
  bool is_query = false;
  std::shared_ptr<const NamedCredential> credential;
  protocol::CatalogRequest request;  // Only with a `credential`.
};

// Passes the catalog requests of one core's connections to the control loop. A request can take
// seconds, so it never stalls its connection.
// Threads: that core.
class CatalogPath {
 public:
  // Bounds the memory of the requests and replies. Queries and commands each have this limit,
  // since a command can wait for etcd.
  static constexpr size_t kMaxOperationCount = 64;

  explicit CatalogPath(Core& core) : core_(core) {}

  // Returns false if the core already has kMaxOperationCount such requests, or `context` may hold
  // no more. Requires: `header` and `body` are a valid kReadCatalog or kChangeCatalog frame. If
  // `credential` is set, the reply has only what it may see.
  bool StartRequest(RequestContext& context, const protocol::FrameHeader& header,
                    std::string_view body, std::shared_ptr<const NamedCredential> credential);
  void Recycle(CatalogOperation& operation) {
    --GetOperationCount(operation.is_query);
    pool_.Release(operation);
  }

 private:
  size_t& GetOperationCount(bool is_query) { return is_query ? query_count_ : command_count_; }
  // Threads: the control loop.
  void PostReply(CatalogOperation& operation, std::string reply);
  void FilterReply(CatalogOperation& operation);

  Core& core_;
  OperationPool<CatalogOperation> pool_{0};
  size_t query_count_ = 0;
  size_t command_count_ = 0;
};

// Returns the encoded CatalogReply for a request that StartRequest() has refused.
std::string EncodeCatalogOverloadReply();

}  // namespace slotkv::frontend
