#include "base/host_lookup.h"

#include <fmt/core.h>

namespace slotkv {

absl::StatusOr<SocketAddressList> LookUpHost(const Address& address, int flags) {
  const addrinfo hints{.ai_flags = flags | AI_NUMERICSERV, .ai_socktype = SOCK_STREAM};
  addrinfo* first_entry = nullptr;
  const int error =
      getaddrinfo(address.host.c_str(), std::to_string(address.port).c_str(), &hints, &first_entry);
  if (error != 0) {
    return absl::UnavailableError(
        fmt::format("cannot resolve {}: {}", address.host, gai_strerror(error)));
  }
  return SocketAddressList(first_entry, freeaddrinfo);
}

}  // namespace slotkv
