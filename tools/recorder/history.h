// The recorded operations, in the format of tools/checker/history_file.h. Times are nanoseconds of
// CLOCK_MONOTONIC. Each line also has the fields `client`, `slot` and, after an error, `error`.
#pragma once

#include <atomic>
#include <cstdint>
#include <fstream>
#include <mutex>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "tools/checker/linearizability.h"

namespace slotkv::recorder {

using checker::OperationType;
using checker::Outcome;

inline constexpr size_t kMaxValueBytes = 2048;

struct Operation {
  OperationType type = OperationType::kGet;
  std::string key;
  std::optional<std::string> value;  // What a put writes, or what a get returned.
  std::optional<bool> existed;
  int64_t start_time = 0;
  Outcome outcome = Outcome::kUnknown;
  std::string error;
  std::optional<checker::Options> options;
  std::string expected_value;  // The bytes of that of `options`.
};

int64_t GetTime();

// Every part of a value names its put, so a mix of two values equals no value.
std::string BuildValue(std::string_view key, uint64_t value_id);
// Returns the ID of `value`, or one that no put has if any byte of it is wrong.
uint64_t ParseValue(std::string_view key, std::string_view value);

// Threads: every method but Flush() is thread-safe.
class History {
 public:
  // Creates the file `path`, or throws.
  explicit History(const std::string& path);

  // Returns an operation that starts now. The value of a put is unique.
  Operation StartOperation(OperationType type, std::string key);
  // Records that `operation` ends now. A value is recorded as its ID if every byte of it is right.
  void FinishOperation(std::string_view client_name, const Operation& operation);
  // Records a fault between `start_time` and now. It may delay the expiry of the keys of that time.
  void RecordFault(int64_t start_time);
  // Completes the file. Requires: all operations and faults have been recorded.
  void Flush();

 private:
  struct FinishedOperation {
    std::string client_name;
    Operation operation;
    int64_t end_time;
  };

  struct Fault {
    int64_t start_time;
    int64_t end_time;
  };

  void WriteOperation(std::string_view client_name, const Operation& operation, int64_t end_time);
  bool OverlapsFault(int64_t start_time, int64_t end_time) const;

  std::atomic<uint64_t> next_value_id_{0};
  std::mutex mutex_;
  std::ofstream file_;
  std::vector<Fault> faults_;
  std::vector<FinishedOperation> expiring_writes_;  // A later fault may widen their windows.
};

}  // namespace slotkv::recorder
