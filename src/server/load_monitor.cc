#include "server/load_monitor.h"

#include <algorithm>
#include <cmath>

namespace slotkv::server {

using protocol::SlotLoad;

LoadMonitor::LoadMonitor(io::EventLoop& control_loop, std::vector<CoreSource> cores,
                         std::vector<const storage::PartitionStats*> partitions,
                         Callback<void(const protocol::LoadReport&)> on_report)
    : loop_(control_loop),
      cores_(std::move(cores)),
      partitions_(std::move(partitions)),
      on_report_(std::move(on_report)),
      report_time_(loop_.GetTime()),
      timer_(loop_.CreateTimer([this] { BuildReport(); })) {
  timer_->Start(protocol::kLoadReportInterval);
}

void LoadMonitor::BuildReport() {
  timer_->Start(protocol::kLoadReportInterval);
  const Instant now = loop_.GetTime();
  const Duration interval = std::max(now - std::exchange(report_time_, now), Duration(1));
  uint64_t busy_ns = 0;
  SampleCounts total_counts;
  for (const CoreSource& core : cores_) {
    busy_ns += core.statistics->busy_ns.Get();
    total_counts.read_count += core.samplers->reads.GetTotalSampleCount();
    total_counts.write_count += core.samplers->writes.GetTotalSampleCount();
  }
  const uint64_t busy_percent =
      (busy_ns - std::exchange(busy_ns_, busy_ns)) * 100 / cores_.size() / interval.count();
  report_ = {.busy_percent = static_cast<uint32_t>(std::min<uint64_t>(busy_percent, 100))};
  for (const storage::PartitionStats* const partition : partitions_) {
    const uint64_t percent =
        partition->live_bytes.Get() * 100 / std::max<uint64_t>(partition->capacity_bytes.Get(), 1);
    report_.space_percent = std::clamp<uint64_t>(percent, report_.space_percent, 100);
  }
  if (std::exchange(total_counts_, total_counts) != total_counts) AddSlotLoads(interval);
  on_report_(report_);
}

void LoadMonitor::AddSlotLoads(Duration interval) {
  std::vector<SampleCounts> slot_counts(kSlotCount);
  for (const CoreSource& core : cores_) {
    for (SlotId slot = 0; slot < kSlotCount; ++slot) {
      slot_counts[slot].read_count += core.samplers->reads.GetSampleCount(slot);
      slot_counts[slot].write_count += core.samplers->writes.GetSampleCount(slot);
    }
  }
  slot_counts_.resize(kSlotCount);
  const double rate_per_sample =
      frontend::SlotSampler::kMeanStride / std::chrono::duration<double>(interval).count();
  const auto compute_rate = [&](uint32_t sample_count) {
    return static_cast<uint32_t>(std::lround(sample_count * rate_per_sample));
  };
  std::vector<SlotLoad>& slots = report_.slots;
  for (SlotId slot = 0; slot < kSlotCount; ++slot) {
    if (slot_counts[slot] == slot_counts_[slot]) continue;
    const protocol::RequestRates rates{
        .read_rate = compute_rate(slot_counts[slot].read_count - slot_counts_[slot].read_count),
        .write_rate = compute_rate(slot_counts[slot].write_count - slot_counts_[slot].write_count)};
    report_.rates.read_rate += rates.read_rate;
    report_.rates.write_rate += rates.write_rate;
    slots.push_back({slot, rates});
  }
  slot_counts_ = std::move(slot_counts);
  const size_t slot_count = std::min(slots.size(), protocol::kMaxReportedSlotCount);
  std::ranges::partial_sort(
      slots, slots.begin() + static_cast<ptrdiff_t>(slot_count), std::greater{},
      [](const SlotLoad& load) { return std::pair(load.rates.GetCost(), load.slot); });
  slots.resize(slot_count);
}

}  // namespace slotkv::server
