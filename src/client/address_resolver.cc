#include "client/address_resolver.h"

#include <absl/strings/numbers.h>
#include <fmt/core.h>
#include <sys/eventfd.h>

#include <system_error>
#include <thread>

namespace slotkv::client {
namespace {

// Returns the result of getaddrinfo().
int LookUpHost(const std::string& host, const std::string& port, int flags,
               Resolution& resolution) {
  const addrinfo hints{.ai_flags = flags | AI_NUMERICSERV, .ai_socktype = SOCK_STREAM};
  addrinfo* addresses = nullptr;
  const int result = getaddrinfo(host.c_str(), port.c_str(), &hints, &addresses);
  if (result == 0) resolution.addresses.reset(addresses);
  return result;
}

void StartLookup(const std::string& host, const std::string& port,
                 const std::shared_ptr<Resolution>& resolution) {
  resolution->done_event = FileDescriptor(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK));
  if (resolution->done_event.Get() < 0) throw std::system_error(errno, std::generic_category());
  std::thread([host, port, resolution] {
    if (const int result = LookUpHost(host, port, 0, *resolution); result != 0) {
      resolution->error = fmt::format("cannot resolve the host: {}", gai_strerror(result));
    }
    resolution->is_done = true;
    eventfd_write(resolution->done_event.Get(), 1);
  }).detach();
}

}  // namespace

std::shared_ptr<Resolution> ResolveAddress(const std::string& address) {
  auto resolution = std::make_shared<Resolution>();
  const size_t colon = address.rfind(':');
  std::string host = address.substr(0, colon);
  const std::string port = colon == std::string::npos ? "" : address.substr(colon + 1);
  if (host.starts_with('[') && host.ends_with(']')) host = host.substr(1, host.size() - 2);

  uint32_t port_number = 0;
  if (host.empty() || !absl::SimpleAtoi(port, &port_number) || port_number > UINT16_MAX) {
    resolution->error = "the address is not HOST:PORT with a port of at most 65535";
  } else if (LookUpHost(host, port, AI_NUMERICHOST, *resolution) != 0) {
    try {
      StartLookup(host, port, resolution);
      return resolution;
    } catch (const std::system_error& error) {
      resolution->error = fmt::format("cannot start a host lookup: {}", error.what());
    }
  }
  resolution->is_done = true;
  return resolution;
}

}  // namespace slotkv::client
