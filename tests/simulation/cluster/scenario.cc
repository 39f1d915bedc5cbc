#include "tests/simulation/cluster/scenario.h"

#include <fmt/core.h>

#include <array>

namespace slotkv::simulation {

using std::chrono::microseconds;
using std::chrono::milliseconds;
using std::chrono::seconds;

static Scenario DrawIndependentMachineScenario(Random& random) {
  Scenario scenario;
  scenario.must_stay_available = random.DrawBool(0.15);
  scenario.node_count = DrawOneOf<size_t>(random, {3, 3, 4, 4, 5, 6});
  scenario.initial_node_count = random.DrawBetween(3, scenario.node_count);
  scenario.slot_count = DrawOneOf<size_t>(random, {1, 2, 3, 6, kMaxUsedSlotCount});
  scenario.rack_count = DrawOneOf<size_t>(random, {1, 1, 3});
  scenario.sector_bytes = random.DrawBool(0.15) ? 4096 : 512;
  scenario.memory_bytes = scenario.sector_bytes == 512 ? 3500 * kKiB : 5 * kMiB;
  scenario.partition_disk_bytes =
      DrawOneOf<uint64_t>(random, {256 * kKiB, 384 * kKiB, kMiB}) * (scenario.sector_bytes / 512);
  using enum replication::ReadMode;
  scenario.read_mode = DrawOneOf(random, {kLease, kClientClock, kClientClock, kConfirm});
  scenario.repair_delay =
      DrawOneOf<Duration>(random, {milliseconds(500), seconds(3), seconds(300)});
  scenario.scrub_period = DrawOneOf<Duration>(random, {seconds(5), std::chrono::hours(24)});
  scenario.network.latency.maximum =
      DrawOneOf<Duration>(random, {microseconds(300), milliseconds(5)});
  scenario.network.fragmentation_probability = DrawOneOf(random, {0.0, 0.0, 0.1});
  scenario.network.socket_buffer_bytes = DrawOneOf<size_t>(random, {2 * kKiB, 64 * kKiB});
  scenario.disk_latency = {microseconds(50),
                           DrawOneOf<Duration>(random, {microseconds(500), milliseconds(10)})};

  scenario.may_fill_disks = !scenario.must_stay_available && random.DrawBool(0.05);
  scenario.may_fill_index =
      !scenario.must_stay_available && !scenario.may_fill_disks && random.DrawBool(0.04);
  scenario.has_tiny_index = scenario.may_fill_index || random.DrawBool(0.2);
  scenario.register_count = DrawOneOf<size_t>(random, {4, 16, 40, 80});
  scenario.max_value_bytes = DrawOneOf<size_t>(random, {16, 300, 600});
  if (scenario.may_fill_disks) {
    scenario.has_tiny_index = false;
    scenario.register_count = 600;
    scenario.max_value_bytes = 600;
  } else if (scenario.may_fill_index) {
    scenario.partition_disk_bytes = kMiB * (scenario.sector_bytes / 512);
    scenario.register_count = 1400;
    scenario.max_value_bytes = 16;
  }
  scenario.hot_probability = DrawOneOf(random, {0.1, 0.5, 0.9});
  scenario.write_probability = DrawOneOf(random, {0.2, 0.5, 0.8});
  scenario.delete_probability = DrawOneOf(random, {0.0, 0.1, 0.4});
  scenario.native_client_count = random.DrawBetween(1, 3);
  scenario.resp_client_count = random.DrawBelow(4);
  scenario.max_think_time = DrawOneOf<Duration>(random, {milliseconds(60), milliseconds(250)});

  scenario.fault_period = random.DrawDuration({seconds(3), seconds(15)});
  scenario.max_fault_gap = DrawOneOf<Duration>(random, {milliseconds(500), seconds(2), seconds(4)});
  if (random.DrawBool(0.6)) {
    scenario.follower_reads =
        random.DrawBool(0.8) ? FollowerReads::kAllSlots : FollowerReads::kAuto;
    scenario.resp_client_count += 2;
  }
  scenario.conditional_probability = DrawOneOf(random, {0.0, 0.0, 0.3, 0.7});
  scenario.has_only_clock_skew = scenario.follower_reads == FollowerReads::kAllSlots &&
                                 scenario.conditional_probability > 0 && !scenario.MayFillNodes() &&
                                 random.DrawBool(0.05);
  scenario.has_memory_loans = random.DrawBool(0.3);
  scenario.has_tables = !scenario.has_only_clock_skew && random.DrawBool(0.15);
  scenario.resp_topology =
      DrawOneOf(random, {server::RespTopology::kSingle, server::RespTopology::kLeaders});
  if (scenario.MayFillNodes() || scenario.has_only_clock_skew) return scenario;

  scenario.has_growing_data =
      scenario.must_stay_available && scenario.sector_bytes == 512 && random.DrawBool(0.1);
  if (scenario.has_growing_data) {
    scenario.partition_disk_bytes = 2 * kMiB;
    scenario.memory_bytes = 8 * kMiB;
    scenario.has_tiny_index = false;
    scenario.register_count = 1500;
    scenario.max_batch_size = 100;
    scenario.max_value_bytes = 600;
    scenario.hot_probability = 0.1;
    scenario.write_probability = 0.8;
    scenario.delete_probability = 0;
    return scenario;
  }
  scenario.has_mass_deletion =
      !scenario.must_stay_available && scenario.sector_bytes == 512 && random.DrawBool(0.01);
  if (scenario.has_mass_deletion) {
    scenario.partition_disk_bytes = 2 * kMiB;
    scenario.memory_bytes = 8 * kMiB;
    scenario.has_tiny_index = false;
    scenario.register_count = 8000;
    scenario.max_batch_size = 500;
    scenario.max_value_bytes = 16;
    return scenario;
  }
  scenario.has_cold_data = random.DrawBool(0.08);
  if (scenario.has_cold_data) {
    scenario.partition_disk_bytes = kMiB * (scenario.sector_bytes / 512);
    scenario.has_tiny_index = true;
    scenario.register_count = 300;
    scenario.max_batch_size = 100;
    scenario.max_value_bytes = 600;
    scenario.hot_probability = 0.1;
    return scenario;
  }
  scenario.has_hot_slot = random.DrawBool(0.03);
  scenario.has_unequal_nodes = random.DrawBool(0.2);
  scenario.has_large_entries = random.DrawBool(0.08);
  if (scenario.has_large_entries) scenario.max_value_bytes = 600;
  scenario.has_leader_outages = !scenario.has_hot_slot && !scenario.must_stay_available &&
                                !scenario.has_unequal_nodes && !scenario.has_large_entries &&
                                scenario.read_mode != kConfirm && random.DrawBool(0.05);
  scenario.has_pipelines = scenario.resp_topology == server::RespTopology::kSingle &&
                           !scenario.has_hot_slot && !scenario.has_leader_outages &&
                           random.DrawBool(0.3);
  if (scenario.has_leader_outages) {
    scenario.has_tables = false;
    scenario.native_client_count = 3;
    scenario.follower_reads =
        DrawOneOf(random, {FollowerReads::kHotSlots, FollowerReads::kAllSlots});
    // Every voter then leads a slot that has a register.
    scenario.slot_count = kMaxUsedSlotCount;
    scenario.register_count = 80;
    scenario.repair_delay = milliseconds(500);
  }
  scenario.has_versions = scenario.has_tables && random.DrawBool(0.3);
  scenario.has_catalog_faults = scenario.has_tables && !scenario.must_stay_available &&
                                !scenario.has_hot_slot && random.DrawBool(0.3);
  if (scenario.has_hot_slot || scenario.has_unequal_nodes || scenario.has_large_entries ||
      scenario.has_leader_outages) {
    // A write must not time out only because its partition commits one entry per round trip.
    scenario.network.latency.maximum = microseconds(300);
    scenario.disk_latency.maximum = microseconds(500);
  }
  if (scenario.has_hot_slot) {
    scenario.slot_count = std::min<size_t>(scenario.slot_count, 2);
    scenario.register_count = 80;
    // These bound the number of events.
    scenario.disk_latency = {milliseconds(4), milliseconds(10)};
    scenario.fault_period = std::min<Duration>(scenario.fault_period, seconds(5));
  }
  return scenario;
}

Scenario DrawScenario(Random& random) {
  Scenario scenario = DrawIndependentMachineScenario(random);
  scenario.has_shared_host =
      scenario.read_mode == replication::ReadMode::kClientClock && random.DrawBool(0.4);
  scenario.has_row_updates = !scenario.MayFillNodes() && !scenario.has_growing_data &&
                             !scenario.has_mass_deletion && !scenario.has_leader_outages &&
                             random.DrawBool(scenario.has_cold_data ? 0.4 : 0.1);
  scenario.has_streams = !scenario.StartsWithData() && !scenario.has_growing_data &&
                         !scenario.has_hot_slot && random.DrawBool(0.06);
  if (scenario.has_streams && scenario.must_stay_available) {
    // The cleaner then leaves the log of the last second.
    scenario.partition_disk_bytes = kMiB * (scenario.sector_bytes / 512);
  }
  return scenario;
}

std::string DescribeScenario(const Scenario& scenario) {
  constexpr std::array kReadModeNames = {"lease", "client-clock", "confirmed"};
  std::string description = fmt::format(
      "{} nodes ({} initial), {} slots, {} KiB per partition, {}-byte sectors, {} reads, repair "
      "after {} ms, {} registers of up to {} bytes, {} native and {} RESP "
      "clients",
      scenario.node_count, scenario.initial_node_count, scenario.slot_count,
      scenario.partition_disk_bytes / kKiB, scenario.sector_bytes,
      kReadModeNames[static_cast<size_t>(scenario.read_mode)],
      scenario.repair_delay / milliseconds(1), scenario.register_count, scenario.max_value_bytes,
      scenario.native_client_count, scenario.resp_client_count);
  const std::pair<bool, const char*> features[] = {
      {scenario.follower_reads != FollowerReads::kOff, "follower reads"},
      {scenario.conditional_probability > 0, "conditions and expiry"},
      {scenario.resp_topology == server::RespTopology::kLeaders, "redirects"},
      {scenario.has_pipelines, "pipelines"},
      {scenario.has_memory_loans, "memory loans"},
      {scenario.has_tables, "tables"},
      {scenario.has_row_updates, "row updates"},
      {scenario.has_streams, "streams"},
      {scenario.has_versions, "versions"},
      {scenario.has_catalog_faults, "catalog faults"},
      {scenario.has_growing_data, "growing data"},
      {scenario.has_mass_deletion, "mass deletion"},
      {scenario.has_cold_data, "cold data"},
      {scenario.has_large_entries, "large entries"},
      {scenario.has_leader_outages, "leader outages"},
      {scenario.has_shared_host, "a shared host"},
      {scenario.has_hot_slot, "a hot slot"},
      {scenario.has_unequal_nodes, "unequal nodes"},
      {scenario.may_fill_disks, "may fill disks"},
      {scenario.has_tiny_index, "tiny index"},
      {scenario.may_fill_index, "may fill it"},
      {scenario.must_stay_available, "must stay available"}};
  for (const auto& [is_enabled, name] : features) {
    if (is_enabled) description += fmt::format(", {}", name);
  }
  return description;
}

}  // namespace slotkv::simulation
