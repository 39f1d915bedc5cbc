#include <gtest/gtest.h>

#include <algorithm>
#include <thread>

#include "base/arena.h"
#include "base/epoch_domain.h"

namespace slotkv {
namespace {

TEST(ArenaTest, IsZeroFilledAndAligned) {
  for (const size_t size : {size_t{100}, Arena::kHugePageBytes + 4096}) {
    const Arena arena(size);
    EXPECT_EQ(std::ranges::count(arena.GetBytes(), 0), size);
    EXPECT_EQ(reinterpret_cast<uintptr_t>(arena.GetBytes().data()) % Arena::kHugePageBytes, 0);
  }
}

TEST(EpochDomainTest, OnlyEarlierReadersDelayReclamation) {
  EpochDomain domain(2);
  domain.Enter(0);
  const uint64_t token = domain.Advance();
  domain.Enter(1);
  EXPECT_FALSE(domain.IsReclaimable(token));
  domain.Retain(0, domain.GetEpoch());
  EXPECT_TRUE(domain.IsReclaimable(token));

  const uint64_t later_token = domain.Advance();
  domain.Leave(0);
  EXPECT_FALSE(domain.IsReclaimable(later_token));
  domain.Leave(1);
  EXPECT_TRUE(domain.IsReclaimable(later_token));
}

TEST(EpochDomainTest, ReaderNeverSeesAReclaimedValue) {
  EpochDomain domain(1);
  int values[2] = {1, 0};  // Zero marks the reclaimed one.
  std::atomic<int*> current = &values[0];
  const std::jthread reader([&](const std::stop_token& stop) {
    while (!stop.stop_requested()) {
      domain.Enter(0);
      EXPECT_EQ(*current.load(std::memory_order_acquire), 1);
      domain.Leave(0);
      std::this_thread::yield();
    }
  });
  for (int step = 0; step < 20000; ++step) {
    values[(step + 1) % 2] = 1;
    current.store(&values[(step + 1) % 2], std::memory_order_release);
    const uint64_t token = domain.Advance();
    while (!domain.IsReclaimable(token)) std::this_thread::yield();
    values[step % 2] = 0;
  }
}

}  // namespace
}  // namespace slotkv
