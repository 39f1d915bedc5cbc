#pragma once

#include <algorithm>
#include <array>

#include "bulk/write_checkpoint.h"

namespace slotkv::bulk {

// Returns whether `key` has the form of the checkpoint of an import or restore, of any release.
inline bool IsReservedKey(std::string_view key) {
  constexpr std::array<std::string_view, 4> kKinds = {"job:", "import:", "latest:", "run:"};
  if (!key.starts_with(kCheckpointKeyPrefix)) return false;
  key.remove_prefix(kCheckpointKeyPrefix.size());
  return key == "restore" ||
         std::ranges::any_of(kKinds, [&](std::string_view kind) { return key.starts_with(kind); });
}

}  // namespace slotkv::bulk
