#pragma once

#include <pybind11/pybind11.h>

#include <memory>
#include <mutex>
#include <vector>

#include "base/file_descriptor.h"
#include "slotkv/client.h"

namespace slotkv::python {

// Passes finished calls to an event loop. The client's threads never take the GIL, so they neither
// wait for Python code nor depend on the interpreter's lifetime.
// Threads: every method requires the GIL.
class CompletionQueue {
 public:
  CompletionQueue();
  ~CompletionQueue();

  // It is readable while the queue is not empty.
  int GetFileDescriptor() const { return state_->event.Get(); }

  // Returns a function that appends `entry` and may be called once, on any thread. While that
  // function exists uncalled, nothing frees `entry`, not even the interpreter's exit.
  Client::Completion CreateCompletion(pybind11::object entry);

  // Moves the entries to `output`. An exception from a signal handler could lose a returned list.
  void Drain(pybind11::list output);

 private:
  struct State {
    FileDescriptor event;
    std::mutex mutex;
    std::vector<PyObject*> entries;  // Owned references.
  };

  const uint64_t fork_count_;
  const std::shared_ptr<State> state_ = std::make_shared<State>();
};

}  // namespace slotkv::python
