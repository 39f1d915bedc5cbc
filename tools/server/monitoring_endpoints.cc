#include "tools/server/monitoring_endpoints.h"

#include <fmt/core.h>
#include <unistd.h>

#include <filesystem>
#include <future>

#include "tools/common/errors.h"
#include "tools/common/option_values.h"
#include "tools/server/resource_limits.h"

namespace slotkv::tools {
namespace {

constexpr int kOk = 200;
constexpr int kNotFound = 404;
constexpr int kServiceUnavailable = 503;
constexpr std::chrono::seconds kControlLoopTimeout{2};
constexpr size_t kMaxPendingQueryCount = 16;

// These come from the kernel, by calls that may block, so no event loop collects them.
std::string FormatProcessMetrics(const std::string& data_directory) {
  const auto format = [](const char* name, const char* type, const char* help, auto value) {
    return fmt::format("# HELP {0} {1}\n# TYPE {0} {2}\n{0} {3}\n", name, help, type, value);
  };
  std::string text =
      format("process_resident_memory_bytes", "gauge", "Resident memory.", ReadResidentBytes()) +
      format("process_cpu_seconds_total", "counter", "CPU time, with idle polling.",
             static_cast<double>(std::clock()) / CLOCKS_PER_SEC);
  std::error_code error;
  const std::filesystem::space_info space = std::filesystem::space(data_directory, error);
  if (error) return text;
  return text + format("slotkv_file_system_available_bytes", "gauge",
                       "Free space in the file system of the data directory.", space.available);
}

class MonitoringEndpoints {
 public:
  MonitoringEndpoints(std::string data_directory, io::Runtime& runtime, server::Node& node)
      : data_directory_(std::move(data_directory)), runtime_(runtime), node_(node) {}

  HttpReply operator()(const std::string& path) const {
    using enum server::NodeCondition;
    if (path == "/live") return CheckCondition(kLive);
    if (path == "/health") return CheckCondition(kHealthy);
    if (path == "/ready") return CheckCondition(kReady);
    if (path == "/restartable") return CheckCondition(kRestartable);
    if (path != "/metrics") {
      return {kNotFound, "the paths are /metrics, /live, /health, /ready and /restartable\n"};
    }
    HttpReply reply = RunQuery([&node = node_] { return HttpReply{kOk, node.FormatMetrics()}; });
    if (reply.status == kOk) reply.text += FormatProcessMetrics(data_directory_);
    return reply;
  }

 private:
  HttpReply CheckCondition(server::NodeCondition condition) const {
    return RunQuery([&node = node_, condition] {
      const std::string problem = node.DescribeProblem(condition);
      return problem.empty() ? HttpReply{kOk, "ok\n"}
                             : HttpReply{kServiceUnavailable, problem + "\n"};
    });
  }

  // Runs `query` on the control loop.
  HttpReply RunQuery(std::function<HttpReply()> query) const {
    if (*pending_count_ < kMaxPendingQueryCount) {
      ++*pending_count_;
      std::promise<HttpReply> promise;
      std::future<HttpReply> reply = promise.get_future();
      runtime_.PostFromAnyThread(kControlLoop, [query = std::move(query), count = pending_count_,
                                                promise = std::move(promise)]() mutable {
        --*count;
        promise.set_value(query());
      });
      if (reply.wait_for(kControlLoopTimeout) == std::future_status::ready) return reply.get();
    }
    return {kServiceUnavailable, "the control loop does not answer\n"};
  }

  std::string data_directory_;
  io::Runtime& runtime_;
  server::Node& node_;
  // Includes the queries that have timed out, which may outlive this object.
  std::shared_ptr<std::atomic<size_t>> pending_count_ = std::make_shared<std::atomic<size_t>>(0);
};

}  // namespace

std::unique_ptr<HttpServer> StartMonitoringEndpoints(const ServerConfig& config,
                                                     io::Runtime& runtime, server::Node& node) try {
  if (config.metrics_listen_address.empty()) return nullptr;
  return std::make_unique<HttpServer>(config.metrics_listen_address,
                                      MonitoringEndpoints(config.data_directory, runtime, node));
} catch (const std::runtime_error& error) {
  ThrowError("metrics_listen: {}", error.what());
}

}  // namespace slotkv::tools
