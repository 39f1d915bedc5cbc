// A slot applies one write per ID, whatever the key. So each ID is repeated as the delete of an
// unused key of its slot. Release 0.2.0 would not record a write whose condition fails.
#include "tools/bulk/write_retirement.h"

#include <algorithm>
#include <set>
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

// Returns the slots that have rejected an ID, because they have forgotten the writes of its age.
std::vector<SlotId> RepeatIds(Client& client, std::span<const SentWrite> writes,
                              std::chrono::microseconds timeout) {
  static const std::vector<std::string> hash_tags = ComputeHashTags();
  std::vector<SlotId> slots;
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
      slots.push_back(writes[index].slot);
    }
    writes = writes.subspan(items.size());
  }
  return slots;
}

}  // namespace

void RetireWrites(Client& client, std::span<const SentWrite> writes,
                  std::chrono::microseconds timeout) {
  RejectForgottenWrites(client, RepeatIds(client, writes, timeout), timeout);
}

// A slot looks a first attempt up only if it has accepted a retry with a timestamp at least as
// high.
void RejectForgottenWrites(Client& client, std::vector<SlotId> slots,
                           std::chrono::microseconds timeout) {
  for (int id_count = 0; !slots.empty(); ++id_count) {
    if (id_count == kMaxNewIdCount) ThrowFailure(Status::kUnknownOutcome);
    std::vector<SentWrite> writes;
    for (const SlotId slot : std::set(slots.begin(), slots.end())) {
      writes.push_back({slot, client.CreateWriteId()});
    }
    slots = RepeatIds(client, writes, timeout);
  }
}

}  // namespace slotkv::tools
