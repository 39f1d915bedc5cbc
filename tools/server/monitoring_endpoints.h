#pragma once

#include <memory>

#include "io/loop/runtime.h"
#include "server/node.h"
#include "tools/server/http_server.h"
#include "tools/server/server_config.h"

namespace slotkv::tools {

// Serves /metrics, /live, /health, /ready and /restartable on `config.metrics_listen_address`.
// Returns null if there is no such address. Destroy the result before `runtime` stops.
std::unique_ptr<HttpServer> StartMonitoringEndpoints(const ServerConfig& config,
                                                     io::Runtime& runtime, server::Node& node);

}  // namespace slotkv::tools
