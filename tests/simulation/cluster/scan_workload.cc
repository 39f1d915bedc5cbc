#include "tests/simulation/cluster/scan_workload.h"

#include <map>

#include "protocol/catalog/row_key.h"
#include "tests/simulation/cluster/pipeline_client.h"
#include "tests/simulation/cluster/stream_workload.h"

namespace slotkv::simulation {
namespace {

constexpr uint32_t kClientId = 99;
constexpr DurationRange kPause = {std::chrono::microseconds(1), std::chrono::milliseconds(300)};

}  // namespace

void ScanWorkload::Start() {
  is_running_ = true;
  BeginSlot();
  RequestPage();
}

void ScanWorkload::BeginSlot() {
  Random& random = context_.random;
  const Register* const conditional_target = history_.DrawConditionalRegister();
  const Register& target =
      conditional_target != nullptr ? *conditional_target : history_.DrawRegister();
  const std::string& key = target.keys.front();
  options_ = {.key_prefix = key.substr(0, random.DrawBool(0.3) ? random.DrawBelow(key.size()) : 0),
              .max_key_size = random.DrawBool(0.2) ? 16 : protocol::kMaxKeyBytes};
  item_.cursor = {.slot = target.slot};
  slot_start_time_ = context_.world.GetTime();
  returned_keys_.clear();
}

void ScanWorkload::RequestPage() {
  if (!is_running_) return;
  page_start_time_ = context_.world.GetTime();
  client_.ScanSlot(options_, item_, [this](std::span<const Status>) {
    if (item_.status == Status::kOk) {
      HandlePage();
    } else if (item_.status != Status::kTimeout || context_.scenario.must_stay_available) {
      context_.Fail(
          fmt::format("scan of slot {}: {}", item_.cursor.slot, DescribeStatus(item_.status)));
    }
    context_.world.Schedule(context_.random.DrawDuration(kPause), [this] { RequestPage(); });
  });
}

void ScanWorkload::HandlePage() {
  if (item_.has_restarted) {
    slot_start_time_ = page_start_time_;
    returned_keys_.clear();
  }
  std::map<std::string_view, Register*> matching_keys;
  for (Register& target : history_.GetRegisters()) {
    for (const std::string& key : target.keys) {
      if (target.slot == item_.cursor.slot && key.starts_with(options_.key_prefix) &&
          key.size() <= options_.max_key_size) {
        matching_keys[key] = &target;
      }
    }
  }
  for (const ScanEntry& entry : item_.entries) {
    // The TableWorkload or the UpdateWorkload checks these.
    if ((context_.scenario.has_tables || context_.scenario.has_row_updates) &&
        protocol::DecodeRowKeyPrefix(entry.key) != 0)
      continue;
    if (PipelineClient::OwnsKey(entry.key) || StreamWorkload::OwnsKey(entry.key)) continue;
    if (!matching_keys.contains(entry.key) || !returned_keys_.emplace(entry.key).second) {
      return context_.Fail(fmt::format("the scan of slot {} repeats or must not return key {}",
                                       item_.cursor.slot, entry.key));
    }
    RecordGet(*matching_keys[entry.key], entry.key, entry.value, page_start_time_);
  }
  if (!item_.is_last_page) return;
  for (const auto& [key, target] : matching_keys) {
    if (!returned_keys_.contains(key)) RecordGet(*target, key, std::nullopt, slot_start_time_);
  }
  BeginSlot();
}

void ScanWorkload::RecordGet(Register& target, std::string_view key,
                             std::optional<std::string_view> value, Instant start_time) {
  const OperationHandle handle =
      history_.BeginOperation(target, checker::OperationType::kGet, kClientId);
  handle.GetOperation().start_time = start_time.time_since_epoch().count();
  history_.EndGet(handle, key, value);
}

}  // namespace slotkv::simulation
