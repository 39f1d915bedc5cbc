#pragma once

#include <string>

#include "frontend/resp/resp_topology.h"
#include "replication/lease/read_gate.h"
#include "slotkv/client.h"
#include "tests/simulation/world/network.h"
#include "tests/simulation/world/random.h"

namespace slotkv::simulation {

inline constexpr size_t kMaxUsedSlotCount = 12;
inline constexpr size_t kMaxEntryBytes = 2 * kKiB;

// The parameters of one run. Each seed draws its own, and enables its own subset of the faults, so
// that different seeds stress different code.
struct Scenario {
  bool MayFillNodes() const { return may_fill_disks || may_fill_index; }
  bool StartsWithData() const { return MayFillNodes() || has_cold_data || has_mass_deletion; }
  size_t GetResendGuardBytes() const { return has_tiny_index ? 8 * kKiB : 256 * kKiB; }

  size_t node_count = 0;
  size_t initial_node_count = 0;  // The other nodes hold no slots until they are moved there.
  size_t slot_count = 0;
  size_t rack_count = 0;
  uint32_t sector_bytes = 0;
  size_t memory_bytes = 0;
  // Each node draws its own memory and limit of uncommitted entries, which one entry can exceed.
  bool has_unequal_nodes = false;
  bool has_large_entries = false;  // Most entries exceed that limit, on every node.
  bool has_tiny_index = false;     // Room for 32 KiB of tables per partition.
  bool has_memory_loans = false;
  uint64_t partition_disk_bytes = 0;
  replication::ReadMode read_mode{};
  Duration repair_delay{};
  Duration scrub_period{};
  NetworkConditions network;
  DurationRange disk_latency;

  size_t register_count = 0;
  size_t max_value_bytes = 0;
  // Even without a fault, the slowest disks take over 4 s for all keys of some scenarios.
  size_t max_batch_size = SIZE_MAX;
  // With either, the workload may exceed a node's limit, so puts and copies may be refused until
  // keys are deleted.
  bool may_fill_disks = false;
  bool may_fill_index = false;
  bool has_growing_data = false;   // The keys fit the limits, but outgrow a full file system.
  bool has_cold_data = false;      // Most gets read flash, and records get corrupted.
  bool has_mass_deletion = false;  // So many keys are deleted that the index is compacted.
  double hot_probability = 0;      // That an operation goes to one of the first three registers.
  double write_probability = 0;
  double delete_probability = 0;  // Of a write.
  // That a client turns to the conditional registers, which exist only if this is above zero.
  double conditional_probability = 0;
  size_t native_client_count = 0;
  size_t resp_client_count = 0;
  server::RespTopology resp_topology{};
  bool has_pipelines = false;  // A PipelineClient runs too.
  // Of the native clients. Unless it is kOff, the RESP clients that only read send READONLY.
  FollowerReads follower_reads = FollowerReads::kOff;
  Duration max_think_time{};
  bool has_hot_slot = false;  // One more client writes its keys as fast as they commit.

  Duration fault_period{};
  Duration max_fault_gap{};
  // One node fails at a time, and only while the cluster is settled. Every native call must then
  // succeed within a few seconds.
  bool must_stay_available = false;
  // The nodes' wall clocks differ by constant offsets, and the workload meets no other fault. Each
  // slot keeps its leader, so its keys must expire on time at every replica.
  bool has_only_clock_skew = false;
  bool has_leader_outages = false;  // LeaderOutages replaces the FaultInjector.
  bool has_tables = false;          // TableWorkloads run beside the other clients.
  bool has_row_updates = false;     // So does an UpdateWorkload.
  bool has_streams = false;         // So does a StreamWorkload.
  bool has_versions = false;        // With `has_tables`: a VersionWorkload runs too.
  bool has_catalog_faults = false;  // CatalogFaults precede those of the FaultInjector.
  // The first client and the first node are guests of one host, so their clocks stop together.
  bool has_shared_host = false;
};

Scenario DrawScenario(Random& random);

std::string DescribeScenario(const Scenario& scenario);

template <typename T>
T DrawOneOf(Random& random, std::initializer_list<T> values) {
  return values.begin()[random.DrawBelow(values.size())];
}

}  // namespace slotkv::simulation
