#include "tools/cli/node_probe.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fmt/core.h>

#include <cmath>

#include "tools/cli/admin_client.h"

namespace slotkv::tools {
namespace {

using nlohmann::json;

constexpr std::string_view kHistogramPrefix = "latency_histogram_usec_";

std::map<std::string, double> ParseInfo(const std::string& info) {
  std::map<std::string, double> counters;
  for (const absl::string_view line : absl::StrSplit(info, "\r\n")) {
    const std::pair<std::string, std::string> field = absl::StrSplit(line, ':');
    double value = 0;
    if (absl::SimpleAtod(field.second, &value)) counters[field.first] = value;
    for (const absl::string_view text : absl::StrSplit(field.second, ',')) {
      const std::pair<std::string, std::string> pair = absl::StrSplit(text, '=');
      if (absl::SimpleAtod(pair.second, &value)) counters[field.first + "." + pair.first] = value;
    }
  }
  return counters;
}

// Returns zero if `values` lacks `name`.
double GetValue(const std::map<std::string, double>& values, const std::string& name) {
  const auto entry = values.find(name);
  return entry == values.end() ? 0 : entry->second;
}

// Returns the upper bound of the bucket that holds `quantile`.
json FindQuantile(const LatencyBuckets& buckets, double quantile) {
  double total_count = 0;
  for (const auto& [bound, count] : buckets) total_count += count;
  double cumulative_count = 0;
  for (const auto& [bound, count] : buckets) {
    cumulative_count += count;
    if (count > 0 && cumulative_count >= quantile * total_count) return bound;
  }
  return nullptr;
}

}  // namespace

void Activity::Add(const Activity& other) {
  for (const auto& [name, rate] : other.rates) rates[name] += rate;
  for (const auto& [type, buckets] : other.latencies) {
    for (const auto& [bound, count] : buckets) latencies[type][bound] += count;
  }
}

json Activity::Describe() const {
  const auto get_rate = [this](const char* name) { return GetValue(rates, name); };
  const double found_rate = get_rate("cache_hits") + get_rate("cache_misses");
  json result = {
      {"read_rate", std::llround(get_rate("total_keys_read"))},
      {"write_rate", std::llround(get_rate("total_writes"))},
      {"refusal_rate",
       std::llround(get_rate("unavailable_replies") + get_rate("overload_refusals") +
                    get_rate("rejected_connections") + get_rate("disk_full_refusals") +
                    get_rate("index_full_refusals"))},
      {"hit_ratio", found_rate > 0 ? json(get_rate("cache_hits") / found_rate) : json()}};
  std::map<std::string, LatencyBuckets> merged = {{"read", {}}, {"write", {}}};
  for (const auto& [type, buckets] : latencies) {
    for (const auto& [bound, count] : buckets)
      merged[type == "write" ? type : "read"][bound] += count;
  }
  for (const auto& [type, buckets] : merged) {
    result[type + "_p50_us"] = FindQuantile(buckets, 0.5);
    result[type + "_p99_us"] = FindQuantile(buckets, 0.99);
  }
  return result;
}

NodeReport NodeProbe::TakeSample() try { return QueryNode(); } catch (const std::exception& error) {
  connection_.reset();
  counters_.clear();
  return {.fields = {{"error", error.what()}}};
}

NodeReport NodeProbe::QueryNode() {
  if (!connection_)
    CheckNodeIdentity(connection_.emplace(address_, access_, kTimeout), cluster_id_, node_);
  const Counters previous = std::exchange(
      counters_, ParseInfo(connection_->Execute({"INFO", "server", "clients", "memory", "stats",
                                                 "storage", "replication", "latencystats"})));
  const auto now = std::chrono::steady_clock::now();
  const double seconds =
      std::chrono::duration<double>(now - std::exchange(sample_time_, now)).count();
  const auto get_gauge = [this](const std::string& name) {
    return std::llround(GetValue(counters_, name));
  };
  NodeReport report{
      .fields = {{"connections", get_gauge("connected_clients")},
                 {"key_count", get_gauge("key_count")},
                 {"memory_bytes", get_gauge("used_memory")},
                 {"index_ratio", GetValue(counters_, "fullest_index_percent") / 100},
                 {"disk_ratio", GetValue(counters_, "live_bytes") /
                                    std::max(GetValue(counters_, "capacity_bytes"), 1.0)},
                 {"lag_entries", get_gauge("voter_lag_entries") + get_gauge("learner_lag_entries")},
                 {"hot_slots", QueryHotSpots("HOTSLOTS")},
                 {"hot_keys", QueryHotSpots("HOTKEYS")}}};
  if (previous.empty()) return report;

  Activity& activity = report.activity.emplace();
  for (const auto& [name, value] : counters_) {
    const double increase = value - GetValue(previous, name);
    if (!name.starts_with(kHistogramPrefix)) {
      activity.rates[name] = increase / seconds;
      continue;
    }
    const std::pair<std::string, std::string> bucket =
        absl::StrSplit(name.substr(kHistogramPrefix.size()), '.');
    activity.latencies[bucket.first][std::stoull(bucket.second)] = increase;
  }
  for (int core = 0; core < get_gauge("core_count"); ++core) {
    const auto get_rate = [&](const char* name) {
      return GetValue(activity.rates, fmt::format("core{}.{}", core, name));
    };
    report.fields["cores"].push_back(
        {{"core", core},
         {"busy_ratio", std::min(get_rate("busy_us") / 1e6, 1.0)},
         {"connections", get_gauge(fmt::format("core{}.clients", core))},
         {"read_rate", std::llround(get_rate("keys_read"))},
         {"write_rate", std::llround(get_rate("writes"))},
         {"long_task_rate", std::llround(get_rate("long_tasks"))}});
  }
  return report;
}

json NodeProbe::QueryHotSpots(const char* subcommand) try {
  json entries = json::array();
  const std::string text = connection_->Execute({"SLOTKV", subcommand});
  for (const absl::string_view line : absl::StrSplit(text, '\n', absl::SkipEmpty())) {
    const std::vector<std::string> fields = absl::StrSplit(line, absl::MaxSplits(' ', 3));
    entries.push_back({{"slot", std::stoi(fields.at(0))},
                       {"read_rate", std::stoll(fields.at(1))},
                       {"write_rate", std::stoll(fields.at(2))}});
    if (fields.size() > 3) entries.back()["key"] = fields.back();
  }
  return entries;
} catch (const ReplyError& error) {
  if (!std::string_view(error.what()).starts_with("NOPERM")) throw;
  return json::array();
}

}  // namespace slotkv::tools
