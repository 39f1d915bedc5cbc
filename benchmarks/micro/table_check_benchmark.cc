// The cost per key of a node's check of row keys.
#include <absl/random/random.h>
#include <benchmark/benchmark.h>

#include "protocol/catalog/catalog.h"
#include "protocol/catalog/table_view.h"

namespace slotkv::protocol {
namespace {

// The arguments are the count of tables in the catalog, and that of the tables in the requests.
void CheckRowKeys(benchmark::State& state) {
  const auto table_count = static_cast<TableId>(state.range(0));
  const auto used_table_count = static_cast<TableId>(state.range(1));
  Catalog catalog;
  while (catalog.GetLastTableId() < table_count) catalog.AddTable({catalog.GetLastTableId() + 1});
  const TableView tables(catalog, 0);
  absl::BitGen random;
  std::vector<std::string> keys(1024);
  for (std::string& key : keys) {
    const TableId index = absl::Uniform<TableId>(random, 0, used_table_count);
    key = EncodeRowKeyPrefix(1 + index * table_count / used_table_count);
    key.resize(kRowKeyBytes);
  }
  while (state.KeepRunningBatch(std::ssize(keys))) {
    for (const std::string& key : keys) {
      if (tables.CheckRow(key) != KeyStatus::kOk) state.SkipWithError("a live table was refused");
    }
  }
}
BENCHMARK(CheckRowKeys)->Args({1, 1})->Args({26, 26})->Args({30'000, 26});

}  // namespace
}  // namespace slotkv::protocol
