#include "tests/simulation/world/machine.h"

#include "base/check.h"
#include "tests/simulation/world/process.h"

namespace slotkv::simulation {

Machine::Machine(Scheduler& scheduler, Network& network, size_t index, std::string name,
                 uint32_t sector_bytes)
    : scheduler_(scheduler),
      network_(network),
      index_(index),
      name_(std::move(name)),
      clock_(scheduler),
      disk_(scheduler, sector_bytes) {
  network.AddMachine(*this);
}

Machine::~Machine() { SLOTKV_CHECK(processes_.empty(), "a process outlives machine {}", name_); }

std::unique_ptr<Process> Machine::StartProcess(size_t serving_loop_count) {
  if (!is_powered_on_) clock_.Reboot();
  is_powered_on_ = true;
  for (Process* process : processes_) {
    if (process->IsCrashed()) process->Crash();  // Frees its ports, if it was only halted.
  }
  return std::make_unique<Process>(*this, serving_loop_count);
}

void Machine::LosePower() {
  HaltAndPowerOff();
  for (Process* process : processes_) process->Crash();
}

void Machine::HaltAndPowerOff() {
  is_powered_on_ = false;
  network_.DropSockets(*this);
  for (Process* process : processes_) process->Halt();
  disk_.LoseUnsyncedWrites();
}

}  // namespace slotkv::simulation
