#include "gil.h"

#include <pybind11/pybind11.h>
#include <unistd.h>

#include <exception>

namespace slotkv::python {
namespace {

// During finalization, Python ends a daemon thread that asks for the GIL by unwinding its stack.
// That would destroy Python objects without the GIL or abort the process, so the thread blocks
// instead.
void AcquireGil() noexcept {
  try {
    PyEval_RestoreThread(PyGILState_GetThisThreadState());
  } catch (...) {
    while (true) pause();
  }
}

}  // namespace

void RunWithoutGil(absl::FunctionRef<void()> function) {
  std::exception_ptr exception;
  PyEval_SaveThread();
  try {
    function();
  } catch (...) {
    exception = std::current_exception();
  }
  AcquireGil();
  if (PyErr_Occurred() != nullptr) throw pybind11::error_already_set();
  if (exception) std::rethrow_exception(exception);
}

bool CheckSignals() {
  AcquireGil();
  const bool has_error = PyErr_Occurred() != nullptr || PyErr_CheckSignals() != 0;
  PyEval_SaveThread();
  return has_error;
}

}  // namespace slotkv::python
