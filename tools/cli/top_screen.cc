#include "tools/cli/top_screen.h"

#include <absl/strings/str_split.h>
#include <fmt/core.h>

#include <algorithm>
#include <span>
#include <vector>

namespace slotkv::tools {
namespace {

using nlohmann::json;
using Lines = std::vector<std::string>;

constexpr size_t kHotSpotRowCount = 5;
constexpr size_t kMaxProblemLineCount = 4;

std::string FormatText(const json& value) {
  return value.is_string() ? value.get<std::string>() : value.dump();
}

std::string FormatCount(const json& value) {
  double number = value;
  std::string_view suffixes = " kMGT";
  for (; number >= 1000 && suffixes.size() > 1; number /= 1000) suffixes.remove_prefix(1);
  return suffixes.front() == ' ' ? value.dump() : fmt::format("{:.1f}{}", number, suffixes.front());
}

std::string FormatPercent(const json& value) {
  return fmt::format("{:.0f}%", 100 * value.get<double>());
}

std::string FormatLatency(const json& value) {
  const double microseconds = value;
  return microseconds < 1000 ? value.dump() + "us" : fmt::format("{:.0f}ms", microseconds / 1000);
}

struct Column {
  const char* title;
  const char* field;
  std::string (*format)(const json&);
};

constexpr Column kNodeColumns[] = {
    {"NODE", "id", FormatText},
    {"STATE", "state", FormatText},
    {"READ/S", "read_rate", FormatCount},
    {"WRITE/S", "write_rate", FormatCount},
    {"R-P99", "read_p99_us", FormatLatency},
    {"W-P99", "write_p99_us", FormatLatency},
    {"HIT", "hit_ratio", FormatPercent},
    {"BUSY", "max_busy_ratio", FormatPercent},
    {"DISK", "disk_ratio", FormatPercent},
    {"INDEX", "index_ratio", FormatPercent},
    {"LAG", "lag_entries", FormatCount},
    {"CONNS", "connections", FormatCount},
    {"KEYS", "key_count", FormatCount},
    {"MEMORY", "memory_bytes", FormatCount},
    {"ADDRESS", "address", FormatText},
};
constexpr Column kCoreColumns[] = {
    {"NODE", "node", FormatText},
    {"CORE", "core", FormatText},
    {"BUSY", "busy_ratio", FormatPercent},
    {"READ/S", "read_rate", FormatCount},
    {"WRITE/S", "write_rate", FormatCount},
    {"CONNS", "connections", FormatCount},
    {"LONG-TASKS/S", "long_task_rate", FormatCount},
};
constexpr Column kSlotColumns[] = {
    {"NODE", "node", FormatText},
    {"HOT-SLOT", "slot", FormatText},
    {"READ/S", "read_rate", FormatCount},
    {"WRITE/S", "write_rate", FormatCount},
};
constexpr Column kKeyColumns[] = {
    {"NODE", "node", FormatText},         {"SLOT", "slot", FormatText},
    {"READ/S", "read_rate", FormatCount}, {"WRITE/S", "write_rate", FormatCount},
    {"HOT-KEY", "key", FormatText},
};

std::string FormatCell(const json& row, const Column& column) {
  const json value = row.value(column.field, json());
  return value.is_null() ? "-" : column.format(value);
}

// Appends an empty line, the titles and the first `max_row_count` rows, unless there are none.
void AppendTable(Lines& lines, std::span<const Column> columns, const json& rows,
                 size_t max_row_count) {
  const size_t row_count = std::min(rows.size(), max_row_count);
  if (row_count == 0) return;
  Lines table(1 + row_count);
  for (const Column& column : columns) {
    Lines cells = {column.title};
    for (size_t index = 0; index < row_count; ++index)
      cells.push_back(FormatCell(rows[index], column));
    const bool is_last_text = &column == &columns.back() && column.format == FormatText;
    const size_t width = is_last_text ? 0 : std::ranges::max(cells, {}, &std::string::size).size();
    for (size_t index = 0; index < cells.size(); ++index) {
      table[index] += fmt::format("{}{:>{}}", table[index].empty() ? "" : " ", cells[index], width);
    }
  }
  lines.emplace_back();
  lines.insert(lines.end(), table.begin(), table.end());
}

// Returns at least one line.
Lines FormatHealth(const json& snapshot) {
  Lines lines = absl::StrSplit(snapshot.at("problem").get<std::string>(), '\n', absl::SkipEmpty());
  for (const json& node : snapshot.at("nodes")) {
    if (const int64_t rate = node.value("refusal_rate", int64_t{0}); rate > 0) {
      lines.push_back(fmt::format("node {} refuses {} requests/s", node.at("id").dump(), rate));
    }
  }
  if (lines.empty()) return {"the cluster is healthy"};
  lines.resize(std::min(lines.size(), kMaxProblemLineCount));
  return lines;
}

Lines FormatSummary(const json& snapshot) {
  const json& nodes = snapshot.at("nodes");
  const auto format_total = [&](const char* field, std::string (*format)(const json&)) {
    return FormatCell(snapshot.at("total"), {"", field, format});
  };
  Lines lines = FormatHealth(snapshot);
  lines.front() = fmt::format(
      "{} of {} nodes answer; {}",
      std::ranges::count_if(nodes, [](const json& node) { return !node.contains("error"); }),
      nodes.size(), lines.front());
  lines.push_back(fmt::format(
      "Reads  {}/s, p50 {}, p99 {}, cache hits {}", format_total("read_rate", FormatCount),
      format_total("read_p50_us", FormatLatency), format_total("read_p99_us", FormatLatency),
      format_total("hit_ratio", FormatPercent)));
  lines.push_back(fmt::format(
      "Writes {}/s, p50 {}, p99 {}; refusals {}/s", format_total("write_rate", FormatCount),
      format_total("write_p50_us", FormatLatency), format_total("write_p99_us", FormatLatency),
      format_total("refusal_rate", FormatCount)));
  return lines;
}

}  // namespace

std::string FormatTopScreen(const json& snapshot, ScreenSize size) {
  std::vector<json> nodes = snapshot.at("nodes");
  std::ranges::stable_sort(nodes, std::greater{}, [](const json& node) {
    return std::pair(node.at("state") != "up", node.value("max_busy_ratio", 0.0));
  });
  // On a small terminal, the three lower tables leave half of the rows to the nodes.
  const size_t detail_row_count = std::clamp<size_t>(size.row_count / 10, 1, kHotSpotRowCount);
  Lines details;
  AppendTable(details, kCoreColumns, snapshot.at("cores"),
              nodes.size() == 1 ? SIZE_MAX : detail_row_count);
  AppendTable(details, kSlotColumns, snapshot.at("hot_slots"), detail_row_count);
  AppendTable(details, kKeyColumns, snapshot.at("hot_keys"), detail_row_count);

  Lines lines = FormatSummary(snapshot);
  const size_t other_row_count = lines.size() + details.size() + 3;
  const size_t node_row_count = std::max(size.row_count, other_row_count + 1) - other_row_count;
  AppendTable(lines, kNodeColumns, nodes, node_row_count);
  if (nodes.size() > node_row_count) {
    lines.push_back(fmt::format("... and {} more nodes", nodes.size() - node_row_count));
  }
  lines.insert(lines.end(), details.begin(), details.end());
  lines.resize(std::min(lines.size(), size.row_count));
  std::string text;
  for (const std::string& line : lines) text += line.substr(0, size.column_count) + "\n";
  return text;
}

}  // namespace slotkv::tools
