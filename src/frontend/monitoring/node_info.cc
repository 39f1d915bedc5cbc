#include "frontend/monitoring/node_info.h"

#include <absl/strings/match.h>
#include <fmt/format.h>
#include <sys/resource.h>

#include "frontend/core.h"
#include "frontend/monitoring/statistics_table.h"
#include "protocol/slot_hash.h"

namespace slotkv::frontend {
namespace {

// Each Add...Fields() method adds the lines of one section that are not in the table of statistics.
class InfoBuilder {
 public:
  explicit InfoBuilder(NodeState& node) : node_(node), source_(node) {}

  std::string& GetText() { return text_; }

  void AddStatistics(std::string_view title) {
    for (const StatisticsSection& section : GetStatisticsSections()) {
      if (section.title != title) continue;
      for (const NodeStatistic& row : section.statistics)
        AddField(row.info_name, row.read(source_));
    }
  }

  void AddServerFields() {
    AddField("redis_version", kRedisVersion);
    AddField("redis_mode", "cluster");
    AddField("slotkv_version", SLOTKV_VERSION);
    AddField("node_id", node_.options.node);
    AddField("tcp_port", ParseAddress(node_.options.listen_address).value_or(Address{}).port);
  }

  void AddClientFields() {
    for (const auto& core : node_.cores) {
      std::vector<std::string> pairs;
      for (const CoreStatistic& row : GetCoreStatistics()) {
        pairs.push_back(fmt::format("{}={}", row.info_name, row.read(*core)));
      }
      AddField(fmt::format("core{}", core->GetLoop().GetIndex()),
               fmt::to_string(fmt::join(pairs, ",")));
    }
  }

  void AddSecurityFields() {
    const char* const enabled_mode = node_.access.is_tls_required ? "required" : "optional";
    AddField("tls", node_.access.tls.IsEnabled() ? enabled_mode : "off");
  }

  void AddMemoryFields() { AddField("maxmemory_policy", "noeviction"); }

  void AddPersistenceFields() {
    AddField("loading", 0);  // Requests are held during recovery.
    AddField("aof_enabled", 1);
  }

  void AddReplicationFields() {
    AddField("role", "master");
    AddField("connected_slaves", 0);
  }

  void AddCpuFields() {
    rusage usage{};
    getrusage(RUSAGE_SELF, &usage);
    AddField("used_cpu_sys", FormatSeconds(usage.ru_stime));
    AddField("used_cpu_user", FormatSeconds(usage.ru_utime));
  }

  void AddClusterFields() {
    AddField("led_keys", CountLedKeys(node_));
    AddField("led_expiring_keys", CountLedKeys(node_, /*only_expiring=*/true));
    AddField("cluster_enabled", 1);
    AddField("cluster_id", node_.map->cluster_id);
  }

  void AddLatencyFields() {
    for (const LatencyDistribution& distribution : CollectLatencies(node_)) {
      std::vector<std::string> pairs;
      for (size_t bucket = 0; bucket < distribution.buckets.size(); ++bucket) {
        pairs.push_back(fmt::format("{}={}", LatencyHistogram::GetUpperBoundUs(bucket),
                                    distribution.buckets[bucket]));
      }
      AddField(fmt::format("latency_histogram_usec_{}", distribution.type),
               fmt::to_string(fmt::join(pairs, ",")));
    }
  }

  void AddKeyspaceFields() {
    if (node_.ForwardsCommands()) return;  // Clients would take this node's keys for all.
    text_ += FormatKeyspaceField(CountLedKeys(node_), CountLedKeys(node_, /*only_expiring=*/true));
  }

 private:
  static std::string FormatSeconds(timeval time) {
    return fmt::format("{}.{:06}", time.tv_sec, time.tv_usec);
  }

  template <typename Value>
  void AddField(std::string_view name, const Value& value) {
    text_ += fmt::format("{}:{}\r\n", name, value);
  }

  NodeState& node_;
  StatisticsSource source_;
  std::string text_;
};

struct Section {
  const char* title;
  void (InfoBuilder::*add_fields)() = nullptr;
};

constexpr Section kSections[] = {
    {"Server", &InfoBuilder::AddServerFields},
    {"Clients", &InfoBuilder::AddClientFields},
    {"Security", &InfoBuilder::AddSecurityFields},
    {"Memory", &InfoBuilder::AddMemoryFields},
    {"Persistence", &InfoBuilder::AddPersistenceFields},
    {"Stats"},
    {"Storage"},
    {"Replication", &InfoBuilder::AddReplicationFields},
    {"CPU", &InfoBuilder::AddCpuFields},
    {"Cluster", &InfoBuilder::AddClusterFields},
    {"Latencystats", &InfoBuilder::AddLatencyFields},
    {"Keyspace", &InfoBuilder::AddKeyspaceFields},
};

}  // namespace

std::string FormatNodeInfo(NodeState& node, std::span<const std::string> section_names) {
  const auto is_named = [&](const char* title) {
    return std::ranges::any_of(section_names, [&](const std::string& name) {
      return absl::EqualsIgnoreCase(name, title);
    });
  };
  const bool includes_all =
      section_names.empty() || is_named("all") || is_named("default") || is_named("everything");
  InfoBuilder builder(node);
  std::string& text = builder.GetText();
  for (const auto& [title, add_fields] : kSections) {
    if (!includes_all && !is_named(title)) continue;
    text += fmt::format("{}# {}\r\n", text.empty() ? "" : "\r\n", title);
    if (add_fields != nullptr) (builder.*add_fields)();
    builder.AddStatistics(title);
  }
  return std::move(text);
}

std::string FormatKeyspaceField(uint64_t key_count, uint64_t expiring_key_count) {
  if (key_count == 0) return "";
  return fmt::format("db0:keys={},expires={},avg_ttl=0\r\n", key_count, expiring_key_count);
}

uint64_t CountLedKeys(NodeState& node, bool only_expiring) {
  storage::Index& index = node.context.store.GetIndex();
  uint64_t key_count = 0;
  for (const protocol::SlotRange& range : node.map->ranges) {
    if (range.assignment.active.GetLeader().node != node.options.node) continue;
    for (size_t slot = range.first; slot <= range.last; ++slot) {
      const size_t partition = protocol::GetPartitionIndex(slot, node.options.partition_count);
      const storage::PartitionIndex& tables = index.GetPartition(partition);
      key_count += only_expiring ? tables.GetExpiringKeyCount(slot) : tables.GetKeyCount(slot);
    }
  }
  return key_count;
}

}  // namespace slotkv::frontend
