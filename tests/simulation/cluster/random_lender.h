#pragma once

#include "io/loop/event_loop.h"
#include "storage/index/index.h"
#include "tests/simulation/world/random.h"

namespace slotkv::simulation {

// Lends memory to one partition's cache and recalls it, at random. It stands in for
// server::MemoryLender, whose unit exceeds the memory of a simulated cache.
class RandomLender {
 public:
  // `loop` is the partition's owner core.
  RandomLender(io::EventLoop& loop, storage::PartitionIndex& partition, Random& random);

 private:
  void ScheduleResize();
  void ContinueResize();

  storage::PartitionIndex& partition_;
  Random& random_;
  size_t lent_bytes_ = 0;
  size_t target_bytes_ = 0;
  const std::unique_ptr<io::Timer> timer_;
};

}  // namespace slotkv::simulation
