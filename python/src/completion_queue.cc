#include "completion_queue.h"

#include <sys/eventfd.h>

#include "client/core/fork_count.h"

namespace slotkv::python {

namespace py = pybind11;

namespace {

// Owns the entry of a call until its completion runs.
class PendingEntry {
 public:
  explicit PendingEntry(py::object entry) : entry_(std::move(entry)) {}
  // A call that fails its validation destroys its completion before it releases the GIL.
  ~PendingEntry() {
    if (entry_ && PyGILState_Check() == 0) entry_.release();
  }

  PyObject* Release() { return entry_.release().ptr(); }

 private:
  py::object entry_;
};

}  // namespace

CompletionQueue::CompletionQueue() : fork_count_(client::GetForkCount()) {
  state_->event = FileDescriptor(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK));
  if (state_->event.Get() < 0) {
    PyErr_SetFromErrno(PyExc_OSError);
    throw py::error_already_set();
  }
}

CompletionQueue::~CompletionQueue() {
  // A forked child shares the event with its parent, and may have inherited the mutex locked.
  if (client::GetForkCount() == fork_count_) Drain(py::list());
}

Client::Completion CompletionQueue::CreateCompletion(py::object entry) {
  return [state = state_, pending = std::make_shared<PendingEntry>(std::move(entry))] {
    std::unique_lock lock(state->mutex);
    const bool was_empty = state->entries.empty();
    state->entries.push_back(pending->Release());
    lock.unlock();
    if (was_empty) eventfd_write(state->event.Get(), 1);
  };
}

void CompletionQueue::Drain(py::list output) {
  eventfd_t count = 0;
  eventfd_read(state_->event.Get(), &count);
  std::unique_lock lock(state_->mutex);
  const std::vector<PyObject*> entries = std::exchange(state_->entries, {});
  lock.unlock();
  for (PyObject* const entry : entries) output.append(py::reinterpret_steal<py::object>(entry));
}

}  // namespace slotkv::python
