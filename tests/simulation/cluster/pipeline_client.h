#pragma once

#include <deque>
#include <memory>
#include <set>
#include <string>
#include <vector>

#include "protocol/resp_reply.h"
#include "tests/simulation/cluster/run_context.h"

namespace slotkv::simulation {

// Checks what forwarding promises beyond linearizability, on keys of its own. Each of its three
// connections goes to any node and sends commands without waiting for earlier replies:
// - The only writer of a key gets the replies of a sequential execution.
// - A reader of that key never gets an older value after a newer one.
// - A scan returns every key that exists throughout.
class PipelineClient {
 public:
  PipelineClient(RunContext& context, Machine& machine);
  ~PipelineClient();

  static bool OwnsKey(std::string_view key);

  void StartWorkload();
  void StopWorkload() { is_running_ = false; }

 private:
  class Pipeline;
  using Reply = std::span<const protocol::RespValue>;  // Empty if the connection has failed.

  struct KeyState {
    std::string name;
    std::optional<std::string> value;  // After the commands that have a reply.
    bool has_unknown_outcome = false;  // That write may take effect at any later time.
  };

  void SendBurst();
  void SendWriterCommand();
  void CheckWriterReply(KeyState& key, const std::vector<std::string>& command, Reply reply);
  void SendRead();
  void StoreScannedKeys();
  void RequestScanPage(uint64_t cursor);

  RunContext& context_;
  std::unique_ptr<Process> process_;
  const SlotId slot_;
  const std::string key_prefix_;
  std::unique_ptr<Pipeline> writer_;
  std::unique_ptr<Pipeline> reader_;
  std::unique_ptr<Pipeline> scanner_;
  bool is_running_ = false;
  std::deque<KeyState> keys_;  // The last one is in use.
  uint64_t next_version_ = 0;
  std::string last_read_value_;  // Values sort by their versions.
  std::set<std::string, std::less<>> unscanned_keys_;
};

}  // namespace slotkv::simulation
