// Runs the production dump and restore against a simulated cluster. Their processes are paused and
// killed, while the FaultInjector disturbs the nodes. The files are real, in memory.
#include <unistd.h>

#include "bulk/dump/dump.h"
#include "bulk/restore/restore.h"
#include "client/table/table_catalog.h"
#include "tests/simulation/backup/serial_writer.h"
#include "tests/simulation/backup/slot_folding.h"
#include "tests/simulation/backup/unreliable_process.h"
#include "tests/simulation/cluster/blocking_client.h"
#include "tests/simulation/cluster/fault_injector.h"
#include "tests/simulation/cluster/simulation.h"

namespace slotkv::simulation {
namespace {

namespace fs = std::filesystem;
using std::chrono::milliseconds;
using std::chrono::seconds;

constexpr uint32_t kMaxPartCount = 3;
constexpr size_t kDumpCount = 6;
constexpr size_t kFillerKeyCount = 12;
constexpr Duration kMaxFaultPeriod = seconds(15);
constexpr Duration kLivenessTimeout = seconds(120);
// The writer's operations must not end with an unknown outcome.
constexpr ProcessFaults kNoFaults{.timeout = std::chrono::hours(1)};

class BackupSimulation {
 public:
  BackupSimulation(uint64_t seed, std::string_view only_fault)
      : context_(seed), injector_(context_, cluster_, only_fault) {
    spdlog::info("seed {}: {}", seed, DescribeScenario(context_.scenario));
    FoldSlots(context_.scenario.slot_count);
    for (uint32_t index = 0; index < kMaxPartCount; ++index) {
      parts_.emplace_back(context_, history_, fmt::format("part{}", index));
    }
    remove_all(directory_);
    create_directory(directory_);
  }

  ~BackupSimulation() {
    StopClients();
    FoldSlots(kSlotCount);
    std::error_code ignored_error;
    remove_all(directory_, ignored_error);
  }

  RunResult Run() {
    RunClient("create the tables", [this](Client& client) {
      while (writer_.GetCompletedCount() < kTableNames.size()) writer_.RunOperation(client);
    });
    StartWriters();
    injector_.Start();
    context_.world.Schedule(kMaxFaultPeriod, [this] {
      injector_.Stop();
      part_faults_ = {.timeout = seconds(30)};
      is_filler_stopped_ = true;
    });
    for (size_t index = 0; index < kDumpCount; ++index) RunDump(index);
    are_writers_stopped_ = true;
    WaitUntilIdle(writers_, "stop the writers");
    if (selected_names_.empty() && random_.DrawBool(0.7)) {
      RunClient("empty the cluster", EmptyCluster);
    } else if (selected_names_.empty()) {
      selected_names_ = DrawTableNames();
    }
    RunRestore();
    return {context_.failure, context_.world.GetEventCount(), writer_.GetCompletedCount(),
            context_.world.GetTime().time_since_epoch().count()};
  }

 private:
  void StartWriters() {
    const milliseconds max_think_time(DrawOneOf(random_, {5, 50}));
    StartWriter("writer", max_think_time, [this](Client& client) { writer_.RunOperation(client); });
    if (random_.DrawBool(0.4)) return;
    StartWriter("filler", milliseconds(15), [this](Client& client) {
      if (is_filler_stopped_) return;
      const std::string value(600, 'x');
      std::array<std::string, kFillerKeyCount> keys;
      std::array<WriteItem, kFillerKeyCount> items;
      for (size_t index = 0; index < kFillerKeyCount; ++index) {
        keys[index] = fmt::format("{}{}", kFillerPrefix, index);
        items[index] = {keys[index], value};
      }
      client.WriteBatch(items);
    });
  }

  void StartWriter(const std::string& name, Duration max_think_time,
                   const std::function<void(Client&)>& write) {
    writers_.emplace_back(context_, history_, name).Start([=, this](Client& client) {
      while (!are_writers_stopped_) {
        RepeatProcess(context_, client, kNoFaults, has_ended_, write);
        SleepFor(client, random_.DrawDuration({{}, max_think_time}));
      }
    });
  }

