#include "server/memory_lender.h"

#include <gtest/gtest.h>

#include <latch>

#include "tests/unit/index/test_index.h"
#include "tools/server/lender_thread.h"

namespace slotkv::server {
namespace {

constexpr size_t kIndexBytes = 16 * kMiB;
constexpr size_t kLimitBytes = 48 * kMiB;
constexpr size_t kMarginBytes = 16 * kMiB;

class MemoryLenderTest : public testing::Test {
 protected:
  size_t GetLoanBytes() {
    const size_t bytes = index_.GetStats().cache_capacity_bytes.Get();
    return bytes - std::min(bytes, own_cache_bytes_);
  }

  void ReadNewValues(size_t value_count) {
    for (size_t count = 0; count < value_count; ++count) {
      index_.Put(0, ++last_id_);
      index_.Read(0, last_id_, value_);
    }
  }

  // Runs the lender for `duration`, while the reserves hold `reserve_bytes` and clients read.
  void RunLender(Duration duration, size_t reserve_bytes, size_t reads_per_poll = 2) {
    while (duration > Duration::zero()) {
      ReadNewValues(reads_per_poll);
      duration -= lender_.AdjustLoans(kIndexBytes + GetLoanBytes() + reserve_bytes);
      RunTasks();
    }
  }

  void RunTasks() {
    for (; !tasks_.empty(); tasks_.pop_front()) tasks_.front()();
  }

  void BorrowMemory() {
    RunLender(std::chrono::milliseconds(600), 4 * kMiB, 200);
    ASSERT_GE(GetLoanBytes(), 7 * kMiB);
    ASSERT_LE(kIndexBytes + GetLoanBytes() + 4 * kMiB, kLimitBytes - kMarginBytes);
  }

  storage::TestIndex index_{kIndexBytes};
  const size_t own_cache_bytes_ = index_.GetStats().cache_capacity_bytes.Get();
  const std::string value_ = std::string(100 * kKiB, 'v');
  uint64_t last_id_ = 0;
  std::deque<Callback<void()>> tasks_;
  const MemoryLender::PostFunction post_task_ = [this](LoopIndex, Callback<void()> task) {
    tasks_.push_back(std::move(task));
  };
  int trim_count_ = 0;
  MemoryLender lender_{index_.GetIndex(), kLimitBytes, 1,
                       post_task_,        post_task_,  [this] { ++trim_count_; }};
};

TEST_F(MemoryLenderTest, LendsNothingToACacheWithFreeMemory) {
  RunLender(std::chrono::seconds(2), 0);
  EXPECT_EQ(GetLoanBytes(), 0);
}

TEST_F(MemoryLenderTest, RecallsMemoryForABurstAndLendsItAgainLater) {
  BorrowMemory();
  RunLender(std::chrono::milliseconds(1), 16 * kMiB);
  EXPECT_EQ(GetLoanBytes(), 0);
  RunLender(std::chrono::seconds(2), 4 * kMiB, 200);
  EXPECT_EQ(GetLoanBytes(), 0);
  RunLender(std::chrono::seconds(3), 4 * kMiB);
  BorrowMemory();
}

TEST_F(MemoryLenderTest, TrimsTheHeapOnceAfterABurst) {
  BorrowMemory();
  RunLender(std::chrono::minutes(1), 4 * kMiB, 0);
  RunLender(std::chrono::seconds(10), 20 * kMiB, 0);
  EXPECT_EQ(trim_count_, 0);
  RunLender(std::chrono::minutes(2), 4 * kMiB, 0);
  EXPECT_EQ(trim_count_, 1);
}

TEST_F(MemoryLenderTest, RecallsMemoryIfTheResidentSizeIsUnknown) {
  BorrowMemory();
  lender_.AdjustLoans(0);
  RunTasks();
  EXPECT_EQ(GetLoanBytes(), 0);
}

TEST_F(MemoryLenderTest, DiscardsAnOfferThatARecallHasOvertaken) {
  BorrowMemory();
  lender_.AdjustLoans(kIndexBytes);
  ASSERT_EQ(tasks_.size(), 1);
  lender_.RecallIfUrgent(0, kLimitBytes);
  RunTasks();
  EXPECT_EQ(GetLoanBytes(), 0);
  EXPECT_FALSE(lender_.HasLoans());
}

TEST_F(MemoryLenderTest, ACoreRecallsItsLoanWhileThePollingThreadIsStalledInAPoll) {
  ReadNewValues(400);
  const Counter& loan_bytes = index_.GetStats().loan_bytes;
  const auto runtime = io::Runtime::Create({.spin_interval = {}}).value();
  std::atomic<std::thread::id> core_thread_id;
  // Offers use the same queue, so this runs before the first watchdog.
  runtime->PostFromAnyThread(0, [&] { core_thread_id = std::this_thread::get_id(); });
  std::atomic<bool> is_stalled = false;
  std::latch end_of_stall(1);
  tools::LenderThread thread(*runtime, index_.GetIndex(), kLimitBytes, [&] {
    if (std::this_thread::get_id() != core_thread_id && loan_bytes.Get() > 0) {
      is_stalled = true;
      end_of_stall.wait();
    }
    return is_stalled ? kLimitBytes : kIndexBytes;
  });
  runtime->Start();

  const auto deadline = std::chrono::steady_clock::now() + std::chrono::minutes(1);
  while ((!is_stalled || loan_bytes.Get() > 0) && std::chrono::steady_clock::now() < deadline) {
    std::this_thread::sleep_for(std::chrono::milliseconds(1));
  }
  EXPECT_TRUE(is_stalled);
  EXPECT_LT(std::chrono::steady_clock::now(), deadline) << "the loan was not recalled";
  end_of_stall.count_down();
  thread.Stop();
  runtime->Stop();
}

}  // namespace
}  // namespace slotkv::server
