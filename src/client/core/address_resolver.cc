#include "client/core/address_resolver.h"

#include <fmt/core.h>
#include <sys/eventfd.h>

#include <system_error>
#include <thread>

#include "base/address.h"

namespace slotkv::client {
namespace {

// Returns the result of getaddrinfo().
int LookUpHost(const Address& address, int flags, Resolution& resolution) {
  const addrinfo hints{.ai_flags = flags | AI_NUMERICSERV, .ai_socktype = SOCK_STREAM};
  addrinfo* addresses = nullptr;
  const int result =
      getaddrinfo(address.host.c_str(), std::to_string(address.port).c_str(), &hints, &addresses);
  if (result == 0) resolution.addresses.reset(addresses);
  return result;
}

void StartLookup(const Address& address, const std::shared_ptr<Resolution>& resolution) {
  const auto done_event = std::make_shared<FileDescriptor>(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK));
  if (done_event->Get() < 0) throw std::system_error(errno, std::generic_category());
  resolution->done_event = done_event;
  std::thread([address, resolution, done_event] {
    if (const int result = LookUpHost(address, 0, *resolution); result != 0) {
      resolution->error = fmt::format("cannot resolve the host: {}", gai_strerror(result));
    }
    resolution->is_done = true;
    eventfd_write(done_event->Get(), 1);
  }).detach();
}

}  // namespace

std::shared_ptr<Resolution> ResolveAddress(const std::string& address) {
  auto resolution = std::make_shared<Resolution>();
  const absl::StatusOr<Address> parsed_address = ParseAddress(address);
  if (!parsed_address.ok()) {
    resolution->error = std::string(parsed_address.status().message());
  } else if (LookUpHost(*parsed_address, AI_NUMERICHOST, *resolution) != 0) {
    try {
      StartLookup(*parsed_address, resolution);
      return resolution;
    } catch (const std::system_error& error) {
      resolution->error = fmt::format("cannot start a host lookup: {}", error.what());
    }
  }
  resolution->is_done = true;
  return resolution;
}

}  // namespace slotkv::client
