// Writes 1,000 embedding rows of two tables in one call, and reads them back in another.
// Usage: table_example [HOST:PORT]
#include <slotkv/table.h>

#include <iostream>
#include <numeric>
#include <vector>

namespace {

constexpr size_t kRowsPerTable = 500;

// The table of one feature of a model, and the buffers for its rows.
struct Feature {
  Feature(slotkv::Client& client, const std::string& name, size_t dimension)
      : table(slotkv::CreateTable(client, {name, slotkv::DataType::kFloat32, dimension})),
        written_rows(kRowsPerTable * dimension),
        read_rows(kRowsPerTable * dimension),
        statuses(kRowsPerTable) {}

  slotkv::Table table;
  std::vector<float> written_rows;
  std::vector<float> read_rows;
  std::vector<slotkv::Status> statuses;
};

std::span<char> GetBytes(std::vector<float>& values) {
  return {reinterpret_cast<char*>(values.data()), values.size() * sizeof(float)};
}

void CheckStatus(slotkv::Status status) {
  if (status != slotkv::Status::kOk) throw std::runtime_error(std::string(DescribeStatus(status)));
}

void WriteAndReadRows(const std::string& seed) {
  slotkv::Client client({.seeds = {seed}});
  std::vector<Feature> features = {{client, "example.users", 128}, {client, "example.items", 32}};
  std::vector<uint64_t> ids(kRowsPerTable);
  std::iota(ids.begin(), ids.end(), 0);

  std::vector<slotkv::RowsToPut> puts;
  std::vector<slotkv::RowsToGet> gets;
  for (Feature& feature : features) {
    std::iota(feature.written_rows.begin(), feature.written_rows.end(), 0.0F);
    puts.push_back({feature.table, ids, GetBytes(feature.written_rows), feature.statuses});
    gets.push_back({feature.table, ids, GetBytes(feature.read_rows), feature.statuses});
  }
  CheckStatus(slotkv::PutRows(client, puts));
  CheckStatus(slotkv::GetRows(client, gets));
  for (const Feature& feature : features) {
    if (feature.read_rows != feature.written_rows) {
      throw std::runtime_error("another process has changed the rows");
    }
  }
  std::cout << "wrote and read " << features.size() * kRowsPerTable << " rows\n";
}

}  // namespace

int main(int argc, char** argv) {
  try {
    WriteAndReadRows(argc > 1 ? argv[1] : "127.0.0.1:7000");
  } catch (const slotkv::TableError& error) {
    std::cerr << "cannot open the table: " << error.what() << '\n';
    return 1;
  } catch (const std::runtime_error& error) {
    std::cerr << error.what() << '\n';
    return 1;
  }
}
