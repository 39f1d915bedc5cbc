#include "tools/cli/serving_monitor.h"

#include <absl/strings/str_split.h>

namespace slotkv::tools {
namespace {

using namespace std::chrono_literals;

constexpr auto kSampleInterval = 50ms;
constexpr auto kTimeout = 2s;
constexpr auto kRetryInterval = 1s;
constexpr double kMinLookupRate = 1000;  // Per second and node.

// The fields of a line of CLUSTER NODES.
constexpr size_t kAddressField = 1;
constexpr size_t kFirstSlotsField = 8;

}  // namespace

ServingMonitor::ServingMonitor(const std::string& seed, const std::string& nodes,
                               ClientAccess access)
    : access_(std::move(access)) {
  for (const absl::string_view line : absl::StrSplit(nodes, '\n')) {
    const std::vector<std::string> fields = absl::StrSplit(line, ' ');
    if (fields.size() <= kFirstSlotsField) continue;
    addresses_.push_back(fields[kAddressField].substr(0, fields[kAddressField].rfind('@')));
  }
  if (addresses_.empty()) addresses_.push_back(seed);
}

bool ServingMonitor::IsServing() {
  if (Clock::now() < next_sample_time_) return is_serving_;
  try {
    TakeSample();
    next_sample_time_ = sample_time_ + kSampleInterval;
  } catch (const std::runtime_error&) {
    connection_.reset();
    lookup_count_.reset();
    is_serving_ = true;
    address_index_ = (address_index_ + 1) % addresses_.size();
    next_sample_time_ = Clock::now() + kRetryInterval;
  }
  return is_serving_;
}

void ServingMonitor::TakeSample() {
  if (!connection_) connection_.emplace(addresses_[address_index_], access_, kTimeout);
  const std::string info = connection_->Execute({"INFO", "server", "stats"});
  cores_per_node_ = std::stoull(GetInfoField(info, "core_count"));
  const uint64_t lookup_count = std::stoull(GetInfoField(info, "total_keys_read"));
  const Clock::time_point now = Clock::now();
  const std::chrono::duration<double> interval = now - std::exchange(sample_time_, now);
  is_serving_ = !lookup_count_ || static_cast<double>(lookup_count - *lookup_count_) >=
                                      kMinLookupRate * interval.count();
  lookup_count_ = lookup_count;
}

}  // namespace slotkv::tools
