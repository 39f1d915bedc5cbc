#pragma once

#include <functional>
#include <memory>
#include <string>
#include <string_view>

#include "client/core/environment.h"

namespace slotkv::client {

// Asks a node for its cluster ID with RESP's INFO, on a connection of its own. The handshake of
// releases before 0.3.0 lacks that ID.
class ClusterIdQuery final : private ConnectionHandler {
 public:
  // Asks the other end of `connection`. Returns null if the environment has no RESP.
  // `on_done` must not destroy the query.
  static std::unique_ptr<ClusterIdQuery> Start(Connection& connection, std::string_view password,
                                               std::function<void()> on_done);

  bool IsDone() const { return connection_ == nullptr; }
  // Both require IsDone(). The problem is empty after a success, and the ID if INFO has none.
  const std::string& GetProblem() const { return problem_; }
  const std::string& GetClusterId() const { return cluster_id_; }

 private:
  size_t OnReceive(std::string_view input) override;
  void OnClose(std::string_view reason) override;
  void OnRefusal(std::string_view reason) override { OnClose(reason); }

  std::unique_ptr<Connection> connection_;
  std::function<void()> on_done_;
  std::string problem_;
  std::string cluster_id_;
};

}  // namespace slotkv::client
