#include "tools/bulk/write_checkpoint.h"

#include <absl/strings/escaping.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include <algorithm>

#include "base/bytes.h"
#include "base/checksum.h"
#include "protocol/slot_hash.h"
#include "tools/common/errors.h"

namespace slotkv::tools {
namespace {

constexpr std::string_view kFormatVersion = "3";
constexpr std::chrono::milliseconds kSaveInterval(500);
constexpr std::chrono::hours kTimeToLive(24);

// The version, the input's version and the run's ID precede the numbers of the state.
constexpr size_t kHeaderFieldCount = 3;
constexpr size_t kStateFieldCount = 4;
constexpr size_t kRangeFieldCount = 4;

using Range = WriteCheckpoint::Range;

struct FirstWriteConflict : std::runtime_error {
  using std::runtime_error::runtime_error;
};

// Returns whether the items of `range` are well-formed.
bool AppendWrites(const Range& range, std::vector<SentWrite>& writes) {
  ByteReader reader(range.encoded_items);
  for (uint64_t end_position = 0; reader.IsValid() && !reader.IsAtEnd(); ++end_position) {
    end_position += reader.ReadVarint();
    writes.push_back({reader.ReadFixed<SlotId>(), range.GetId(end_position)});
    if (writes.back().slot >= kSlotCount) return false;
  }
  return reader.IsValid();
}

std::optional<WriteCheckpoint::State> DecodeState(std::span<const std::string> fields) {
  if (fields.size() < kHeaderFieldCount + kStateFieldCount || fields.front() != kFormatVersion) {
    return std::nullopt;
  }
  WriteCheckpoint::State state;
  size_t obsolete_count = 0;
  fields = fields.subspan(kHeaderFieldCount);
  if (!absl::SimpleAtoi(fields[0], &state.target_version) ||
      !absl::SimpleAtoi(fields[1], &state.unlogged_position) ||
      !absl::SimpleAtoi(fields[2], &obsolete_count) ||
      !absl::SimpleAtoi(fields.back(), &state.written_position)) {
    return std::nullopt;
  }
  fields = fields.subspan(kStateFieldCount - 1, fields.size() - kStateFieldCount);
  for (; fields.size() >= kRangeFieldCount; fields = fields.subspan(kRangeFieldCount)) {
    const bool is_obsolete = state.obsolete_ranges.size() < obsolete_count;
    Range& range = (is_obsolete ? state.obsolete_ranges : state.ranges).emplace_back();
    std::vector<SentWrite> writes;
    if (!absl::SimpleAtoi(fields[0], &range.end_position) ||
        !absl::SimpleAtoi(fields[1], &range.nonce_seed) ||
        !absl::SimpleAtoi(fields[2], &range.timestamp_ms) ||
        !absl::Base64Unescape(fields[3], &range.encoded_items) || !AppendWrites(range, writes)) {
      return std::nullopt;
    }
  }
  if (!fields.empty() || !std::ranges::is_sorted(state.ranges, {}, &Range::end_position)) {
    return std::nullopt;
  }
  return state;
}

[[noreturn]] void ThrowTakenOver(std::string_view key) {
  ThrowError("another run has taken over the checkpoint {}, or it has expired; this run stops",
             key);
}

}  // namespace

void WriteCheckpoint::Range::AddItem(uint64_t position, std::string_view key) {
  AppendVarint(encoded_items, position - end_position);
  AppendFixed(encoded_items, protocol::ComputeSlot(key));
  end_position = position + 1;
}

WriteId WriteCheckpoint::Range::GetId(uint64_t position) const {
  return {.nonce = std::max<uint64_t>(ComputeChecksum(AsBytes(position), nonce_seed), 1),
          .timestamp_ms = timestamp_ms};
}

WriteCheckpoint::WriteCheckpoint(Client& client, std::string_view task_name,
                                 std::string input_version, bool should_restart,
                                 std::chrono::microseconds timeout)
    : client_(client),
      key_(fmt::format("{}{}", kCheckpointKeyPrefix, task_name)),
      input_version_(std::move(input_version)),
      run_id_(client.CreateWriteId().nonce),
      timeout_(timeout),
      should_restart_(should_restart) {
  Load();
}

void WriteCheckpoint::Claim(const std::function<void()>& take_over) {
  try {
    take_over();
  } catch (const FirstWriteConflict&) {
    // A run that was just paused or killed can have one save in flight.
    Load();
    take_over();
  }
}

void WriteCheckpoint::Load() {
  value_.reset();
  state_.reset();
  state_of_other_input_.reset();
  std::string value;
  const Status status = client_.Get(key_, value);
  if (status == Status::kNotFound) return;
  if (status != Status::kOk) ThrowError("cannot read the checkpoint: {}", DescribeStatus(status));
  value_ = value;
  const std::vector<std::string> fields = absl::StrSplit(value, ' ');
  if (const std::optional<State> state = DecodeState(fields)) {
    (fields[1] == input_version_ ? state_ : state_of_other_input_) = state;
  } else if (!should_restart_) {
    ThrowError(
        "the checkpoint {} is of another release; finish the interrupted command with that "
        "release, or pass --restart to write everything again",
        key_);
  }
}

WriteCheckpoint::State WriteCheckpoint::GetRestartState() const {
  State earlier = state_.value_or(state_of_other_input_.value_or(State{}));
  std::ranges::move(earlier.ranges, std::back_inserter(earlier.obsolete_ranges));
  return {.obsolete_ranges = std::move(earlier.obsolete_ranges)};
}

void WriteCheckpoint::Save(State state) {
  std::string value =
      fmt::format("{} {} {} {} {} {}", kFormatVersion, input_version_, run_id_,
                  state.target_version, state.unlogged_position, state.obsolete_ranges.size());
  for (const std::vector<Range>* const ranges : {&state.obsolete_ranges, &state.ranges}) {
    for (const Range& range : *ranges) {
      value += fmt::format(" {} {} {} {}", range.end_position, range.nonce_seed, range.timestamp_ms,
                           absl::Base64Escape(range.encoded_items));
    }
  }
  Replace(fmt::format("{} {}", value, state.written_position));
  state_ = std::move(state);
  save_time_ = std::chrono::steady_clock::now() + kSaveInterval;
}

void WriteCheckpoint::TakeOver(State state) {
  // A run takes a retired write for done, so it must have lost the checkpoint first.
  Save(state);
  if (state.obsolete_ranges.empty()) return;
  std::vector<SentWrite> writes;
  for (const Range& range : state.obsolete_ranges) AppendWrites(range, writes);
  RetireWrites(client_, writes, timeout_);
  state.obsolete_ranges.clear();
  Save(std::move(state));
}

void WriteCheckpoint::Remove() { Replace(std::nullopt); }

ExpiryTime WriteCheckpoint::ReadSaveTime() const {
  GetItem item{.key = key_};
  ExpiryTime expiry_time;
  client_.GetBatchWithExpiry({&item, 1}, {&expiry_time, 1});
  if (item.status == Status::kNotFound) ThrowTakenOver(key_);
  if (item.status != Status::kBufferTooSmall) {
    ThrowError("cannot read the checkpoint: {}", DescribeStatus(item.status));
  }
  return expiry_time - kTimeToLive;
}

void WriteCheckpoint::Replace(std::optional<std::string> new_value) {
  WriteItem item{.key = key_, .condition = value_ ? Condition::kIfEqual : Condition::kIfAbsent};
  if (value_) item.expected_value = *value_;
  if (new_value) {
    item.value = *new_value;
    item.time_to_live = kTimeToLive;
  }
  client_.WriteBatch({&item, 1});
  if (item.status == Status::kConditionFailed) {
    if (is_owner_) ThrowTakenOver(key_);
    throw FirstWriteConflict(
        fmt::format("another run is writing the checkpoint {}; this run stops", key_));
  }
  if (item.status != Status::kOk) {
    ThrowError("cannot write the checkpoint: {}", DescribeStatus(item.status));
  }
  value_ = std::move(new_value);
  is_owner_ = true;
}

}  // namespace slotkv::tools
