#pragma once

#include <pybind11/pybind11.h>

namespace slotkv::python {

void DefineBackups(pybind11::module_& module);

}  // namespace slotkv::python
