#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/instrumentation.h"
#include "slotkv/changes.h"
#include "tests/simulation/cluster/run_context.h"

namespace slotkv::simulation {

// A key with one write at a time. Each write but the last is known to have taken effect.
struct StreamedKey {
  struct Write {
    std::optional<std::string> value;
    Instant start_time;
    Instant visible_time = Instant::max();  // When its client got kOk.
    bool is_streamed = false;
  };

  SlotId slot = 0;
  std::vector<Write> writes;
};
using StreamedKeys = std::map<std::string, StreamedKey, std::less<>>;

// Checks what one consumer gets against the writes of those keys.
class StreamChecker {
 public:
  StreamChecker(RunContext& context, StreamedKeys& keys) : context_(context), keys_(keys) {}

  // The consumer has just got a new cursor of `slot`, from a call that began at `start_time`.
  void ResetSlot(SlotId slot, Instant start_time);
  // `change` must be the next write of its key.
  void AddChange(SlotId slot, const Change& change);
  // The consumer must have every write of `slot` that was visible before `time`.
  void CheckCompleteness(SlotId slot, Instant time);
  // The consumer has reached, in all slots, a cut from a call with these times.
  void CheckCut(Instant start_time, Instant end_time);

 private:
  // The bounds on how many writes of a key precede the cursor.
  struct WriteCount {
    size_t minimum = 0;
    size_t maximum = 0;
  };

  // Returns whether a leader has appended the repair of a record at this position, in this run.
  bool IsRepair(SlotId slot, Sequence sequence) const;
  // Returns when the first write of `key` that certainly follows the cursor was visible.
  Instant GetOmittedTime(const StreamedKeys::value_type& key);

  RunContext& context_;
  StreamedKeys& keys_;
  const std::map<std::string, uint64_t> initial_probe_counts_ = instrumentation::GetProbeCounts();
  std::map<std::string, WriteCount> counts_;
};

}  // namespace slotkv::simulation
