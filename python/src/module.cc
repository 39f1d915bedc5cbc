// The module slotkv._native. Its types are in python/slotkv/_native.pyi.
#include <fmt/core.h>
#include <pybind11/pybind11.h>
#include <pybind11/stl.h>

#include <cmath>

#include "backup_bindings.h"
#include "calls.h"
#include "changes.h"
#include "client/core/fork_count.h"
#include "client/table/table_catalog.h"
#include "completion_queue.h"
#include "connection.h"
#include "gil.h"
#include "scan.h"
#include "table_bindings.h"

namespace slotkv::python {
namespace {

namespace py = pybind11;
using std::chrono::microseconds;
using std::chrono::milliseconds;

microseconds ConvertSeconds(double seconds, std::string_view parameter) {
  constexpr double kMaxSeconds = 1e12;
  if (std::isnan(seconds) || seconds < 0) {
    throw py::value_error(fmt::format("{} is {}; it must not be negative", parameter, seconds));
  }
  return microseconds(std::llround(std::min(seconds, kMaxSeconds) * 1e6));
}

Client::Timeout ConvertTimeout(std::optional<double> seconds) {
  return seconds ? Client::Timeout(ConvertSeconds(*seconds, "timeout")) : std::nullopt;
}

void RaiseError(const char* class_name, const char* message) {
  PyErr_SetObject(py::module_::import("slotkv.errors").attr(class_name).ptr(),
                  py::bytes(message).attr("decode")("utf-8", "backslashreplace").ptr());
}

void TranslateException(std::exception_ptr exception) {
  try {
    std::rethrow_exception(exception);
  } catch (const TableError& error) {
    switch (error.GetCode()) {
      case TableError::Code::kInvalidArgument:
        return PyErr_SetString(PyExc_ValueError, error.what());
      case TableError::Code::kNotFound:
        return RaiseError("TableNotFoundError", error.what());
      case TableError::Code::kSchemaMismatch:
        return RaiseError("SchemaMismatchError", error.what());
      case TableError::Code::kInvalidCatalog:
        return RaiseError("CatalogError", error.what());
      case TableError::Code::kConflict:
        return RaiseError("ConflictError", error.what());
      case TableError::Code::kRequestFailed:
        const py::object request_error =
            py::module_::import("slotkv.errors")
                .attr("create_request_error")(static_cast<int>(error.GetStatus()), error.what());
        return PyErr_SetObject(request_error.get_type().ptr(), request_error.ptr());
    }
  } catch (const ClientError& error) {
    RaiseError("ConnectError", error.what());
  }
}

// NativeOptions of python/slotkv/training.py.
using TableOptions = std::tuple<std::tuple<uint8_t, double, uint64_t>,
                                std::tuple<uint8_t, double, double>, int64_t, size_t>;

TableSchema MakeSchema(const std::string& name, std::string_view dtype, size_t dimension,
                       const TableOptions& options) {
  const auto& [initializer, optimizer, time_to_live_ms, id_bytes] = options;
  const auto& [initializer_type, scale, seed] = initializer;
  const auto& [optimizer_type, epsilon, initial_accumulator] = optimizer;
  return {name,
          ParseDataType(dtype),
          dimension,
          {static_cast<Initializer::Type>(initializer_type), scale, seed},
          {static_cast<Optimizer::Type>(optimizer_type), epsilon, initial_accumulator},
          milliseconds(time_to_live_ms),
          id_bytes};
}

TableOptions GetTableOptions(const TableInfo& info) {
  const Initializer& initializer = info.schema.initializer;
  const Optimizer& optimizer = info.schema.optimizer;
  return {{static_cast<uint8_t>(initializer.type), initializer.scale, initializer.seed},
          {static_cast<uint8_t>(optimizer.type), optimizer.epsilon, optimizer.initial_accumulator},
          info.schema.time_to_live.count(),
          info.schema.id_bytes};
}

TableInfo CreateTableInfo(const std::string& name, std::string_view dtype, size_t dimension,
                          uint64_t table_id, const TableOptions& options) {
  return {MakeSchema(name, dtype, dimension, options), table_id};
}

void DefineTableInfo(py::module_& module) {
  py::class_<TableInfo>(module, "TableInfo")
      .def(py::init(&CreateTableInfo))
      .def_property_readonly("name", [](const TableInfo& info) { return info.schema.name; })
      .def_property_readonly(
          "dtype", [](const TableInfo& info) { return GetDataTypeName(info.schema.dtype); })
      .def_property_readonly("dimension",
                             [](const TableInfo& info) { return info.schema.dimension; })
      .def_property_readonly("options", &GetTableOptions)
      .def_property_readonly(
          "operand_dtype",
          [](const TableInfo& info) { return GetDataTypeName(info.schema.GetOperandType()); })
      .def_readonly("table_id", &TableInfo::table_id)
      .def_property_readonly("role",
                             [](const TableInfo& info) { return static_cast<int>(info.role); })
      .def_readonly("is_importing", &TableInfo::is_importing)
      .def_readonly("is_dropped", &TableInfo::is_dropped);
}

std::unique_ptr<Connection> CreateConnection(std::vector<std::string> seeds, std::string password,
                                             std::string password_file,
                                             std::optional<std::array<std::string, 4>> tls,
                                             double timeout, size_t io_thread_count,
                                             double spin_duration,
                                             std::optional<uint8_t> follower_reads,
                                             size_t send_thread_count, std::string cluster_id) {
  ClientOptions options{.seeds = std::move(seeds),
                        .password = std::move(password),
                        .timeout = ConvertSeconds(timeout, "timeout"),
                        .io_thread_count = io_thread_count,
                        .spin_duration = ConvertSeconds(spin_duration, "spin_duration"),
                        .password_file = std::move(password_file),
                        .send_thread_count = send_thread_count,
                        .cluster_id = std::move(cluster_id)};
  if (tls) options.tls = {(*tls)[0], (*tls)[1], (*tls)[2], (*tls)[3]};
  if (follower_reads) options.follower_reads = static_cast<FollowerReads>(*follower_reads);
  return std::make_unique<Connection>(std::move(options));
}

// Returns the status, the value, and the expiry time in Unix milliseconds or 0.
py::tuple GetWithExpiry(Connection& connection, py::handle key, std::optional<double> seconds) {
  BytesPins pins;
  std::string value;
  GetItem item{.key = pins.Pin(key, "key"), .value_output = &value};
  ExpiryTime expiry_time;
  const Client::Timeout timeout = ConvertTimeout(seconds);
  RunWithoutGil([&] {
    connection.GetClient().GetBatchWithExpiry({&item, 1}, {&expiry_time, 1}, timeout);
  });
  return py::make_tuple(static_cast<int>(item.status), py::bytes(value),
                        expiry_time.time_since_epoch().count());
}

void DefineConnection(py::module_& module) {
  py::class_<Cancellation>(module, "Cancellation")
      .def(py::init())
      .def("cancel", &Cancellation::Cancel)
      .def("__enter__", &Cancellation::AttachToThread)
      .def("__exit__", [](Cancellation&, py::handle, py::handle, py::handle) {
        Cancellation::DetachFromThread();
      });

  py::class_<Connection>(module, "Connection")
      .def(py::init(&CreateConnection))
      .def("connect", &Connection::Connect)
      .def("close", &Connection::Close)
      .def("get_cluster_id",
           [](Connection& self) { return py::bytes(self.GetClient().GetClusterId()); })
      .def("get_fallback_seeds", &Connection::GetFallbackSeeds)
      .def("get_with_expiry", &GetWithExpiry)
      .def("open_table",
           [](Connection& self, const std::string& name) {
             return ComputeWithoutGil([&] { return OpenTable(self.GetClient(), name).GetInfo(); });
           })
      .def("create_table",
           [](Connection& self, const std::string& name, std::string_view dtype, size_t dimension,
              const TableOptions& options) {
             const TableSchema schema = MakeSchema(name, dtype, dimension, options);
             return ComputeWithoutGil(
                 [&] { return CreateTable(self.GetClient(), schema).GetInfo(); });
           })
      .def("drop_table",
           [](Connection& self, const std::string& name) {
             RunWithoutGil([&] {
               client::ForgetDroppedTables(self.GetClient(), DropTable(self.GetClient(), name));
             });
           })
      .def("drop_exact_table",
           [](Connection& self, const TableInfo& info) {
             RunWithoutGil(
                 [&, &table = self.GetTable(info)] { DropTable(self.GetClient(), table); });
           })
      .def("list_tables", [](Connection& self) {
        return ComputeWithoutGil([&] { return ListTables(self.GetClient()); });
      });
}

void DefineCalls(py::module_& module) {
  py::class_<CompletionQueue>(module, "CompletionQueue")
      .def(py::init())
      .def("fileno", &CompletionQueue::GetFileDescriptor)
      .def("drain", &CompletionQueue::Drain);

  py::class_<Call>(module, "Call")
      .def("execute",
           [](Call& self, Connection& connection, std::optional<double> timeout) {
             self.Run(connection, ConvertTimeout(timeout), nullptr);
           })
      .def("submit",
           [](const py::object& self, const py::object& connection, std::optional<double> seconds,
              CompletionQueue& queue, const py::object& future) {
             const Client::Timeout timeout = ConvertTimeout(seconds);
             self.cast<Call&>().Run(
                 connection.cast<Connection&>(), timeout,
                 queue.CreateCompletion(py::make_tuple(future, self, connection)));
           })
      .def("fail", [](Call& self, uint8_t status) { self.Fail(static_cast<Status>(status)); })
      .def("get_statuses", &Call::GetStatuses)
      .def("get_failure", [](const Call& self) { return static_cast<int>(self.GetFailure()); });

  py::class_<GetCall, Call>(module, "GetCall")
      .def(py::init<const py::iterable&>())
      .def("get_values", &GetCall::GetValues);

  py::class_<WriteCall, Call>(module, "WriteCall")
      .def(py::init([](const py::iterable& keys, const std::optional<py::list>& values,
                       int64_t time_to_live_ms, bool should_keep_expiry, uint8_t condition,
                       const std::optional<py::list>& if_equal) {
        const WriteItem prototype{.condition = static_cast<Condition>(condition),
                                  .should_keep_expiry = should_keep_expiry,
                                  .time_to_live = milliseconds(time_to_live_ms)};
        return std::make_unique<WriteCall>(keys, values, prototype, if_equal);
      }));

  py::class_<RowCall, Call>(module, "RowCall")
      .def(py::init([](const py::list& requests, uint8_t type, bool has_one_deadline,
                       int64_t time_to_live_ms, float learning_rate, uint8_t condition,
                       py::handle expected_rows) {
        using enum client::RowCall::TimeoutScope;
        const client::RowCall::Options options{.type = static_cast<client::RowCall::Type>(type),
                                               .timeout_scope = has_one_deadline ? kCall : kBatch,
                                               .time_to_live = milliseconds(time_to_live_ms),
                                               .learning_rate = learning_rate,
                                               .condition = static_cast<Condition>(condition)};
        return std::make_unique<RowCall>(requests, options, expected_rows);
      }))
      .def("split_results", &RowCall::SplitResults);
}

void DefineScan(py::module_& module) {
  py::class_<Scan>(module, "Scan")
      .def(py::init([](py::handle prefix, bool includes_values) {
        if (py::isinstance<TableInfo>(prefix)) {
          const auto& info = prefix.cast<const TableInfo&>();
          return Scan({.key_prefix = info.GetKeyPrefix(),
                       .max_key_size = info.GetKeyBytes(),
                       .includes_values = includes_values,
                       .is_table_scan = true,
                       .table_checksum = info.ComputeChecksum()});
        }
        return Scan({.key_prefix = std::string(BytesPins().Pin(prefix, "prefix")),
                     .includes_values = includes_values});
      }))
      .def("is_done", &Scan::IsDone)
      .def("read_entries",
           [](Scan& self, Connection& connection, std::optional<double> timeout) {
             return self.ReadEntries(connection, ConvertTimeout(timeout));
           })
      .def("read_rows", [](Scan& self, Connection& connection, std::optional<double> timeout,
                           const TableInfo& info) {
        return self.ReadRows(connection, ConvertTimeout(timeout), info);
      });
}

void DefineChanges(py::module_& module) {
  module.def("take_cut", [](Connection& connection, std::optional<double> timeout) {
    return TakeEncodedCut(connection, ConvertTimeout(timeout));
  });
  py::class_<RowStream>(module, "RowStream")
      .def(py::init<Connection&, const TableInfo&, std::string_view, std::string_view,
                    std::optional<std::string_view>>(),
           py::keep_alive<1, 2>())
      .def("is_done", &RowStream::IsDone)
      .def("count_accumulators", &RowStream::CountAccumulators)
      .def("read_rows", [](RowStream& self, std::optional<double> timeout) {
        return self.ReadRows(ConvertTimeout(timeout));
      });
}

}  // namespace

PYBIND11_MODULE(_native, module) {
  module.attr("VERSION") = SLOTKV_VERSION;
  module.def("describe_status",
             [](uint8_t status) { return DescribeStatus(static_cast<Status>(status)); });
  module.def("get_fork_count", &client::GetForkCount);
  py::register_local_exception_translator(TranslateException);
  DefineTableInfo(module);
  DefineConnection(module);
  DefineCalls(module);
  DefineScan(module);
  DefineChanges(module);
  DefineVersions(module);
  DefineBackups(module);
  DefineImport(module);
}

}  // namespace slotkv::python
