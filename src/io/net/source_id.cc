#include "io/net/source_id.h"

#include <netinet/in.h>

#include "base/checksum.h"
#include "io/net/uring_stream.h"

namespace slotkv::io {

uint64_t ComputeSourceId(const DetachedSocket& socket) {
  const auto* const kernel_socket = dynamic_cast<const KernelSocket*>(&socket);
  sockaddr_storage address{};
  socklen_t size = sizeof(address);
  if (kernel_socket == nullptr || getpeername(kernel_socket->descriptor.Get(),
                                              reinterpret_cast<sockaddr*>(&address), &size) != 0) {
    return 0;
  }
  if (address.ss_family != AF_INET6) {
    return ComputeChecksum(AsBytes(reinterpret_cast<const sockaddr_in&>(address).sin_addr));
  }
  // An IPv4 client has the same ID at a node that listens on both address families.
  const in6_addr& host = reinterpret_cast<const sockaddr_in6&>(address).sin6_addr;
  return ComputeChecksum(
      AsBytes(host).substr(IN6_IS_ADDR_V4MAPPED(&host) ? sizeof(host) - sizeof(in_addr) : 0));
}

}  // namespace slotkv::io
