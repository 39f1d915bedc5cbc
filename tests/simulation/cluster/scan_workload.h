#pragma once

#include <set>
#include <string>

#include "slotkv/scan.h"
#include "tests/simulation/cluster/native_client.h"

namespace slotkv::simulation {

// Scans one random slot after another, with pauses between pages in which the slot may move. An
// entry counts as a get during its page's call, and an omitted key as a get that found nothing at
// some time since the slot's scan began or restarted. The History then checks both.
class ScanWorkload {
 public:
  ScanWorkload(RunContext& context, History& history, NativeClient& client)
      : context_(context), history_(history), client_(client) {}

  void Start();
  void Stop() { is_running_ = false; }

 private:
  void BeginSlot();
  void RequestPage();
  void HandlePage();
  void RecordGet(Register& target, std::string_view key, std::optional<std::string_view> value,
                 Instant start_time);

  RunContext& context_;
  History& history_;
  NativeClient& client_;
  bool is_running_ = false;
  ScanOptions options_;
  ScanItem item_;
  Instant slot_start_time_;
  Instant page_start_time_;
  std::set<std::string, std::less<>> returned_keys_;
};

}  // namespace slotkv::simulation
