#pragma once

#include <chrono>
#include <cstdint>
#include <string>
#include <string_view>

#include "slotkv/client.h"

namespace slotkv::tools {

// The keys of all checkpoints begin with it.
inline constexpr std::string_view kCheckpointKeyPrefix = "slotkv:checkpoint:";

// How far an import or a restore has come. It is a key of the target cluster, so it cannot outlive
// the writes that it describes, or be mistaken for that of another cluster. It expires a day after
// its last update. Every method throws if the cluster fails.
class WriteCheckpoint {
 public:
  enum class State : uint8_t { kAbsent, kOfOtherInput, kResumable };

  // Loads the checkpoint of `task_name`. `input_version` identifies the contents of its input.
  WriteCheckpoint(Client& client, std::string_view task_name, std::string_view input_version);

  State GetLoadedState() const { return loaded_state_; }
  uint64_t GetLoadedPosition() const { return loaded_position_; }  // Zero unless kResumable.

  bool IsSaveDue() const { return std::chrono::steady_clock::now() >= save_time_; }
  // Requires: the items before `position` are durable.
  void Save(uint64_t position);
  void Remove();

 private:
  Client& client_;
  const std::string key_;
  const std::string value_prefix_;
  State loaded_state_ = State::kAbsent;
  uint64_t loaded_position_ = 0;
  std::chrono::steady_clock::time_point save_time_;
};

}  // namespace slotkv::tools
