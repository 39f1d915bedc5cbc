#pragma once

#include <chrono>
#include <cstdint>
#include <functional>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "slotkv/client.h"
#include "tools/bulk/run_marker.h"
#include "tools/bulk/write_retirement.h"

namespace slotkv::tools {

// The keys of all checkpoints begin with it.
inline constexpr std::string_view kCheckpointKeyPrefix = "slotkv:checkpoint:";

// How far an import or a restore has come, and the ID of each write that may be in flight. It is a
// key of the target cluster, so it cannot outlive the writes that it describes, or be mistaken for
// that of another cluster. It stays until a run finishes. See docs/formats/dump.md.
//
// The run that has saved it last owns it. Every method throws if the cluster fails, and each write
// throws if another run has written since this one has.
class WriteCheckpoint {
 public:
  // The positions from the end of the previous range, up to `end_position`.
  struct Range {
    // Records the item at `position`, which must not be below `end_position`.
    void AddItem(uint64_t position, std::string_view key);
    WriteId GetId(uint64_t position) const;
    std::vector<uint64_t> ListPositions() const;

    uint64_t end_position = 0;
    uint64_t nonce_seed = 0;
    uint64_t timestamp_ms = 0;
    std::string encoded_items;  // The position and slot of each item.
  };

  struct State {
    // Identifies the tables of a restore. It is zero until the target has been checked.
    uint64_t target_version = 0;
    uint64_t written_position = 0;  // The items before it are durable.
    // An item before it may have been written with another ID than that of its range.
    uint64_t unlogged_position = 0;
    // An item before it needs no write, unless it is in `refused_positions`, which is sorted.
    uint64_t resolved_position = 0;
    std::vector<uint64_t> refused_positions;
    uint64_t input_checksum = 0;  // Of an import's items before GetReservedPosition().
    std::vector<Range> ranges;    // No item after them has been sent.
    // Writes that may be in flight, and that no run repeats. The next owner retires them.
    std::vector<Range> obsolete_ranges;

    uint64_t GetReservedPosition() const {
      return ranges.empty() ? written_position : ranges.back().end_position;
    }
  };

  // Loads the checkpoint of `task_name`. `input_version` identifies the contents of its input. One
  // of another format version is an error, unless `should_restart`.
  WriteCheckpoint(Client& client, std::string_view task_name, std::string input_version,
                  bool should_restart, std::chrono::microseconds timeout);

  // Returns the loaded state if it is of this input, and then the saved one.
  const std::optional<State>& GetState() const { return state_; }
  // Returns the loaded state if it is of another input.
  const std::optional<State>& GetStateOfOtherInput() const { return state_of_other_input_; }
  // Returns whichever of the two exists.
  const std::optional<State>& GetStateOfAnyInput() const {
    return state_ ? state_ : state_of_other_input_;
  }
  // Returns an empty string if no state was loaded.
  const std::string& GetLoadedInputVersion() const { return loaded_input_version_; }
  // Returns whether the latest save is over 24 hours old, by this machine's clock.
  bool IsStale() const;

  // Returns the state for a start from the beginning, in which either one's ranges are obsolete.
  State GetRestartState() const;

  // Calls `take_over`, which examines the loaded state and makes the first save. If another run has
  // saved since the load, it loads the state and calls `take_over` once more. That save releases
  // `marker`, if there is one.
  void Claim(const std::function<void()>& take_over, RunMarker* marker = nullptr);

  bool IsSaveDue() const { return std::chrono::steady_clock::now() >= save_time_; }
  void Save(State state);
  // Saves `state`, and then retires its obsolete ranges.
  void TakeOver(State state);
  // Only warns if its outcome is unknown, since a repetition could write everything again.
  void Remove();
  // Returns the time of the latest save, by the clock that decides the expiry of keys.
  ExpiryTime ReadSaveTime() const;

  std::chrono::microseconds GetTimeout() const { return timeout_; }

 private:
  void Load();
  void Replace(std::optional<std::string> new_value);

  Client& client_;
  const std::string key_;
  const std::string input_version_;
  const uint64_t run_id_;
  const std::chrono::microseconds timeout_;  // Of a request.
  const bool should_restart_;
  RunMarker* marker_ = nullptr;       // From Claim() to the first save.
  bool is_owner_ = false;             // Whether this run has written the key.
  std::optional<std::string> value_;  // As it was last read or written.
  std::string loaded_input_version_;
  std::optional<State> state_;
  std::optional<State> state_of_other_input_;
  std::chrono::steady_clock::time_point save_time_;
};

// For a command that may either repeat an interrupted one or be meant as a new write. `cause`
// completes the sentence "An interrupted run ...".
[[noreturn]] void ThrowAmbiguousRepetition(std::string_view cause);

inline constexpr std::string_view kStaleCheckpointCause = "ended over 24 hours ago";

}  // namespace slotkv::tools
