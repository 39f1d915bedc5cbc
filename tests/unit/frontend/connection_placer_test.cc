#include "frontend/connection/connection_placer.h"

#include <gtest/gtest.h>

#include <array>

namespace slotkv::frontend {
namespace {

using namespace std::chrono_literals;

TEST(ConnectionPlacerTest, PlacesABurstByLoadAndThenByCount) {
  using Counts = std::array<size_t, 2>;
  struct TestCase {
    std::string_view name;
    std::array<ConnectionPlacer::CoreSample, 2> samples;  // After one second.
    size_t new_count;
    Counts expected_counts;
  };
  const TestCase test_cases[] = {
      {"idle cores get equal counts", {{{0ms, 4}, {0ms, 0}}}, 8, {6, 6}},
      {"a small difference is ignored", {{{60ms, 1000}, {10ms, 1000}}}, 10, {1005, 1005}},
      {"a busy core with few connections gets none", {{{900ms, 1}, {100ms, 20}}}, 5, {1, 25}},
      {"a large burst also reaches the busy core", {{{750ms, 4}, {250ms, 5}}}, 25, {14, 20}},
  };
  for (TestCase test_case : test_cases) {
    SCOPED_TRACE(test_case.name);
    ConnectionPlacer placer(2);
    placer.UpdateLoads(std::array<ConnectionPlacer::CoreSample, 2>{}, Instant(1s));
    auto& samples = test_case.samples;
    for (size_t count = 0; count < test_case.new_count; ++count) {
      ++samples[placer.SelectCore(samples, Instant(2s))].connection_count;
    }
    EXPECT_EQ((Counts{samples[0].connection_count, samples[1].connection_count}),
              test_case.expected_counts);
  }
}

}  // namespace
}  // namespace slotkv::frontend
