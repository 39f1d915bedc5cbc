#include "server/memory_lender.h"

#include <algorithm>

#include "base/arena.h"

namespace slotkv::server {
namespace {

constexpr size_t kUnitBytes = Arena::kHugePageBytes;
constexpr size_t kMarginBytesPerCore = 8 * kMiB;
constexpr size_t kBaseMarginBytes = 8 * kMiB;
constexpr Duration kIdlePollInterval = std::chrono::milliseconds(500);  // While nothing is lent.
constexpr Duration kRecallPollInterval = std::chrono::microseconds(500);
// After a recall. Lending between the bursts of a series would only evict values again.
constexpr Duration kLendingDelay = std::chrono::seconds(5);
// The allocator keeps the pages that a burst has freed. A trim blocks allocations, so it is rare.
constexpr Duration kTrimDelay = std::chrono::seconds(30);
constexpr size_t kFullCachePercent = 85;
constexpr int kResizeStepsPerTask = 4;

// Returns the longest prefix of `region` within `max_bytes` that ends with a whole huge page.
size_t RoundDownLoan(std::span<char> region, size_t max_bytes) {
  const size_t bytes = std::min(max_bytes, region.size());
  return bytes - std::min(bytes, reinterpret_cast<uintptr_t>(region.data() + bytes) % kUnitBytes);
}

bool IsCacheFull(const storage::IndexStats& stats) {
  return stats.cache_bytes.Get() * 100 > stats.cache_capacity_bytes.Get() * kFullCachePercent;
}

}  // namespace

MemoryLender::MemoryLender(storage::Index& index, size_t limit_bytes, size_t core_count,
                           PostFunction post_from_thread, PostFunction post_from_core,
                           std::function<void()> trim_heap)
    : margin_bytes_(std::min(kBaseMarginBytes + core_count * kMarginBytesPerCore, limit_bytes)),
      target_resident_bytes_(limit_bytes - margin_bytes_),
      post_from_thread_(std::move(post_from_thread)),
      post_from_core_(std::move(post_from_core)),
      trim_heap_(std::move(trim_heap)),
      loans_(index.GetPartitionCount()) {
  for (size_t partition_index = 0; partition_index < loans_.size(); ++partition_index) {
    loans_[partition_index].partition = &index.GetPartition(partition_index);
    loans_[partition_index].core = partition_index % core_count;
  }
}

Duration MemoryLender::AdjustLoans(size_t resident_bytes) {
  if (resident_bytes == 0) resident_bytes = target_resident_bytes_ + margin_bytes_;
  is_urgent_ = IsRecallUrgent(resident_bytes);
  Duration delay = HasLoans() ? kPollInterval : kIdlePollInterval;
  if (resident_bytes > target_resident_bytes_) {
    lending_delay_ = kLendingDelay;
    if (trim_delay_ == Duration::zero()) trim_delay_ = kTrimDelay;
    for (Loan& loan : loans_) {
      if (loan.lent_bytes == 0) continue;
      post_from_thread_(loan.core,
                        [this, &loan, bytes = ComputeRecallTarget(loan, resident_bytes)] {
                          ShrinkLoan(loan, bytes);
                        });
      delay = kRecallPollInterval;
    }
  } else if (lending_delay_ == Duration::zero() &&
             resident_bytes + 2 * kUnitBytes <= target_resident_bytes_ && TryOfferUnit()) {
    delay = kPollInterval;
  }
  lending_delay_ -= std::min(lending_delay_, delay);
  if (trim_delay_ > Duration::zero() && trim_delay_ <= delay) trim_heap_();
  trim_delay_ -= std::min(trim_delay_, delay);
  return delay;
}

void MemoryLender::RecallIfUrgent(LoopIndex core, size_t resident_bytes) {
  if (!IsRecallUrgent(resident_bytes)) return;
  is_urgent_ = true;
  for (Loan& loan : loans_) {
    if (loan.core == core) ShrinkLoan(loan, ComputeRecallTarget(loan, resident_bytes));
  }
}

// A core sets `lent_bytes` before it clears `has_offer`.
bool MemoryLender::HasLoans() const {
  return std::ranges::any_of(
      loans_, [](const Loan& loan) { return loan.has_offer || loan.lent_bytes > 0; });
}

bool MemoryLender::IsRecallUrgent(size_t resident_bytes) const {
  return resident_bytes > target_resident_bytes_ + margin_bytes_ / 4;
}

// Both `lent_bytes` and `resident_bytes` include what a recall in progress will release, so
// repeated requests do not add up.
size_t MemoryLender::ComputeRecallTarget(const Loan& loan, size_t resident_bytes) const {
  const auto borrower_count = static_cast<size_t>(
      std::ranges::count_if(loans_, [](const Loan& other) { return other.lent_bytes > 0; }));
  // The reserves may keep growing while the caches evict.
  const size_t required_bytes = 2 * (resident_bytes - target_resident_bytes_);
  const size_t share_bytes = required_bytes / std::max<size_t>(borrower_count, 1) + 1;
  const size_t lent_bytes = loan.lent_bytes;
  return RoundDownLoan(loan.partition->GetLoanRegion(),
                       lent_bytes - std::min(share_bytes, lent_bytes));
}

// Faulting in a huge page can take milliseconds, so one call lends only one.
bool MemoryLender::TryOfferUnit() {
  for (size_t count = 0; count < loans_.size(); ++count) {
    Loan& loan = loans_[next_loan_index_++ % loans_.size()];
    if (loan.has_offer || !IsCacheFull(loan.partition->GetStats())) continue;
    const std::span<char> region = loan.partition->GetLoanRegion();
    const size_t begin_bytes = loan.lent_bytes;
    const size_t end_bytes = RoundDownLoan(region, begin_bytes + kUnitBytes);
    if (end_bytes == begin_bytes) continue;
    const std::span<char> pages = region.first(end_bytes).subspan(begin_bytes);
    Arena::FaultInPages({&pages, 1});
    loan.has_offer = true;
    post_from_thread_(loan.core, [this, &loan, begin_bytes, end_bytes] {
      AcceptOffer(loan, begin_bytes, end_bytes);
    });
    return true;
  }
  return false;
}

void MemoryLender::AcceptOffer(Loan& loan, size_t begin_bytes, size_t end_bytes) {
  if (loan.target_bytes == begin_bytes && !loan.resize_bytes) {
    loan.lent_bytes = loan.target_bytes = end_bytes;
    ContinueResize(loan);
  } else {  // A recall has overtaken the offer.
    Arena::ReleasePages(loan.partition->GetLoanRegion().first(end_bytes).subspan(begin_bytes));
  }
  loan.has_offer = false;
}

void MemoryLender::ShrinkLoan(Loan& loan, size_t max_bytes) {
  if (max_bytes >= loan.target_bytes) return;
  loan.target_bytes = max_bytes;
  if (!loan.resize_bytes) ContinueResize(loan);
}

// An urgent recall keeps the core from everything else, and so from allocating.
void MemoryLender::ContinueResize(Loan& loan) {
  const size_t bytes = loan.resize_bytes.value_or(loan.target_bytes);
  loan.resize_bytes = bytes;
  auto status = storage::LoanStatus::kEvicting;
  for (int step = 0;
       status == storage::LoanStatus::kEvicting && (step < kResizeStepsPerTask || is_urgent_);
       ++step) {
    status = loan.partition->ResizeLoan(bytes);
  }
  if (status == storage::LoanStatus::kResized) {
    Arena::ReleasePages(loan.partition->GetLoanRegion().first(loan.lent_bytes).subspan(bytes));
    loan.lent_bytes = bytes;
    if (bytes == loan.target_bytes) return loan.resize_bytes.reset();
    loan.resize_bytes = loan.target_bytes;
  }
  post_from_core_(loan.core, [this, &loan] { ContinueResize(loan); });
}

}  // namespace slotkv::server
