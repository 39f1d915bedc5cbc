#include "tools/bulk/run_marker.h"

#include "tools/bulk/write_checkpoint.h"
#include "tools/common/errors.h"

namespace slotkv::tools {
namespace {

// Removes the key of a killed run. A run whose key has expired stops.
constexpr std::chrono::days kTimeToLive(30);

void CheckStatus(Status status, std::string_view verb) {
  if (status == Status::kConditionFailed || status == Status::kNotFound) {
    ThrowError("another run has taken over while this one checked its input; this run stops");
  }
  if (status != Status::kOk) {
    ThrowError("cannot {} the checkpoint: {}", verb, DescribeStatus(status));
  }
}

}  // namespace

RunMarker::RunMarker(Client& client, std::string_view task_name)
    : client_(client),
      key_(fmt::format("{}run:{}", kCheckpointKeyPrefix, task_name)),
      run_id_(std::to_string(client.CreateWriteId().nonce)) {
  WriteItem item{.key = key_, .value = run_id_, .time_to_live = kTimeToLive};
  client_.WriteBatch({&item, 1});
  CheckStatus(item.status, "write");
}

RunMarker::~RunMarker() {
  if (!is_released_) DeleteKey();
}

void RunMarker::CheckIsLatest() const {
  std::string value;
  const Status status = client_.Get(key_, value);
  CheckStatus(status == Status::kOk && value != run_id_ ? Status::kConditionFailed : status,
              "read");
}

void RunMarker::Release() {
  is_released_ = true;
  CheckStatus(DeleteKey(), "write");
}

Status RunMarker::DeleteKey() {
  WriteItem item{.key = key_, .condition = Condition::kIfEqual, .expected_value = run_id_};
  client_.WriteBatch({&item, 1});
  return item.status;
}

}  // namespace slotkv::tools
