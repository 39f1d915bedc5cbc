#pragma once

#include <bitset>
#include <memory>
#include <string>
#include <vector>

#include "protocol/catalog/table_view.h"
#include "replication/core_services.h"
#include "replication/write/write_admission.h"

namespace slotkv::replication {

// Runs the catalog's barriers and deletions of rows in the slots that this core leads. Each task
// visits them in rounds, until the catalog no longer has it, and so also finds the slots that the
// core takes over later.
// Threads: that core.
class SlotTaskRunner {
 public:
  using ProgressCallback = Callback<void(const protocol::TaskProgress&)>;

  SlotTaskRunner(const CoreServices& core, const ReadGate& read_gate,
                 WriteAdmission& write_admission)
      : core_(core), read_gate_(read_gate), write_admission_(write_admission) {}

  // Admits writes by `tables` from now on, and runs its tasks. `on_progress` gets all slots that
  // this core has finished for a task, whenever there are more.
  void SetTables(std::shared_ptr<const protocol::TableView> tables, ProgressCallback on_progress);

  // Takes the steps that are due. Call it before held writes take the room that commits have freed.
  void Poll(Instant now) {
    for (const std::shared_ptr<Task>& task : tasks_) PollTask(task, now);
  }

 private:
  // A slot that is finished once its log has committed through `position`.
  struct AwaitedCommit {
    SlotId slot;
    LogPosition position;
    uint64_t deleted_row_count;
  };

  // The search for rows in one slot, within one epoch.
  struct SlotScan {
    Epoch epoch = 0;
    storage::ScanCursor cursor;
    std::string deletes;  // Of the rows before `cursor`. Not appended yet.
    uint64_t deleted_row_count = 0;
  };

  struct Task {
    protocol::TaskProgress progress;
    std::string key_prefix;  // Empty for a barrier.
    uint32_t row_key_bytes = 0;
    uint64_t max_delete_rate = 0;
    Duration row_delay{};  // By this core's share of `max_delete_rate`.
    size_t slot = 0;       // The next one of this round.
    SlotScan scan;         // Of `slot`.
    std::vector<AwaitedCommit> awaited_commits;
    std::bitset<kSlotCount> visited_slots;  // Those of `progress` and `awaited_commits`.
    bool is_reading = false;
    Instant next_step_time = Instant::min();
    Duration round_delay{};
  };

  void PollTask(const std::shared_ptr<Task>& task, Instant now);
  // Continues the round for a bounded count of slots. Returns the time of the next step.
  Instant VisitSlots(const std::shared_ptr<Task>& task, Instant now);
  void StartRead(const std::shared_ptr<Task>& task, Replica& replica);
  void FinishRead(Task& task, const storage::ScanResult& result) const;
  // Returns the delay until the next step.
  Duration AppendDeletes(Task& task, Replica& replica, Instant now);
  void CollectCommits(Task& task);
  Duration ComputeRowDelay(uint64_t max_delete_rate) const;

  const CoreServices core_;
  const ReadGate& read_gate_;
  WriteAdmission& write_admission_;
  ProgressCallback on_progress_;
  std::vector<std::shared_ptr<Task>> tasks_;  // A read shares the ownership of its task.
};

}  // namespace slotkv::replication