  void RunDump(size_t dump_index) {
    const bool is_increment = !paths_.empty() && random_.DrawBool(0.7);
    bulk::DumpOptions options{.path = directory_ / "full", .should_overwrite = true};
    if (is_increment) {
      options.path = directory_ / std::to_string(dump_index);
      options.previous_path = paths_.back();
    }
    if (random_.DrawBool(0.25)) options.tables = DrawTableNames();
    // The limit also applies to the filler's backlog.
    if (random_.DrawBool(0.3)) options.max_rate = writers_.size() == 1 ? 100 : 1000;
    options.min_compacted_spool_bytes = 256;
    // The cut follows the last call of `is_cut_due`, or else the start of the last run.
    size_t min_count = 0;
    size_t max_count = 0;
    options.on_cut = [&](const StreamCursor&) { max_count = writer_.GetBegunCount(); };
    const Instant cut_time = context_.world.GetTime() + random_.DrawDuration({{}, seconds(2)});
    if (random_.DrawBool(0.5)) {
      options.is_cut_due = [&](bool /*is_ready*/) {
        min_count = writer_.GetCompletedCount();
        return context_.world.GetTime() >= cut_time;
      };
    }
    RunParts("dump", [&](Client& client, bulk::Part part) {
      bulk::DumpOptions part_options = options;
      part_options.part = part;
      part_options.should_resume = random_.DrawBool(0.8);
      if (part.index == 0) {
        if (!paths_.empty()) ExpectDumpedContents(ReadFiles(), "after an interrupted dump");
        min_count = writer_.GetCompletedCount();
      }
      bulk::ExecuteDump(client, part_options);
      return part.index == 0;
    });
    if (context_.HasFailed()) return;
    if (!is_increment) paths_.clear();
    if (!is_increment || !options.tables.empty()) selected_names_ = options.tables;
    paths_.push_back(options.path);
    dumped_contents_ = ReadFiles();
    for (size_t count = min_count; count < max_count; ++count) {
      if (writer_.GetContents(count).SelectTables(selected_names_) == dumped_contents_) return;
    }
    ExpectDumpedContents(writer_.GetContents(max_count),
                         fmt::format("after {} to {} operations", min_count, max_count));
  }

  void RunRestore() {
    const double max_rate = DrawOneOf(random_, {50.0, 1e9});
    RunParts("restore", [&](Client& client, bulk::Part part) {
      try {
        return bulk::ExecuteRestore(client, client,
                                    {.paths = paths_,
                                     .tables = selected_names_,
                                     .part = part,
                                     .should_resume = true,
                                     .should_overwrite = true,
                                     .max_rate = max_rate})
            .is_complete;
      } catch (const std::runtime_error& error) {
        // The previous run was killed after its last request. The contents are checked below.
        if (std::string_view(error.what()).starts_with("the cluster has the table")) return true;
        throw;
      }
    });
    RunClient("read the restored contents", [this](Client& client) {
      // A restored version has the seed of the one that was dumped.
      ExpectDumpedContents(ReadClusterContents(client, selected_names_.empty()),
                           "after the restore");
    });
  }

  static void EmptyCluster(Client& client) {
    std::vector<protocol::TableRecord> tables = client::ReadCatalog(client).tables;
    std::ranges::stable_sort(tables, {}, &protocol::TableRecord::IsPublished);
    for (const protocol::TableRecord& table : tables) {
      client::DropTable(client, client::FormatReference(table), {});
      ForgetDroppedTable(client, client::MakeTableInfo(table));
    }
    for (const auto& [key, value] : ReadClusterContents(client).keys) ExecuteWrite(client, {key});
    for (size_t index = 0; index < kFillerKeyCount; ++index) {
      ExecuteWrite(client, {fmt::format("{}{}", kFillerPrefix, index)});
    }
  }

