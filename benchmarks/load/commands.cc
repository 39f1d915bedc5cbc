#include "benchmarks/load/commands.h"

#include <fmt/format.h>

#include <filesystem>
#include <fstream>

#include "benchmarks/load/rate_search.h"
#include "benchmarks/load/report.h"

namespace slotkv::bench {
namespace {

// The keys, history and servers of one invocation.
class Session {
 public:
  Session(Activity activity, const CommandOptions& options, const std::atomic<bool>& is_interrupted)
      : activity_(activity),
        options_(options),
        is_interrupted_(is_interrupted),
        keys_(options.workload),
        history_(options.workload.key_count, absl::Uniform<uint32_t>(absl::BitGen()),
                 options.workload.allow_missing || options.workload.delete_share > 0 ||
                     activity == Activity::kSweepPuts) {
    if (activity != Activity::kSweepPuts) LoadHistory();
    servers_ = ListServers(options.workload);
    const bool writes = activity == Activity::kRunWorkload ? options.workload.HasUpdates()
                                                           : activity != Activity::kSweepLookups;
    if (!writes || options.state_path.empty()) return;
    partial_file_.open(GetPartialPath(), std::ios::binary);
    if (!partial_file_) throw std::runtime_error(fmt::format("cannot create {}", GetPartialPath()));
    // If this process is killed, the old state would misjudge the writes that it made.
    std::filesystem::remove(options.state_path);
  }

  std::unique_ptr<RunResult> Run(const Workload& workload) {
    const auto report_progress = [&](uint64_t key_count, double seconds) {
      fmt::print(stderr, "{:5.1f}%  {} of {} keys  {:.0f} keys/s\n",
                 100.0 * key_count / workload.key_count, key_count, workload.key_count,
                 key_count / seconds);
    };
    const auto probe_servers = [&] { return ProbeServers(servers_, workload); };
    try {
      return RunActivity(activity_, {workload, keys_, history_},
                         {CreateDriver, probe_servers, report_progress, is_interrupted_});
    } catch (const std::exception&) {
      SaveHistory();
      throw;
    }
  }

  void SaveHistory() {
    if (!partial_file_.is_open()) return;
    history_.Save(partial_file_, keys_.GetFingerprint());
    partial_file_.close();
    if (!partial_file_) throw std::runtime_error(fmt::format("cannot write {}", GetPartialPath()));
    std::filesystem::rename(GetPartialPath(), options_.state_path);
  }

 private:
  std::string GetPartialPath() const { return options_.state_path + ".partial"; }

  void LoadHistory() {
    const std::string& path = options_.state_path;
    if (path.empty()) {
      if (options_.workload.value_min_bytes >= kFullStampBytes) return;
      throw std::invalid_argument(fmt::format("value_min_bytes ({}) below {} requires --state",
                                              options_.workload.value_min_bytes, kFullStampBytes));
    }
    std::ifstream file(path, std::ios::binary);
    try {
      if (!file) throw std::invalid_argument("cannot be opened; `load` creates it");
      history_.Load(file, keys_.GetFingerprint());
    } catch (const std::invalid_argument& error) {
      throw std::invalid_argument(fmt::format("state file {}: {}", path, error.what()));
    }
  }

  Activity activity_;
  const CommandOptions& options_;
  const std::atomic<bool>& is_interrupted_;
  KeySpace keys_;
  KeyHistory history_;
  std::vector<std::string> servers_;
  std::ofstream partial_file_;
};

}  // namespace

ExitStatus ExecuteActivity(Activity activity, const CommandOptions& options,
                           const std::atomic<bool>& is_interrupted) {
  Session session(activity, options, is_interrupted);
  const std::unique_ptr<RunResult> result = session.Run(options.workload);
  const Json report = BuildReport(options.workload, *result);
  fmt::print("{}", options.print_json ? report.dump(2) + "\n" : FormatReport(report));
  session.SaveHistory();
  if (!result->statistics.wrong_answer_counts.empty()) return ExitStatus::kWrongAnswer;
  const bool is_incomplete_sweep = is_interrupted && activity != Activity::kRunWorkload;
  return is_incomplete_sweep || (result->statistics.HasFailures() && !options.allow_errors)
             ? ExitStatus::kRequestsFailed
             : ExitStatus::kSuccess;
}

ExitStatus SearchRate(const CommandOptions& options, const SearchOptions& search,
                      const std::atomic<bool>& is_interrupted) {
  Session session(Activity::kRunWorkload, options, is_interrupted);
  Workload workload = options.workload;
  const char* const kind = workload.HasLookups() ? "lookups" : "updates";
  Json summary = {{"peak", nullptr}, {"best", nullptr}, {"trials", Json::array()}};
  Json wrong_report;
  // Returns the report of a run at `rate`.
  const auto run_trial = [&](double rate) {
    workload.rate = rate;
    const std::unique_ptr<RunResult> result = session.Run(workload);
    Json report = BuildReport(workload, *result);
    const Json p99 = report[kind]["latency_us"]["p99"];
    const Json update_p99 = report["updates"]["latency_us"]["p99"];
    const bool do_updates_keep_up =
        !workload.HasLookups() || update_p99.is_null() || update_p99 <= search.update_p99_limit_us;
    report["passed"] = !result->statistics.HasFailures() && !is_interrupted && !p99.is_null() &&
                       p99 <= search.p99_limit_us && do_updates_keep_up;
    if (!report["wrong_answers"].empty()) wrong_report = report;
    fmt::print(stderr, "{}: {:.0f} {}/s, p99 {} us\n",
               rate == 0 ? "closed loop" : fmt::format("rate {:.0f}", rate),
               result->seconds > 0 ? report[kind]["per_second"].get<double>() : 0, kind,
               p99.dump());
    return report;
  };

  double max_rate = search.max_rate;
  if (max_rate == 0) {
    summary["peak"] = run_trial(0);
    max_rate = summary["peak"][kind]["count"].get<double>() / workload.duration_seconds;
  }
  RateSearch rates(max_rate);
  for (uint32_t step = 0;
       step < search.step_count && max_rate > 0 && wrong_report.is_null() && !is_interrupted;
       ++step) {
    const double rate = rates.EstimateThreshold();
    summary["trials"].push_back(run_trial(rate));
    if (!is_interrupted) rates.RecordTrial(rate, summary["trials"].back()["passed"]);
  }
  const std::optional<size_t> best_index = rates.FindBestTrial();
  if (best_index) summary["best"] = summary["trials"][*best_index];
  if (best_index && search.confirmation_seconds > 0 && !is_interrupted) {
    const double best_rate = std::exchange(summary["best"], nullptr)["offered_rate"];
    workload.duration_seconds = search.confirmation_seconds;
    for (const double factor : {1.0, 0.92, 0.8, 0.65}) {
      if (!summary["best"].is_null() || !wrong_report.is_null() || is_interrupted) break;
      const Json& report = summary["trials"].emplace_back(run_trial(factor * best_rate));
      if (report["passed"] == true) summary["best"] = report;
    }
  }

  const Json& shown_report = wrong_report.is_null() ? summary["best"] : wrong_report;
  if (options.print_json) {
    fmt::print("{}\n", summary.dump(2));
  } else if (shown_report.is_null()) {
    fmt::print("no rate had a p99 within {} us\n", search.p99_limit_us);
  } else {
    fmt::print("{}", FormatReport(shown_report));
  }
  session.SaveHistory();
  if (!wrong_report.is_null()) return ExitStatus::kWrongAnswer;
  return summary["best"].is_null() ? ExitStatus::kRequestsFailed : ExitStatus::kSuccess;
}

}  // namespace slotkv::bench
