#include "replication/table/slot_task_runner.h"

#include <algorithm>

#include "base/instrumentation.h"
#include "replication/table/established_leader.h"

namespace slotkv::replication {
namespace {

using namespace std::chrono_literals;

constexpr size_t kMaxSlotsPerStep = 512;
// The delay between rounds doubles while they visit no slot.
constexpr Duration kMinRoundDelay = 1ms;
constexpr Duration kMaxRoundDelay = 100ms;
// Limits the share of a core that one drop takes.
constexpr Duration kMinRowDelay = 2us;

}  // namespace

void SlotTaskRunner::SetTables(std::shared_ptr<const protocol::TableView> tables,
                               ProgressCallback on_progress) {
  on_progress_ = std::move(on_progress);
  const std::vector<std::shared_ptr<Task>> previous_tasks = std::exchange(tasks_, {});
  for (const auto& [task_id, max_delete_rate, row_key_bytes] : tables->GetTasks()) {
    const auto previous = std::ranges::find(
        previous_tasks, task_id, [](const auto& task) { return task->progress.task_id; });
    Task& task = *tasks_.emplace_back(previous != previous_tasks.end() ? *previous
                                                                       : std::make_shared<Task>());
    task.progress.task_id = task_id;
    if (task_id.table_id != 0 && task.key_prefix.empty()) {
      task.key_prefix = protocol::EncodeRowKeyPrefix(task_id.table_id);
      task.row_key_bytes = row_key_bytes;
    }
    if (std::exchange(task.max_delete_rate, max_delete_rate) != max_delete_rate) {
      task.row_delay = {};
      task.next_step_time = Instant::min();
    }
    core_.poll_timer.RequestPoll(Instant::min());
  }
  write_admission_.SetTables(std::move(tables));
}

void SlotTaskRunner::PollTask(const std::shared_ptr<Task>& task, Instant now) {
  if (task->is_reading) return;
  if (now >= task->next_step_time || !task->scan.deletes.empty()) {
    task->next_step_time = VisitSlots(task, now);
  }
  if (!task->is_reading) core_.poll_timer.RequestPoll(task->next_step_time);
}

Instant SlotTaskRunner::VisitSlots(const std::shared_ptr<Task>& task, Instant now) {
  // Under an older map, the slot may already have a later leader that lacks the task's catalog.
  if (!core_.cluster.HasMap() ||
      core_.cluster.GetMap().version < write_admission_.GetTables().GetMapVersion()) {
    return now + kCongestionPollInterval;
  }
  SlotScan& scan = task->scan;
  for (const size_t end = std::min(task->slot + kMaxSlotsPerStep, kSlotCount); task->slot < end;
       ++task->slot, scan = {}) {
    const auto slot = static_cast<SlotId>(task->slot);
    Replica* const replica =
        task->visited_slots[slot] ? nullptr : FindEstablishedLeader(core_, slot);
    if (replica == nullptr) continue;
    // A reconfiguration may have discarded the earlier deletes.
    if (scan.epoch != replica->GetEpoch()) scan = {.epoch = replica->GetEpoch()};
    if (!scan.deletes.empty()) return now + AppendDeletes(*task, *replica, now);
    if (!task->key_prefix.empty() && !scan.cursor.is_done) {
      StartRead(task, *replica);
      return now;
    }
    task->visited_slots.set(slot);
    task->awaited_commits.push_back({slot, replica->GetLogState().last, scan.deleted_row_count});
    task->round_delay = {};
  }
  if (task->slot < kSlotCount) return now;
  CollectCommits(*task);
  task->slot = 0;
  task->row_delay = {};
  task->round_delay = std::clamp(2 * task->round_delay, kMinRoundDelay, kMaxRoundDelay);
  return now + task->round_delay;
}

void SlotTaskRunner::StartRead(const std::shared_ptr<Task>& task, Replica& replica) {
  task->is_reading = true;
  replica.partition.QuerySlot(
      replica.slot, task->scan.cursor,
      {.is_for_client = true,
       .includes_values = false,
       .key_prefix = task->key_prefix,
       .max_key_size = task->row_key_bytes},
      [this, task](const storage::ScanResult& result) { FinishRead(*task, result); });
}

void SlotTaskRunner::FinishRead(Task& task, const storage::ScanResult& result) const {
  task.is_reading = false;
  core_.poll_timer.RequestPoll(Instant::min());
  if (!result.status.ok()) {
    // The next round repeats the slot, by when a corrupt record may be repaired.
    ++task.slot;
    task.scan = {};
    return;
  }
  task.scan.cursor = result.next_cursor;
  for (ByteReader reader(result.puts); !reader.IsAtEnd();) {
    const std::string_view key = protocol::ReadMutation(reader).key;
    if (key.size() != task.row_key_bytes) continue;
    protocol::AppendMutation(task.scan.deletes, {protocol::MutationType::kDelete, key});
  }
}

Duration SlotTaskRunner::AppendDeletes(Task& task, Replica& replica, Instant now) {
  // Without a quorum, the deletes would fill the memory that all slots share for uncommitted
  // entries.
  const SlotRoute route = read_gate_.GetRoute(replica.slot);
  if (route.HoldsWrites() ||
      !read_gate_.Validate(replica.slot, route, ReadTime::FromNodeClock(now))) {
    ++task.slot;
    task.scan = {};
    return kMinRoundDelay;
  }
  if (!write_admission_.AppendIfAdmitted(replica, task.scan.deletes)) {
    return kCongestionPollInterval;
  }
  SLOTKV_PROBE("catalog.rows_deleted");
  const size_t delete_bytes = sizeof(protocol::MutationHeader) + task.row_key_bytes;
  const auto row_count = static_cast<int64_t>(task.scan.deletes.size() / delete_bytes);
  task.scan.deleted_row_count += row_count;
  task.scan.deletes.clear();
  if (task.row_delay == Duration{}) task.row_delay = ComputeRowDelay(task.max_delete_rate);
  return row_count * task.row_delay;
}

void SlotTaskRunner::CollectCommits(Task& task) {
  bool has_progress = false;
  std::erase_if(task.awaited_commits, [&](const AwaitedCommit& awaited) {
    const LogPosition committed =
        core_.replicas.GetPartition(awaited.slot).GetLogState(awaited.slot).committed;
    if ((committed.epoch == awaited.position.epoch && committed >= awaited.position) ||
        SLOTKV_PLANTED_BUG("slot_task_skips_commit")) {
      task.progress.AddSlot(awaited.slot);
      task.progress.deleted_row_count += awaited.deleted_row_count;
      has_progress = true;
      return true;
    }
    const Replica* const replica = core_.replicas.FindReplica(awaited.slot);
    if (replica != nullptr && replica->GetEpoch() == awaited.position.epoch) return false;
    SLOTKV_PROBE("catalog.slot_task_interrupted");
    task.visited_slots.reset(awaited.slot);
    return true;
  });
  if (has_progress) on_progress_(task.progress);
}

Duration SlotTaskRunner::ComputeRowDelay(uint64_t max_delete_rate) const {
  if (max_delete_rate == 0) return kMinRowDelay;
  const auto led_slot_count = std::ranges::count_if(
      core_.replicas.ListBySlot(),
      [](const Replica* replica) { return replica != nullptr && replica->IsLeader(); });
  const uint64_t delay_ns = Duration(1s).count() * kSlotCount / led_slot_count / max_delete_rate;
  return std::max(kMinRowDelay, Duration(delay_ns));
}

}  // namespace slotkv::replication
