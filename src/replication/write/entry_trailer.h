#pragma once

#include <array>
#include <utility>

#include "protocol/mutation.h"

namespace slotkv::replication {

// Encodes protocol::LogEntry::absorbed_requests.
class EntryTrailer {
 public:
  static constexpr size_t kMaxBytes = protocol::kMaxAbsorbedCount * sizeof(protocol::RequestId);
  // The separator takes the space of the last write's request, which the entry has itself.
  static constexpr size_t kMaxRespWriteCount =
      kMaxBytes / (sizeof(protocol::RequestId) + sizeof(protocol::WriteOrigin));

  // Requires: no origin has been added.
  void AddAbsorbedRequest(protocol::RequestId request) {
    if (request.nonce != 0) Append(request);
  }
  void AddOrigin(protocol::WriteOrigin origin, bool has_effect, bool is_new) {
    if (!std::exchange(has_origins_, true)) Append(protocol::RequestId{});
    origin.kind = protocol::OriginKind::kWrite;
    if (!has_effect) origin.fingerprint |= protocol::WriteOrigin::kNoEffectBit;
    if (is_new) origin.flags |= protocol::kNewWriteFlag;
    Append(origin);
  }
  std::string_view GetBytes() const { return {bytes_.data(), size_}; }

 private:
  void Append(const auto& value) {
    StoreFixed(&bytes_[size_], value);
    size_ += sizeof(value);
  }

  std::array<char, kMaxBytes> bytes_;  // Not initialized, since a native write uses none.
  size_t size_ = 0;
  bool has_origins_ = false;
};

}  // namespace slotkv::replication
