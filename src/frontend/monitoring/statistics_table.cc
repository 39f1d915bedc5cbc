#include "frontend/monitoring/statistics_table.h"

#include <numeric>

#include "frontend/core.h"
#include "io/loop/scheduler.h"
#include "tls/context.h"

namespace slotkv::frontend {
namespace {

using server::ClusterStatistics;
using server::ReplicationStatistics;
using storage::IndexStats;
using storage::PartitionStats;
using storage::ReaderStats;
using Source = StatisticsSource&;

template <typename Reader>
uint64_t SumOverCores(Source source, Reader read) {
  uint64_t sum = 0;
  for (const auto& core : source.GetNode().cores) sum += read(*core).Get();
  return sum;
}

template <Counter CoreStats::*kCounter>
uint64_t SumCores(Source source) {
  return SumOverCores(source, [](Core& core) -> auto& { return core.GetStats().*kCounter; });
}

template <Counter AccessStats::*kCounter>
uint64_t SumAccess(Source source) {
  return SumOverCores(
      source, [](Core& core) -> auto& { return core.GetAccessControl().GetStats().*kCounter; });
}

template <Counter ReaderStats::*kCounter>
uint64_t SumReaders(Source source) {
  return SumOverCores(source, [](Core& core) -> auto& {
    return core.GetReadPath().GetReader().GetStats().*kCounter;
  });
}

template <Counter IndexStats::*kCounter>
uint64_t SumIndexes(Source source) {
  const NodeState& node = source.GetNode();
  uint64_t sum = 0;
  for (size_t index = 0; index < node.options.partition_count; ++index) {
    sum += (node.context.store.GetIndex().GetPartition(index).GetStats().*kCounter).Get();
  }
  return sum;
}

std::vector<uint64_t> ReadPartitions(Source source, Counter PartitionStats::*counter) {
  const NodeState& node = source.GetNode();
  std::vector<uint64_t> values(node.options.partition_count);
  for (size_t index = 0; index < values.size(); ++index) {
    values[index] = (node.context.store.GetPartition(index).GetStats().*counter).Get();
  }
  return values;
}

template <Counter PartitionStats::*kCounter>
uint64_t SumPartitions(Source source) {
  const std::vector<uint64_t> values = ReadPartitions(source, kCounter);
  return std::reduce(values.begin(), values.end());
}

template <uint64_t ClusterStatistics::*kField>
uint64_t ReadCluster(Source source) {
  return source.GetCluster().*kField;
}

uint64_t ReadImpairment(Source source, std::string_view cause) {
  return source.GetCluster().impairment == cause ? 1 : 0;
}

template <uint64_t ReplicationStatistics::*kField>
uint64_t ReadReplication(Source source) {
  return source.GetNode().context.host.GetReplicationStatistics().*kField;
}

uint64_t GetUptimeSeconds(Source source) {
  const NodeState& node = source.GetNode();
  return (node.context.control_loop.GetTime() - node.start_time) / std::chrono::seconds(1);
}

uint64_t GetCertificateExpiryTime(Source source) {
  return source.GetNode().context.host.GetCertificateExpiryTime();
}

uint64_t GetClientLimitBytes(Source source) {
  return source.GetNode().limits.budget_bytes + source.GetNode().options.connection_reserve_bytes;
}

uint64_t GetClientBytes(Source source) { return SumCores<&CoreStats::client_bytes>(source); }

uint64_t GetUsedBytes(Source source) {
  return GetClientBytes(source) + SumIndexes<&IndexStats::index_bytes>(source) +
         SumIndexes<&IndexStats::cache_bytes>(source);
}

uint64_t CountSlowRequests(Source source) {
  return SumOverCores(source, [](Core& core) -> auto& {
    return core.GetRequestMonitor().GetStats().slow_request_count;
  });
}

uint64_t CountFoundKeys(Source source) {
  return SumReaders<&ReaderStats::cache_hit_count>(source) +
         SumReaders<&ReaderStats::flash_lookup_count>(source);
}

uint64_t FindMaxIndexPercent(Source source) {
  const NodeState& node = source.GetNode();
  uint64_t percent = 0;
  for (size_t index = 0; index < node.options.partition_count; ++index) {
    const IndexStats& stats = node.context.store.GetIndex().GetPartition(index).GetStats();
    percent = std::max(percent, stats.index_bytes.Get() * 100 / stats.index_limit_bytes.Get());
  }
  return percent;
}

uint64_t FindMaxCleanerUrgency(Source source) {
  return std::ranges::max(ReadPartitions(source, &PartitionStats::cleaner_urgency_percent));
}

uint64_t CountScrubPasses(Source source) {
  return std::ranges::min(ReadPartitions(source, &PartitionStats::scrub_pass_count));
}

template <Counter CoreStats::*kCounter>
uint64_t ReadCore(Core& core) {
  return (core.GetStats().*kCounter).Get();
}

template <Counter io::LoopStatistics::*kCounter, uint64_t kDivisor = 1>
uint64_t ReadLoop(Core& core) {
  return (core.GetLoop().GetStatistics().*kCounter).Get() / kDivisor;
}

template <io::WorkClass kClass>
uint64_t ReadClassMicroseconds(Core& core) {
  return core.GetLoop().GetScheduler().GetClassDuration(kClass) / std::chrono::microseconds(1);
}

constexpr CoreStatistic kCoreStatistics[] = {
    {"clients",
     [](Core& core) -> uint64_t { return core.GetConnectionCount(); },
     {"core_connections", "Open client connections of a core."}},
    {"keys_read",
     ReadCore<&CoreStats::read_key_count>,
     {"core_read_keys_total", "Keys that a core was asked for."}},
    {"writes",
     ReadCore<&CoreStats::write_count>,
     {"core_writes_total", "Writes that a core received."}},
    {"busy_us",
     ReadLoop<&io::LoopStatistics::busy_ns, 1000>,
     {"core_busy_seconds_total", "Time spent on events, without idle polling.", 1e6}},
    {"read_us",
     ReadClassMicroseconds<io::WorkClass::kRead>,
     {"core_read_seconds_total", "Busy time spent on lookups.", 1e6}},
    {"commit_us",
     ReadClassMicroseconds<io::WorkClass::kCommit>,
     {"core_commit_seconds_total", "Busy time spent on writes, replication and urgent cleaning.",
      1e6}},
    {"poll_us",
     ReadLoop<&io::LoopStatistics::poll_ns, 1000>,
     {"core_poll_seconds_total", "Busy time spent submitting I/O and collecting events.", 1e6}},
    {"sleeps",
     ReadLoop<&io::LoopStatistics::sleep_count>,
     {"core_sleeps_total", "Times that a core went to sleep."}},
    {"tasks",
     ReadLoop<&io::LoopStatistics::task_count>,
     {"core_tasks_total", "Tasks, timers and I/O completions."}},
    {"long_tasks",
     ReadLoop<&io::LoopStatistics::long_task_count>,
     {"core_long_tasks_total", "Tasks that took more than 50 us."}},
    {"longest_task_us",
     ReadLoop<&io::LoopStatistics::longest_task_ns, 1000>,
     {"core_longest_task_seconds", "The longest task since the start.", 1e6}},
};

constexpr NodeStatistic kServerStatistics[] = {
    {"uptime_in_seconds", GetUptimeSeconds, {"uptime_seconds", "Time since the process started."}},
    {"core_count",
     [](Source source) -> uint64_t { return source.GetNode().cores.size(); },
     {"cores", "Serving cores."}},
    {"partition_count",
     [](Source source) -> uint64_t { return source.GetNode().options.partition_count; }},
};

constexpr NodeStatistic kClientsStatistics[] = {
    {"connected_clients",
     [](Source source) -> uint64_t { return source.GetNode().CountConnections(); },
     {"connections", "Open client connections."}},
    {"maxclients",
     [](Source source) -> uint64_t { return source.GetNode().max_connection_count; },
     {"connections_limit", "Limit of client connections."}},
};

constexpr NodeStatistic kSecurityStatistics[] = {
    {"tls_certificate_expiry_time",
     GetCertificateExpiryTime,
     {"tls_certificate_expiry_timestamp_seconds",
      "When the node's certificate or one of its issuers expires; 0 without TLS."}},
    {"plaintext_clients",
     SumAccess<&AccessStats::plaintext_connection_count>,
     {R"(transport_connections{transport="plaintext"})", "Open client connections, by transport."}},
    {"tls_clients",
     SumAccess<&AccessStats::tls_connection_count>,
     {R"(transport_connections{transport="tls"})"}},
    {"unauthenticated_clients",
     SumAccess<&AccessStats::unauthenticated_connection_count>,
     {"unauthenticated_connections", "Open connections that have yet to authenticate."}},
    {"authentication_failures",
     SumAccess<&AccessStats::authentication_failure_count>,
     {R"(access_failures_total{reason="password"})",
      "Refused passwords, requests and TLS sessions."}},
    {"permission_denials",
     SumAccess<&AccessStats::permission_denial_count>,
     {R"(access_failures_total{reason="permission"})"}},
    {"tls_failures",
     SumAccess<&AccessStats::tls_failure_count>,
     {R"(access_failures_total{reason="tls"})"}},
    {"evicted_unauthenticated_clients",
     SumAccess<&AccessStats::evicted_unauthenticated_count>,
     {"evicted_unauthenticated_connections_total",
      "Unauthenticated connections closed to make room."}},
};

constexpr NodeStatistic kMemoryStatistics[] = {
    {"used_memory", GetUsedBytes},
    {"maxmemory",
     [](Source source) -> uint64_t { return source.GetNode().options.node_memory_bytes; },
     {"memory_limit_bytes", "Memory limit of the process."}},
    {"mem_clients_normal",
     GetClientBytes,
     {"client_memory_bytes", "Memory of connections, requests and replies."}},
    {"mem_clients_limit",
     GetClientLimitBytes,
     {"client_memory_limit_bytes", "Limit of the memory for clients."}},
};

constexpr NodeStatistic kStatsStatistics[] = {
    {"total_connections_received",
     [](Source source) -> uint64_t { return source.GetNode().accepted_connection_count; },
     {"accepted_connections_total", "Accepted client connections."}},
    {"rejected_connections",
     [](Source source) -> uint64_t { return source.GetNode().rejected_connection_count; },
     {R"(refusals_total{reason="connection_limit"})", "Refused connections, requests and keys."}},
    {"unavailable_replies",
     SumCores<&CoreStats::unavailable_count>,
     {R"(refusals_total{reason="unavailable"})"}},
    {"invalid_requests",
     SumCores<&CoreStats::invalid_request_count>,
     {R"(refusals_total{reason="invalid"})"}},
    {"overload_refusals",
     SumCores<&CoreStats::overload_refusal_count>,
     {R"(refusals_total{reason="overload"})"}},
    {"disk_full_refusals",
     SumCores<&CoreStats::disk_full_count>,
     {R"(refusals_total{reason="disk_full"})"}},
    {"index_full_refusals",
     SumCores<&CoreStats::index_full_count>,
     {R"(refusals_total{reason="index_full"})"}},
    {"unknown_outcomes",
     SumCores<&CoreStats::unknown_outcome_count>,
     {"unknown_outcomes_total", "Writes that were interrupted with an unknown outcome."}},
    {"total_commands_processed",
     SumCores<&CoreStats::command_count>,
     {R"(requests_total{protocol="resp"})", "RESP commands and native batches."}},
    {"total_batches_processed",
     SumCores<&CoreStats::batch_count>,
     {R"(requests_total{protocol="native"})"}},
    {"expired_batches",
     SumCores<&CoreStats::expired_batch_count>,
     {"expired_batches_total", "Native batches discarded because their timeout had passed."}},
    {"total_keys_read",
     SumCores<&CoreStats::read_key_count>,
     {"read_keys_total", "Keys that clients asked for, also redirected ones."}},
    {"total_writes",
     SumCores<&CoreStats::write_count>,
     {"writes_total", "Writes that clients sent, also redirected ones."}},
    {"held_reads",
     SumCores<&CoreStats::held_read_count>,
     {"held_reads_total", "Reads that had to wait and be repeated."}},
    {"read_confirmations",
     SumCores<&CoreStats::confirmation_count>,
     {"read_confirmations_total", "Requests to a voter, for reads that no lease covered."}},
    {"clock_probes",
     SumCores<&CoreStats::clock_probe_count>,
     {"clock_probes_total", "Requests of native clients that asked only for this node's clock."}},
    {"repeated_batches",
     SumCores<&CoreStats::repeated_batch_count>,
     {"repeated_batches_total",
      "Batches of gets that clients repeated after checking their clocks."}},
    {"follower_reads",
     SumCores<&CoreStats::follower_read_count>,
     {"follower_reads_total", "Keys that this node read as a follower."}},
    {"follower_refusals",
     SumCores<&CoreStats::follower_refusal_count>,
     {"follower_refusals_total", "Keys that this follower refused for a commit or a grant."}},
    {"leaderless_sessions",
     ReadReplication<&ReplicationStatistics::leaderless_session_count>,
     {"leaderless_sessions_total",
      "Sessions that this node started to read without a silent leader."}},
    {"forwarded_commands",
     SumCores<&CoreStats::forwarded_command_count>,
     {"forwarded_commands_total", "RESP commands that this node forwarded to a leader."}},
    {"redirects",
     SumCores<&CoreStats::redirect_count>,
     {"redirects_total", "Keys redirected to another node."}},
    {"write_stalls",
     SumCores<&CoreStats::write_stall_count>,
     {R"(connection_stalls_total{reason="write_window"})", "Pauses of a connection's input."}},
    {"memory_stalls",
     SumCores<&CoreStats::memory_stall_count>,
     {R"(connection_stalls_total{reason="memory"})"}},
    {"evicted_clients",
     SumCores<&CoreStats::evicted_connection_count>,
     {"evicted_connections_total", "Connections closed because they held scarce memory."}},
    {"shed_clients",
     SumCores<&CoreStats::shed_connection_count>,
     {"shed_connections_total", "Stalls of RESP writers whose pending commands were refused."}},
    {"moved_clients",
     SumCores<&CoreStats::moved_connection_count>,
     {"moved_connections_total", "Connections moved to a less loaded core."}},
    {"write_bytes_in_flight",
     SumCores<&CoreStats::write_bytes_in_flight>,
     {"write_in_flight_bytes", "Writes that await their results."}},
    {"slow_requests",
     CountSlowRequests,
     {"slow_requests_total", "Entries added to the slow-request log."}},
    {"keyspace_hits", CountFoundKeys},
    {"keyspace_misses", SumReaders<&ReaderStats::absent_count>},
    {"expired_keys",
     ReadReplication<&ReplicationStatistics::expired_key_count>,
     {"expired_keys_total", "Expired keys that this node has deleted as their leader."}},
};

constexpr NodeStatistic kStorageStatistics[] = {
    {"cache_hits",
     SumReaders<&ReaderStats::cache_hit_count>,
     {R"(lookups_total{result="cache"})", "Index lookups, by where the value was."}},
    {"cache_misses",
     SumReaders<&ReaderStats::flash_lookup_count>,
     {R"(lookups_total{result="flash"})"}},
    {"absent_lookups",
     SumReaders<&ReaderStats::absent_count>,
     {R"(lookups_total{result="absent"})"}},
    {"contended_lookups",
     SumReaders<&ReaderStats::contended_count>,
     {R"(lookups_total{result="contended"})"}},
    {"flash_reads",
     SumReaders<&ReaderStats::flash_read_count>,
     {"flash_reads_total", "Disk reads for lookups."}},
    {"key_count",
     SumIndexes<&IndexStats::key_count>,
     {"keys", "Keys of all replicas on this node."}},
    {"expiring_key_count",
     SumIndexes<&IndexStats::expiring_key_count>,
     {"expiring_keys", "Keys that have an expiry time."}},
    {"index_bytes", SumIndexes<&IndexStats::index_bytes>, {"index_bytes", "Memory of the index."}},
    {"fullest_index_percent",
     FindMaxIndexPercent,
     {"fullest_index_ratio", "Index memory of the fullest partition, relative to its limit.", 100}},
    {"cache_bytes",
     SumIndexes<&IndexStats::cache_bytes>,
     {"cache_bytes", "Memory of the cached values."}},
    {"cache_loan_bytes",
     SumIndexes<&IndexStats::loan_bytes>,
     {"cache_loan_bytes", "Memory that the cache has borrowed from idle reserves."}},
    {"cached_value_count",
     SumIndexes<&IndexStats::cached_value_count>,
     {"cached_values", "Values in the cache."}},
    {"eviction_count",
     SumIndexes<&IndexStats::eviction_count>,
     {"cache_evictions_total", "Values evicted from the cache."}},
    {"live_bytes",
     SumPartitions<&PartitionStats::live_bytes>,
     {"disk_live_bytes", "Disk space of live records."}},
    {"used_bytes",
     SumPartitions<&PartitionStats::used_bytes>,
     {"disk_used_bytes", "Disk space of the segments that are not free."}},
    {"capacity_bytes",
     SumPartitions<&PartitionStats::capacity_bytes>,
     {"disk_capacity_bytes", "Live bytes at which puts are refused."}},
    {"fullest_partition_percent",
     [](Source source) -> uint64_t {
       return source.GetNode().context.host.GetLoadReport().space_percent;
     },
     {"fullest_partition_ratio", "Live bytes of the fullest partition, relative to its capacity.",
      100}},
    {"appended_bytes",
     SumPartitions<&PartitionStats::appended_bytes>,
     {"log_appended_bytes_total", "Bytes appended to the log."}},
    {"padding_bytes",
     SumPartitions<&PartitionStats::padding_bytes>,
     {"log_padding_bytes_total", "Bytes that pad group commits to whole sectors."}},
    {"group_commit_count",
     SumPartitions<&PartitionStats::group_commit_count>,
     {"group_commits_total", "Durable writes to the log."}},
    {"cleaner_written_bytes",
     SumPartitions<&PartitionStats::cleaner_written_bytes>,
     {"cleaner_written_bytes_total", "Live bytes that the cleaner has copied."}},
    {"cleaned_segment_count",
     SumPartitions<&PartitionStats::cleaned_segment_count>,
     {"cleaned_segments_total", "Segments that the cleaner has freed."}},
    {"cleaner_debt_bytes",
     SumPartitions<&PartitionStats::cleaner_debt_bytes>,
     {"cleaner_debt_bytes", "Space that the cleaner must free to restore the log's headroom."}},
    {"cleaner_urgency_percent",
     FindMaxCleanerUrgency,
     {"cleaner_urgency_ratio",
      "The highest debt of a partition, relative to its headroom; above 0.5 puts are slowed.",
      100}},
    {"tombstone_count",
     SumPartitions<&PartitionStats::tombstone_count>,
     {"tombstones", "Tombstones on disk."}},
    {"scrubbed_bytes",
     SumPartitions<&PartitionStats::scrubbed_bytes>,
     {"scrubbed_bytes_total", "Bytes of records that the scrubber has verified."}},
    {"scrub_pass_count",
     CountScrubPasses,
     {"scrub_passes_total", "Passes of the scrubber that every partition has completed."}},
    {"scrub_period_seconds",
     [](Source source) -> uint64_t {
       return source.GetNode().options.scrub_period / std::chrono::seconds(1);
     },
     {"scrub_period_seconds", "The configured duration of one pass of the scrubber."}},
};

constexpr NodeStatistic kReplicationStatistics[] = {
    {"voter_lag_entries",
     ReadReplication<&ReplicationStatistics::voter_lag_entries>,
     {R"(replication_lag_entries{role="voter"})",
      "Committed entries of the led slots that followers have not made durable."}},
    {"learner_lag_entries",
     ReadReplication<&ReplicationStatistics::learner_lag_entries>,
     {R"(replication_lag_entries{role="learner"})"}},
    {"learner_count",
     ReadReplication<&ReplicationStatistics::learner_count>,
     {"learners", "Replicas that are catching up from this node."}},
    {"has_wrong_clock",
     ReadReplication<&ReplicationStatistics::has_wrong_clock>,
     {"wall_clock_wrong", "1 while the wall clock differs from those of the peers by over 1 s."}},
    {"damaged_replica_count",
     ReadReplication<&ReplicationStatistics::damaged_replica_count>,
     {"damaged_replicas_total",
      "Replicas on this node in which corruption was found, and partitions that were set aside."}},
};

constexpr NodeStatistic kClusterStatistics[] = {
    {"map_version",
     [](Source source) -> uint64_t { return source.GetNode().map->version; },
     {"map_version", "Version of the slot map that this node has."}},
    {"healthy",
     ReadCluster<&ClusterStatistics::is_healthy>,
     {"healthy", "1 unless a core or the disk has stalled."}},
    {"impaired_by_stuck_slot",
     [](Source source) { return ReadImpairment(source, "stuck_slot"); },
     {R"(impaired{cause="stuck_slot"})",
      "1 while this node is suspended, slow or refuses puts, for that cause."}},
    {"impaired_by_trailing",
     [](Source source) { return ReadImpairment(source, "trailing"); },
     {R"(impaired{cause="trailing"})"}},
    {"impaired_by_slow_cpu",
     [](Source source) { return ReadImpairment(source, "slow_cpu"); },
     {R"(impaired{cause="slow_cpu"})"}},
    {"impaired_by_slow_disk",
     [](Source source) { return ReadImpairment(source, "slow_disk"); },
     {R"(impaired{cause="slow_disk"})"}},
    {"impaired_by_slow_network",
     [](Source source) { return ReadImpairment(source, "slow_network"); },
     {R"(impaired{cause="slow_network"})"}},
    {"impaired_by_index_full",
     [](Source source) { return ReadImpairment(source, "index_full"); },
     {R"(impaired{cause="index_full"})"}},
    {"impaired_by_disk_full",
     [](Source source) { return ReadImpairment(source, "disk_full"); },
     {R"(impaired{cause="disk_full"})"}},
    {"impaired_by_file_system_full",
     [](Source source) { return ReadImpairment(source, "file_system_full"); },
     {R"(impaired{cause="file_system_full"})"}},
    {"ready",
     ReadCluster<&ClusterStatistics::is_ready>,
     {"ready", "1 if the node has joined its cluster and caught up."}},
    {"controller",
     ReadCluster<&ClusterStatistics::is_controller>,
     {"controller", "1 if this node has the controller role."}},
    {"metadata_available",
     ReadCluster<&ClusterStatistics::is_metadata_available>,
     {"metadata_available", "1 if etcd accepts reads and writes, and a quorum confirms its map."}},
    {"metadata_at_risk",
     ReadCluster<&ClusterStatistics::is_metadata_at_risk>,
     {"metadata_at_risk",
      "1 if etcd needs one host, or has a dead member or expiring certificate."}},
    {"led_slots",
     ReadCluster<&ClusterStatistics::led_slot_count>,
     {"led_slots", "Slots that this node leads."}},
    {"replicas",
     ReadCluster<&ClusterStatistics::replica_count>,
     {"replicas", "Slots of which this node is a voter."}},
    {"healthy_slots",
     ReadCluster<&ClusterStatistics::healthy_slot_count>,
     {R"(cluster_slots{state="healthy"})", "Slots of the whole cluster, as this node sees them."}},
    {"degraded_slots",
     ReadCluster<&ClusterStatistics::degraded_slot_count>,
     {R"(cluster_slots{state="degraded"})"}},
    {"unavailable_slots",
     ReadCluster<&ClusterStatistics::unavailable_slot_count>,
     {R"(cluster_slots{state="unavailable"})"}},
    {"reconfiguring_slots",
     ReadCluster<&ClusterStatistics::reconfiguring_slot_count>,
     {R"(cluster_slots{state="reconfiguring"})"}},
    {"migrating_slots",
     ReadCluster<&ClusterStatistics::migrating_slot_count>,
     {"cluster_migrating_slots", "Slots whose replicas are moving."}},
    {"rack_violations",
     ReadCluster<&ClusterStatistics::rack_violation_count>,
     {"cluster_rack_violations", "Slots that have too many voters in one rack."}},
    {"up_nodes",
     ReadCluster<&ClusterStatistics::up_node_count>,
     {R"(cluster_nodes{state="up"})", "Nodes of the cluster, as this node sees them."}},
    {"down_nodes",
     ReadCluster<&ClusterStatistics::down_node_count>,
     {R"(cluster_nodes{state="down"})"}},
};

constexpr StatisticsSection kSections[] = {
    {"Server", kServerStatistics},
    {"Clients", kClientsStatistics},
    {"Security", kSecurityStatistics},
    {"Memory", kMemoryStatistics},
    {"Stats", kStatsStatistics},
    {"Storage", kStorageStatistics},
    {"Replication", kReplicationStatistics},
    {"Cluster", kClusterStatistics},
};

}  // namespace

const ClusterStatistics& StatisticsSource::GetCluster() {
  if (!cluster_) cluster_ = node_.context.host.CollectClusterStatistics();
  return *cluster_;
}

std::span<const StatisticsSection> GetStatisticsSections() { return kSections; }

std::span<const CoreStatistic> GetCoreStatistics() { return kCoreStatistics; }

std::vector<LatencyDistribution> CollectLatencies(NodeState& node) {
  std::vector<LatencyDistribution> distributions;
  for (const auto& [type, member] : {std::pair{"memory_read", &RequestStats::memory_reads},
                                     {"flash_read", &RequestStats::flash_reads},
                                     {"write", &RequestStats::writes}}) {
    LatencyDistribution& sum = distributions.emplace_back(LatencyDistribution{type});
    for (const auto& core : node.cores) {
      const LatencyHistogram& histogram = core->GetRequestMonitor().GetStats().*member;
      sum.total_ns += histogram.total_ns.Get();
      for (size_t bucket = 0; bucket < sum.buckets.size(); ++bucket) {
        sum.buckets[bucket] += histogram.buckets[bucket].Get();
      }
    }
  }
  return distributions;
}

}  // namespace slotkv::frontend
