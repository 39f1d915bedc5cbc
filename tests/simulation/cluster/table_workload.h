#pragma once

#include <vector>

#include "tests/simulation/cluster/table_client.h"

namespace slotkv::simulation {

// Repeats the life cycle of a table: create it, write rows, begin a job, take that job over, and
// drop the table. Meanwhile it keeps reading the rows at all nodes and writing with the first
// token, also long after the takeover and the drop. It checks that:
//
// - A query reflects every command that has returned, and table IDs increase.
// - A read of a row that was written returns it or fails, and never finds it absent.
// - Once the takeover or the drop has returned, no earlier write commits, and no new request of the
//   token or the table succeeds. Before it was sent, none is refused.
// - A run that started before the job gets no token, also once the job has finished.
// - A DropVersion has no effect on the published table.
// - A dropped table has no rows, and a late copy of its creation does not bring it back.
class TableWorkload {
 public:
  TableWorkload(RunContext& context, std::string name)
      : context_(context),
        client_(context, context.world.AddMachine(name + "_client")),
        definition_{std::move(name), {}, 1} {}

  void Start();
  // Starts no further cycle.
  void Stop() { is_running_ = false; }
  bool IsIdle() const { return !is_in_cycle_; }
  std::string DescribeStep() const { return fmt::format("table {}: {}", definition_.name, step_); }

 private:
  enum class Revocation : uint8_t { kNotSent, kSent, kReturned };

  struct Table {
    protocol::CreateTable creation;
    protocol::TableId id = 0;
    std::vector<std::string> written_keys;  // Each has been acknowledged, and is its own value.
    std::string hot_key;                    // It is overwritten all the time.
    std::vector<std::string> all_keys;
    protocol::WriterToken token = 0;  // Of the first run.
    protocol::WriterToken second_token = 0;
    Revocation takeover = Revocation::kNotSent;
    Revocation drop = Revocation::kNotSent;
  };
  using RowRequest = TableClient::RowRequest;
  using RowResult = TableClient::RowResult;
  using Step = void (TableWorkload::*)();

  // The steps of a cycle, in order.
  void CheckTableIsAbsent();
  void CreateTable(protocol::TableId last_table_id);
  void CheckTableIsLive();
  void WriteRows(size_t remaining_count);
  void BeginJob();
  void TakeJobOver();
  void FinishJob();
  void BeginPausedRun();
  void DropTable();
  void AwaitDeletion();
  void CheckRowsAreDeleted(size_t key_index);
  void ForgetTable();

  void CheckHotKeyIsFrozen(Step next_step);
  void ScheduleStep(Step step);
  // Calls `on_reply` if the request has succeeded, and otherwise fails the run.
  void ExecuteRequest(std::string_view step, const TableClient::CatalogRequest& request,
                      TableClient::CatalogCallback on_reply);
  protocol::BeginJob MakeBeginJob() const;
  // Returns a new row key of the current table in a slot that is in use.
  std::string AddRowKey();

  void ScheduleBackgroundRequest(Duration max_delay);
  void SendBackgroundRequest(const std::shared_ptr<Table>& table);
  // `at_start` is the state of `table` when the request was sent.
  void CheckResult(const RowRequest& request, const RowResult& result, const Table& at_start,
                   const Table& table);
  void Fail(std::string_view message);

  RunContext& context_;
  TableClient client_;
  const protocol::TableDefinition definition_;
  bool is_running_ = false;
  bool is_in_cycle_ = false;
  bool has_background_requests_ = false;
  std::string_view step_;
  std::shared_ptr<Table> table_;  // The latest. Null before the first.
  std::shared_ptr<Table> previous_table_;
  protocol::CatalogVersion known_version_ = 0;  // The highest of any reply.
  uint64_t next_value_ = 0;
};

}  // namespace slotkv::simulation
