#pragma once

#include <memory>
#include <string>
#include <vector>

#include "tests/simulation/world/clock.h"
#include "tests/simulation/world/disk.h"
#include "tests/simulation/world/network.h"

namespace slotkv::simulation {

class Process;

class Machine {
 public:
  Machine(Scheduler& scheduler, Network& network, size_t index, std::string name,
          uint32_t sector_bytes);
  Machine(const Machine&) = delete;
  Machine& operator=(const Machine&) = delete;
  ~Machine();

  size_t GetIndex() const { return index_; }
  const std::string& GetName() const { return name_; }  // The host in this machine's addresses.
  Clock& GetClock() { return clock_; }
  Disk& GetDisk() { return disk_; }
  Network& GetNetwork() { return network_; }
  Scheduler& GetScheduler() { return scheduler_; }

  // See SimulatedCpu. With the default of zero, no task yields and no loop is busy.
  Duration GetMaxTaskTimeStep() const { return max_task_time_step_; }
  void SetMaxTaskTimeStep(Duration step) { max_task_time_step_ = step; }
  // The machine's loops run only in the first `percent` ms of every 100, as under a CPU quota.
  int GetCpuPercent() const { return cpu_percent_; }
  void SetCpuPercent(int percent) { cpu_percent_ = percent; }
  // All of the machine's outgoing segments share it.
  Throttle& GetLinkThrottle() const { return link_throttle_; }

  // Starts a process with a control loop and `serving_loop_count` serving loops, after powering the
  // machine on if necessary. The process must be destroyed before the world.
  std::unique_ptr<Process> StartProcess(size_t serving_loop_count = 1);

  const std::vector<Process*>& GetProcesses() const { return processes_; }

  // Crashes every process and loses unsynced writes. The machine answers no packet, so that peers
  // are not notified, until the next StartProcess().
  void LosePower();
  bool IsPoweredOn() const { return is_powered_on_; }

 private:
  friend Process;

  // The part of LosePower() that is safe while a method of a loop is executing.
  void HaltAndPowerOff();

  Scheduler& scheduler_;
  Network& network_;
  size_t index_;
  std::string name_;
  Clock clock_;
  Disk disk_;
  Duration max_task_time_step_{};
  int cpu_percent_ = 100;
  mutable Throttle link_throttle_;
  bool is_powered_on_ = true;
  std::vector<Process*> processes_;
};

}  // namespace slotkv::simulation
