// Judges whether etcd survives the loss of any one machine. No I/O.
#pragma once

#include <cstdint>
#include <map>
#include <string>
#include <vector>

namespace slotkv::control {

struct EtcdTopology {
  struct Voter {
    std::vector<std::string> peer_urls;
    std::vector<std::string> client_urls;  // Empty until the member has started once.
  };

  std::vector<Voter> voters;
  // Other addresses of the deployment, each HOST:PORT or a URL, such as the endpoints in use.
  std::vector<std::string> other_addresses;
  // Only the store of a node finds these two out.
  std::vector<std::string> failed_endpoints;  // They do not answer, or are not trusted.
  std::map<std::string, int64_t> certificate_expiry_times;  // Unix seconds, by endpoint or file.
};

// Returns a message that names the host whose loss ends etcd's quorum, and the remedy. Returns ""
// if there is no such host, or if every address of `topology` is on loopback. Resolves no name.
std::string DescribeQuorumRisk(const EtcdTopology& topology);

// Returns a message if etcd has members on several hosts, and `endpoints` name only one of those
// hosts. Returns "" if they name none, as with a proxy or with other names.
std::string DescribeEndpointRisk(const std::vector<EtcdTopology::Voter>& voters,
                                 const std::vector<std::string>& endpoints);

// Returns a message if an endpoint has failed, or if a certificate expires within 14 days.
std::string DescribeMemberRisk(const EtcdTopology& topology, int64_t unix_time);

}  // namespace slotkv::control
