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

constexpr std::string_view kFormatVersion = "4";
constexpr std::chrono::milliseconds kSaveInterval(500);
constexpr std::chrono::hours kMaxAge(24);
// Without its checkpoint, a repeated command writes every key again. The key has an expiry time
// only for ReadSaveTime().
constexpr std::chrono::years kTimeToLive(100);

// The version, the input's version and the run's ID precede the numbers of the state.
constexpr size_t kHeaderFieldCount = 3;
constexpr size_t kStateFieldCount = 7;
constexpr size_t kRangeFieldCount = 4;

using Range = WriteCheckpoint::Range;

struct FirstWriteConflict : std::runtime_error {
  using std::runtime_error::runtime_error;
};

// Calls `visit` with the position and slot of each item. Returns whether they are well-formed.
bool VisitItems(const Range& range, const std::function<void(uint64_t, SlotId)>& visit) {
  ByteReader reader(range.encoded_items);
  for (uint64_t position = 0; reader.IsValid() && !reader.IsAtEnd(); ++position) {
    position += reader.ReadVarint();
    const auto slot = reader.ReadFixed<SlotId>();
    if (slot >= kSlotCount) return false;
    visit(position, slot);
  }
  return reader.IsValid();
}

bool AppendWrites(const Range& range, std::vector<SentWrite>& writes) {
  return VisitItems(range, [&](uint64_t position, SlotId slot) {
    writes.push_back({slot, range.GetId(position)});
  });
}

// Requires: `positions` is sorted.
std::string EncodePositions(std::span<const uint64_t> positions) {
  std::string bytes;
  uint64_t previous_position = 0;
  for (const uint64_t position : positions) {
    AppendVarint(bytes, position - std::exchange(previous_position, position));
  }
  return absl::Base64Escape(bytes);
}

bool DecodePositions(const std::string& text, std::vector<uint64_t>& positions) {
  std::string bytes;
  if (!absl::Base64Unescape(text, &bytes)) return false;
  ByteReader reader(bytes);
  for (uint64_t position = 0; reader.IsValid() && !reader.IsAtEnd();) {
    position += reader.ReadVarint();
    positions.push_back(position);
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
      !absl::SimpleAtoi(fields[2], &state.resolved_position) ||
      !DecodePositions(fields[3], state.refused_positions) ||
      !absl::SimpleAtoi(fields[4], &state.input_checksum) ||
      !absl::SimpleAtoi(fields[5], &obsolete_count) ||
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

void ThrowAmbiguousRepetition(std::string_view cause) {
  ThrowError(
      "an interrupted run has written a part of this input, and {}. Pass --resume to write only "
      "the rest, or --restart to write everything again, also over newer writes",
      cause);
}

std::vector<uint64_t> WriteCheckpoint::Range::ListPositions() const {
  std::vector<uint64_t> positions;
  VisitItems(*this, [&](uint64_t position, SlotId) { positions.push_back(position); });
  return positions;
}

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

void WriteCheckpoint::Claim(const std::function<void()>& take_over, RunMarker* marker) {
  marker_ = marker;
  const auto attempt_claim = [&] {
    if (marker != nullptr) marker->CheckIsLatest();  // Otherwise it would stop the later run.
    take_over();
  };
  try {
    attempt_claim();
  } catch (const FirstWriteConflict&) {
    // A run that was just paused or killed can have one save in flight.
    Load();
    attempt_claim();
  }
}

void WriteCheckpoint::Load() {
  value_.reset();
  loaded_input_version_.clear();
  state_.reset();
  state_of_other_input_.reset();
  std::string value;
  const Status status = client_.Get(key_, value);
  if (status == Status::kNotFound) return;
  if (status != Status::kOk) ThrowError("cannot read the checkpoint: {}", DescribeStatus(status));
  value_ = value;
  const std::vector<std::string> fields = absl::StrSplit(value, ' ');
  if (const std::optional<State> state = DecodeState(fields)) {
    loaded_input_version_ = fields[1];
    (loaded_input_version_ == input_version_ ? state_ : state_of_other_input_) = state;
  } else if (!should_restart_) {
    ThrowError(
        "the checkpoint {} is of another release; finish the interrupted command with that "
        "release, or pass --restart to write everything again",
        key_);
  }
}

WriteCheckpoint::State WriteCheckpoint::GetRestartState() const {
  State earlier = GetStateOfAnyInput().value_or(State{});
  std::ranges::move(earlier.ranges, std::back_inserter(earlier.obsolete_ranges));
  return {.obsolete_ranges = std::move(earlier.obsolete_ranges)};
}

void WriteCheckpoint::Save(State state) {
  std::string value = fmt::format("{} {} {} {} {} {} {} {} {}", kFormatVersion, input_version_,
                                  run_id_, state.target_version, state.unlogged_position,
                                  state.resolved_position, EncodePositions(state.refused_positions),
                                  state.input_checksum, state.obsolete_ranges.size());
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

void WriteCheckpoint::Remove() {
  if (value_) Replace(std::nullopt);
}

bool WriteCheckpoint::IsStale() const {
  return std::chrono::system_clock::now() - ReadSaveTime() > kMaxAge;
}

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
  if (!new_value && item.status == Status::kUnknownOutcome) {
    fmt::print(stderr, "The checkpoint {} may remain. To write this input again, pass --restart.\n",
               key_);
  } else if (item.status != Status::kOk) {
    ThrowError("cannot write the checkpoint: {}", DescribeStatus(item.status));
  }
  value_ = std::move(new_value);
  is_owner_ = true;
  if (marker_ != nullptr) std::exchange(marker_, nullptr)->Release();
}

}  // namespace slotkv::tools
