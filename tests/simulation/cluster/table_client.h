#pragma once

#include "protocol/catalog/catalog_request.h"
#include "tests/simulation/cluster/frame_caller.h"

namespace slotkv::simulation {

// Sends catalog and row requests. Unlike the real client, it also picks nodes that are behind.
class TableClient {
 public:
  struct RowRequest {
    enum class Type : uint8_t {
      kRawGet,  // Without a check of the table.
      kGet,     // A follower may answer.
      kScan,    // With the key as the prefix.
      kPut,
    };

    Type type;
    std::string key;
    std::string value;
    protocol::WriterToken token = 0;
  };
  struct RowResult {
    protocol::KeyStatus status = protocol::KeyStatus::kUnknownOutcome;
    std::string value;  // Of a get.

    bool operator==(const RowResult&) const = default;
  };
  using CatalogRequest = std::variant<protocol::CatalogQuery, protocol::ClientCommand>;
  using RowCallback = Callback<void(const RowResult&)>;
  using CatalogCallback = Callback<void(const protocol::CatalogReply&)>;

  TableClient(RunContext& context, Machine& machine);
  ~TableClient() { process_->Crash(); }

  // Each makes one attempt. That of a command has no identity.
  void SendRowRequest(const RowRequest& request, RowCallback on_result);
  void SendCatalogRequest(const CatalogRequest& request, CatalogCallback on_reply);
  // Each repeats its request until that has a final result.
  void ExecuteRowRequest(const RowRequest& request, RowCallback on_result);
  void ExecuteCatalogRequest(const CatalogRequest& request, CatalogCallback on_reply);

 private:
  NodeId DrawNode();
  RowResult ParseResult(RowRequest::Type type, SlotId slot, std::string_view body);
  void SendAttempt(const protocol::CatalogRequest& request, CatalogCallback on_reply);
  void RepeatAttempts(const protocol::CatalogRequest& request, CatalogCallback on_reply);

  RunContext& context_;
  std::unique_ptr<Process> process_;
  FrameCaller caller_;
  std::map<SlotId, NodeId> leaders_;  // By the latest redirect.
  protocol::CatalogVersion known_version_ = 0;
};

}  // namespace slotkv::simulation
