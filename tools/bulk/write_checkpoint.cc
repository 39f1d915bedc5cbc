#include "tools/bulk/write_checkpoint.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include <algorithm>

#include "tools/common/errors.h"

namespace slotkv::tools {
namespace {

constexpr std::string_view kFormatVersion = "2";
constexpr std::chrono::milliseconds kSaveInterval(500);
constexpr std::chrono::hours kTimeToLive(24);

// The version, the input's version and the run's ID precede the numbers of the state.
constexpr size_t kHeaderFieldCount = 3;

std::optional<WriteCheckpoint::State> DecodeState(const std::vector<std::string>& fields) {
  if (fields.size() < kHeaderFieldCount + 4 || fields.size() % 3 != 1 ||
      fields.front() != kFormatVersion) {
    return std::nullopt;
  }
  std::vector<uint64_t> numbers(fields.size() - kHeaderFieldCount);
  for (size_t index = 0; index < numbers.size(); ++index) {
    if (!absl::SimpleAtoi(fields[kHeaderFieldCount + index], &numbers[index])) return std::nullopt;
  }
  WriteCheckpoint::State state{.target_version = numbers[0],
                               .written_position = numbers.back(),
                               .unlogged_position = numbers[1],
                               .key_timeout_ms = numbers[2]};
  for (size_t index = 3; index + 1 < numbers.size(); index += 3) {
    state.ranges.push_back({numbers[index], numbers[index + 1], numbers[index + 2]});
  }
  if (!std::ranges::is_sorted(state.ranges, {}, &WriteCheckpoint::Range::end_position)) {
    return std::nullopt;
  }
  return state;
}

}  // namespace

WriteCheckpoint::WriteCheckpoint(Client& client, std::string_view task_name,
                                 std::string input_version, bool should_restart)
    : client_(client),
      key_(fmt::format("{}{}", kCheckpointKeyPrefix, task_name)),
      input_version_(std::move(input_version)),
      run_id_(client.CreateWriteId().nonce) {
  std::string value;
  const Status status = client.Get(key_, value);
  if (status == Status::kNotFound) return;
  if (status != Status::kOk) ThrowError("cannot read the checkpoint: {}", DescribeStatus(status));
  value_ = value;
  const std::vector<std::string> fields = absl::StrSplit(value, ' ');
  if (const std::optional<State> state = DecodeState(fields)) {
    (fields[1] == input_version_ ? state_ : state_of_other_input_) = state;
  } else if (!should_restart) {
    ThrowError(
        "the checkpoint {} is of another release; finish the interrupted command with that "
        "release, or pass --restart to write everything again",
        key_);
  }
}

void WriteCheckpoint::Save(State state) {
  std::string value =
      fmt::format("{} {} {} {} {} {}", kFormatVersion, input_version_, run_id_,
                  state.target_version, state.unlogged_position, state.key_timeout_ms);
  for (const Range& range : state.ranges) {
    value += fmt::format(" {} {} {}", range.end_position, range.nonce_seed, range.timestamp_ms);
  }
  Replace(fmt::format("{} {}", value, state.written_position));
  state_ = std::move(state);
  save_time_ = std::chrono::steady_clock::now() + kSaveInterval;
}

void WriteCheckpoint::Remove() { Replace(std::nullopt); }

void WriteCheckpoint::Replace(std::optional<std::string> new_value) {
  WriteItem item{.key = key_, .condition = value_ ? Condition::kIfEqual : Condition::kIfAbsent};
  if (value_) item.expected_value = *value_;
  if (new_value) {
    item.value = *new_value;
    item.time_to_live = kTimeToLive;
  }
  client_.WriteBatch({&item, 1});
  if (item.status == Status::kConditionFailed) {
    ThrowError("another run has taken over the checkpoint {}, or it has expired; this run stops",
               key_);
  }
  if (item.status != Status::kOk) {
    ThrowError("cannot write the checkpoint: {}", DescribeStatus(item.status));
  }
  value_ = std::move(new_value);
}

}  // namespace slotkv::tools
