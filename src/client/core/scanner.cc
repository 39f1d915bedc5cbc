#include "base/types.h"
#include "slotkv/scan.h"

namespace slotkv {
namespace {

constexpr size_t kConcurrentSlotCount = 128;
// Neighboring slots have the same leader. Multiples of this odd number, near kSlotCount divided by
// the golden ratio, visit each slot once and spread over all nodes. Saved states depend on it.
constexpr size_t kSlotStride = 10125;

static_assert(ScanCursor::kSlotCount == kSlotCount);

}  // namespace

Scanner::Scanner(Client& client, ScanOptions options, ScanState state)
    : client_(client), options_(std::move(options)), state_(std::move(state)) {}

Status Scanner::ReadPages(Client::Timeout timeout) {
  std::vector<ScanCursor>& cursors = state_.cursors;
  while (cursors.size() < kConcurrentSlotCount && state_.started_slot_count < kSlotCount) {
    cursors.push_back(
        {static_cast<SlotId>(state_.started_slot_count++ * kSlotStride % kSlotCount)});
  }
  pages_.resize(cursors.size());
  for (size_t index = 0; index < cursors.size(); ++index) pages_[index].cursor = cursors[index];
  client_.ScanBatch(options_, pages_, timeout);
  for (const ScanItem& page : pages_) {
    const Status status = page.status;
    if (status == Status::kOk) continue;
    pages_.clear();
    return status;
  }
  cursors.clear();
  for (const ScanItem& page : pages_) {
    if (!page.is_last_page) cursors.push_back(page.cursor);
  }
  return Status::kOk;
}

}  // namespace slotkv
