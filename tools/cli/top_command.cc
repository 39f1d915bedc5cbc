#include <fmt/format.h>
#include <sys/ioctl.h>
#include <sys/resource.h>
#include <unistd.h>

#include <future>
#include <thread>

#include "tools/cli/admin_client.h"
#include "tools/cli/commands.h"
#include "tools/cli/connection_flags.h"
#include "tools/cli/node_probe.h"
#include "tools/cli/top_screen.h"
#include "tools/common/errors.h"

namespace slotkv::tools {
namespace {

using nlohmann::json;

constexpr size_t kMaxHotSpotCount = 16;

struct TopFlags {
  ConnectionFlags connection;
  double interval_seconds = 2;
  std::optional<int> node;
  bool is_once = false;
  bool is_json = false;
};

// Sorts `entries` by descending `get_load`, and keeps the first `max_count`.
void KeepBusiest(json& entries, size_t max_count, double (*get_load)(const json&)) {
  auto& array = entries.get_ref<json::array_t&>();
  std::ranges::stable_sort(array, std::greater{}, get_load);
  array.resize(std::min(array.size(), max_count));
}

double GetRequestRate(const json& entry) {
  return entry.at("read_rate").get<double>() + entry.at("write_rate").get<double>();
}

double GetBusyRatio(const json& core) { return core.at("busy_ratio"); }

// Adds `node`, an element of the cluster's status, and its report to `snapshot`.
void AddNode(json& snapshot, const json& node, NodeReport report) {
  json& fields = report.fields;
  for (const json& core : fields["cores"]) {
    fields["max_busy_ratio"] = std::max(fields.value("max_busy_ratio", 0.0), GetBusyRatio(core));
  }
  for (const char* const list_name : {"cores", "hot_slots", "hot_keys"}) {
    for (json& entry : fields[list_name]) {
      entry["node"] = node.at("id");
      snapshot[list_name].push_back(std::move(entry));
    }
    fields.erase(list_name);
  }
  for (const char* const name : {"id", "address", "state", "leaders"}) fields[name] = node.at(name);
  if (fields.contains("error") && node.at("state") == "up") fields["state"] = "unreachable";
  if (report.activity) fields.update(report.activity->Describe());
  snapshot["nodes"].push_back(std::move(fields));
}

class ClusterSampler {
 public:
  // Throws if the seed does not answer.
  explicit ClusterSampler(const TopFlags& flags)
      : access_(flags.connection.access.Load()),
        selected_node_(flags.node),
        status_address_(flags.connection.seed),
        status_(FetchStatus()) {
    cluster_id_ = status_.at("cluster_id");
    if (selected_node_ && ListNodes().empty()) {
      ThrowError("--node {} is not in the cluster", *selected_node_);
    }
  }

  // Asks all nodes at once, so that those that do not answer cost one timeout together.
  json TakeSnapshot() {
    std::future<json> next_status =
        std::async(std::launch::async, [this] { return FetchStatus(); });
    const std::vector<json> nodes = ListNodes();
    std::vector<std::future<NodeReport>> reports;
    for (const json& node : nodes) {
      const std::string address = node.at("address");
      const NodeId id = node.at("id");
      NodeProbe& probe =
          probes_.try_emplace({id, address}, cluster_id_, id, address, access_).first->second;
      reports.push_back(std::async(std::launch::async, &NodeProbe::TakeSample, &probe));
    }
    json snapshot = {{"nodes", json::array()},
                     {"cores", json::array()},
                     {"hot_slots", json::array()},
                     {"hot_keys", json::array()}};
    Activity total;
    for (size_t index = 0; index < nodes.size(); ++index) {
      NodeReport report = reports[index].get();
      if (report.activity) total.Add(*report.activity);
      AddNode(snapshot, nodes[index], std::move(report));
    }
    snapshot["total"] = total.Describe();
    KeepBusiest(snapshot["cores"], SIZE_MAX, GetBusyRatio);
    KeepBusiest(snapshot["hot_slots"], kMaxHotSpotCount, GetRequestRate);
    KeepBusiest(snapshot["hot_keys"], kMaxHotSpotCount, GetRequestRate);
    snapshot["problem"] = UpdateStatus(next_status, snapshot["nodes"]);
    return snapshot;
  }

