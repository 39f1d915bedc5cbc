// Writes the contents of a cluster at one point in time to files. See docs/bulk-data.md.
#pragma once

#include <filesystem>
#include <limits>

#include "bulk/format/part.h"
#include "bulk/reporter.h"
#include "slotkv/changes.h"

namespace slotkv::bulk {

struct DumpOptions {
  std::filesystem::path path;
  std::optional<std::filesystem::path> previous_path;  // Makes the dump an increment of that one.
  // Each is NAME or NAME@VERSION. Empty: those of the previous dump, or else the whole cluster.
  std::vector<std::string> tables;
  Part part;
  bool should_overwrite = false;
  bool should_resume = false;
  double max_rate = std::numeric_limits<double>::infinity();  // In keys per second.
  uint64_t min_compacted_spool_bytes = uint64_t{16} << 20;    // A smaller spool is not compacted.

  // Both are optional, and only part 0 calls them. `is_cut_due` is polled with whether all parts
  // are ready for the cut. If it is set, a dump that cannot cover its cut fails instead of taking a
  // later one.
  std::function<bool(bool is_ready)> is_cut_due;
  std::function<void(const StreamCursor& cut)> on_cut;
  Reporter reporter;
};

// Part 0 has the sums of all parts.
struct DumpResult {
  static auto GetFields(auto& self) {
    return std::tie(self.record_count, self.byte_count, self.new_base_count);
  }
  bool operator==(const DumpResult&) const = default;

  uint64_t record_count = 0;
  uint64_t byte_count = 0;
  uint64_t new_base_count = 0;  // The slots of an increment that have a base.
};

// Throws an error that names the cause. An existing dump at `options.path` is then intact.
DumpResult ExecuteDump(Client& client, const DumpOptions& options);

}  // namespace slotkv::bulk
