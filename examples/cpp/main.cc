// Writes 1,000 embedding rows and reads them back. Usage: table_example [HOST:PORT]
#include <slotkv/table.h>

#include <iostream>
#include <numeric>
#include <vector>

namespace {

constexpr size_t kRowCount = 1000;
constexpr size_t kDimension = 128;

std::span<char> GetBytes(std::vector<float>& values) {
  return {reinterpret_cast<char*>(values.data()), values.size() * sizeof(float)};
}

void CheckStatus(slotkv::Status status) {
  if (status != slotkv::Status::kOk) throw std::runtime_error(std::string(DescribeStatus(status)));
}

void WriteAndReadRows(const std::string& seed) {
  slotkv::Client client({.seeds = {seed}});
  const slotkv::Table table =
      slotkv::CreateTable(client, {"example", slotkv::DataType::kFloat32, kDimension});

  std::vector<uint64_t> ids(kRowCount);
  std::iota(ids.begin(), ids.end(), 0);
  std::vector<float> written_rows(kRowCount * kDimension);
  std::iota(written_rows.begin(), written_rows.end(), 0.0F);
  std::vector<slotkv::Status> statuses(kRowCount);
  CheckStatus(table.PutRows(ids, GetBytes(written_rows), statuses));

  std::vector<float> read_rows(written_rows.size());
  CheckStatus(table.GetRows(ids, GetBytes(read_rows), statuses));
  if (read_rows != written_rows) throw std::runtime_error("another process has changed the rows");
  std::cout << "wrote and read " << kRowCount << " rows\n";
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
