#include "replication/transfer/cache_state.h"

#include <algorithm>

#include "replication/replicator_options.h"
#include "replication/stream/peer.h"

namespace slotkv::replication {
namespace {

constexpr Duration kReplyLifetime = 5 * kRetryTickInterval;

CacheState GetCacheState(const ReplicatorOptions& options, size_t partition_index) {
  if (options.partitions[partition_index]->GetStats().is_cache_warm.Get() == 0) {
    return CacheState::kWarming;
  }
  return options.index->GetPartition(partition_index).GetStats().AreAllValuesCached()
             ? CacheState::kComplete
             : CacheState::kPartial;
}

}  // namespace

CacheState PeerCacheState::PollState(Peer& peer, Instant now) {
  if (now >= next_request_time_) {
    next_request_time_ = now + kRetryTickInterval / 2;
    SendMessage(peer, MessageHeader{.type = MessageType::kCacheStateRequest});
  }
  return now < expiry_ ? state_ : CacheState::kWarming;
}

void PeerCacheState::RecordReply(CacheState state, Instant now) {
  state_ = state;
  expiry_ = now + kReplyLifetime;
}

void SendCacheState(const ReplicatorOptions& options, bool may_lead, Peer& peer) {
  CacheState state = may_lead ? CacheState::kComplete : CacheState::kWarming;
  for (size_t index = options.core; index < options.partitions.size();
       index += options.core_count) {
    state = std::min(state, GetCacheState(options, index));
  }
  SendMessage(peer, MessageHeader{.type = MessageType::kCacheStateReply,
                                  .flags = static_cast<uint8_t>(state)});
}

}  // namespace slotkv::replication
