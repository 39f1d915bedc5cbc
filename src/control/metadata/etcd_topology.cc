#include "control/metadata/etcd_topology.h"

#include <absl/strings/ascii.h>
#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <set>

#include "base/address.h"

namespace slotkv::control {
namespace {

constexpr const char* kLoopbackHost = "localhost";

// Returns kLoopbackHost for every loopback address.
std::string ParseHost(std::string_view url) {
  if (const size_t scheme_end = url.find("://"); scheme_end != std::string_view::npos) {
    url.remove_prefix(scheme_end + 3);
  }
  const std::string authority = absl::AsciiStrToLower(std::string(url.substr(0, url.find('/'))));
  const Address address = ParseAddress(authority).value_or(Address{.host = authority});
  return IsLoopback(address) ? kLoopbackHost : address.host;
}

std::set<std::string> ParseHosts(const std::vector<std::string>& urls) {
  std::set<std::string> hosts;
  for (const std::string& url : urls) hosts.insert(ParseHost(url));
  return hosts;
}

}  // namespace

std::string DescribeQuorumRisk(const EtcdTopology& topology) {
  std::set<std::string> all_hosts = ParseHosts(topology.other_addresses);
  std::map<std::string, size_t> voter_counts;
  size_t started_count = 0;
  for (const EtcdTopology::Voter& voter : topology.voters) {
    all_hosts.merge(ParseHosts(voter.peer_urls));
    all_hosts.merge(ParseHosts(voter.client_urls));
    if (voter.client_urls.empty()) continue;
    ++started_count;
    for (const std::string& host : ParseHosts(voter.peer_urls)) ++voter_counts[host];
  }
  all_hosts.erase(kLoopbackHost);
  if (all_hosts.empty()) return "";
  for (const auto& [host, voter_count] : voter_counts) {
    if (2 * (started_count - voter_count) > topology.voters.size()) continue;
    return fmt::format(
        "etcd loses its quorum with the host {}, which runs {} of its {} voting members; run 3 or "
        "5 members, each on its own machine",
        host, voter_count, topology.voters.size());
  }
  return "";
}

std::string DescribeEndpointRisk(const std::vector<EtcdTopology::Voter>& voters,
                                 const std::vector<std::string>& endpoints) {
  std::set<std::string> member_hosts;
  for (const EtcdTopology::Voter& voter : voters) member_hosts.merge(ParseHosts(voter.client_urls));
  std::set<std::string> known_hosts = ParseHosts(endpoints);
  std::erase_if(known_hosts, [&](const std::string& host) { return !member_hosts.contains(host); });
  if (member_hosts.size() < 2 || known_hosts.size() != 1) return "";
  return fmt::format(
      "the setting `etcd` names only the host {} of etcd's hosts {}; list every member, and "
      "restart the nodes one at a time",
      *known_hosts.begin(), fmt::join(member_hosts, ", "));
}

std::string DescribeMemberRisk(const EtcdTopology& topology, int64_t unix_time) {
  constexpr int64_t kWarningDayCount = 14;
  if (!topology.failed_endpoints.empty()) {
    return fmt::format(
        "etcd does not answer at {}; start or replace that member, or check its "
        "certificate",
        fmt::join(topology.failed_endpoints, ", "));
  }
  for (const auto& [owner, expiry_time] : topology.certificate_expiry_times) {
    if (expiry_time - unix_time < kWarningDayCount * 24 * 3600) {
      return fmt::format("the etcd certificate of {} expires within {} days; renew it", owner,
                         kWarningDayCount);
    }
  }
  return "";
}

}  // namespace slotkv::control
