#include "base/address.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <arpa/inet.h>
#include <fmt/core.h>

#include <algorithm>
#include <charconv>

namespace slotkv {
namespace {

bool IsHostCharacter(char character) {
  return absl::ascii_isalnum(character) ||
         std::string_view(".-_:%").find(character) != std::string_view::npos;
}

}  // namespace

absl::StatusOr<Address> ParseAddress(std::string_view text) {
  const auto make_error = [text](std::string_view reason) {
    return absl::InvalidArgumentError(
        fmt::format("invalid address \"{}\": {}", absl::CHexEscape(std::string(text)), reason));
  };
  const size_t colon_index = text.rfind(':');
  if (colon_index == std::string_view::npos) return make_error("expected HOST:PORT");

  std::string_view host = text.substr(0, colon_index);
  if (host.starts_with('[') && host.ends_with(']')) {
    host = host.substr(1, host.size() - 2);
  } else if (host.find(':') != std::string_view::npos) {
    return make_error("write an IPv6 address as [HOST]:PORT");
  }
  if (host.empty() || !std::ranges::all_of(host, IsHostCharacter)) {
    return make_error("the host must be a name or an IP address");
  }

  uint16_t port = 0;
  const char* const end = text.data() + text.size();
  if (std::from_chars(text.data() + colon_index + 1, end, port).ptr != end || port == 0) {
    return make_error("the port must be a number from 1 to 65535");
  }
  return Address{.host = std::string(host), .port = port};
}

std::string FormatAddress(const Address& address) {
  return address.host.find(':') == std::string::npos
             ? fmt::format("{}:{}", address.host, address.port)
             : fmt::format("[{}]:{}", address.host, address.port);
}

bool IsLoopback(const Address& address) {
  if (in_addr ipv4{}; inet_pton(AF_INET, address.host.c_str(), &ipv4) == 1) {
    return ntohl(ipv4.s_addr) >> IN_CLASSA_NSHIFT == IN_LOOPBACKNET;
  }
  if (in6_addr ipv6{}; inet_pton(AF_INET6, address.host.c_str(), &ipv6) == 1) {
    return IN6_IS_ADDR_LOOPBACK(&ipv6);
  }
  return address.host == "localhost";
}

}  // namespace slotkv
