#include "changes.h"

#include <absl/container/flat_hash_set.h>
#include <fmt/core.h>

#include <ranges>

#include "base/bytes.h"
#include "client/table/table_format.h"
#include "gil.h"
#include "scan.h"

namespace slotkv::python {
namespace {

namespace py = pybind11;

StreamCursor DecodeCursor(std::string_view bytes, std::string_view parameter) {
  std::optional<StreamCursor> cursor = StreamCursor::Decode(bytes);
  if (!cursor) {
    throw py::value_error(fmt::format(
        "{} is not a result of take_cut() or Changes.cursor, or is corrupt", parameter));
  }
  return *std::move(cursor);
}

// The changes of some pages, as one array per field.
struct ChangeColumns {
  explicit ChangeColumns(const TableInfo& info) : info(info) {
    const auto optimizer = client::ConvertOption<protocol::Optimizer>(info.schema.optimizer);
    for (size_t count = optimizer.CountAccumulators(info.schema.dimension); count > 0; --count) {
      AppendFixed(initial_state,
                  std::bit_cast<uint32_t>(static_cast<float>(optimizer.initial_accumulator)));
    }
  }

  // Ignores a key that was added already. Returns false if the value does not have the table's row
  // size.
  bool AddChange(const Change& change) {
    if (!added_keys.insert(change.key).second ||
        !info.DecodeKey(change.key, change.value ? ids : deleted_ids) || !change.value) {
      return true;
    }
    const std::optional<std::string_view> row = info.schema.ExtractRow(*change.value);
    if (!row) return false;
    const std::string_view state = change.value->substr(row->size());
    rows += *row;
    states += state.empty() ? initial_state : state;
    AppendFixed(expiry_times, change.expiry_time.time_since_epoch().count());
    return true;
  }

  const TableInfo& info;
  absl::flat_hash_set<std::string_view> added_keys;
  std::string initial_state;
  std::vector<uint64_t> ids;
  std::string rows;
  std::vector<uint64_t> deleted_ids;
  std::string states;
  std::string expiry_times;
};

}  // namespace

py::tuple TakeEncodedCut(Connection& connection, Client::Timeout timeout) {
  const CutResult result =
      ComputeWithoutGil([&] { return TakeCut(connection.GetClient(), timeout); });
  return py::make_tuple(static_cast<int>(result.status), result.message,
                        py::bytes(result.cut.Encode()));
}

RowStream::RowStream(Connection& connection, const TableInfo& info, std::string_view cluster_id,
                     std::string_view since, std::optional<std::string_view> until)
    : info_(connection.GetTable(info, cluster_id).GetInfo()),
      stream_(connection.GetClient(), ChangeOptions::ForTable(info_), DecodeCursor(since, "since"),
              until ? std::optional(DecodeCursor(*until, "until")) : std::nullopt) {}

size_t RowStream::CountAccumulators() const {
  return ChangeColumns(info_).initial_state.size() / sizeof(float);
}

py::tuple RowStream::ReadRows(Client::Timeout timeout) {
  Status status = Status::kOk;
  std::string cursor;
  ChangeColumns columns(info_);
  RunWithoutGil([&] {
    status = stream_.ReadPages(timeout);
    cursor = stream_.GetCursor().Encode();
    size_t byte_count = 0;
    for (const ChangeItem& page : stream_.GetPages()) byte_count += page.buffer.size();
    columns.rows.reserve(byte_count);
    for (const ChangeItem& page : stream_.GetPages()) {
      for (const Change& change : page.changes | std::views::reverse) {
        if (!columns.AddChange(change)) status = Status::kRowSizeMismatch;
      }
    }
  });
  return py::make_tuple(static_cast<int>(status), py::bytes(cursor), ConvertIds(columns.ids),
                        py::bytearray(columns.rows), py::bytearray(columns.states),
                        py::bytearray(columns.expiry_times), ConvertIds(columns.deleted_ids));
}

}  // namespace slotkv::python
