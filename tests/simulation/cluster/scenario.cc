#include "tests/simulation/cluster/scenario.h"

#include <fmt/core.h>

namespace slotkv::simulation {

using std::chrono::microseconds;
using std::chrono::milliseconds;
using std::chrono::seconds;

Scenario DrawScenario(Random& random) {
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
  scenario.read_mode =
      random.DrawBool(0.25) ? replication::ReadMode::kConfirm : replication::ReadMode::kLease;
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
    scenario.register_count = 1000;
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
        random.DrawBool(0.8) ? FollowerReads::kAllSlots : FollowerReads::kHotSlots;
    scenario.resp_client_count += 2;
  }
  scenario.conditional_probability = DrawOneOf(random, {0.0, 0.0, 0.3, 0.7});
  return scenario;
}

std::string DescribeScenario(const Scenario& scenario) {
  return fmt::format(
      "{} nodes ({} initial), {} slots, {} KiB per partition, {}-byte sectors, {} reads, repair "
      "after {} ms, {} registers of up to {} bytes, {} native and {} RESP clients{}{}{}{}{}{}",
      scenario.node_count, scenario.initial_node_count, scenario.slot_count,
      scenario.partition_disk_bytes / kKiB, scenario.sector_bytes,
      scenario.read_mode == replication::ReadMode::kLease ? "lease" : "confirmed",
      scenario.repair_delay / milliseconds(1), scenario.register_count, scenario.max_value_bytes,
      scenario.native_client_count, scenario.resp_client_count,
      scenario.follower_reads != FollowerReads::kOff ? ", follower reads" : "",
      scenario.conditional_probability > 0 ? ", conditions and expiry" : "",
      scenario.may_fill_disks ? ", may fill disks" : "",
      scenario.has_tiny_index ? ", tiny index" : "", scenario.may_fill_index ? ", may fill it" : "",
      scenario.must_stay_available ? ", must stay available" : "");
}

}  // namespace slotkv::simulation
