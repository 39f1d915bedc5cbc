#include "benchmarks/load/batch.h"

#include <fmt/format.h>

#include "protocol/slot_hash.h"

namespace slotkv::bench {
namespace {

WriteOutcome GetOutcome(Status status) {
  if (status == Status::kOk) return WriteOutcome::kAcknowledged;
  return status == Status::kUnknownOutcome ? WriteOutcome::kUnknown : WriteOutcome::kRefused;
}

}  // namespace

std::string_view Batch::GetKey(size_t item_index) const {
  const size_t size = dataset_.workload.key_bytes;
  return {&key_bytes_[item_index * size], size};
}

void Batch::PrefetchHistory() const {
  for (const BatchKey& key : keys_) {
    if (key.index != BatchKey::kAbsentIndex) dataset_.history.Prefetch(key.index);
  }
}

void Batch::SetKeys(std::span<const BatchKey> keys) {
  const Workload& workload = dataset_.workload;
  keys_.assign(keys.begin(), keys.end());
  PrefetchHistory();
  key_bytes_.resize(keys.size() * workload.key_bytes);
  value_bytes_.resize(std::max(value_bytes_.size(), keys.size() * workload.value_max_bytes));
  for (size_t index = 0; index < keys.size(); ++index) {
    dataset_.keys.FormatKey(keys[index].id, &key_bytes_[index * workload.key_bytes]);
  }
}

std::span<GetItem> Batch::PrepareLookups(std::span<const BatchKey> keys) {
  SetKeys(keys);
  updates_.clear();
  lookups_.resize(keys.size());
  floors_.resize(keys.size());
  const size_t buffer_size = dataset_.workload.value_max_bytes;
  for (size_t index = 0; index < keys.size(); ++index) {
    // With this status and size, an item that a driver forgets is a wrong answer.
    lookups_[index] = {
        GetKey(index), {&value_bytes_[index * buffer_size], buffer_size}, Status::kOk, 0};
    if (keys[index].index != BatchKey::kAbsentIndex) {
      floors_[index] = dataset_.history.BeginRead(keys[index].index);
    }
  }
  return lookups_;
}

std::span<WriteItem> Batch::PrepareUpdates(std::span<const BatchKey> keys, double delete_share,
                                           RandomGenerator& random) {
  const Workload& workload = dataset_.workload;
  SetKeys(keys);
  lookups_.clear();
  updates_.resize(keys.size());
  stamps_.resize(keys.size());
  char* next_value = value_bytes_.data();
  for (size_t index = 0; index < keys.size(); ++index) {
    const bool is_delete = absl::Bernoulli(random, delete_share);
    stamps_[index] = dataset_.history.BeginWrite(keys[index].index, keys[index].id, is_delete);
    updates_[index] = {GetKey(index), std::nullopt};
    if (is_delete) continue;
    const size_t size = absl::Uniform(absl::IntervalClosed, random, workload.value_min_bytes,
                                      workload.value_max_bytes);
    EncodeValue(stamps_[index], {next_value, size});
    updates_[index].value.emplace(next_value, size);
    updates_[index].time_to_live = std::chrono::seconds(workload.time_to_live_seconds);
    next_value += size;
  }
  return updates_;
}

void Batch::Finish(std::vector<WrongAnswer>& wrong_answers) {
  PrefetchHistory();  // The replies have evicted it since SetKeys().
  for (size_t index = 0; index < lookups_.size(); ++index) VerifyLookup(index, wrong_answers);
  for (size_t index = 0; index < updates_.size(); ++index) {
    dataset_.history.EndWrite(keys_[index].index, stamps_[index],
                              GetOutcome(updates_[index].status));
  }
}

void Batch::VerifyLookup(size_t item_index, std::vector<WrongAnswer>& wrong_answers) {
  const GetItem& item = lookups_[item_index];
  if (item.status != Status::kOk && item.status != Status::kNotFound) return;
  const auto value = item.status == Status::kOk ? std::optional(item.GetValue()) : std::nullopt;
  const BatchKey& key = keys_[item_index];
  const auto report = [&](Verdict verdict, const std::string& detail) {
    wrong_answers.push_back(
        {verdict,
         fmt::format("{}: key {} in slot {}: {}", kVerdictNames[static_cast<size_t>(verdict)],
                     item.key, protocol::ComputeSlot(item.key), detail)});
  };
  if (key.index == BatchKey::kAbsentIndex) {
    if (value) report(Verdict::kPhantom, "got a value, but the key was never written");
    return;
  }
  const uint32_t floor = floors_[item_index];
  const Verdict verdict = dataset_.history.EndRead(key.index, key.id, floor, value);
  if (verdict != Verdict::kCorrect) {
    report(verdict, dataset_.history.DescribeRead(key.index, key.id, floor, value));
  }
}

}  // namespace slotkv::bench
