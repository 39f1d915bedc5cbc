// Prints the mean seconds per call of the C++ table client, for comparison by run.py.
// Usage: slotkv-table-baseline SEED TABLE get|put ROWS_PER_CALL TABLE_ROW_COUNT SECONDS
#include <fmt/core.h>

#include <algorithm>
#include <random>

#include "base/check.h"
#include "slotkv/table.h"

int main(int argc, char** argv) {
  SLOTKV_CHECK(argc == 7);
  slotkv::Client client({.seeds = {argv[1]}});
  const slotkv::Table table = slotkv::OpenTable(client, argv[2]);
  const bool is_get = std::string_view(argv[3]) == "get";
  const size_t row_count = std::stoul(argv[4]);
  std::uniform_int_distribution<uint64_t> id_distribution(0, std::stoul(argv[5]) - 1);
  const std::chrono::duration<double> duration(std::stod(argv[6]));

  std::mt19937_64 random(std::random_device{}());
  std::vector<uint64_t> ids(row_count);
  std::vector<char> rows(row_count * table.GetInfo().schema.GetRowBytes());
  std::vector<slotkv::Status> statuses(row_count);
  std::chrono::duration<double> elapsed{};
  size_t call_count = 0;
  for (; elapsed < duration; ++call_count) {
    std::ranges::generate(ids, [&] { return id_distribution(random); });
    const auto start_time = std::chrono::steady_clock::now();
    is_get ? table.GetRows(ids, rows, statuses) : table.PutRows(ids, rows, statuses);
    elapsed += std::chrono::steady_clock::now() - start_time;
    SLOTKV_CHECK(std::ranges::count(statuses, slotkv::Status::kOk) == std::ssize(statuses));
  }
  fmt::print("{}\n", elapsed.count() / call_count);
}
