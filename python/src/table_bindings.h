#pragma once

#include <pybind11/pybind11.h>

namespace slotkv::python {

void DefineVersions(pybind11::module_& module);
void DefineImport(pybind11::module_& module);

}  // namespace slotkv::python
