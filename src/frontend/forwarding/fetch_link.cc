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
  if (IsNodeSilent(now) || pending_item_count_ >= kMaxPendingItemCount ||
      stream_->GetOutputBytes() >= core_.GetLimits().small_bytes) {
    return std::nullopt;
  }
  if (!HasRequests()) progress_time_ = now;
  pending_item_count_ += header.item_count;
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
  pending_item_count_ = frame_.item_count = 0;
}

std::optional<size_t> FetchLink::ReceiveReplies(std::string_view input) {
  progress_time_ = core_.GetLoop().GetTime();
  ByteReader reader(input);
  size_t consumed_bytes = 0;
  while (reader.IsValid() && !reader.IsAtEnd()) {
    if (frame_.item_count == 0) {
      const auto header = reader.ReadFixed<FrameHeader>();
      catalog_map_version_ = reader.ReadFixed<uint64_t>();
      if (!reader.IsValid()) break;
      if (header.type != protocol::FrameType::kResults || header.item_count > pending_item_count_) {
        return std::nullopt;
      }
      frame_ = header;
      consumed_bytes = input.size() - reader.GetRemainder().size();
    }
    const auto entry = receivers_.find(frame_.tag);
    const Receiver receiver = entry == receivers_.end() ? Receiver{} : entry->second;
    for (; frame_.item_count > 0; --frame_.item_count, --pending_item_count_) {
      const auto result = reader.ReadFixed<ResultHeader>();
      if (reader.IsValid() && result.payload_size > kMaxValueBytes) return std::nullopt;
      const std::string_view payload = reader.ReadBytes(result.payload_size);
      if (!reader.IsValid()) break;
      consumed_bytes = input.size() - reader.GetRemainder().size();
      if (result.item_index < receiver.attempt_count) {
        receiver.fetch->AddResult(receiver.first_attempt + result.item_index, result.status,
                                  payload);
      }
    }
    if (receiver.fetch != nullptr)
      receiver.fetch->FinishResults(catalog_map_version_, progress_time_);
  }
  return consumed_bytes;
}

const SlotSet& FetchLinks::GetVotedSlots() {
  if (voted_slots_) return *voted_slots_;
  SlotSet& slots = voted_slots_.emplace();
  for (const protocol::SlotRange& range : core_.GetMap().ranges) {
    for (const auto& voter : range.assignment.active.voters) {
      if (voter.node != core_.GetNode().options.node) continue;
      for (size_t slot = range.first; slot <= range.last; ++slot) slots[slot] = true;
    }
  }
  return slots;
}

}  // namespace slotkv::frontend
