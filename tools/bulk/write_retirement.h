#pragma once

#include <span>
#include <vector>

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

// Each of `slots` has rejected a retry as forgotten. Makes it reject the first attempt too, which
// may still be delayed. Throws like RetireWrites().
void RejectForgottenWrites(Client& client, std::vector<SlotId> slots,
                           std::chrono::microseconds timeout);

}  // namespace slotkv::tools
