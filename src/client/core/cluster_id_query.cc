#include "client/core/cluster_id_query.h"

#include <absl/strings/escaping.h>
#include <fmt/core.h>

#include "base/bytes.h"

namespace slotkv::client {
namespace {

constexpr size_t kMaxReplyBytes = 4 * kKiB;
constexpr size_t kMaxQuotedBytes = 200;

}  // namespace

std::unique_ptr<ClusterIdQuery> ClusterIdQuery::Start(Connection& connection,
                                                      std::string_view password,
                                                      std::function<void()> on_done) {
  auto query = std::make_unique<ClusterIdQuery>();
  query->on_done_ = std::move(on_done);
  query->connection_ = connection.ConnectForResp(*query);
  if (query->connection_ == nullptr) return nullptr;
  // A node without a password refuses AUTH and answers INFO. PING marks the end of the replies.
  const std::string commands = fmt::format(
      "*2\r\n$4\r\nAUTH\r\n${}\r\n{}\r\nINFO cluster\r\nPING\r\n", password.size(), password);
  StoreBytes(query->connection_->ReserveOutput(commands.size()), commands);
  query->connection_->CommitOutput(commands.size());
  query->connection_->Flush();
  return query;
}

size_t ClusterIdQuery::OnReceive(std::string_view input) {
  const bool has_info = input.find("\r\n$") != std::string_view::npos;
  if (has_info && input.ends_with("\r\n+PONG\r\n")) {
    constexpr std::string_view kField = "\r\ncluster_id:";
    if (const size_t offset = input.find(kField); offset != std::string_view::npos) {
      input.remove_prefix(offset + kField.size());
      cluster_id_ = input.substr(0, input.find('\r'));
    }
    connection_.reset();
    on_done_();
  } else if (input.size() > kMaxReplyBytes || input.find("\r\n-") != std::string_view::npos) {
    OnClose(absl::CHexEscape(std::string(input.substr(0, kMaxQuotedBytes))));
  }
  return 0;
}

void ClusterIdQuery::OnClose(std::string_view reason) {
  problem_ = fmt::format("INFO did not return the cluster ID: {}", reason);
  connection_.reset();
  on_done_();
}

}  // namespace slotkv::client
