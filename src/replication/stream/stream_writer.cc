#include "replication/stream/stream_writer.h"

#include <algorithm>
#include <array>
#include <utility>

#include "base/bytes.h"
#include "base/instrumentation.h"

namespace slotkv::replication {
namespace {

// A receiver copies the block that one read of its socket has cut.
constexpr size_t kTargetBlockBytes = 8 * kKiB;

}  // namespace

void StreamWriter::AddIndex(StreamRange& range, Incarnation leader, StreamIndex index) {
  if (range.leader != leader ||
      (range.end_index != index && !SLOTKV_PLANTED_BUG("range_spans_omitted_entry"))) {
    SendRange(range);
    range.leader = leader;
    range.first_index = index;
  }
  range.end_index = index + 1;
}

void StreamWriter::SendRange(StreamRange& range) {
  if (range.first_index == range.end_index) return;
  link_.Send(AsBytes(range), {});
  range.first_index = range.end_index;
}

void StreamWriter::Flush(std::string_view tail) {
  if (echo_) link_.Send(AsBytes(*std::exchange(echo_, std::nullopt)), {});
  // The ranges free memory at the receiver, which can postpone a block for lack of it.
  SendRange(durable_);
  SendRange(committed_);
  for (std::span<const std::string_view> entries = entries_; !entries.empty();) {
    entries = SendBlock(entries, tail);
  }
  entries_.clear();
}

std::span<const std::string_view> StreamWriter::SendBlock(std::span<const std::string_view> entries,
                                                          std::string_view tail) {
  // The link takes two pieces, so only the last contiguous run of entries is not copied here.
  std::array<char, sizeof(StreamBlock) + kTargetBlockBytes + kMaxEntryPrefixBytes> head;
  char* head_end = StoreFixed(
      head.data(), StreamBlock{{MessageType::kStreamBlock}, next_index_ - entries.size()});
  std::string_view run;
  const auto add_piece = [&](std::string_view piece) {
    if (piece.data() == run.data() + run.size()) {
      run = {run.data(), run.size() + piece.size()};
    } else {
      head_end = StoreBytes(head_end, std::exchange(run, piece));
    }
  };
  size_t count = 0;
  for (size_t size = 0;
       count < std::min(entries.size(), kMaxBlockEntryCount) && size < kTargetBlockBytes; ++count) {
    add_piece(entries[count]);
    size += entries[count].size();
  }
  if (count == entries.size() && !tail.empty()) add_piece(tail);
  link_.Send({head.data(), head_end}, run);
  return entries.subspan(count);
}

}  // namespace slotkv::replication
