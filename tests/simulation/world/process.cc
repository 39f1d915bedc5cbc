#include "tests/simulation/world/process.h"

#include <utility>

#include "base/check.h"
#include "tests/simulation/world/simulated_file_system.h"
#include "tests/simulation/world/simulated_loop.h"

namespace slotkv::simulation {

Process::Process(Machine& machine, size_t serving_loop_count)
    : machine_(machine),
      kernel_events_(machine.GetScheduler()),
      file_system_(std::make_unique<SimulatedFileSystem>(*this)) {
  for (size_t index = 0; index < serving_loop_count; ++index) {
    loops_.push_back(std::make_unique<SimulatedLoop>(*this, index));
    serving_loops_.push_back(loops_.back().get());
  }
  loops_.push_back(std::make_unique<SimulatedLoop>(*this, kControlLoop));
  machine_.processes_.push_back(this);
  machine_.GetClock().SetFrozen(false);
}

Process::~Process() {
  Crash();
  std::erase(machine_.processes_, this);
}

io::EventLoop& Process::GetLoop(LoopIndex index) { return GetSimulatedLoop(index); }

io::FileSystem& Process::GetFileSystem() { return *file_system_; }

void Process::Crash() {
  Halt();
  for (const auto& loop : loops_) loop->ReleaseResources();
}

void Process::Pause() {
  for (const auto& loop : loops_) loop->GetEvents().Pause();
}

void Process::Freeze() {
  Pause();
  machine_.GetClock().SetFrozen(true);
}

void Process::Resume() {
  machine_.GetClock().SetFrozen(false);
  for (const auto& loop : loops_) loop->GetEvents().Resume();
}

void Process::PauseLoop(LoopIndex index) { GetSimulatedLoop(index).GetEvents().Pause(); }

void Process::ResumeLoop(LoopIndex index) { GetSimulatedLoop(index).GetEvents().Resume(); }

SimulatedLoop& Process::GetSimulatedLoop(LoopIndex index) {
  if (index == kControlLoop) return *loops_.back();
  SLOTKV_CHECK(index < serving_loops_.size(), "the process has no loop {}", index);
  return *loops_[index];
}

void Process::CountDiskOperation() {
  if (is_crashed_) return;
  const std::optional<CrashKind> crash = machine_.GetDisk().CountOperation();
  if (crash == CrashKind::kProcess) Halt();
  if (crash == CrashKind::kPowerLoss) machine_.HaltAndPowerOff();
}

void Process::Halt() {
  if (std::exchange(is_crashed_, true)) return;
  for (const auto& loop : loops_) loop->Halt();
  kernel_events_.ScheduleOnce(Duration::zero(), [this] { Crash(); });
}

}  // namespace slotkv::simulation
