#pragma once

#include <deque>

#include "slotkv/table.h"
#include "tests/simulation/backup/contents.h"
#include "tests/simulation/cluster/run_context.h"

namespace slotkv::simulation {

inline const std::vector<std::string> kTableNames = {"items", "users"};

// Changes keys, rows and versions, one operation at a time. So at every point in time, the cluster
// has the contents after some count of them.
class SerialWriter {
 public:
  explicit SerialWriter(RunContext& context) : context_(context) {}

  // Begins a random operation unless one has failed, and completes it or throws.
  void RunOperation(Client& client);

  size_t GetBegunCount() const { return history_.size() - 1; }
  size_t GetCompletedCount() const { return GetBegunCount() - (operation_ ? 1 : 0); }
  const Contents& GetContents(size_t operation_count) const { return history_[operation_count]; }

 private:
  using Operation = std::function<void(Client&)>;

  // Each applies the operation to `contents`.
  Operation DrawKeyWrite(Contents& contents);
  Operation DrawRowWrite(Contents& contents);
  Operation DrawCatalogChange(Contents& contents, const std::string& name);

  RunContext& context_;
  const double catalog_probability_ = DrawOneOf(context_.random, {0.002, 0.02, 0.1});
  std::deque<Contents> history_ = {Contents{}};
  std::map<uint64_t, TableInfo> tables_;  // By the key of Contents::versions.
  Operation operation_;                   // Unless it has completed.
};

// Throws unless the write gets kOk.
void ExecuteWrite(Client& client, WriteItem item);

}  // namespace slotkv::simulation
