#pragma once

#include <gtest/gtest.h>

#include "base/arena.h"
#include "storage/io_scheduler.h"
#include "tests/simulation/world/world.h"

namespace slotkv::storage {

using std::chrono_literals::operator""us;
using std::chrono_literals::operator""ms;
using std::chrono_literals::operator""s;

// A process with two cores, their schedulers and one file.
class SimulatedDevice {
 public:
  static constexpr size_t kFileBytes = 16 * kMiB;

  explicit SimulatedDevice(uint32_t sector_bytes = 512)
      : machine_(world_.AddMachine("node0", sector_bytes)),
        process_(machine_.StartProcess(2)),
        file_(process_->GetFileSystem().OpenFile("data", kFileBytes).value()),
        schedulers_(DeviceScheduler::Create(process_->GetServingLoops())) {
    SetLatency(100us);
  }

  simulation::World& GetWorld() { return world_; }
  simulation::Machine& GetMachine() { return machine_; }
  simulation::Disk& GetDisk() { return machine_.GetDisk(); }
  simulation::Process& GetProcess() { return *process_; }
  io::FileHandle GetFile() const { return file_; }
  IoScheduler& GetScheduler(LoopIndex core) { return schedulers_->GetScheduler(core); }
  std::span<char> GetBuffer(size_t size) { return buffer_.GetBytes().first(size); }

  void SetLatency(Duration latency) { GetDisk().GetConditions().latency = {latency, latency}; }

  // Writes GetBuffer(size) durably and waits for the result.
  absl::Status WriteBuffer(IoClass io_class, uint64_t offset, size_t size) {
    std::optional<absl::Status> result;
    GetScheduler(0).Write(io_class, file_, offset, GetBuffer(size), io::WriteMode::kDurable,
                          [&](const absl::Status& status) { result = status; });
    EXPECT_TRUE(world_.RunUntil([&] { return result.has_value(); }, 10s));
    return result.value();
  }

 private:
  Arena buffer_{3 * kMiB / 2};
  simulation::World world_{1};
  simulation::Machine& machine_;
  std::unique_ptr<simulation::Process> process_;
  io::FileHandle file_;
  std::unique_ptr<DeviceScheduler> schedulers_;
};

}  // namespace slotkv::storage
