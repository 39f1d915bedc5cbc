#include "benchmarks/load/report.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <cmath>
#include <numeric>

namespace slotkv::bench {
namespace {

constexpr std::array<std::pair<const char*, double>, 5> kQuantiles = {
    {{"p50", 0.5}, {"p99", 0.99}, {"p99.9", 0.999}, {"p99.99", 0.9999}, {"max", 1}}};

// By Status.
constexpr std::array kStatusNames = {"ok",
                                     "not_found",
                                     "buffer_too_small",
                                     "timeout",
                                     "unknown_outcome",
                                     "key_too_large",
                                     "value_too_large",
                                     "batch_too_large",
                                     "disk_full",
                                     "index_full",
                                     "unauthenticated",
                                     "protocol_error",
                                     "cancelled"};

Json Divide(double dividend, double divisor) {
  return divisor > 0 ? Json(dividend / divisor) : Json();
}

template <typename Enumeration, size_t kSize>
Json NameCounts(const std::map<Enumeration, uint64_t>& counts,
                const std::array<const char*, kSize>& names) {
  Json named_counts = Json::object();
  for (const auto& [value, count] : counts)
    named_counts[names.at(static_cast<size_t>(value))] = count;
  return named_counts;
}

// Returns pairs of a probability and a latency in us, with 20 for each decade of the tail.
Json ListQuantiles(const Histogram& nanoseconds) {
  constexpr int kStepsPerDecade = 20;
  constexpr int kDecadeCount = 6;
  Json quantiles = Json::array();
  for (int step = 1; step <= kDecadeCount * kStepsPerDecade; ++step) {
    const double probability = 1 - std::pow(0.1, static_cast<double>(step) / kStepsPerDecade);
    quantiles.push_back({probability, Divide(nanoseconds.GetQuantile(probability), 1e3)});
  }
  return quantiles;
}

Json SummarizeOperations(const OperationStatistics& statistics, double seconds) {
  Json mean_timeline = Json::array();
  Json p99_timeline = Json::array();
  for (TimelineInterval latencies_us : statistics.timeline) {
    const size_t count = latencies_us.size();
    mean_timeline.push_back(
        Divide(std::reduce(latencies_us.begin(), latencies_us.end(), 0.0), count));
    std::ranges::sort(latencies_us);
    p99_timeline.push_back(count == 0 ? Json() : Json(latencies_us[count - 1 - count / 100]));
  }
  return {{"count", statistics.key_count},
          {"per_second", Divide(statistics.key_count, seconds)},
          {"distinct_share", Divide(statistics.distinct_key_count, statistics.key_count)},
          {"not_found_count", statistics.not_found_count},
          {"batch_count", statistics.latency_ns.GetCount()},
          {"latency_us", SummarizeLatency(statistics.latency_ns)},
          {"latency_quantiles_us", ListQuantiles(statistics.latency_ns)},
          {"mean_latency_timeline_us", std::move(mean_timeline)},
          {"p99_latency_timeline_us", std::move(p99_timeline)},
          {"errors", NameCounts(statistics.error_counts, kStatusNames)},
          {"dropped_batch_count", statistics.dropped_batch_count},
          {"longest_unavailability_seconds", ToSeconds(statistics.longest_unavailability)}};
}

// `fields` is a copy because absent fields are read as 0.
double SumCpuSeconds(ServerFields fields) {
  return fields["used_cpu_sys"] + fields["used_cpu_user"] + fields["rusage_system"] +
         fields["rusage_user"];
}

Json SummarizeServers(const Workload& workload, const RunResult& result) {
  Json nodes = Json::object();
  ServerFields total_changes;
  double core_count = 0;
  for (auto [address, last_fields] : result.last_snapshot) {
    const auto first = result.first_snapshot.find(address);
    if (first == result.first_snapshot.end()) continue;
    ServerFields changes;
    for (const auto& [name, first_value] : first->second) {
      if (last_fields[name] != first_value) changes[name] = last_fields[name] - first_value;
    }
    if (SumCpuSeconds(changes) < 0) continue;  // The node restarted.
    for (const auto& [name, change] : changes) total_changes[name] += change;
    nodes[address] = {
        {"cpu_seconds", SumCpuSeconds(changes)}, {"last", last_fields}, {"change", changes}};
    core_count += last_fields["core_count"];
  }
  if (workload.server_cores > 0) core_count = workload.server_cores;
  const double cpu_seconds = SumCpuSeconds(total_changes);
  double busy_us = 0;
  for (const auto& [name, change] : total_changes) {
    if (name.ends_with(".busy_us")) busy_us += change;
  }
  const double key_hits = total_changes["keyspace_hits"] + total_changes["get_hits"];
  const double key_misses = total_changes["keyspace_misses"] + total_changes["get_misses"];
  const double cache_hits = total_changes["cache_hits"];
  const double lookup_count = result.statistics.lookups.key_count;
  const double update_count = result.statistics.updates.key_count;
  return {{"node_count", nodes.size()},
          {"core_count", core_count},
          {"cpu_seconds", cpu_seconds},
          {"busy_seconds", busy_us > 0 ? busy_us / 1e6 : cpu_seconds},  // Other stores do not poll.
          {"keyspace_hit_ratio", Divide(key_hits, key_hits + key_misses)},
          {"cache_hit_ratio", Divide(cache_hits, cache_hits + total_changes["cache_misses"])},
          {"lookups_per_second_per_core", Divide(lookup_count, result.seconds * core_count)},
          {"updates_per_second_per_core", Divide(update_count, result.seconds * core_count)},
          {"lookups_per_cpu_second", Divide(lookup_count, cpu_seconds)},
          {"nodes", std::move(nodes)}};
}

std::string FormatNumber(const Json& number, int decimal_count = 0) {
  return number.is_null() ? "-" : fmt::format("{:.{}f}", number.get<double>(), decimal_count);
}

std::string FormatCounts(const Json& counts) {
  std::vector<std::string> parts;
  for (const auto& item : counts.items()) {
    parts.push_back(fmt::format("{} {}", item.value().dump(), item.key()));
  }
  return parts.empty() ? "none" : fmt::format("{}", fmt::join(parts, ", "));
}

}  // namespace

Json SummarizeLatency(const Histogram& nanoseconds) {
  Json summary;
  for (const auto& [name, quantile] : kQuantiles) {
    summary[name] = Divide(nanoseconds.GetQuantile(quantile), nanoseconds.GetCount() > 0 ? 1e3 : 0);
  }
  return summary;
}

Json BuildReport(const Workload& workload, const RunResult& result) {
  const Statistics& statistics = result.statistics;
  return {{"seconds", result.seconds},
          {"start_monotonic_seconds", ToSeconds(result.start_time.time_since_epoch())},
          {"offered_rate", workload.rate},
          {"lookups", SummarizeOperations(statistics.lookups, result.seconds)},
          {"updates", SummarizeOperations(statistics.updates, result.seconds)},
          {"wrong_answers", NameCounts(statistics.wrong_answer_counts, kVerdictNames)},
          {"wrong_answer_examples", statistics.wrong_answer_examples},
          {"generator",
           {{"thread_count", workload.threads},
            {"cpu_seconds", result.generator_cpu_seconds},
            {"max_busy_share", Divide(ToSeconds(statistics.max_busy_time), result.seconds)},
            {"lag_us", SummarizeLatency(statistics.lag_ns)}}},
          {"server", SummarizeServers(workload, result)}};
}

std::string FormatReport(const Json& report) {
  std::string text = fmt::format("{:<8}{:>12}{:>11}", "", "keys", "keys/s");
  for (const auto& [name, quantile] : kQuantiles) text += fmt::format("{:>8} us", name);
  std::string details;
  for (const char* kind : {"lookups", "updates"}) {
    const Json& operations = report[kind];
    if (operations["batch_count"] == 0 && operations["errors"].empty()) continue;
    text += fmt::format("\n{:<8}{:>12}{:>11}", kind, FormatNumber(operations["count"]),
                        FormatNumber(operations["per_second"]));
    for (const Json& value : operations["latency_us"]) {
      text += fmt::format("{:>11}", FormatNumber(value));
    }
    details += fmt::format("{}: errors: {}; dropped batches: {}; longest unavailability: {} s\n",
                           kind, FormatCounts(operations["errors"]),
                           FormatNumber(operations["dropped_batch_count"]),
                           FormatNumber(operations["longest_unavailability_seconds"], 3));
  }
  const Json& server = report["server"];
  const Json& generator = report["generator"];
  text += "\n\n" + details;
  text += fmt::format("server: {} nodes, {} CPU s ({} busy) in {} s",
                      FormatNumber(server["node_count"]), FormatNumber(server["cpu_seconds"], 2),
                      FormatNumber(server["busy_seconds"], 2), FormatNumber(report["seconds"], 2));
  if (report["lookups"]["count"] != 0) {
    text += fmt::format("; {} lookups/s per core; {} per CPU s; cache hit ratio {}",
                        FormatNumber(server["lookups_per_second_per_core"]),
                        FormatNumber(server["lookups_per_cpu_second"]),
                        FormatNumber(server["cache_hit_ratio"], 4));
  }
  text += fmt::format(
      "\ngenerator: {} threads, {} CPU s; busy share {}; p99 lag {} us\n",
      FormatNumber(generator["thread_count"]), FormatNumber(generator["cpu_seconds"], 2),
      FormatNumber(generator["max_busy_share"], 2), FormatNumber(generator["lag_us"]["p99"]));
  text += fmt::format("wrong answers: {}\n", FormatCounts(report["wrong_answers"]));
  for (const Json& example : report["wrong_answer_examples"]) {
    text += fmt::format("  {}\n", example.get<std::string>());
  }
  return text;
}

}  // namespace slotkv::bench
