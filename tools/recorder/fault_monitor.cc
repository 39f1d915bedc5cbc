#include "tools/recorder/fault_monitor.h"

#include <fmt/core.h>

#include <optional>
#include <thread>

#include "benchmarks/load/resp_session.h"

namespace slotkv::recorder {
namespace {

constexpr std::chrono::milliseconds kPollInterval(100);
constexpr double kReplyTimeoutSeconds = 0.5;

// Returns the node's reply to SLOTKV LEADERS as text, or "" if it does not answer.
std::string FetchLeaders(const bench::Workload& options,
                         std::optional<bench::RespSession>& session) {
  try {
    if (!session) session.emplace(options.seeds.front(), options);
    std::string leaders;
    for (const protocol::RespValue& value : session->Execute({"SLOTKV", "LEADERS"})) {
      leaders += fmt::format("{} {} ", value.text, value.integer);
    }
    return leaders;
  } catch (const bench::ConnectionError&) {
    session.reset();
    return "";
  }
}

}  // namespace

void MonitorFaults(const std::stop_token& stop, const std::string& address,
                   const Workload& workload, History& history) {
  const bench::Workload options{
      .seeds = {address}, .access = workload.access, .timeout_seconds = kReplyTimeoutSeconds};
  std::optional<bench::RespSession> session;
  int64_t previous_poll_time = GetTime();
  std::string previous_leaders = FetchLeaders(options, session);
  while (!stop.stop_requested()) {
    std::this_thread::sleep_for(kPollInterval);
    const int64_t poll_time = GetTime();
    std::string leaders = FetchLeaders(options, session);
    if (leaders != previous_leaders) history.RecordFault(previous_poll_time);
    previous_poll_time = poll_time;
    previous_leaders = std::move(leaders);
  }
}

}  // namespace slotkv::recorder
