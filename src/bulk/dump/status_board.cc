#include "bulk/dump/status_board.h"

#include "base/throw_error.h"
#include "bulk/format/record_file.h"
#include "client/core/batch_access.h"

namespace slotkv::bulk {
namespace {

using client::BatchAccess;

constexpr std::chrono::milliseconds kHeartbeatInterval(100);
constexpr std::chrono::milliseconds kReadIntervalPerPart(2);
constexpr std::chrono::milliseconds kMinReadInterval(20);
constexpr std::string_view kCutSuffix = ".cut";

}  // namespace

StatusBoard::StatusBoard(Client& client, const DumpOptions& options, uint64_t source_id)
    : client_(client), options_(options), own_status_{.source_id = source_id} {
  if (options.part.count > 1) {
    CheckRecordFile(GetStatusPath(options.part.index));
    if (options.part.index == 0) CheckRecordFile(AppendSuffix(options.path, kCutSuffix));
  }
  for (uint32_t index = 0; index < options.part.count; ++index) {
    if ((index == 0) == (options.part.index == 0)) continue;
    heartbeats_.push_back({index, ReadLastStatus(index).heartbeat, BatchAccess::GetTime(client)});
  }
  watched_statuses_.resize(heartbeats_.size());
}

PartStatus StatusBoard::ReadLastStatus(uint32_t part_index) const {
  return ReadRecordFile<PartStatus>(GetStatusPath(part_index)).value_or(PartStatus{});
}

bool StatusBoard::HasFirstPartEnded() const { return !exists(GetStatusPath(0)); }

void StatusBoard::PublishStatus() {
  if (options_.part.count == 1) return;
  const Instant now = BatchAccess::GetTime(client_);
  if (own_status_ == published_status_ && now < write_time_) return;
  own_status_.heartbeat = client_.CreateWriteId().nonce;
  WriteRecordFile(GetStatusPath(options_.part.index), own_status_);
  published_status_ = own_status_;
  write_time_ = now + kHeartbeatInterval;
}

void StatusBoard::ExchangeStatuses() {
  PublishStatus();
  const Instant now = BatchAccess::GetTime(client_);
  if (now < read_time_) return;
  for (size_t index = 0; index < heartbeats_.size(); ++index) {
    ReadStatus(heartbeats_[index], watched_statuses_[index], now);
  }
  read_time_ = BatchAccess::GetTime(client_) +
               std::max(kMinReadInterval, kReadIntervalPerPart * std::ssize(heartbeats_));
}

void StatusBoard::PublishFailure(std::string_view error) noexcept {
  try {
    own_status_.stage = PartStatus::Stage::kFailed;
    own_status_.error = error;
    PublishStatus();
  } catch (const std::exception&) {
    return;  // The other parts then time out, and the caller reports its own error.
  }
}

void StatusBoard::RemoveFiles() {
  if (options_.part.count == 1) return;
  if (options_.part.index == 0) RemoveRecordFile(AppendSuffix(options_.path, kCutSuffix));
  RemoveRecordFile(GetStatusPath(options_.part.index));
}

void StatusBoard::WriteCut(const SharedCut& cut) const {
  if (options_.part.count > 1) WriteRecordFile(AppendSuffix(options_.path, kCutSuffix), cut);
}

std::optional<SharedCut> StatusBoard::ReadCut() const {
  auto cut = ReadRecordFile<SharedCut>(AppendSuffix(options_.path, kCutSuffix));
  const bool is_valid = cut && cut->ready_ids.size() == options_.part.count &&
                        cut->positions.size() == BatchAccess::GetSlotCount(client_);
  return is_valid ? cut : std::nullopt;
}

std::filesystem::path StatusBoard::GetStatusPath(uint32_t part_index) const {
  return AppendSuffix(options_.path, fmt::format(".part{}.status", part_index));
}

void StatusBoard::ReadStatus(Heartbeat& heartbeat, PartStatus& status, Instant now) {
  const uint32_t index = heartbeat.part_index;
  std::optional<PartStatus> stored = ReadRecordFile<PartStatus>(GetStatusPath(index));
  if (!stored || stored->heartbeat == heartbeat.value) {
    // A running part can spend up to the client's timeout in one request.
    const Duration timeout = 2 * BatchAccess::GetDefaultTimeout(client_);
    if (now - heartbeat.change_time < timeout) return;
    ThrowError(
        "part {} of the dump has not been running for {:.3g} s. Each part needs the same "
        "directory. "
        "To continue, repeat the command with --resume for every part.",
        index, std::chrono::duration<double>(timeout).count());
  }
  heartbeat = {index, stored->heartbeat, now};
  status = *std::move(stored);
  if (status.source_id != own_status_.source_id) {
    ThrowError("part {} of the dump has another cluster, count of parts, previous dump or table",
               index);
  }
  if (status.stage == PartStatus::Stage::kFailed) {
    ThrowError("part {} of the dump has failed: {}", index, status.error);
  }
}

}  // namespace slotkv::bulk
