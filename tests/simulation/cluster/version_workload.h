#pragma once

#include <array>
#include <map>

#include "tests/simulation/cluster/table_client.h"

namespace slotkv::simulation {

// Publishes *models*, each a version of two tables, rolls back, and drops them. Meanwhile it opens
// the tables at all nodes, and writes to the versions that each open has and has not returned. It
// checks that:
//
// - An open returns one model, which is published or being published.
// - Once an open has returned a model, its writes are accepted, and those of the previous one are
//   refused. No earlier write to that one commits either.
// - A publication with a false condition or an unfinished import is refused. A late
//   copy of a publication or of a creation has no effect.
class VersionWorkload {
 public:
  explicit VersionWorkload(RunContext& context)
      : context_(context), client_(context, context.world.AddMachine("version_client")) {}

  void Start();
  // Starts no further cycle.
  void Stop() { is_running_ = false; }
  bool IsIdle() const { return !is_in_cycle_; }
  std::string DescribeStep() const { return fmt::format("versions: {}", step_); }

 private:
  using Model = std::array<protocol::TableId, 2>;

  // The steps of a cycle, in order. A rollback starts at Publish().
  void StartCycle();
  void CreateVersion();
  void ImportVersion();
  void Publish();
  void CheckReplacedVersionIsFrozen();
  void CheckGuards();
  void DropModel(const Model& model);

  protocol::Publish MakePublish(const Model& model, const Model& replaced_model) const;
  // Calls `on_reply` if the reply has `expected_status`, and otherwise fails the run.
  void ExecuteRequest(std::string_view step, const TableClient::CatalogRequest& request,
                      protocol::CatalogStatus expected_status,
                      TableClient::CatalogCallback on_reply);
  void RecordSwitch();
  std::string MakeRowKey(protocol::TableId table_id) const;

  void ScheduleBackgroundRequests();
  void OpenTables();
  void WriteRow(const Model& model, bool is_published);
  void Fail(std::string_view message);

  RunContext& context_;
  TableClient client_;
  bool is_running_ = false;
  bool is_in_cycle_ = false;
  bool has_background_requests_ = false;
  std::string_view step_;
  // Each is all zero for none. `incoming_` is being published, and no reply has shown it yet.
  Model staged_{};
  Model incoming_{};
  Model published_{};
  Model replaced_{};
  uint64_t change_count_ = 0;  // Of `incoming_`.
  std::map<protocol::TableId, protocol::CatalogVersion> switch_versions_;
  protocol::Publish last_publish_;
  protocol::Publish previous_publish_;
  protocol::CatalogVersion known_version_ = 0;
  uint64_t next_value_ = 0;
};

}  // namespace slotkv::simulation
