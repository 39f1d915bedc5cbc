#pragma once

#include <span>

#include "base/types.h"
#include "slotkv/client.h"

namespace slotkv::tools {

// A slot can reject the timestamp of a new ID, which corrects that of the next one.
inline constexpr int kMaxNewIdCount = 16;

// A write that another run may have sent, or may yet send.
struct SentWrite {
  SlotId slot = 0;
  WriteId id;
};

// Once it returns, each of `writes` has taken effect or never will. Throws if a slot is unavailable
// for `timeout`.
void RetireWrites(Client& client, std::span<const SentWrite> writes,
                  std::chrono::microseconds timeout);

}  // namespace slotkv::tools
