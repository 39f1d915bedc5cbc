#include "server/frontend/node_info.h"

#include <absl/strings/match.h>
#include <fmt/format.h>
#include <sys/resource.h>

#include "protocol/slot_hash.h"
#include "server/frontend/core.h"
#include "tls/context.h"

namespace slotkv::frontend {
namespace {

using storage::IndexStats;
using storage::PartitionStats;
using storage::ReaderStats;

template <typename Stats>
struct CounterField {
  std::string_view name;
  Counter Stats::*counter;
};

constexpr CounterField<CoreStats> kCoreFields[] = {
    {"total_commands_processed", &CoreStats::command_count},
    {"total_batches_processed", &CoreStats::batch_count},
    {"total_keys_read", &CoreStats::read_key_count},
    {"total_writes", &CoreStats::write_count},
    {"held_reads", &CoreStats::held_read_count},
    {"follower_reads", &CoreStats::follower_read_count},
    {"redirects", &CoreStats::redirect_count},
    {"unavailable_replies", &CoreStats::unavailable_count},
    {"invalid_requests", &CoreStats::invalid_request_count},
    {"overload_refusals", &CoreStats::overload_refusal_count},
    {"write_stalls", &CoreStats::write_stall_count},
    {"memory_stalls", &CoreStats::memory_stall_count},
    {"evicted_clients", &CoreStats::evicted_connection_count},
    {"moved_clients", &CoreStats::moved_connection_count},
    {"write_bytes_in_flight", &CoreStats::write_bytes_in_flight},
};

constexpr CounterField<AccessStats> kAccessFields[] = {
    {"plaintext_clients", &AccessStats::plaintext_connection_count},
    {"tls_clients", &AccessStats::tls_connection_count},
    {"unauthenticated_clients", &AccessStats::unauthenticated_connection_count},
    {"authentication_failures", &AccessStats::authentication_failure_count},
    {"permission_denials", &AccessStats::permission_denial_count},
    {"tls_failures", &AccessStats::tls_failure_count},
    {"evicted_unauthenticated_clients", &AccessStats::evicted_unauthenticated_count},
};

constexpr CounterField<ReaderStats> kReaderFields[] = {
    {"cache_hits", &ReaderStats::cache_hit_count},
    {"cache_misses", &ReaderStats::flash_lookup_count},
    {"absent_lookups", &ReaderStats::absent_count},
    {"contended_lookups", &ReaderStats::contended_count},
    {"flash_reads", &ReaderStats::flash_read_count},
};

constexpr CounterField<IndexStats> kIndexFields[] = {
    {"key_count", &IndexStats::key_count},
    {"expiring_key_count", &IndexStats::expiring_key_count},
    {"index_bytes", &IndexStats::index_bytes},
    {"cache_bytes", &IndexStats::cache_bytes},
    {"cached_value_count", &IndexStats::cached_value_count},
    {"eviction_count", &IndexStats::eviction_count},
};

constexpr CounterField<PartitionStats> kPartitionFields[] = {
    {"live_bytes", &PartitionStats::live_bytes},
    {"used_bytes", &PartitionStats::used_bytes},
    {"capacity_bytes", &PartitionStats::capacity_bytes},
    {"appended_bytes", &PartitionStats::appended_bytes},
    {"padding_bytes", &PartitionStats::padding_bytes},
    {"cleaner_written_bytes", &PartitionStats::cleaner_written_bytes},
    {"cleaned_segment_count", &PartitionStats::cleaned_segment_count},
    {"group_commit_count", &PartitionStats::group_commit_count},
    {"tombstone_count", &PartitionStats::tombstone_count},
    {"scrubbed_bytes", &PartitionStats::scrubbed_bytes},
};

// Each Add...Fields() method adds the lines of one section.
class InfoBuilder {
 public:
  explicit InfoBuilder(NodeState& node) : node_(node), store_(node.context.store) {}

  std::string& GetText() { return text_; }

  void AddServerFields() {
    AddField("redis_version", kRedisVersion);
    AddField("redis_mode", "cluster");
    AddField("slotkv_version", SLOTKV_VERSION);
    AddField("node_id", node_.options.node);
    AddField("tcp_port", ParseAddress(node_.options.listen_address).value_or(Address{}).port);
    AddField("uptime_in_seconds",
             (node_.context.control_loop.GetTime() - node_.start_time) / std::chrono::seconds(1));
    AddField("core_count", node_.cores.size());
    AddField("partition_count", node_.options.partition_count);
  }

  void AddClientFields() {
    AddField("connected_clients", node_.CountConnections());
    AddField("maxclients", node_.max_connection_count);
    for (const auto& core : node_.cores) {
      const io::LoopStatistics& loop = core->GetLoop().GetStatistics();
      AddField(fmt::format("core{}", core->GetLoop().GetIndex()),
               fmt::format("clients={},keys_read={},writes={},busy_us={},sleeps={},tasks={},"
                           "long_tasks={},longest_task_us={}",
                           core->GetConnectionCount(), core->GetStats().read_key_count.Get(),
                           core->GetStats().write_count.Get(), loop.busy_ns.Get() / 1000,
                           loop.sleep_count.Get(), loop.task_count.Get(),
                           loop.long_task_count.Get(), loop.longest_task_ns.Get() / 1000));
    }
  }

