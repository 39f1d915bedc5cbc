#include "benchmarks/load/workload.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_replace.h>
#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <cmath>
#include <limits>
#include <map>
#include <sstream>
#include <stdexcept>

#include "benchmarks/load/value_codec.h"
#include "protocol/limits.h"
#include "tools/common/files.h"
#include "tools/common/option_values.h"
#include "tools/common/toml_file.h"

namespace slotkv::bench {
namespace {

constexpr const char* kGroup = "Workload (as a TOML key, replace - with _)";
constexpr double kMaxCount = 4e9;
constexpr double kMaxSeconds = 1e7;
constexpr size_t kMaxTimelineIntervalCount = 1000000;
constexpr double kInfinity = std::numeric_limits<double>::infinity();

class OptionAdder {
 public:
  explicit OptionAdder(CLI::App& command) : command_(command) {}

  template <typename T>
  CLI::Option* Add(const std::string& name, T& field, const std::string& description) {
    return command_.add_option(name, field, description)->group(kGroup)->capture_default_str();
  }

  // CLI::Range is not used because it accepts NaN.
  template <typename T>
  void AddNumber(const std::string& name, T& field, double minimum, double maximum,
                 const std::string& description) {
    Add(name, field, description)->check([minimum, maximum](const std::string& text) {
      double value = 0;
      if (absl::SimpleAtod(text, &value) && value >= minimum && value <= maximum) {
        return std::string();
      }
      return fmt::format("{} is not a number from {} to {}", text, minimum, maximum);
    });
  }

  template <typename T>
  void AddChoice(const std::string& name, T& field, const std::map<std::string, T>& choices,
                 const std::string& description) {
    CLI::Option* option = command_.add_option_function<std::string>(
        name, [&field, choices](const std::string& text) { field = choices.at(text); },
        description);
    option->group(kGroup)->check(CLI::IsMember(choices));
    for (const auto& [text, value] : choices) {
      if (value == field) option->default_str(text);
    }
  }

