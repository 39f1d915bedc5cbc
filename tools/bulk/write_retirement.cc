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

void RetireBatch(Client& client, std::span<const SentWrite> writes,
                 std::chrono::microseconds timeout) {
  static const std::vector<std::string> hash_tags = ComputeHashTags();
  std::vector<std::string> keys(writes.size());
  std::vector<WriteItem> items;
  for (size_t index = 0; index < writes.size(); ++index) {
    keys[index] = fmt::format("slotkv:retired:{{{}}}{}", hash_tags.at(writes[index].slot), index);
    items.push_back({.key = keys[index], .id = writes[index].id});
    items.back().id.is_repeated = true;
  }
  // Before the timeout, an unknown outcome means that the slot has forgotten writes of that age. It
  // then rejects the other attempts too.
  const auto deadline = std::chrono::steady_clock::now() + timeout;
  client.WriteBatch(items, timeout);
  if (std::chrono::steady_clock::now() >= deadline &&
      std::ranges::count(items, Status::kUnknownOutcome, &WriteItem::status) > 0) {
    ThrowError("cannot cancel the writes of an earlier run: {} Repeat the command.",
               DescribeStatus(Status::kTimeout));
  }
}

}  // namespace

void RetireWrites(Client& client, std::span<const SentWrite> writes,
                  std::chrono::microseconds timeout) {
  while (!writes.empty()) {
    const size_t size = std::min(writes.size(), kMaxBatchSize);
    RetireBatch(client, writes.first(size), timeout);
    writes = writes.subspan(size);
  }
}

}  // namespace slotkv::tools
