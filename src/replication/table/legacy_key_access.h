#pragma once

#include <optional>
#include <string>

#include "replication/core_services.h"
#include "replication/write/write_admission.h"

namespace slotkv::replication {

// Gets a committed value, which is empty for an absent key, or nullopt if the caller must retry.
using LegacyValueCallback = Callback<void(std::optional<std::string>)>;

// Reads a key of the catalog of data formats 1 to 3, if this core leads its slot. No client writes
// such a key any more, so the read needs no lease. With `should_delete`, it starts to delete the
// key instead, and succeeds only once that is absent. May call `on_done` before it returns.
void AccessLegacyKey(const CoreServices& core, WriteAdmission& write_admission,
                     std::string_view key, bool should_delete, LegacyValueCallback on_done);

}  // namespace slotkv::replication
