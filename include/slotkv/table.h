// Tables: fixed-size rows that are addressed by IDs. See docs/formats/tables.md.
#pragma once

#include <array>
#include <chrono>
#include <cstddef>
#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "slotkv/client.h"
#include "slotkv/training.h"

namespace slotkv {

// The type of a row's elements. Elements are stored in little-endian byte order.
enum class DataType : uint8_t {
  kFloat16,
  kFloat32,
  kFloat64,
  kInt8,
  kInt16,
  kInt32,
  kInt64,
  kUint8,
  kUint16,
  kUint32,
  kUint64,
  kBfloat16,
};

class TableError : public ClientError {
 public:
  enum class Code : uint8_t {
    kInvalidArgument,
    kNotFound,
    kSchemaMismatch,
    kInvalidCatalog,  // The catalog is at its limit of tables.
    kRequestFailed,   // GetStatus() is the cause. The catalog function can be called again.
    kConflict,        // The state of the table or of its versions forbids the call.
  };

  TableError(Code code, const std::string& message, Status status = Status::kOk)
      : ClientError(message), code_(code), status_(status) {}

  Code GetCode() const { return code_; }
  Status GetStatus() const { return status_; }

 private:
  Code code_;
  Status status_;
};

// The names are NumPy's, such as "float32". ParseDataType() throws TableError for any other.
std::string_view GetDataTypeName(DataType dtype);
DataType ParseDataType(std::string_view name);
size_t GetElementBytes(DataType dtype);

struct TableSchema {
  std::string name;  // 1 to 128 ASCII letters, digits and "_-.:/".
  DataType dtype = DataType::kFloat32;
  size_t dimension = 0;  // Elements per row. A row has 1 byte to 1 MiB.
  Initializer initializer{};
  Optimizer optimizer{};
  // If not zero, a row expires this long after its last update, or put without a time to live.
  std::chrono::milliseconds time_to_live{0};
  // 8 for integer IDs, or 16. A 16-byte ID is two consecutive elements of a span of IDs.
  size_t id_bytes = 8;

  size_t GetIdWordCount() const { return id_bytes == 16 ? 2 : 1; }
  size_t GetRowBytes() const { return dimension * GetElementBytes(dtype); }
  // Returns the type of deltas and gradients: float32 for a 16-bit float, and otherwise `dtype`.
  DataType GetOperandType() const;
  // Returns the row in a scanned `value`, without its optimizer's state, or nullopt for a wrong
  // size.
  std::optional<std::string_view> ExtractRow(std::string_view value) const;
  bool operator==(const TableSchema&) const = default;
};

using RowKey = std::array<char, 16>;

// See slotkv/versions.h.
enum class VersionRole : uint8_t { kPublished, kStaged, kReplaced };

// A catalog entry. A signed row ID is converted to uint64_t modulo 2^64.
struct TableInfo {
  TableSchema schema;
  uint64_t table_id = 0;      // Also the number of this version. Never reused.
  bool is_dropped = false;    // If so, the entry remains only until the rows are deleted.
  bool is_importing = false;  // If so, the functions below neither list nor open the table.
  VersionRole role = VersionRole::kPublished;  // When the entry was read.

  // The bytes that all row keys of this table start with. None is special in a glob pattern.
  std::string GetKeyPrefix() const;
  size_t GetKeyBytes() const;
  // Tells this table from one with another name or shape that has got its ID after the cluster has
  // returned to an older copy.
  uint64_t ComputeChecksum() const;
  // Requires: `id` has `schema.GetIdWordCount()` elements.
  std::string EncodeKey(std::span<const uint64_t> id) const;
  // Appends the ID of `key` to `ids`. Returns false if `key` is not a row key of this table.
  bool DecodeKey(std::string_view key, std::vector<uint64_t>& ids) const;
  // The same two functions for a table with integer IDs.
  RowKey EncodeKey(uint64_t row_id) const;
  std::optional<uint64_t> DecodeKey(std::string_view key) const;

  bool operator==(const TableInfo&) const = default;
};

namespace client {
class RowCall;
}  // namespace client

// A handle of one table. It is cheap to copy. The client must outlive every use of it.
//
// A call takes any number of rows and sends them in consecutive batches of at most 16,384 rows and
// 8 MiB. `timeout` applies to each batch. Each row is linearizable; a call is not atomic.
// `statuses` receives the result of each row. The returned status is kOk if each of them is kOk or
// kNotFound, kUnknownOutcome if any is, and otherwise the first failure. After a failed batch the
// remaining rows are not sent. kRowSizeMismatch and kResultOutOfRange concern only their own row:
// they stop no batch, and are returned only without another failure. Once DropTable() has
// returned, every row gets kTableDropped.
//
// Each call throws TableError unless `rows` has GetRowBytes() bytes for each ID and `statuses` one
// element for each ID.
// Threads: every method is thread-safe.
class Table {
 public:
  // Has the requirements of Client::Completion.
  using Completion = std::function<void(Status)>;

  // Sends no request. Requires: `info` is from the catalog of the cluster of `client`.
  Table(Client& client, TableInfo info);

  const TableInfo& GetInfo() const;
  Client& GetClient() const { return *client_; }

  // Fills an absent row with its initial value, and a failed one with zeros.
  Status GetRows(std::span<const uint64_t> ids, std::span<char> rows, std::span<Status> statuses,
                 Client::Timeout timeout = {}) const;
  // Of the rows that have the same ID, the last wins. A zero `time_to_live` means the table's.
  Status PutRows(std::span<const uint64_t> ids, std::span<const char> rows,
                 std::span<Status> statuses, Client::Timeout timeout = {},
                 std::chrono::milliseconds time_to_live = {}) const;
  Status DeleteRows(std::span<const uint64_t> ids, std::span<Status> statuses,
                    Client::Timeout timeout = {}) const;

