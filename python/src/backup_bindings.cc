#include "backup_bindings.h"

#include <pybind11/stl.h>
#include <pybind11/stl/filesystem.h>

#include <cmath>

#include "bulk/dump/dump.h"
#include "bulk/restore/restore.h"
#include "connection.h"
#include "gil.h"

namespace slotkv::python {
namespace {

namespace py = pybind11;
using Path = std::filesystem::path;

// Shared by a running dump or restore and other threads. Polling it needs no GIL.
struct BackupControl {
  std::atomic<bool> is_ready{false};
  std::atomic<bool> is_cut_requested{false};
  std::atomic<bool> is_cancelled{false};
};

// A backup has its own clients, so that the caller's lookups do not queue behind its requests.
ClientOptions MakeClientOptions(Connection& connection, const BackupControl& control) {
  ClientOptions options = connection.GetOptions();
  options.cluster_id = connection.GetClient().GetClusterId();
  options.spin_duration = {};
  options.io_thread_count = 1;
  options.is_interrupted = [&control, is_interrupted = options.is_interrupted] {
    return control.is_cancelled || is_interrupted();
  };
  return options;
}

// Requires: the calling thread is inside RunWithoutGil().
void CallWithBytes(py::handle function, const std::string& bytes) {
  RunWithGil([&] {
    const py::bytes argument(bytes);
    CallInterpreter([&] { Py_XDECREF(PyObject_CallOneArg(function.ptr(), argument.ptr())); });
  });
}

std::tuple<uint64_t, uint64_t, uint64_t> RunDump(Connection& connection, bulk::DumpOptions options,
                                                 BackupControl& control, py::handle on_notice,
                                                 py::handle on_cut) {
  options.reporter.on_notice = std::bind_front(CallWithBytes, on_notice);
  if (!on_cut.is_none()) {
    options.is_cut_due = [&control](bool is_ready) {
      control.is_ready = is_ready;
      return control.is_cut_requested.load();
    };
    options.on_cut = [on_cut](const StreamCursor& cut) { CallWithBytes(on_cut, cut.Encode()); };
  }
  const ClientOptions client_options = MakeClientOptions(connection, control);
  const bulk::DumpResult result = ComputeWithoutGil([&] {
    Client client(client_options);
    return bulk::ExecuteDump(client, options);
  });
  return bulk::DumpResult::GetFields(result);
}

std::pair<uint64_t, bool> RunRestore(Connection& connection, bulk::RestoreOptions options,
                                     const BackupControl& control, py::handle on_notice) {
  options.reporter.on_notice = std::bind_front(CallWithBytes, on_notice);
  ClientOptions client_options = MakeClientOptions(connection, control);
  const bulk::RestoreResult result = ComputeWithoutGil([&] {
    Client client(client_options);
    client_options.has_low_write_priority = std::isinf(options.max_rate);
    Client record_client(client_options);
    return bulk::ExecuteRestore(client, record_client, options);
  });
  return {result.record_count, result.is_complete};
}

}  // namespace

void DefineBackups(py::module_& module) {
  py::class_<BackupControl>(module, "BackupControl")
      .def(py::init<>())
      .def("is_ready", [](const BackupControl& control) { return control.is_ready.load(); })
      .def("request_cut", [](BackupControl& control) { control.is_cut_requested = true; })
      .def("cancel", [](BackupControl& control) { control.is_cancelled = true; });
  py::class_<bulk::Part>(module, "Part").def(py::init<uint32_t, uint32_t>());
  py::class_<bulk::DumpOptions>(module, "DumpOptions")
      .def(py::init<Path, std::optional<Path>, std::vector<std::string>, bulk::Part, bool, bool,
                    double>());
  py::class_<bulk::RestoreOptions>(module, "RestoreOptions")
      .def(py::init<std::vector<Path>, std::vector<std::string>, bulk::Part, bool, bool, bool, bool,
                    double>());
  module.def("run_dump", &RunDump);
  module.def("run_restore", &RunRestore);
}

}  // namespace slotkv::python
