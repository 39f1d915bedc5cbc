// Tells a leader how warm the cache of its successor is. One exchange per tick between two cores
// serves all of their slots.
#pragma once

#include "base/types.h"

namespace slotkv::replication {

struct Peer;
struct ReplicatorOptions;

// Of the coldest partition of a core. The values are the flags of MessageType::kCacheStateReply.
enum class CacheState : uint8_t {
  kWarming = 0,   // It is still reading its log into the cache.
  kPartial = 1,   // Some of its rows are only on flash.
  kComplete = 2,  // All of its rows are cached.
};

class PeerCacheState {
 public:
  // Returns the state in a recent reply of `peer`, which owns this object, or else kWarming. Sends
  // the next request if that is due.
  CacheState PollState(Peer& peer, Instant now);
  void RecordReply(CacheState state, Instant now);

 private:
  CacheState state_ = CacheState::kWarming;
  Instant expiry_ = Instant::min();
  Instant next_request_time_ = Instant::min();
};

// Answers a request of `peer`. Unless `may_lead`, the state is kWarming.
void SendCacheState(const ReplicatorOptions& options, bool may_lead, Peer& peer);

}  // namespace slotkv::replication