  // Each changes a row on its leader: exactly once for kOk, at most once for kUnknownOutcome, and
  // otherwise never. The operands of equal IDs are summed. `deltas` has `dimension` elements of
  // GetOperandType() for each ID. Each throws TableError, before it sends anything, if an operand
  // or `learning_rate` is not finite, or if gradients are for a table without an optimizer.
  Status AddRows(std::span<const uint64_t> ids, std::span<const char> deltas,
                 std::span<Status> statuses, Client::Timeout timeout = {}) const;
  Status ApplyGradients(std::span<const uint64_t> ids, std::span<const char> gradients,
                        float learning_rate, std::span<Status> statuses,
                        Client::Timeout timeout = {}) const;

  // The spans must stay valid until `on_done`; the handle need not.
  void GetRowsAsync(std::span<const uint64_t> ids, std::span<char> rows, std::span<Status> statuses,
                    Completion on_done, Client::Timeout timeout = {}) const;
  void PutRowsAsync(std::span<const uint64_t> ids, std::span<const char> rows,
                    std::span<Status> statuses, Completion on_done, Client::Timeout timeout = {},
                    std::chrono::milliseconds time_to_live = {}) const;
  void DeleteRowsAsync(std::span<const uint64_t> ids, std::span<Status> statuses,
                       Completion on_done, Client::Timeout timeout = {}) const;
  void AddRowsAsync(std::span<const uint64_t> ids, std::span<const char> deltas,
                    std::span<Status> statuses, Completion on_done,
                    Client::Timeout timeout = {}) const;
  void ApplyGradientsAsync(std::span<const uint64_t> ids, std::span<const char> gradients,
                           float learning_rate, std::span<Status> statuses, Completion on_done,
                           Client::Timeout timeout = {}) const;

 private:
  friend class client::RowCall;

  Client* client_;
  std::shared_ptr<const TableInfo> info_;
  uint64_t checksum_;  // Of `info_`.
};

// One table's part of a call for several tables. The spans are as in Table's methods.
template <typename Byte>
struct TableRows {
  std::reference_wrapper<const Table> table;
  std::span<const uint64_t> ids;
  std::span<Byte> rows;
  std::span<Status> statuses;
};

using RowsToGet = TableRows<char>;
using RowsToPut = TableRows<const char>;

// These are Table's methods for several tables, whose rows share the batches and thus one message
// per node. A table may occur more than once; of puts of the same row, the last wins. If `timeout`
// is given, it is one deadline for the whole call. A dropped table fails only its own rows.
//
// Each throws TableError, before it sends anything, if a span has the wrong size or a table was
// opened with another client.
Status GetRows(Client& client, std::span<const RowsToGet> requests, Client::Timeout timeout = {});
Status PutRows(Client& client, std::span<const RowsToPut> requests, Client::Timeout timeout = {},
               std::chrono::milliseconds time_to_live = {});
Status AddRows(Client& client, std::span<const RowsToPut> requests, Client::Timeout timeout = {});
Status ApplyGradients(Client& client, std::span<const RowsToPut> requests, float learning_rate,
                      Client::Timeout timeout = {});

// The spans in `requests` must stay valid until `on_done`; `requests` and the handles need not.
void GetRowsAsync(Client& client, std::span<const RowsToGet> requests, Table::Completion on_done,
                  Client::Timeout timeout = {});
void PutRowsAsync(Client& client, std::span<const RowsToPut> requests, Table::Completion on_done,
                  Client::Timeout timeout = {}, std::chrono::milliseconds time_to_live = {});
void AddRowsAsync(Client& client, std::span<const RowsToPut> requests, Table::Completion on_done,
                  Client::Timeout timeout = {});
void ApplyGradientsAsync(Client& client, std::span<const RowsToPut> requests, float learning_rate,
                         Table::Completion on_done, Client::Timeout timeout = {});

// The catalog functions block, throw TableError, and are safe in any number of processes at once.
// Creating and dropping a table need etcd.

// `name` is NAME for the published version, or NAME@VERSION.
Table OpenTable(Client& client, std::string_view name);
// Throws kSchemaMismatch if the table has another dtype or dimension.
Table OpenTable(Client& client, const TableSchema& schema);
// Creates the table if it does not exist. Throws kSchemaMismatch if any field of its schema
// differs.
Table CreateTable(Client& client, const TableSchema& schema);

// Returns the published entries in order of name, including those of dropped tables that still have
// rows.
std::vector<TableInfo> ListTables(Client& client);

// Drops the table, and waits until no handle of it works and the nodes have deleted its rows.
// Returns every dropped entry that has this name; the caller then passes each to
// ForgetDroppedTable(). Until then, a repetition waits for those entries. Throws kNotFound if there
// is no entry. Throws kConflict if the table has other versions, or if the name has both an entry
// of an earlier drop and a new table; `name` may then be NAME@VERSION of that entry.
std::vector<TableInfo> DropTable(Client& client, std::string_view name);
void ForgetDroppedTable(Client& client, const TableInfo& info);
// Drops exactly `table` and removes its entry, so it is always safe to repeat. Throws kConflict if
// `table` has other versions or is unpublished.
void DropTable(Client& client, const Table& table);

}  // namespace slotkv
