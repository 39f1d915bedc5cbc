#include "gil.h"

#include <pybind11/pybind11.h>
#include <unistd.h>

#include <exception>

namespace slotkv::python {
namespace {

// PyGILState_GetThisThreadState() returns null late in finalization, which would abort the process.
thread_local PyThreadState* saved_thread_state = nullptr;

void ReleaseGil() { saved_thread_state = PyEval_SaveThread(); }

void AcquireGil() {
  CallInterpreter([] { PyEval_RestoreThread(saved_thread_state); });
}

}  // namespace

void CallInterpreter(absl::FunctionRef<void()> function) noexcept {
  try {
    function();
  } catch (...) {
    while (true) pause();
  }
}

void RunWithoutGil(absl::FunctionRef<void()> function) {
  std::exception_ptr exception;
  ReleaseGil();
  try {
    function();
  } catch (...) {
    exception = std::current_exception();
  }
  AcquireGil();
  if (PyErr_Occurred() != nullptr) throw pybind11::error_already_set();
  if (exception) std::rethrow_exception(exception);
}

void RunWithGil(absl::FunctionRef<void()> function) {
  AcquireGil();
  try {
    if (PyErr_Occurred() != nullptr) throw pybind11::error_already_set();
    function();
  } catch (const std::exception&) {
    ReleaseGil();
    throw;
  }
  ReleaseGil();
}

bool CheckSignals() {
  AcquireGil();
  const bool has_error = PyErr_Occurred() != nullptr || PyErr_CheckSignals() != 0;
  ReleaseGil();
  return has_error;
}

}  // namespace slotkv::python
