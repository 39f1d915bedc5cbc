// Release 0.2.0 has no entry types. Its logs, and those of a cluster that still has a node of it,
// record a failed request as a write with a derived nonce.
#pragma once

#include <array>
#include <optional>

#include "protocol/mutation.h"

namespace slotkv::replication {

// Returns the untyped equivalent of `entry`, which is of `slot`.
protocol::LogEntry EncodeForSecondRelease(protocol::LogEntry entry, SlotId slot);

// Recognizes the entries of one request, in both encodings.
class RequestMatcher {
 public:
  explicit RequestMatcher(protocol::RequestId request);

  const auto& GetNonces() const { return nonces_; }
  // Returns the request's outcome if an entry of `type` with `nonce` records it.
  std::optional<protocol::EntryType> MatchEntry(uint64_t nonce, protocol::EntryType type) const {
    if (nonce == nonces_[0]) return type;
    for (size_t index = 1; index < nonces_.size(); ++index) {
      if (nonce == nonces_[index]) return static_cast<protocol::EntryType>(index);
    }
    return std::nullopt;
  }

 private:
  std::array<uint64_t, protocol::kEntryTypeCount> nonces_;  // Of an untyped entry, by outcome.
};

}  // namespace slotkv::replication
