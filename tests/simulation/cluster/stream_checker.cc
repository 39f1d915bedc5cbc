#include "tests/simulation/cluster/stream_checker.h"

#include <algorithm>

namespace slotkv::simulation {

void StreamChecker::ResetSlot(SlotId slot, Instant start_time) {
  const auto was_visible = [&](const auto& write) { return write.visible_time < start_time; };
  for (const auto& [name, key] : keys_) {
    if (key.slot != slot) continue;
    counts_[name] = {static_cast<size_t>(std::ranges::count_if(key.writes, was_visible)),
                     key.writes.size()};
  }
}

void StreamChecker::AddChange(SlotId slot, const Change& change) {
  const auto key = keys_.find(change.key);
  if (key == keys_.end()) return;
  std::vector<StreamedKey::Write>& writes = key->second.writes;
  WriteCount& count = counts_[key->first];
  std::vector<size_t> counts;  // Those that are possible after `change`.
  for (size_t index = count.minimum; index <= std::min(count.maximum, writes.size()); ++index) {
    // The repair of a corrupt record logs the key's current value again.
    if (index > 0 && change.value && writes[index - 1].value == change.value &&
        IsRepair(slot, change.sequence)) {
      counts.push_back(index);
    }
    if (index < writes.size() && writes[index].value == change.value) counts.push_back(index + 1);
  }
  if (counts.empty() || key->second.slot != slot) {
    return context_.Fail(
        fmt::format("sequence {} of slot {} sets key {} to {}, which is not its "
                    "write with an index from {} to {}",
                    change.sequence, slot, change.key, change.value.value_or("absent"),
                    count.minimum, count.maximum));
  }
  if (counts.front() == counts.back()) writes[counts.front() - 1].is_streamed = true;
  count = {counts.front(), counts.back()};
}

void StreamChecker::CheckCompleteness(SlotId slot, Instant time) {
  for (const auto& key : keys_) {
    if (key.second.slot == slot && GetOmittedTime(key) < time) {
      context_.Fail(fmt::format("the stream of slot {} ends before an acknowledged write of key {}",
                                slot, key.first));
    }
  }
}

void StreamChecker::CheckCut(Instant start_time, Instant end_time) {
  std::pair<Instant, std::string> last_included(start_time, "the call");
  std::pair<Instant, std::string> first_omitted(end_time, "the result");
  for (const auto& key : keys_) {
    first_omitted =
        std::min(first_omitted, {GetOmittedTime(key), "an omitted write of " + key.first});
    if (const size_t count = counts_[key.first].minimum; count > 0) {
      last_included = std::max(last_included, {key.second.writes[count - 1].start_time,
                                               "an included write of " + key.first});
    }
  }
  if (first_omitted.first < last_included.first) {
    context_.Fail(
        fmt::format("in a cut, {} was visible {} ns before {} began", first_omitted.second,
                    (last_included.first - first_omitted.first).count(), last_included.second));
  }
}

bool StreamChecker::IsRepair(SlotId slot, Sequence sequence) const {
  const std::string name = fmt::format("replication.record_rewritten:{}:{}", slot, sequence);
  const auto initial = initial_probe_counts_.find(name);
  return instrumentation::GetProbeCounter(name) >
         (initial == initial_probe_counts_.end() ? 0 : initial->second);
}

Instant StreamChecker::GetOmittedTime(const StreamedKeys::value_type& key) {
  const size_t count = counts_[key.first].maximum;
  return count < key.second.writes.size() ? key.second.writes[count].visible_time : Instant::max();
}

}  // namespace slotkv::simulation
