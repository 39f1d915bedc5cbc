#pragma once

#include <memory>
#include <span>
#include <vector>

#include "io/loop/event_loop.h"
#include "tests/simulation/world/machine.h"

namespace slotkv::simulation {

class SimulatedFileSystem;
class SimulatedLoop;

// The event loops and the file system of one simulated process. To end it, call Crash(), destroy
// the objects that use its loops, and then destroy it.
class Process {
 public:
  Process(Machine& machine, size_t serving_loop_count);
  Process(const Process&) = delete;
  Process& operator=(const Process&) = delete;
  ~Process();

  Machine& GetMachine() { return machine_; }
  io::EventLoop& GetLoop(LoopIndex index);  // Accepts kControlLoop.
  io::EventLoop& GetControlLoop() { return GetLoop(kControlLoop); }
  std::span<io::EventLoop* const> GetServingLoops() const { return serving_loops_; }
  io::FileSystem& GetFileSystem();

  // Like SIGKILL: no callback runs again, outstanding callbacks are destroyed, sockets close, and
  // writes in flight are stored in part. May be called again.
  void Crash();
  bool IsCrashed() const { return is_crashed_; }

  // Like SIGSTOP and SIGCONT: clocks run on, and the kernel still accepts connections and input.
  void Pause();
  void Resume();
  // Like the pause of a virtual machine: its clocks stop until Resume() or the next process.
  void Freeze();
  void PauseLoop(LoopIndex index);
  void ResumeLoop(LoopIndex index);

 private:
  friend Machine;
  friend SimulatedFileSystem;
  friend SimulatedLoop;

  SimulatedLoop& GetSimulatedLoop(LoopIndex index);
  // Counts a disk operation, and halts the process if its crash is due.
  void CountDiskOperation();
  // Ends all effects of the process, but destroys nothing that a running callback could still use.
  void Halt();

  Machine& machine_;
  bool is_crashed_ = false;
  EventGroup kernel_events_;
  std::unique_ptr<SimulatedFileSystem> file_system_;
  std::vector<std::unique_ptr<SimulatedLoop>> loops_;  // The control loop is the last.
  std::vector<io::EventLoop*> serving_loops_;
};

}  // namespace slotkv::simulation
