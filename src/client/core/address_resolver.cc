#include "client/core/address_resolver.h"

#include <fmt/core.h>
#include <sys/eventfd.h>

#include <system_error>
#include <thread>

#include "base/address.h"

namespace slotkv::client {
namespace {

void StartLookup(const Address& address, const std::shared_ptr<Resolution>& resolution) {
  const auto done_event = std::make_shared<FileDescriptor>(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK));
  if (done_event->Get() < 0) throw std::system_error(errno, std::generic_category());
  resolution->done_event = done_event;
  std::thread([address, resolution, done_event] {
    if (auto addresses = LookUpHost(address); addresses.ok()) {
      resolution->addresses = *std::move(addresses);
    } else {
      resolution->error = std::string(addresses.status().message());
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
  } else if (auto addresses = LookUpHost(*parsed_address, AI_NUMERICHOST); addresses.ok()) {
    resolution->addresses = *std::move(addresses);
  } else {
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