  void AddSecurityFields() {
    const server::ClientAccessPolicy& policy = node_.access;
    const char* const enabled_mode = policy.is_tls_required ? "required" : "optional";
    AddField("tls", policy.tls.IsEnabled() ? enabled_mode : "off");
    if (policy.tls.IsEnabled()) {
      AddField("tls_certificate_expiry_time", policy.tls.context->GetExpiryTime());
    }
    for (const auto& [name, counter] : kAccessFields) {
      uint64_t sum = 0;
      for (const auto& core : node_.cores)
        sum += (core->GetAccessControl().GetStats().*counter).Get();
      AddField(name, sum);
    }
  }

  void AddMemoryFields() {
    const int64_t client_bytes = node_.limits.budget_bytes - node_.budget.available_bytes.load();
    AddField("used_memory", client_bytes + SumIndexCounter(&IndexStats::index_bytes) +
                                SumIndexCounter(&IndexStats::cache_bytes));
    AddField("maxmemory", node_.options.node_memory_bytes);
    AddField("maxmemory_policy", "noeviction");
    AddField("mem_clients_normal", client_bytes);
    AddField("mem_clients_limit", node_.limits.budget_bytes);
  }

  void AddPersistenceFields() {
    AddField("loading", 0);  // Requests are held during recovery.
    AddField("aof_enabled", 1);
  }

  void AddStatsFields() {
    AddField("total_connections_received", node_.accepted_connection_count);
    AddField("rejected_connections", node_.rejected_connection_count);
    for (const auto& [name, counter] : kCoreFields) {
      uint64_t sum = 0;
      for (const auto& core : node_.cores) sum += (core->GetStats().*counter).Get();
      AddField(name, sum);
    }
    AddField("keyspace_hits", SumReaderCounter(&ReaderStats::cache_hit_count) +
                                  SumReaderCounter(&ReaderStats::flash_lookup_count));
    AddField("keyspace_misses", SumReaderCounter(&ReaderStats::absent_count));
  }

  void AddStorageFields() {
    for (const auto& [name, counter] : kReaderFields) AddField(name, SumReaderCounter(counter));
    for (const auto& [name, counter] : kIndexFields) AddField(name, SumIndexCounter(counter));
    for (const auto& [name, counter] : kPartitionFields) {
      uint64_t sum = 0;
      for (size_t index = 0; index < node_.options.partition_count; ++index) {
        sum += (store_.GetPartition(index).GetStats().*counter).Get();
      }
      AddField(name, sum);
    }
  }

  void AddReplicationFields() { AddField("role", "master"); }

  void AddCpuFields() {
    rusage usage{};
    getrusage(RUSAGE_SELF, &usage);
    AddField("used_cpu_sys", FormatSeconds(usage.ru_stime));
    AddField("used_cpu_user", FormatSeconds(usage.ru_utime));
  }

  void AddClusterFields() {
    AddField("cluster_enabled", 1);
    AddField("cluster_id", node_.map->cluster_id);
    AddField("map_version", node_.map->version);
  }

  void AddKeyspaceFields() {
    const uint64_t key_count = CountLedKeys(node_);
    if (key_count > 0)
      AddField("db0", fmt::format("keys={},expires={},avg_ttl=0", key_count,
                                  CountLedKeys(node_, /*only_expiring=*/true)));
  }

 private:
  static std::string FormatSeconds(timeval time) {
    return fmt::format("{}.{:06}", time.tv_sec, time.tv_usec);
  }

  template <typename Value>
  void AddField(std::string_view name, const Value& value) {
    text_ += fmt::format("{}:{}\r\n", name, value);
  }

  uint64_t SumReaderCounter(Counter ReaderStats::*counter) const {
    uint64_t sum = 0;
    for (size_t core = 0; core < node_.cores.size(); ++core) {
      sum += (store_.GetReader(core).GetStats().*counter).Get();
    }
    return sum;
  }

  uint64_t SumIndexCounter(Counter IndexStats::*counter) const {
    uint64_t sum = 0;
    for (size_t index = 0; index < node_.options.partition_count; ++index) {
      sum += (store_.GetIndex().GetPartition(index).GetStats().*counter).Get();
    }
    return sum;
  }

  NodeState& node_;
  storage::Store& store_;
  std::string text_;
};

struct Section {
  const char* title;
  void (InfoBuilder::*add_fields)();
};

constexpr Section kSections[] = {
    {"Server", &InfoBuilder::AddServerFields},
    {"Clients", &InfoBuilder::AddClientFields},
    {"Security", &InfoBuilder::AddSecurityFields},
    {"Memory", &InfoBuilder::AddMemoryFields},
    {"Persistence", &InfoBuilder::AddPersistenceFields},
    {"Stats", &InfoBuilder::AddStatsFields},
    {"Storage", &InfoBuilder::AddStorageFields},
    {"Replication", &InfoBuilder::AddReplicationFields},
    {"CPU", &InfoBuilder::AddCpuFields},
    {"Cluster", &InfoBuilder::AddClusterFields},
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
    (builder.*add_fields)();
  }
  return std::move(text);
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
