#pragma once

#include <atomic>
#include <memory>
#include <string>

#include "base/file_descriptor.h"
#include "base/host_lookup.h"

namespace slotkv::client {

// The socket addresses of one HOST:PORT. An IPv6 host is written in brackets.
struct Resolution {
  std::atomic<bool> is_done{false};  // The next two fields are valid once it is true.
  SocketAddressList addresses{nullptr, freeaddrinfo};
  std::string error;  // Set if there are no addresses.
  // Becomes readable when a lookup in the background ends. The caller may reset it afterwards.
  std::shared_ptr<FileDescriptor> done_event;
};

// Does not block: a numeric address is resolved at once, and a name on a thread of its own.
std::shared_ptr<Resolution> ResolveAddress(const std::string& address);

}  // namespace slotkv::client
