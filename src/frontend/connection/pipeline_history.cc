#include "frontend/connection/pipeline_history.h"

#include "base/checksum.h"
#include "replication/resend/pipeline_table.h"

namespace slotkv::frontend {
namespace {

using namespace std::chrono_literals;
using protocol::PipelineId;

constexpr std::array<Duration, std::tuple_size_v<replication::PipelineReports>> kMinPauses = {
    0ms, 25ms, 250ms, Duration::max()};

}  // namespace

void PipelineHistory::Start::AddWrite(uint32_t hash) {
  if (hashed_count == PipelineId::kPrefixWriteCount) return;
  if (hashed_count == 0) {
    id.first_hash = hash;
  } else {
    id.prefix_hash |= hash & replication::GetPrefixMask(hashed_count) &
                      ~replication::GetPrefixMask(hashed_count - 1);
  }
  ++hashed_count;
}

protocol::WritePosition PipelineHistory::AddWrite(const protocol::WriteOrigin& origin,
                                                  std::optional<Duration> pause) {
  const auto hash = static_cast<uint32_t>(ComputeChecksum(AsBytes(origin.GetCommandHash())));
  is_idle_ = false;
  connection_start_.AddWrite(hash);
  for (size_t level = 0; level < starts_.size(); ++level) {
    Start& start = starts_[level];
    if (pause && *pause >= kMinPauses[level]) {
      start = {.sequence = origin.sequence, .index = write_count_};
    }
    start.AddWrite(hash);
    // A client that repeats its pipelines would otherwise seem to resend all of its repetitions.
    if (start.id == starts_.front().id && start.hashed_count == starts_.front().hashed_count)
      start = starts_.front();
  }
  const auto describe_start = [](const Start& start) {
    return protocol::WritePosition::Start{start.id, start.index};
  };
  return {write_count_++,
          {describe_start(connection_start_), describe_start(starts_.back()),
           describe_start(starts_.front())}};
}

replication::PipelineReports PipelineHistory::BuildReports() const {
  replication::PipelineReports reports;
  std::ranges::transform(starts_, reports.begin(), [&](const Start& start) {
    return replication::PipelineReport{start.id, start.sequence, write_count_ - start.index};
  });
  if (is_idle_) reports = {reports.front()};
  return reports;
}

}  // namespace slotkv::frontend
