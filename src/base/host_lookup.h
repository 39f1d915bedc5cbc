#pragma once

#include <absl/status/statusor.h>
#include <netdb.h>

#include <memory>

#include "base/address.h"

namespace slotkv {

// A list of socket addresses, linked by `ai_next`.
using SocketAddressList = std::unique_ptr<addrinfo, decltype(&freeaddrinfo)>;

// Returns at least one TCP address, or kUnavailable. `flags` are those of getaddrinfo(). Blocks
// unless they include AI_NUMERICHOST.
absl::StatusOr<SocketAddressList> LookUpHost(const Address& address, int flags = 0);

}  // namespace slotkv
