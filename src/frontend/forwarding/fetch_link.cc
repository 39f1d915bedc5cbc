#include "frontend/forwarding/fetch_link.h"

#include "frontend/core.h"
#include "frontend/forwarding/remote_fetch.h"

namespace slotkv::frontend {
namespace {

using namespace std::chrono_literals;
using protocol::FrameHeader;
using protocol::ResultHeader;

constexpr Duration kSilenceTimeout = 15ms;
constexpr Duration kDialInterval = 100ms;
constexpr size_t kMaxPendingItemCount = 16384;

}  // namespace

bool FetchLink::IsNodeSilent(Instant now) const {
  return has_failed_ || (HasRequests() && now >= progress_time_ + kSilenceTimeout);
}

std::optional<uint32_t> FetchLink::SendRequest(FrameHeader header, std::string_view body,
                                               Receiver receiver, Instant now) {
  if (stream_ == nullptr) {
    if (!IsDialing() && !IsNodeDown() && now >= min_dial_time_) {
      min_dial_time_ = now + kDialInterval;
      StartDial();
    }
    return std::nullopt;
  }
  if (IsNodeSilent(now) || parser_.GetPendingCount() >= kMaxPendingItemCount ||
      stream_->GetOutputBytes() >= core_.GetLimits().small_bytes) {
    return std::nullopt;
  }
  if (!HasRequests()) progress_time_ = now;
  parser_.ExpectResults(header.item_count);
  header.tag = next_tag_++;
  const size_t size = sizeof(header) + body.size();
  StoreBytes(StoreFixed(stream_->ReserveOutput(size), header), body);
  stream_->CommitOutput(size);
  UpdateCharge();
  receivers_.emplace(header.tag, receiver);
  return header.tag;
}

void FetchLink::OnFailure(bool was_silent) {
  // The close of an idle link is no evidence against the node.
  has_failed_ |= was_silent || HasRequests() || core_.GetLoop().GetTime() < min_dial_time_;
  parser_ = {};
}

std::optional<size_t> FetchLink::ReceiveReplies(std::string_view input) {
  progress_time_ = core_.GetLoop().GetTime();
  return parser_.ParseFrames(input, [this](uint32_t tag, MapVersion catalog_map_version,
                                           auto parse_results) {
    const auto entry = receivers_.find(tag);
    const Receiver receiver = entry == receivers_.end() ? Receiver{} : entry->second;
    parse_results([&](const ResultHeader& result, std::string_view payload) {
      if (result.item_index >= receiver.attempt_count) return;
      receiver.fetch->AddResult(receiver.first_attempt + result.item_index, result.status, payload);
    });
    if (receiver.fetch != nullptr)
      receiver.fetch->FinishResults(catalog_map_version, progress_time_);
  });
}

}  // namespace slotkv::frontend
