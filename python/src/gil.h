// Runs blocking client calls without the global interpreter lock (GIL).
#pragma once

#include <absl/functional/function_ref.h>

#include <optional>

namespace slotkv::python {

// Calls `function`, which may wait for the GIL, as Python code and NumPy can. During finalization,
// Python ends a daemon thread there by unwinding its stack. That would destroy the callers' Python
// objects without the GIL or abort the process, so the thread blocks instead.
// Requires: `function` uses only the C API, and so owns no object and does not throw.
void CallInterpreter(absl::FunctionRef<void()> function) noexcept;

// Calls `function`, which must not use Python objects, with the GIL released. If a signal handler
// has raised an exception meanwhile, throws that one instead of any from `function`.
// Requires: the calling thread holds the GIL.
void RunWithoutGil(absl::FunctionRef<void()> function);

// Returns the result of `function`, which runs without the GIL.
template <typename Function>
auto ComputeWithoutGil(Function function) {
  std::optional<std::invoke_result_t<Function>> result;
  RunWithoutGil([&] { result = function(); });
  return *std::move(result);
}

// Calls `function` with the GIL. Requires: the calling thread is inside RunWithoutGil().
void RunWithGil(absl::FunctionRef<void()> function);

// Runs Python's pending signal handlers, and returns whether one has raised an exception.
// Requires: the calling thread is inside RunWithoutGil().
bool CheckSignals();

}  // namespace slotkv::python
