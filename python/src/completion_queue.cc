#include "completion_queue.h"

#include <sys/eventfd.h>
#include <unistd.h>

namespace slotkv::python {

namespace py = pybind11;

CompletionQueue::CompletionQueue() : process_id_(getpid()) {
  state_->event = FileDescriptor(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK));
  if (state_->event.Get() < 0) {
    PyErr_SetFromErrno(PyExc_OSError);
    throw py::error_already_set();
  }
}

CompletionQueue::~CompletionQueue() {
  // A forked child shares the event with its parent, and may have inherited the mutex locked.
  if (getpid() == process_id_) Drain();
}

Client::Completion CompletionQueue::CreateCompletion(py::object entry) {
  return [state = state_, reference = entry.release().ptr()] {
    std::unique_lock lock(state->mutex);
    const bool was_empty = state->entries.empty();
    state->entries.push_back(reference);
    lock.unlock();
    if (was_empty) eventfd_write(state->event.Get(), 1);
  };
}

py::list CompletionQueue::Drain() {
  eventfd_t count = 0;
  eventfd_read(state_->event.Get(), &count);
  std::unique_lock lock(state_->mutex);
  const std::vector<PyObject*> entries = std::exchange(state_->entries, {});
  lock.unlock();
  py::list list;
  for (PyObject* const entry : entries) list.append(py::reinterpret_steal<py::object>(entry));
  return list;
}

}  // namespace slotkv::python