 private:
  CLI::App& command_;
};

void AddServerOptions(OptionAdder& adder, Workload& workload) {
  adder.Add("--seed", workload.seeds, "HOST:PORT of a node; may be repeated")
      ->allow_extra_args(false)
      ->take_all();
  adder.AddChoice("--protocol", workload.protocol,
                  {{"native", Protocol::kNative},
                   {"resp", Protocol::kResp},
                   {"resp-multi", Protocol::kRespMulti},
                   {"memcached", Protocol::kMemcached}},
                  "resp pipelines GET and SET; resp-multi uses MGET and MSET where legal");
  adder.AddChoice("--resp-routing", workload.resp_routing,
                  {{"advertised", TopologyView::kAdvertised}, {"leaders", TopologyView::kLeaders}},
                  "advertised follows CLUSTER SLOTS; leaders avoids forwarding");
  adder.AddChoice("--follower-reads", workload.follower_reads,
                  {{"off", FollowerReads::kOff},
                   {"hot", FollowerReads::kHotSlots},
                   {"all", FollowerReads::kAllSlots},
                   {"auto", FollowerReads::kAuto}},
                  "The slots that the native client also reads from followers");
  adder.AddNumber("--timeout-seconds", workload.timeout_seconds, 0.001, 3600,
                  "The timeout of one batch");
  adder.AddNumber("--server-cores", workload.server_cores, 0, 1e6,
                  "The divisor of the per-core rates; 0 takes it from INFO");
}

void AddDataOptions(OptionAdder& adder, Workload& workload) {
  adder.AddNumber("--key-count", workload.key_count, 1, kMaxCount, "The number of keys");
  adder.AddChoice("--key-shape", workload.key_shape,
                  {{"random", KeyShape::kRandom},
                   {"sequential", KeyShape::kSequential},
                   {"structured", KeyShape::kStructured},
                   {"hash-tag", KeyShape::kHashTag}},
                  "hash-tag puts every key in one slot");
  adder.AddNumber("--key-bytes", workload.key_bytes, 16, protocol::kMaxKeyBytes, "The key size");
  adder.AddNumber("--key-set", workload.key_set, 0, 31, "Different key sets share no key");
  adder.Add("--slots", workload.slots, "Use only keys of these slots, such as 0-99,200");
  adder.AddNumber("--value-min-bytes", workload.value_min_bytes, kMinValueBytes,
                  protocol::kMaxValueBytes, "Value sizes are uniform from this size");
  adder.AddNumber("--value-max-bytes", workload.value_max_bytes, kMinValueBytes,
                  protocol::kMaxValueBytes, "... to this size");
  adder.AddNumber(
      "--time-to-live-seconds", workload.time_to_live_seconds, 0, UINT32_MAX,
      "Of native puts, or 0 for none; a key that expires during the run counts as lost");
  adder.AddChoice("--write-priority", workload.has_low_write_priority,
                  {{"normal", false}, {"low", true}},
                  "Low makes native writes yield to lookups, like those of the bulk commands");
  adder.AddChoice("--allow-missing", workload.allow_missing, {{"true", true}, {"false", false}},
                  "Without a state file, accept absent keys; implied by --delete-share");
}

void AddRequestOptions(OptionAdder& adder, Workload& workload) {
  adder.AddNumber("--batch-size", workload.batch_size, 1, protocol::kMaxBatchKeys,
                  "Lookups per batch");
  adder.AddNumber("--batch-min-size", workload.batch_min_size, 0, protocol::kMaxBatchKeys,
                  "If not 0, lookups per batch are uniform from this to --batch-size");
  adder.AddNumber("--write-batch-size", workload.write_batch_size, 1, protocol::kMaxBatchKeys,
                  "Updates per batch");
  adder.AddNumber("--zipf-exponent", workload.zipf_exponent, 0, 10,
                  "The skew of lookups and updates; 0 is uniform");
  adder.AddChoice("--scrambled", workload.scrambled, {{"true", true}, {"false", false}},
                  "Whether popular keys are spread over the key range");
  adder.AddNumber("--shift-keys-per-second", workload.shift_keys_per_second, 0, kMaxCount,
                  "Moves the popular keys by this many ranks per second");
  adder.AddNumber("--hot-share", workload.hot_share, 0, 1,
                  "The share of lookups and updates that go uniformly to the hot keys");
  adder.AddNumber("--hot-key-count", workload.hot_key_count, 1, kMaxCount,
                  "The number of hot keys");
  adder.Add("--hot-slots", workload.hot_slots, "Take the hot keys from these slots");
  adder.AddNumber("--absent-share", workload.absent_share, 0, 1,
                  "The share of lookups for keys that were never written");
  adder.AddNumber("--lookups-per-update", workload.lookups_per_update, 0, kInfinity,
                  "inf is read-only; 0 is write-only");
  adder.AddNumber("--delete-share", workload.delete_share, 0, 1,
                  "The share of updates that are deletes");
}

void AddGeneratorOptions(OptionAdder& adder, Workload& workload) {
  adder.AddNumber("--rate", workload.rate, 0, 1e10,
                  "Lookups per second (updates, if write-only) with Poisson arrivals; 0 is a "
                  "closed loop");
  adder.AddNumber("--burst-factor", workload.burst_factor, 0.001, 1000,
                  "Open loop: multiplies --rate during a burst");
  adder.AddNumber("--burst-seconds", workload.burst_seconds, 0, kMaxSeconds,
                  "The length of the burst with which each period begins");
  adder.AddNumber("--burst-period-seconds", workload.burst_period_seconds, 0.001, kMaxSeconds,
                  "The length of those periods; the first begins with the warm-up");
  adder.AddNumber("--timeline-seconds", workload.timeline_seconds, 0, kMaxSeconds,
                  "If not 0, --json lists the mean latency of each interval of this length");
  adder.AddNumber("--duration-seconds", workload.duration_seconds, 0.001, kMaxSeconds,
                  "The measured interval");
  adder.AddNumber("--warmup-seconds", workload.warmup_seconds, 0, kMaxSeconds,
                  "The interval before it, which is verified but not measured");
  adder.AddNumber("--threads", workload.threads, 1, 1024, "The number of generator threads");
  adder.AddNumber("--connections", workload.connections, 1, 65536,
                  "Connections per thread and node for lookups; updates have one of their own");
  adder.AddNumber("--depth", workload.depth, 1, 65536, "Closed loop: batches in flight per thread");
  adder.AddNumber("--max-in-flight", workload.max_in_flight, 1, 65536,
                  "Open loop: the limit of read batches, and of write batches, per thread");
  adder.AddNumber("--max-backlog", workload.max_backlog, 1, 1e8,
                  "Open loop: batches per thread that may wait to be sent; more fail the run");
  adder.Add("--cpus", workload.cpus, "Pin the threads to these CPUs, such as 4-7, and busy-poll");
}

std::string FormatScalar(const toml::node& node) {
  if (const auto* text = node.as_string()) return text->get();
  if (!node.is_number() && !node.is_boolean()) {
    throw CLI::ValidationError("expected a string, a number or a boolean");
  }
  std::ostringstream stream;
  node.visit([&stream](const auto& value) { stream << value; });
  return stream.str();
}

}  // namespace

bool Workload::HasUpdates() const { return !std::isinf(lookups_per_update); }

void AddWorkloadOptions(CLI::App& command, Workload& workload) {
  OptionAdder adder(command);
  AddServerOptions(adder, workload);
  AddDataOptions(adder, workload);
  AddRequestOptions(adder, workload);
  AddGeneratorOptions(adder, workload);
}

void ApplyWorkloadFile(const std::string& path, CLI::App& command) {
  toml::table table;
  try {
    table = tools::ParseToml(tools::ReadFile(path), path);
  } catch (const std::runtime_error& error) {
    throw std::invalid_argument(error.what());
  }
  for (const auto& [key, node] : table) {
    const std::string name(key.str());
    CLI::Option* option =
        command.get_option_no_throw("--" + absl::StrReplaceAll(name, {{"_", "-"}}));
    if (option == nullptr || option->get_group() != kGroup) {
      throw std::invalid_argument(fmt::format("{}: unknown key {:?}", path, name));
    }
    if (option->count() > 0) continue;
    try {
      option->add_result(FormatScalar(node))->run_callback();
    } catch (const CLI::Error& error) {
      throw std::invalid_argument(fmt::format("{}: invalid {}: {}", path, name, error.what()));
    }
  }
}

void ValidateWorkload(const Workload& workload) {
  const auto require_at_most = [](std::string_view name, uint64_t value,
                                  std::string_view limit_name, uint64_t limit) {
    if (value <= limit) return;
    throw std::invalid_argument(
        fmt::format("{} ({}) exceeds {} ({})", name, value, limit_name, limit));
  };
  require_at_most("value_min_bytes", workload.value_min_bytes, "value_max_bytes",
                  workload.value_max_bytes);
  require_at_most("batch_min_size", workload.batch_min_size, "batch_size", workload.batch_size);
  require_at_most("hot_key_count", workload.hot_key_count, "key_count", workload.key_count);
  require_at_most(
      "the larger batch size times value_max_bytes",
      uint64_t{std::max(workload.batch_size, workload.write_batch_size)} * workload.value_max_bytes,
      "the buffer limit of a batch", kGiB);
  if (workload.burst_seconds > workload.burst_period_seconds) {
    throw std::invalid_argument(fmt::format("burst_seconds ({}) exceeds burst_period_seconds ({})",
                                            workload.burst_seconds, workload.burst_period_seconds));
  }
  if (workload.timeline_seconds > 0 &&
      workload.duration_seconds / workload.timeline_seconds > kMaxTimelineIntervalCount) {
    throw std::invalid_argument(fmt::format(
        "duration_seconds ({}) exceeds {} intervals of timeline_seconds ({})",
        workload.duration_seconds, kMaxTimelineIntervalCount, workload.timeline_seconds));
  }
  if (workload.protocol == Protocol::kMemcached) {
    require_at_most("key_bytes", workload.key_bytes, "the limit of memcached", 250);
  }
  if (workload.key_shape == KeyShape::kHashTag && !workload.slots.empty()) {
    throw std::invalid_argument("slots cannot be combined with key_shape hash-tag");
  }
}

std::vector<uint32_t> ParseRangeList(std::string_view name, const std::string& text,
                                     uint32_t limit) {
  std::vector<uint32_t> numbers;
  if (text.empty()) return numbers;
  const auto ranges = tools::SplitRangeList(text);
  const auto exceeds_limit = [limit](tools::NumberRange range) { return range.last >= limit; };
  if (!ranges || std::ranges::any_of(*ranges, exceeds_limit)) {
    throw std::invalid_argument(fmt::format(
        "{}: {:?} is not a list of numbers and ranges from 0 to {}", name, text, limit - 1));
  }
  for (const auto [first, last] : *ranges) {
    for (uint32_t number = first; number <= last; ++number) numbers.push_back(number);
  }
  return numbers;
}

}  // namespace slotkv::bench
