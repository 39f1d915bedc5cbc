#include "benchmarks/load/server_probe.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <absl/strings/strip.h>

#include <cmath>
#include <set>

#include "benchmarks/load/resp_session.h"

namespace slotkv::bench {
namespace {

// Keeps a paused node from delaying the probes of the others for long.
constexpr double kProbeTimeoutSeconds = 1;

std::string FetchStatistics(const std::string& address, const Workload& workload) {
  if (workload.protocol != Protocol::kMemcached) {
    return std::string(RespSession(address, workload).Execute({"INFO"})[0].text);
  }
  const Clock::time_point deadline = Clock::now() + ToDuration(workload.timeout_seconds);
  Connection connection(address);
  connection.GetOutput() = "stats\r\n";
  while (!connection.GetInput().ends_with("END\r\n")) connection.AwaitInput(deadline);
  return std::string(connection.GetInput());
}

void AddField(const std::string& name, absl::string_view text, ServerFields& fields) {
  if (double value = 0; absl::SimpleAtod(text, &value) && std::isfinite(value))
    fields[name] = value;
}

// Parses lines of the forms "NAME:NUMBER", "NAME:KEY=NUMBER,..." and "STAT NAME NUMBER". The second
// form yields fields named "NAME.KEY".
ServerFields ParseFields(const std::string& text) {
  using NameAndValue = std::pair<std::string, absl::string_view>;
  ServerFields fields;
  for (const absl::string_view line : absl::StrSplit(text, "\r\n")) {
    const NameAndValue field =
        absl::StrSplit(absl::StripPrefix(line, "STAT "), absl::MaxSplits(absl::ByAnyChar(": "), 1));
    AddField(field.first, field.second, fields);
    for (const absl::string_view part : absl::StrSplit(field.second, ',')) {
      const NameAndValue subfield = absl::StrSplit(part, '=');
      AddField(field.first + "." + subfield.first, subfield.second, fields);
    }
  }
  return fields;
}

}  // namespace

std::vector<std::string> ListServers(const Workload& workload) {
  if (workload.protocol == Protocol::kMemcached) return {workload.seeds.at(0)};
  std::set<std::string> addresses;
  for (const SlotRange& range : DiscoverTopology(workload, TopologyView::kLeaders).ranges) {
    addresses.insert(range.addresses.begin(), range.addresses.end());
  }
  return {addresses.begin(), addresses.end()};
}

ServerSnapshot ProbeServers(const std::vector<std::string>& addresses, const Workload& workload) {
  Workload probe_workload = workload;
  probe_workload.timeout_seconds = kProbeTimeoutSeconds;
  ServerSnapshot snapshot;
  for (const std::string& address : addresses) {
    try {
      snapshot.emplace(address, ParseFields(FetchStatistics(address, probe_workload)));
    } catch (const ConnectionError&) {
      continue;  // The report states how many nodes answered.
    }
  }
  return snapshot;
}

}  // namespace slotkv::bench
