#include "storage/recovery/digest_verifier.h"

#include <algorithm>

namespace slotkv::storage {

void DigestVerifier::SampleEntries(SegmentIndex segment, std::span<const FooterEntry> entries) {
  const auto put = std::ranges::find_if(entries, [](const FooterEntry& entry) {
    return entry.key_size_code == IndexKey::kDigestSizeCode && !entry.IsTombstone() &&
           !entry.IsExpiryTime();
  });
  if (put != entries.end()) samples_.try_emplace(segment, *put);
}

void DigestVerifier::VerifySamples(io::IoCallback on_done) {
  if (samples_.empty()) return on_done(absl::OkStatus());
  const auto sample = samples_.extract(samples_.begin());
  const Geometry& geometry = context_.geometry;
  const Location location = sample.mapped().GetLocation(geometry.GetSegmentOffset(sample.key()));
  const size_t skipped_bytes = location.offset % geometry.block_bytes;
  buffer_ = DirectBuffer(RoundUp(skipped_bytes + location.size, geometry.block_bytes));
  auto on_read = [this, location, skipped_bytes, digest = sample.mapped().GetKey(),
                  on_done = std::move(on_done)](const absl::Status& status) mutable {
    // The scrubber reports a record that is unreadable.
    const auto record =
        status.ok() ? ParseRecord(buffer_.GetView().substr(skipped_bytes),
                                  segments_.GetSalt(location.offset).generation, location.offset)
                    : std::nullopt;
    if (record && MakeIndexKey(record->key, context_.digest_secret) != digest) {
      return on_done(absl::DataLossError("it was written with another identity.json"));
    }
    has_verified_digest_ |= record.has_value();
    VerifySamples(std::move(on_done));
  };
  context_.Read(IoClass::kCommit, location.offset - skipped_bytes, buffer_.GetSpan(),
                std::move(on_read));
}

}  // namespace slotkv::storage
