// A Backend whose cluster is one protocol::Catalog, for tests of the client's catalog functions.
#pragma once

#include <functional>

#include "client/core/batch_access.h"
#include "protocol/catalog/catalog_commands.h"
#include "protocol/catalog/catalog_request.h"
#include "protocol/catalog/slot_task.h"

namespace slotkv::client {

class CatalogBackend final : public Backend {
 public:
  // Sets the status and the reply of a request.
  using RequestHandler = std::function<void(const protocol::CatalogRequest&, CatalogRequest&)>;

  static std::unique_ptr<Client> CreateClient(RequestHandler handler) {
    return BatchAccess::CreateClient(std::make_unique<CatalogBackend>(std::move(handler)),
                                     std::chrono::seconds(10));
  }

  explicit CatalogBackend(RequestHandler handler) : handler_(std::move(handler)) {}

  std::string GetClusterId() override { return "cluster"; }
  void Execute(const Batch& batch) override {
    time_ += std::chrono::milliseconds(10);
    CatalogRequest* const request = batch.catalog_request;
    if (request == nullptr) return batch.SetAllStatuses(Status::kNotFound);
    handler_(protocol::DecodeCatalogRequest(request->type, request->body).value(), *request);
  }
  void Submit(const Batch& batch, Client::Completion on_done) override {
    Execute(batch);
    on_done();
  }
  void Poll(Duration /*max_wait*/) override {}
  WriteId CreateWriteId() override { return {.nonce = ++nonce_}; }
  void Stop() override {}
  Instant GetTime() const override { return time_; }
  void SleepUntil(Instant time) override { time_ = std::max(time_, time); }

 private:
  RequestHandler handler_;
  uint64_t nonce_ = 0;
  Instant time_;
};

inline protocol::CommandResult ExecuteInBatch(protocol::CatalogCommand command,
                                              protocol::Catalog& catalog) {
  protocol::CommandResult result;
  const std::string bytes = EncodeRecord(protocol::LoggedCommand{0, std::move(command)});
  ExecuteBatch(protocol::MakeBatch({}, catalog.GetVersion(), {bytes}), catalog,
               [&](uint64_t, const protocol::CommandResult& executed) { result = executed; });
  return result;
}

// Executes one attempt, and completes the barriers that its reply awaits.
inline protocol::CatalogReply ExecuteAttempt(const protocol::ChangeRequest& request,
                                             protocol::Catalog& catalog) {
  const protocol::RequestIdentity& identity = request.identity.trailer.value();
  const protocol::CommandResult result =
      ExecuteInBatch(protocol::IdentifiedCommand{identity, request.command}, catalog);
  while (catalog.GetBarrierTarget() > catalog.GetBarrierVersion()) {
    ExecuteInBatch(protocol::CompleteBarrier{catalog.GetBarrierTarget()}, catalog);
  }
  return catalog.GetRequests().FindResult(identity).value_or(result).reply;
}

inline void CompleteDrops(protocol::Catalog& catalog) {
  while (!catalog.GetDroppingTableIds().empty()) {
    ExecuteInBatch(protocol::CompleteDrop{*catalog.GetDroppingTableIds().begin()}, catalog);
  }
}

}  // namespace slotkv::client
