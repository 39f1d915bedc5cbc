#pragma once

#include <map>

#include "storage/log/segment_table.h"

namespace slotkv::storage {

// Checks that a file's footers were written with this node's digest secret; otherwise their long
// keys would read as absent. It is for manifests of format versions 1 and 2, which do not name
// their data directory. It compares one digest of each segment with the key in its record.
class DigestVerifier {
 public:
  DigestVerifier(PartitionContext& context, const SegmentTable& segments)
      : context_(context), segments_(segments) {}

  void SampleEntries(SegmentIndex segment, std::span<const FooterEntry> entries);
  // Passes kDataLoss to `on_done` if a digest differs. May call it before returning.
  void VerifySamples(io::IoCallback on_done);
  bool HasVerifiedDigest() const { return has_verified_digest_; }

 private:
  PartitionContext& context_;
  const SegmentTable& segments_;
  std::map<SegmentIndex, FooterEntry> samples_;
  DirectBuffer buffer_;
  bool has_verified_digest_ = false;
};

}  // namespace slotkv::storage
