#pragma once

#include <cstdint>

namespace slotkv::client {

// Returns a number that is higher in each child of a fork() than in its parent, from the first call
// on. Unlike a process ID, it cannot return to an ancestor's value. Threads: any.
uint64_t GetForkCount();

}  // namespace slotkv::client
