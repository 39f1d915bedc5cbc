#include "tools/bulk/write_checkpoint.h"

#include <absl/strings/numbers.h>

#include "tools/common/errors.h"

namespace slotkv::tools {
namespace {

constexpr int kFormatVersion = 1;
constexpr std::chrono::milliseconds kSaveInterval(500);
constexpr std::chrono::hours kTimeToLive(24);

void CheckStatus(Status status, std::string_view verb) {
  if (status != Status::kOk)
    ThrowError("cannot {} the checkpoint: {}", verb, DescribeStatus(status));
}

}  // namespace

WriteCheckpoint::WriteCheckpoint(Client& client, std::string_view task_name,
                                 std::string_view input_version)
    : client_(client),
      key_(fmt::format("{}{}", kCheckpointKeyPrefix, task_name)),
      value_prefix_(fmt::format("{} {} ", kFormatVersion, input_version)) {
  std::string value;
  const Status status = client.Get(key_, value);
  if (status == Status::kNotFound) return;
  CheckStatus(status, "read");
  uint64_t position = 0;
  const bool is_resumable = value.starts_with(value_prefix_) &&
                            absl::SimpleAtoi(value.substr(value_prefix_.size()), &position);
  loaded_state_ = is_resumable ? State::kResumable : State::kOfOtherInput;
  if (is_resumable) loaded_position_ = position;
}

void WriteCheckpoint::Save(uint64_t position) {
  const std::string value = value_prefix_ + std::to_string(position);
  WriteItem item{.key = key_, .value = value, .time_to_live = kTimeToLive};
  client_.WriteBatch({&item, 1});
  CheckStatus(item.status, "write");
  save_time_ = std::chrono::steady_clock::now() + kSaveInterval;
}

void WriteCheckpoint::Remove() { CheckStatus(client_.Delete(key_), "delete"); }

}  // namespace slotkv::tools
