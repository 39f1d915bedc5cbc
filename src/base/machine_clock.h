// What a process can find out about the clock of its machine.
#pragma once

namespace slotkv {

// Returns false only if the processor reports that there is no hypervisor.
bool MayRunUnderHypervisor();

}  // namespace slotkv
