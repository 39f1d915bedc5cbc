#pragma once

#include <bitset>
#include <string>
#include <vector>

#include "tests/simulation/cluster/native_client.h"
#include "tests/simulation/cluster/table_client.h"

namespace slotkv::simulation {

// Checks that the production client's row updates take effect exactly once.
//
// The table uses Adagrad. Update `i` of a row has the gradient 1 in element `i`, which therefore
// shows how often it was applied, and in element 0, which must equal a serial replay of them all.
class UpdateWorkload {
 public:
  UpdateWorkload(RunContext& context, std::vector<NativeClient*> clients);

  void Start();
  void Stop() { is_running_ = false; }
  // Starts to read each row until that succeeds.
  void CheckAllRows();
  bool HasCheckedAllRows() const { return unchecked_row_count_ == 0; }

 private:
  static constexpr size_t kDimension = 32;
  using UpdateSet = std::bitset<kDimension>;

  struct Row {
    std::string key;
    size_t update_count = 0;
    UpdateSet applied;   // Acknowledged, or seen by a get.
    UpdateSet possible;  // Sent, and not reported as failed.
  };
  struct Call;

  void CreateTable();
  void CreateRows(protocol::TableId table_id);
  void IssueCalls();
  void UpdateRow(Row& row);
  void FinishUpdate(Row& row, size_t index, bool must_fail, Status status);
  void ReadRow(Row& row, bool must_succeed);
  // `required` was applied before the get began.
  void CheckRow(Row& row, std::span<const float> elements, UpdateSet required);
  void SubmitBatch(client::Batch batch, Callback<void()> on_done);
  void Fail(const Row& row, std::string_view problem);

  RunContext& context_;
  const std::vector<NativeClient*> clients_;
  TableClient table_client_;
  std::vector<Row> rows_;
  size_t unchecked_row_count_ = 0;
  bool is_running_ = false;
};

}  // namespace slotkv::simulation
