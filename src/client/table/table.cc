#include "slotkv/table.h"

#include "client/table/row_call.h"

namespace slotkv {
namespace {

using client::RowCall;
using enum RowCall::TimeoutScope;
using enum RowCall::Type;

template <typename Byte>
RowCall CreateCall(Client& client, const TableRows<Byte>& request, RowCall::Type type,
                   Client::Timeout timeout, std::chrono::milliseconds time_to_live = {}) {
  return {client, std::span(&request, 1), {type, kBatch, timeout, time_to_live}};
}

RowCall::Options MakeGradientOptions(RowCall::TimeoutScope scope, Client::Timeout timeout,
                                     float learning_rate) {
  return {.type = kApplyGradients,
          .timeout_scope = scope,
          .timeout = timeout,
          .learning_rate = learning_rate};
}

}  // namespace

Table::Table(Client& client, TableInfo info)
    : client_(&client),
      info_(std::make_shared<TableInfo>(std::move(info))),
      checksum_(info_->ComputeChecksum()) {}

const TableInfo& Table::GetInfo() const { return *info_; }

Status Table::GetRows(std::span<const uint64_t> ids, std::span<char> rows,
                      std::span<Status> statuses, Client::Timeout timeout) const {
  return CreateCall(*client_, RowsToGet{*this, ids, rows, statuses}, kGet, timeout).Execute();
}

Status Table::PutRows(std::span<const uint64_t> ids, std::span<const char> rows,
                      std::span<Status> statuses, Client::Timeout timeout,
                      std::chrono::milliseconds time_to_live) const {
  return CreateCall(*client_, RowsToPut{*this, ids, rows, statuses}, kPut, timeout, time_to_live)
      .Execute();
}

Status Table::DeleteRows(std::span<const uint64_t> ids, std::span<Status> statuses,
                         Client::Timeout timeout) const {
  return CreateCall(*client_, RowsToPut{*this, ids, {}, statuses}, kDelete, timeout).Execute();
}

Status Table::AddRows(std::span<const uint64_t> ids, std::span<const char> deltas,
                      std::span<Status> statuses, Client::Timeout timeout) const {
  return CreateCall(*client_, RowsToPut{*this, ids, deltas, statuses}, kAdd, timeout).Execute();
}

Status Table::ApplyGradients(std::span<const uint64_t> ids, std::span<const char> gradients,
                             float learning_rate, std::span<Status> statuses,
                             Client::Timeout timeout) const {
  const RowsToPut request{*this, ids, gradients, statuses};
  return RowCall(*client_, std::span(&request, 1),
                 MakeGradientOptions(kBatch, timeout, learning_rate))
      .Execute();
}

void Table::GetRowsAsync(std::span<const uint64_t> ids, std::span<char> rows,
                         std::span<Status> statuses, Completion on_done,
                         Client::Timeout timeout) const {
  CreateCall(*client_, RowsToGet{*this, ids, rows, statuses}, kGet, timeout)
      .Submit(std::move(on_done));
}

void Table::PutRowsAsync(std::span<const uint64_t> ids, std::span<const char> rows,
                         std::span<Status> statuses, Completion on_done, Client::Timeout timeout,
                         std::chrono::milliseconds time_to_live) const {
  CreateCall(*client_, RowsToPut{*this, ids, rows, statuses}, kPut, timeout, time_to_live)
      .Submit(std::move(on_done));
}

void Table::DeleteRowsAsync(std::span<const uint64_t> ids, std::span<Status> statuses,
                            Completion on_done, Client::Timeout timeout) const {
  CreateCall(*client_, RowsToPut{*this, ids, {}, statuses}, kDelete, timeout)
      .Submit(std::move(on_done));
}

void Table::AddRowsAsync(std::span<const uint64_t> ids, std::span<const char> deltas,
                         std::span<Status> statuses, Completion on_done,
                         Client::Timeout timeout) const {
  CreateCall(*client_, RowsToPut{*this, ids, deltas, statuses}, kAdd, timeout)
      .Submit(std::move(on_done));
}

void Table::ApplyGradientsAsync(std::span<const uint64_t> ids, std::span<const char> gradients,
                                float learning_rate, std::span<Status> statuses, Completion on_done,
                                Client::Timeout timeout) const {
  const RowsToPut request{*this, ids, gradients, statuses};
  RowCall(*client_, std::span(&request, 1), MakeGradientOptions(kBatch, timeout, learning_rate))
      .Submit(std::move(on_done));
}

Status GetRows(Client& client, std::span<const RowsToGet> requests, Client::Timeout timeout) {
  return RowCall(client, requests, {kGet, kCall, timeout}).Execute();
}

Status PutRows(Client& client, std::span<const RowsToPut> requests, Client::Timeout timeout,
               std::chrono::milliseconds time_to_live) {
  return RowCall(client, requests, {kPut, kCall, timeout, time_to_live}).Execute();
}

Status AddRows(Client& client, std::span<const RowsToPut> requests, Client::Timeout timeout) {
  return RowCall(client, requests, {kAdd, kCall, timeout}).Execute();
}

Status ApplyGradients(Client& client, std::span<const RowsToPut> requests, float learning_rate,
                      Client::Timeout timeout) {
  return RowCall(client, requests, MakeGradientOptions(kCall, timeout, learning_rate)).Execute();
}

void GetRowsAsync(Client& client, std::span<const RowsToGet> requests, Table::Completion on_done,
                  Client::Timeout timeout) {
  RowCall(client, requests, {kGet, kCall, timeout}).Submit(std::move(on_done));
}

void PutRowsAsync(Client& client, std::span<const RowsToPut> requests, Table::Completion on_done,
                  Client::Timeout timeout, std::chrono::milliseconds time_to_live) {
  RowCall(client, requests, {kPut, kCall, timeout, time_to_live}).Submit(std::move(on_done));
}

void AddRowsAsync(Client& client, std::span<const RowsToPut> requests, Table::Completion on_done,
                  Client::Timeout timeout) {
  RowCall(client, requests, {kAdd, kCall, timeout}).Submit(std::move(on_done));
}

void ApplyGradientsAsync(Client& client, std::span<const RowsToPut> requests, float learning_rate,
                         Table::Completion on_done, Client::Timeout timeout) {
  RowCall(client, requests, MakeGradientOptions(kCall, timeout, learning_rate))
      .Submit(std::move(on_done));
}

}  // namespace slotkv
