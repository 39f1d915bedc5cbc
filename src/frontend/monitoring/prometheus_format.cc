#include "frontend/monitoring/prometheus_format.h"

#include <absl/strings/str_replace.h>
#include <fmt/format.h>

#include "frontend/monitoring/statistics_table.h"

namespace slotkv::frontend {
namespace {

void AppendHeader(std::string& text, std::string_view name, std::string_view type,
                  std::string_view help) {
  fmt::format_to(std::back_inserter(text), "# HELP slotkv_{0} {1}\n# TYPE slotkv_{0} {2}\n", name,
                 help, type);
}

void AppendHeader(std::string& text, const Metric& metric) {
  if (metric.help.empty()) return;
  const std::string_view name = metric.name.substr(0, metric.name.find('{'));
  AppendHeader(text, name, name.ends_with("_total") ? "counter" : "gauge", metric.help);
}

void AppendSample(std::string& text, const Metric& metric, std::string_view labels,
                  uint64_t value) {
  fmt::format_to(std::back_inserter(text), "slotkv_{}{} {}\n", metric.name, labels,
                 static_cast<double>(value) / metric.divisor);
}

void AppendIdentity(std::string& text, const NodeState& node) {
  const protocol::NodeInfo* const info = node.map->FindNode(node.options.node);
  const auto escape = [](const std::string& value) {
    return absl::StrReplaceAll(value, {{"\\", "\\\\"}, {"\"", "\\\""}, {"\n", "\\n"}});
  };
  const Metric metric{"node_info", "Always 1; the labels describe the node."};
  AppendHeader(text, metric);
  AppendSample(text, metric,
               fmt::format(R"({{node="{}",version="{}",cluster_id="{}",rack="{}"}})",
                           node.options.node, SLOTKV_VERSION, escape(node.map->cluster_id),
                           info == nullptr ? "" : escape(info->rack)),
               1);
}

void AppendLatencies(std::string& text, NodeState& node) {
  AppendHeader(text, "request_duration_seconds", "histogram",
               "Time from reading a request to having its result, per key read and per write.");
  for (const auto& [type, total_ns, buckets] : CollectLatencies(node)) {
    uint64_t count = 0;
    for (size_t bucket = 0; bucket < buckets.size(); ++bucket) {
      const double bound = static_cast<double>(LatencyHistogram::GetUpperBoundUs(bucket)) / 1e6;
      const std::string label = bucket + 1 < buckets.size() ? fmt::to_string(bound) : "+Inf";
      count += buckets[bucket];
      AppendSample(text, {"request_duration_seconds_bucket"},
                   fmt::format(R"({{type="{}",le="{}"}})", type, label), count);
    }
    const std::string labels = fmt::format(R"({{type="{}"}})", type);
    AppendSample(text, {.name = "request_duration_seconds_sum", .divisor = 1e9}, labels, total_ns);
    AppendSample(text, {"request_duration_seconds_count"}, labels, count);
  }
}

}  // namespace

std::string FormatPrometheusMetrics(NodeState& node) {
  std::string text;
  AppendIdentity(text, node);
  StatisticsSource source(node);
  for (const StatisticsSection& section : GetStatisticsSections()) {
    for (const NodeStatistic& statistic : section.statistics) {
      if (statistic.metric.name.empty()) continue;
      AppendHeader(text, statistic.metric);
      AppendSample(text, statistic.metric, "", statistic.read(source));
    }
  }
  for (const CoreStatistic& statistic : GetCoreStatistics()) {
    AppendHeader(text, statistic.metric);
    for (size_t core = 0; core < node.cores.size(); ++core) {
      AppendSample(text, statistic.metric, fmt::format(R"({{core="{}"}})", core),
                   statistic.read(*node.cores[core]));
    }
  }
  AppendLatencies(text, node);
  return text;
}

}  // namespace slotkv::frontend
