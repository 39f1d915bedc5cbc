#include "table_bindings.h"

#include <pybind11/stl.h>

#include <cmath>

#include "bulk/batch_import.h"
#include "client/table/table_catalog.h"
#include "connection.h"
#include "gil.h"
#include "protocol/catalog/table_definition.h"
#include "slotkv/versions.h"

namespace slotkv::python {
namespace {

namespace py = pybind11;
using TableInfos = std::vector<TableInfo>;

std::vector<Table> CreateHandles(Connection& connection, const TableInfos& infos) {
  std::vector<Table> tables;
  for (const TableInfo& info : infos) tables.emplace_back(connection.GetClient(), info);
  return tables;
}

void Publish(Connection& connection, const TableInfos& versions,
             const std::optional<TableInfos>& expected) {
  const std::vector<Table> tables = CreateHandles(connection, versions);
  const std::vector<Table> expected_tables =
      CreateHandles(connection, expected.value_or(TableInfos()));
  RunWithoutGil([&] {
    PublishVersions(connection.GetClient(), tables,
                    expected ? std::optional(std::span(expected_tables)) : std::nullopt);
  });
}

py::object CallMethod(py::handle object, const char* name) {
  PyObject* result = nullptr;
  CallInterpreter([&] { result = PyObject_CallMethod(object.ptr(), name, nullptr); });
  if (result == nullptr) throw py::error_already_set();
  return py::reinterpret_steal<py::object>(result);
}

// `reader` is an Import of python/slotkv/_import.py.
bulk::BatchReader WrapReader(py::handle reader, size_t id_word_count) {
  const auto read_batch = [reader, id_word_count] {
    bulk::Rows rows;
    RunWithGil([&] {
      const py::object batch = CallMethod(reader, "read_batch");
      const auto [ids, bytes] = batch.cast<std::pair<std::string_view, std::string_view>>();
      rows = {std::vector<uint64_t>(ids.size() / sizeof(uint64_t)),
              {bytes.begin(), bytes.end()},
              id_word_count};
      std::ranges::copy(ids, reinterpret_cast<char*>(rows.ids.data()));
    });
    return rows;
  };
  const auto rewind = [reader] {
    bool has_rewound = false;
    RunWithGil([&] { has_rewound = CallMethod(reader, "rewind").cast<bool>(); });
    return has_rewound;
  };
  return {read_batch, rewind};
}

// Returns the table, and the names of the jobs that keep it hidden.
std::pair<TableInfo, std::vector<py::bytes>> ImportBatches(Connection& connection,
                                                           const TableInfo& info, py::handle reader,
                                                           bulk::ImportOptions options,
                                                           py::handle on_notice) {
  options.on_notice = [on_notice](const std::string& notice) {
    RunWithGil([&] {
      CallInterpreter(
          [&] { Py_XDECREF(PyObject_CallFunction(on_notice.ptr(), "s", notice.c_str())); });
    });
  };
  ClientOptions writer_options = connection.GetOptions();
  writer_options.cluster_id = connection.GetClient().GetClusterId();
  writer_options.has_low_write_priority = std::isinf(options.max_rate);
  writer_options.spin_duration = {};
  const bulk::ImportResult result = ComputeWithoutGil([&] {
    Client row_client(writer_options);
    return bulk::ImportBatches(connection.GetClient(), row_client, info.schema,
                               WrapReader(reader, info.schema.GetIdWordCount()), options);
  });
  std::vector<py::bytes> job_names;
  job_names.reserve(result.unfinished_jobs.size());
  for (const protocol::JobRecord& job : result.unfinished_jobs) job_names.emplace_back(job.name);
  return {result.table, job_names};
}

}  // namespace

void DefineVersions(py::module_& module) {
  module.def("create_version", [](Connection& connection, const TableInfo& info) {
    return ComputeWithoutGil(
        [&] { return CreateVersion(connection.GetClient(), info.schema).GetInfo(); });
  });
  module.def("publish", &Publish);
  module.def("open_tables", [](Connection& connection, const std::vector<std::string>& names) {
    TableInfos infos;
    RunWithoutGil([&] {
      for (const Table& table : OpenTables(connection.GetClient(), names)) {
        infos.push_back(table.GetInfo());
      }
    });
    return infos;
  });
  module.def("list_versions", [](Connection& connection, const std::string& name) {
    return ComputeWithoutGil([&] { return ListVersions(connection.GetClient(), name); });
  });
  module.def("drop_version", [](Connection& connection, const TableInfo& info) {
    RunWithoutGil(
        [&, &table = connection.GetTable(info)] { DropVersion(connection.GetClient(), table); });
  });
  module.def("warm_version", [](Connection& connection, const TableInfo& info,
                                std::optional<double> max_rate) {
    return ComputeWithoutGil([&, &table = connection.GetTable(info)] {
      return WarmVersion(connection.GetClient(), table, max_rate.value_or(kDefaultWarmingRate));
    });
  });
}

void DefineImport(py::module_& module) {
  py::class_<bulk::ImportOptions>(module, "ImportOptions")
      .def(py::init<std::string, bool, std::string, bool, bool, bool, double, bool, bool, bool,
                    protocol::CatalogVersion>());
  module.def("read_catalog_version", [](Connection& connection, const std::string& reference) {
    return ComputeWithoutGil([&] {
      const std::string_view name = protocol::ParseTableReference(reference).name;
      return client::ReadTablesOfName(connection.GetClient(), name).version;
    });
  });
  module.def("import_batches", &ImportBatches);
}

}  // namespace slotkv::python
