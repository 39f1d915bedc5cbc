#include "tests/simulation/cluster/random_lender.h"

#include <algorithm>

#include "base/instrumentation.h"

namespace slotkv::simulation {
namespace {

using namespace std::chrono_literals;

constexpr size_t kMaxLoanBytes = 64 * kKiB;

}  // namespace

RandomLender::RandomLender(io::EventLoop& loop, storage::PartitionIndex& partition, Random& random)
    : partition_(partition),
      random_(random),
      timer_(loop.CreateTimer([this] { ContinueResize(); })) {
  ScheduleResize();
}

void RandomLender::ScheduleResize() {
  const size_t max_bytes = std::min(partition_.GetLoanRegion().size(), kMaxLoanBytes);
  const size_t max_line_count = random_.DrawBool(0.5) ? 0 : max_bytes / kCacheLineBytes;
  target_bytes_ = random_.DrawBetween(0, max_line_count) * kCacheLineBytes;
  timer_->Start(random_.DrawDuration({0s, 1s}));
}

void RandomLender::ContinueResize() {
  if (partition_.ResizeLoan(target_bytes_) != storage::LoanStatus::kResized) {
    return timer_->Start(random_.DrawDuration({0ms, 5ms}));
  }
  if (target_bytes_ < lent_bytes_) {
    SLOTKV_PROBE("cache.loan_recalled");
    // Exposes any later use of the recalled memory.
    std::ranges::fill(partition_.GetLoanRegion().first(lent_bytes_).subspan(target_bytes_), '\xDB');
  }
  lent_bytes_ = target_bytes_;
  ScheduleResize();
}

}  // namespace slotkv::simulation