  // Repeats `run_part` for each part until it returns. Once that is true, the others are killed.
  void RunParts(std::string_view step, const std::function<bool(Client&, bulk::Part)>& run_part) {
    if (context_.HasFailed()) return;
    const auto part_count = static_cast<uint32_t>(random_.DrawBetween(1, kMaxPartCount));
    spdlog::info("{} in {} parts", step, part_count);
    are_parts_stopped_ = false;
    for (uint32_t index = 0; index < part_count; ++index) {
      parts_[index].Start([&, index](Client& client) {
        RepeatProcess(context_, client, part_faults_, are_parts_stopped_, [&](Client& part_client) {
          if (run_part(part_client, {index, part_count})) are_parts_stopped_ = true;
        });
      });
    }
    WaitUntilIdle(parts_, step);
  }

  void RunClient(std::string_view step, const std::function<void(Client&)>& function) {
    if (context_.HasFailed()) return;
    parts_.front().Start(
        [&](Client& client) { RepeatProcess(context_, client, kNoFaults, has_ended_, function); });
    WaitUntilIdle(parts_, step);
  }

  void WaitUntilIdle(const std::deque<BlockingClient>& clients, std::string_view step) {
    const auto is_idle = [&] {
      return context_.HasFailed() || std::ranges::none_of(clients, &BlockingClient::IsRunning);
    };
    if (!context_.world.RunUntil(is_idle, kLivenessTimeout)) {
      context_.Fail(fmt::format("without faults, no progress in the step \"{}\"", step));
    }
    if (context_.HasFailed()) StopClients();  // Their functions refer to the caller's variables.
  }

  void StopClients() {
    has_ended_ = are_parts_stopped_ = are_writers_stopped_ = true;
    parts_.clear();
    writers_.clear();
  }

  std::vector<std::string> DrawTableNames() {
    return {kTableNames.begin() + (random_.DrawBool(0.5) ? 1 : 0), kTableNames.end()};
  }

  Contents ReadFiles() {
    try {
      return ReadDumpContents(paths_, random_.DrawBetween(1, kMaxPartCount));
    } catch (const std::runtime_error& error) {
      context_.Fail(error.what());
      return {};
    }
  }

  void ExpectDumpedContents(const Contents& contents, std::string_view description) {
    const Contents selection = contents.SelectTables(selected_names_);
    if (selection == dumped_contents_.SelectTables(selected_names_)) return;
    spdlog::info("dump: {}\nother: {}", dumped_contents_.Describe(), selection.Describe());
    context_.Fail(fmt::format("a dump differs from the contents {}", description));
  }

  RunContext context_;
  Random& random_ = context_.random;
  History history_{context_};
  Cluster cluster_{context_};
  // Cluster::FreezeHost() expects a process on that machine.
  std::unique_ptr<Process> idle_process_ = cluster_.client_machines.front()->StartProcess();
  FaultInjector injector_;
  SerialWriter writer_{context_};
  ProcessFaults part_faults_{.kill_probability = DrawOneOf(random_, {0.0, 0.003, 0.015}),
                             .pause_probability = DrawOneOf(random_, {0.005, 0.03})};
  const fs::path directory_ = fmt::format("/dev/shm/slotkv-simulate-backup-{}", getpid());
  // The latest dump with its predecessors, the tables that it is limited to, and its contents.
  std::vector<fs::path> paths_;
  std::vector<std::string> selected_names_;
  Contents dumped_contents_;
  bool are_parts_stopped_ = false;
  bool are_writers_stopped_ = false;
  bool is_filler_stopped_ = false;  // It can write faster than the slowest networks carry a stream.
  bool has_ended_ = false;
  std::deque<BlockingClient> parts_;
  std::deque<BlockingClient> writers_;
};

}  // namespace

RunResult RunSeed(uint64_t seed, const std::string& only_fault) {
  return BackupSimulation(seed, only_fault).Run();
}

}  // namespace slotkv::simulation
