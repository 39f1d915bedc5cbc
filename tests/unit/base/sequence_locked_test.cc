#include "base/sequence_locked.h"

#include <gtest/gtest.h>

#include <thread>

namespace slotkv {
namespace {

TEST(SequenceLockedTest, ConcurrentUpdatesAreNeitherLostNorTorn) {
  constexpr uint64_t kUpdateCount = 20'000;
  using Counters = std::array<uint64_t, 4>;
  SequenceLocked<Counters> counters;
  const auto increment_counters = [&] {
    for (uint64_t count = 0; count < kUpdateCount; ++count) {
      counters.Update([](Counters& values) { values.fill(values.front() + 1); });
      const Counters values = counters.Load();
      ASSERT_EQ(values.front(), values.back());
    }
  };
  std::thread other_thread(increment_counters);
  increment_counters();
  other_thread.join();
  EXPECT_EQ(counters.Load().front(), 2 * kUpdateCount);
}

}  // namespace
}  // namespace slotkv
