#include "bulk/write_checkpoint.h"

#include <algorithm>
#include <nlohmann/json.hpp>

#include "base/bytes.h"
#include "base/checksum.h"
#include "base/json.h"
#include "base/throw_error.h"
#include "client/core/batch_access.h"

namespace slotkv::bulk {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(WriteCheckpoint::Range, end_position, nonce_seed, timestamp_ms)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(WriteCheckpoint::State, token, contents_id, written_position,
                                   unlogged_position, resolved_position, refused_nonces,
                                   input_checksum, is_complete, ranges)

namespace {

constexpr int kFormatVersion = 5;
constexpr std::chrono::milliseconds kSaveInterval(500);
constexpr std::chrono::hours kMaxAge(24);
// Without its checkpoint, a repeated command writes every key again. The key has an expiry time
// only for ReadSaveTime().
constexpr std::chrono::years kTimeToLive(100);

std::optional<std::string> ReadValue(Client& client, std::string_view key) {
  std::string value;
  const Status status = client.Get(key, value);
  if (status == Status::kNotFound) return std::nullopt;
  if (status != Status::kOk) ThrowError("cannot read the checkpoint: {}", DescribeStatus(status));
  return value;
}

}  // namespace

std::optional<WriteCheckpoint::State> WriteCheckpoint::State::Decode(std::string_view value) {
  try {
    const nlohmann::json fields = ParseJson(value);
    State state;
    fields.get_to(state);
    state.needs_comparison = fields.value("needs_comparison", false);
    const bool is_valid =
        fields.at("version") == kFormatVersion &&
        std::ranges::is_sorted(state.ranges, {}, &WriteCheckpoint::Range::end_position);
    return is_valid ? std::optional(std::move(state)) : std::nullopt;
  } catch (const nlohmann::json::exception&) {
    return std::nullopt;
  }
}

void CheckLegacyCheckpoint(Client& client, std::string_view task_name, bool should_restart) {
  const std::string key = fmt::format("{}{}", kCheckpointKeyPrefix, task_name);
  if (!ReadValue(client, key)) return;
  if (!should_restart) {
    ThrowError(
        "the checkpoint {} is of another release, so its command cannot resume; pass --restart to "
        "write everything again",
        key);
  }
  const Status status = client.Delete(key);
  if (status != Status::kOk) ThrowError("cannot delete {}: {}", key, DescribeStatus(status));
}

void ThrowAmbiguousRepetition(std::string_view cause) {
  ThrowError(
      "an interrupted run has written a part of this input, and {}. Pass --resume to write only "
      "the rest, or --restart to write everything again, also over newer writes",
      cause);
}

void ThrowFinishedRepetition(std::string_view change) {
  ThrowError(
      "an earlier run has written this input completely, and {}. Pass --restart to write it again, "
      "also over newer writes, or --resume to write nothing",
      change);
}

WriteId WriteCheckpoint::Range::GetId(uint64_t position) const {
  return {.nonce = std::max<uint64_t>(ComputeChecksum(AsBytes(position), nonce_seed), 1),
          .timestamp_ms = timestamp_ms};
}

WriteCheckpoint::WriteCheckpoint(Client& client, protocol::TableId table_id, uint64_t input_id,
                                 std::string_view restore_name)
    : client_(client),
      key_(protocol::FormatCheckpointKey({table_id, restore_name}, input_id)),
      value_(ReadValue(client, key_).value_or("")) {
  if (value_.empty()) return;
  state_ = State::Decode(value_);
  if (!state_) {
    ThrowError("the checkpoint {} is malformed; delete that key to write everything again", key_);
  }
}

bool WriteCheckpoint::IsSaveDue() const {
  return client::BatchAccess::GetTime(client_) >= save_time_;
}

void WriteCheckpoint::Save(State state) {
  nlohmann::json fields = state;
  fields["version"] = kFormatVersion;
  if (state.needs_comparison) fields["needs_comparison"] = true;
  std::string value = fields.dump();
  WriteItem item{.key = key_, .value = value, .time_to_live = kTimeToLive};
  client::BatchAccess::Execute(client_, {.writes = {&item, 1}, .writer_token = state.token});
  if (item.status != Status::kOk) {
    ThrowError("cannot write the checkpoint: {}", DescribeStatus(item.status));
  }
  value_ = std::move(value);
  state_ = std::move(state);
  save_time_ = client::BatchAccess::GetTime(client_) + kSaveInterval;
}

void WriteCheckpoint::Remove() {
  WriteItem item{.key = key_, .condition = Condition::kIfEqual, .expected_value = value_};
  client_.WriteBatch({&item, 1});
  if (item.status == Status::kOk || item.status == Status::kConditionFailed) return;
  ThrowError("everything is written, but the checkpoint remains: {} Repeat the command to finish.",
             DescribeStatus(item.status));
}

bool WriteCheckpoint::IsStale() const {
  return std::chrono::system_clock::now() - ReadSaveTime() > kMaxAge;
}

ExpiryTime WriteCheckpoint::ReadSaveTime() const {
  GetItem item{.key = key_};
  ExpiryTime expiry_time;
  client_.GetBatchWithExpiry({&item, 1}, {&expiry_time, 1});
  if (item.status == Status::kNotFound) {
    ThrowError("another run has finished, or the checkpoint {} was deleted; this run stops", key_);
  }
  if (item.status != Status::kBufferTooSmall) {
    ThrowError("cannot read the checkpoint: {}", DescribeStatus(item.status));
  }
  return expiry_time - kTimeToLive;
}

}  // namespace slotkv::bulk
