// A deterministic, single-threaded simulation of machines, their disks and the network between
// them. Equal seeds and equal calls give equal executions.
//
//   World world(seed);
//   Machine& machine = world.AddMachine("node0");
//   std::unique_ptr<Process> process = machine.StartProcess(/*serving_loop_count=*/2);
//   auto server = std::make_unique<Server>(process->GetLoop(0), process->GetFileSystem());
//   EXPECT_TRUE(world.RunUntil([&] { return server->IsReady(); }, 1s));
//   machine.LosePower();  // Or process->Crash().
//   server.reset();
//   process = machine.StartProcess(2);
//
// Between runs, a test may call the objects of any loop. Faults are methods of Process, Machine,
// Clock, Disk and Network.
#pragma once

#include <absl/functional/function_ref.h>

#include <deque>
#include <string>

#include "tests/simulation/world/process.h"

namespace slotkv::simulation {

class World {
 public:
  explicit World(uint64_t seed) : scheduler_(seed), network_(scheduler_), events_(scheduler_) {}

  // `name` is the host in the machine's addresses: "node0" gives "node0:7000".
  Machine& AddMachine(std::string name, uint32_t sector_bytes = 512);
  Network& GetNetwork() { return network_; }
  Random& GetRandom() { return scheduler_.GetRandom(); }

  // Returns the true time, which starts at zero. A machine's clock has another origin and rate.
  Instant GetTime() const { return scheduler_.GetTime(); }
  uint64_t GetEventCount() const { return scheduler_.GetEventCount(); }

  // Runs `action` after `delay`, outside every process. It may crash and destroy processes.
  void Schedule(Duration delay, Callback<void()> action) {
    events_.ScheduleOnce(delay, std::move(action));
  }

  void RunFor(Duration duration);
  // Runs until `predicate`, which is evaluated before each event, holds. Returns false on timeout.
  [[nodiscard]] bool RunUntil(absl::FunctionRef<bool()> predicate, Duration timeout);

 private:
  Scheduler scheduler_;
  Network network_;
  std::deque<Machine> machines_;
  EventGroup events_;
};

}  // namespace slotkv::simulation