 private:
  json FetchStatus() const {
    return AdminClient{status_address_, access_, NodeProbe::kTimeout, cluster_id_}.GetStatus();
  }

  std::vector<json> ListNodes() const {
    std::vector<json> nodes = status_.at("nodes");
    std::erase_if(nodes, [this](const json& node) {
      return selected_node_ && node.at("id") != *selected_node_;
    });
    return nodes;
  }

  // Returns the cluster's health problem. After a failure, the next status comes from another node.
  std::string UpdateStatus(std::future<json>& next_status, const json& nodes) {
    std::string problem;
    try {
      json status = next_status.get();
      for (const json& node : nodes) {
        if (node.contains("error") && node.at("state") == "unreachable" &&
            node.at("leaders") != 0) {
          AddUnreachableLeader(status, node.at("id"), node.at("error"));
        }
      }
      problem = fmt::to_string(fmt::join(ListHealthProblems(status), "\n"));
      if (status.at("registered")) {
        status_ = std::move(status);
        return problem;
      }
    } catch (const std::runtime_error& error) {
      problem = fmt::format("no status: {}", error.what());
    }
    const auto other = std::find_if(nodes.begin(), nodes.end(), [this](const json& node) {
      return !node.contains("error") && node.at("address") != status_address_;
    });
    if (other != nodes.end()) status_address_ = other->at("address");
    return problem;
  }

  const ClientAccess access_;
  const std::optional<int> selected_node_;
  std::string cluster_id_;
  std::string status_address_;
  json status_;
  std::map<std::pair<int, std::string>, NodeProbe> probes_;  // By node and address.
};

// The last row stays empty, so that the final line break does not scroll the screen.
ScreenSize GetTerminalSize() {
  winsize size{};
  if (ioctl(STDOUT_FILENO, TIOCGWINSZ, &size) != 0 || size.ws_row < 2) return {};
  return {size.ws_row - size_t{1}, size.ws_col};
}

// There is one connection per node.
void RaiseDescriptorLimit() {
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  limit.rlim_cur = limit.rlim_max;
  setrlimit(RLIMIT_NOFILE, &limit);
}

void RunTop(const TopFlags& flags) {
  constexpr const char* kClearScreen = "\033[H\033[J";
  const bool is_live = !flags.is_once && !flags.is_json && isatty(STDOUT_FILENO) != 0;
  RaiseDescriptorLimit();
  ClusterSampler sampler(flags);
  sampler.TakeSnapshot();
  do {
    std::this_thread::sleep_for(std::chrono::duration<double>(flags.interval_seconds));
    const json snapshot = sampler.TakeSnapshot();
    if (flags.is_json) {
      fmt::print("{}\n", snapshot.dump(-1, ' ', true, json::error_handler_t::replace));
    } else {
      fmt::print("{}{}", is_live ? kClearScreen : "",
                 FormatTopScreen(snapshot, is_live ? GetTerminalSize() : ScreenSize()));
    }
    std::fflush(stdout);
  } while (is_live);
}

}  // namespace

void AddTopCommand(CLI::App& app) {
  const auto flags = std::make_shared<TopFlags>();
  CLI::App* const command =
      app.add_subcommand("top", "Show the load of nodes, cores, slots and keys");
  flags->connection.AddTo(*command);
  command->add_option("--interval", flags->interval_seconds, "Seconds between two samples")
      ->check(CLI::Range(0.1, 3600.0))
      ->capture_default_str();
  command->add_option("--node", flags->node, "Show only this node, with all of its cores");
  command->add_flag("--once", flags->is_once, "Print one interval; the default without a terminal");
  command->add_flag("--json", flags->is_json, "Print one interval as JSON");
  command->callback([flags] { RunTop(*flags); });
}

}  // namespace slotkv::tools
