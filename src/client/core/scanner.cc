#include <algorithm>

#include "base/types.h"
#include "client/core/batch_access.h"
#include "protocol/slot_order.h"
#include "slotkv/scan.h"

namespace slotkv {
namespace {

constexpr size_t kConcurrentSlotCount = 128;

static_assert(ScanCursor::kSlotCount == kSlotCount);

}  // namespace

Scanner::Scanner(Client& client, ScanOptions options, ScanState state)
    : client_(client), options_(std::move(options)), state_(std::move(state)) {}

Status Scanner::ReadPages(Client::Timeout timeout) {
  std::vector<ScanCursor>& cursors = state_.cursors;
  const size_t late_count = std::min(state_.late_cursor_count, cursors.size());
  while (late_count == 0 && cursors.size() < kConcurrentSlotCount &&
         state_.started_slot_count < kSlotCount) {
    const SlotId slot = protocol::GetInterleavedSlot(state_.started_slot_count++);
    if (slot < client::BatchAccess::GetSlotCount(client_)) cursors.push_back({slot});
  }
  // Late slots are read alone, so that the next call fails if they are unavailable.
  pages_.resize(late_count > 0 ? late_count : cursors.size());
  for (size_t index = 0; index < pages_.size(); ++index) pages_[index].cursor = cursors[index];
  client_.ScanBatch(options_, pages_, timeout);
  const bool has_page = std::ranges::count(pages_, Status::kOk, &ScanItem::status) > 0;
  std::vector<ScanCursor> next_cursors;
  for (size_t index = 0; index < pages_.size(); ++index) {
    const Status status = pages_[index].status;
    if (status == Status::kOk) continue;
    if (status != Status::kTimeout || !has_page) {
      pages_.clear();
      return status;
    }
    next_cursors.push_back(cursors[index]);
  }
  state_.late_cursor_count = next_cursors.size();
  for (size_t index = 0; index < cursors.size(); ++index) {
    if (index >= pages_.size()) {
      next_cursors.push_back(cursors[index]);
    } else if (pages_[index].status == Status::kOk && !pages_[index].is_last_page) {
      next_cursors.push_back(pages_[index].cursor);
    }
  }
  cursors = std::move(next_cursors);
  std::erase_if(pages_, [](const ScanItem& page) { return page.status != Status::kOk; });
  return Status::kOk;
}

}  // namespace slotkv
