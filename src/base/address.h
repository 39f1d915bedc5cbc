#pragma once

#include <absl/status/statusor.h>

#include <cstdint>
#include <string>
#include <string_view>

namespace slotkv {

// A TCP address, written HOST:PORT, or [HOST]:PORT if the host is an IPv6 address.
struct Address {
  std::string host;  // A name or a numeric address, without brackets.
  uint16_t port = 0;

  bool operator==(const Address&) const = default;
};

// Returns kInvalidArgument unless `text` has a host and a port from 1 to 65535. Resolves no name.
absl::StatusOr<Address> ParseAddress(std::string_view text);

std::string FormatAddress(const Address& address);

// Returns whether the host is "localhost", ::1 or in 127.0.0.0/8.
bool IsLoopback(const Address& address);

}  // namespace slotkv
