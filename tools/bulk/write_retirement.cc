// A slot applies one write per ID, whatever the key. So each ID is repeated as the delete of an
// unused key of its slot. Release 0.2.0 would not record a write whose condition fails.
#include "tools/bulk/write_retirement.h"

#include <algorithm>
#include <vector>

#include "protocol/slot_hash.h"
#include "tools/common/errors.h"

namespace slotkv::tools {
namespace {

constexpr size_t kMaxBatchSize = 4096;

[[noreturn]] void ThrowFailure(Status status) {
  ThrowError("cannot cancel the writes of an earlier run: {} Repeat the command.",
             DescribeStatus(status));
}

// Returns a hash tag for each slot.
std::vector<std::string> ComputeHashTags() {
  std::vector<std::string> tags(kSlotCount);
  for (size_t number = 0, tag_count = 0; tag_count < tags.size(); ++number) {
    std::string tag = std::to_string(number);
    std::string& entry = tags[protocol::ComputeSlot(tag)];
    if (!entry.empty()) continue;
    entry = std::move(tag);
    ++tag_count;
  }
  return tags;
}

// Returns those of `writes` whose slots have forgotten the writes of their age.
std::vector<SentWrite> RepeatIds(Client& client, std::span<const SentWrite> writes,
                                 std::chrono::microseconds timeout) {
  static const std::vector<std::string> hash_tags = ComputeHashTags();
  std::vector<SentWrite> rejected_writes;
  while (!writes.empty()) {
    std::vector<std::string> keys(std::min(writes.size(), kMaxBatchSize));
    std::vector<WriteItem> items;
    for (size_t index = 0; index < keys.size(); ++index) {
      keys[index] = fmt::format("slotkv:retired:{{{}}}{}", hash_tags.at(writes[index].slot), index);
      items.push_back({.key = keys[index], .id = writes[index].id});
      items.back().id.is_repeated = true;
    }
    const auto deadline = std::chrono::steady_clock::now() + timeout;
    client.WriteBatch(items, timeout);
    for (size_t index = 0; index < items.size(); ++index) {
      if (items[index].status != Status::kUnknownOutcome) continue;
      if (std::chrono::steady_clock::now() >= deadline) ThrowFailure(Status::kTimeout);
      rejected_writes.push_back(writes[index]);
    }
    writes = writes.subspan(items.size());
  }
  return rejected_writes;
}

}  // namespace

// A rejection is not logged, and a later leader may have forgotten less. But a slot matches
// attempts by their nonce, so it finds a delete with a later timestamp in its search for the
// original ID.
void RetireWrites(Client& client, std::span<const SentWrite> writes,
                  std::chrono::microseconds timeout) {
  std::vector<SentWrite> rejected_writes = RepeatIds(client, writes, timeout);
  for (int id_count = 0; !rejected_writes.empty(); ++id_count) {
    if (id_count == kMaxNewIdCount) ThrowFailure(Status::kUnknownOutcome);
    const uint64_t timestamp_ms = client.CreateWriteId().timestamp_ms;
    for (SentWrite& write : rejected_writes) {
      write.id.timestamp_ms = std::max(write.id.timestamp_ms, timestamp_ms);
    }
    rejected_writes = RepeatIds(client, rejected_writes, timeout);
  }
}

}  // namespace slotkv::tools
