#pragma once

#include <chrono>
#include <cstdint>
#include <optional>
#include <set>
#include <string>
#include <string_view>
#include <vector>

#include "protocol/catalog/job_names.h"
#include "slotkv/client.h"

namespace slotkv::bulk {

using protocol::kCheckpointKeyPrefix;

// How far an import or a restore has come, and the ID of each write that may be in flight. It is a
// key of the target cluster, so it cannot outlive the writes that it describes, or be mistaken for
// that of another cluster. It stays until a run finishes. See docs/formats/dump.md.
//
// Every method throws if the cluster fails.
class WriteCheckpoint {
 public:
  // The positions from the end of the previous range, up to `end_position`.
  struct Range {
    WriteId GetId(uint64_t position) const;

    uint64_t end_position = 0;
    uint64_t nonce_seed = 0;
    uint64_t timestamp_ms = 0;
  };

  struct State {
    static std::optional<State> Decode(std::string_view value);  // nullopt if it is malformed.
    uint64_t GetReservedPosition() const {
      return ranges.empty() ? written_position : ranges.back().end_position;
    }

    protocol::WriterToken token = 0;  // Of the run that saved it.
    // Identifies what the positions refer to. For an import, the checksum of its input. For a
    // restore, that of the IDs of its tables, or zero until all of them have been created.
    uint64_t contents_id = 0;
    uint64_t written_position = 0;  // The items before it are durable.
    // An item before it may have been written with another ID than that of its range.
    uint64_t unlogged_position = 0;
    // An item before it needs no write, unless `refused_nonces` has the nonce of its ID.
    uint64_t resolved_position = 0;
    std::set<uint64_t> refused_nonces;
    uint64_t input_checksum = 0;  // Of an import's items before GetReservedPosition().
    bool is_complete = false;  // Of a part of a restore: the run `token` will write nothing more.
    // Another import may have replaced items of `ranges`, and no run has compared them since.
    bool needs_comparison = false;
    std::vector<Range> ranges;  // No item after them has been sent.
  };

  // Loads the checkpoint of an input. `table_id` is zero for a restore, and `restore_name` is the
  // job name of one of selected tables.
  WriteCheckpoint(Client& client, protocol::TableId table_id, uint64_t input_id,
                  std::string_view restore_name = "");

  // Returns the state that was last loaded or saved.
  const std::optional<State>& GetState() const { return state_; }
  // Returns the time of the latest save, by the clock that decides the expiry of keys.
  ExpiryTime ReadSaveTime() const;
  // Returns whether the latest save is over 24 hours old, by this machine's clock.
  bool IsStale() const;

  bool IsSaveDue() const;
  // Throws, and has no effect, if `state.token` is revoked.
  void Save(State state);
  // Keeps a state that another run has saved. A run must not succeed without it: the next one
  // would take the checkpoint for that of an interrupted run, and write nothing.
  void Remove();

 private:
  Client& client_;
  const std::string key_;
  std::string value_;  // The encoding of `state_`.
  std::optional<State> state_;
  std::chrono::steady_clock::time_point save_time_;
};

// Throws if the key `task_name` shows an unfinished run of data format 2 or 3, which cannot be
// resumed. If `should_restart`, deletes that key instead.
void CheckLegacyCheckpoint(Client& client, std::string_view task_name, bool should_restart);

// For a command that may either repeat an interrupted one or be meant as a new write. `cause`
// completes the sentence "An interrupted run ...".
[[noreturn]] void ThrowAmbiguousRepetition(std::string_view cause);

// For a command whose input is that of the last finished one, which may have been killed just
// before its exit. `change` completes the sentence "This input was written completely, and ...".
[[noreturn]] void ThrowFinishedRepetition(std::string_view change);

inline constexpr std::string_view kFinishedInputNotice =
    "An earlier run has written this input completely; this one writes nothing.";
inline constexpr std::string_view kOtherImportCause = "another import may have replaced that part";
inline constexpr std::string_view kStaleCheckpointCause = "ended over 24 hours ago";

}  // namespace slotkv::bulk
