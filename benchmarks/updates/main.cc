// Writers that update Zipf-distributed rows in a closed loop. Prints their counts as JSON.
//
// Every operand is 1, so the last float of a row's stored value counts that row's updates.
#include <fmt/core.h>

#include <CLI/CLI.hpp>
#include <algorithm>
#include <atomic>
#include <cmath>
#include <cstring>
#include <random>
#include <thread>

#include "slotkv/table.h"

namespace slotkv {
namespace {

using Clock = std::chrono::steady_clock;

struct Flags {
  std::string seed = "127.0.0.1:7000";
  std::string table;
  std::string operation = "add";
  size_t row_count = 100'000;
  size_t batch_size = 500;
  size_t writer_count = 16;
  double zipf_exponent = 0.99;
  double seconds = 4;
};

class UpdateBenchmark {
 public:
  explicit UpdateBenchmark(const Flags& flags) : flags_(flags), rows_(flags.row_count) {
    double sum = 0;
    for (size_t rank = 1; rank <= flags.row_count; ++rank) {
      cumulative_weights_.push_back(sum += std::pow(rank, -flags.zipf_exponent));
    }
  }

  void Run() {
    const std::vector<int64_t> start_counts = ReadUpdateCounts();
    const Clock::time_point start_time = Clock::now();
    {
      std::vector<std::jthread> writers(flags_.writer_count);
      for (std::jthread& writer : writers) writer = std::jthread([&] { RunWriter(start_time); });
    }
    const std::chrono::duration<double> duration = Clock::now() - start_time;
    const std::vector<int64_t> end_counts = ReadUpdateCounts();
    int64_t ok_count = 0;
    int64_t unknown_count = 0;
    int64_t lost_count = 0;
    int64_t repeated_count = 0;
    for (size_t id = 0; id < rows_.size(); ++id) {
      ok_count += rows_[id].ok_count;
      unknown_count += rows_[id].unknown_count;
      if (flags_.operation == "put") continue;
      const int64_t excess_count = end_counts[id] - start_counts[id] - rows_[id].ok_count;
      lost_count += std::max<int64_t>(-excess_count, 0);
      repeated_count += std::max<int64_t>(excess_count - rows_[id].unknown_count, 0);
    }
    fmt::print(
        R"({{"seconds": {}, "ok": {}, "unknown": {}, "failed": {}, "lost": {}, "repeated": {}}})"
        "\n",
        duration.count(), ok_count, unknown_count, failed_count_.load(), lost_count,
        repeated_count);
  }

 private:
  struct RowCounts {
    std::atomic<int64_t> ok_count;
    std::atomic<int64_t> unknown_count;
  };

  ClientOptions MakeClientOptions() const {
    return {
        .seeds = {flags_.seed}, .io_thread_count = 0, .spin_duration = {}, .send_thread_count = 0};
  }

  std::vector<int64_t> ReadUpdateCounts() const {
    constexpr size_t kBatchSize = 4096;
    Client client(MakeClientOptions());
    const TableInfo info = OpenTable(client, flags_.table).GetInfo();
    std::vector<int64_t> counts;
    std::vector<RowKey> keys(kBatchSize);
    std::vector<std::string> values(kBatchSize);
    while (counts.size() < flags_.row_count) {
      std::vector<GetItem> items(std::min(kBatchSize, flags_.row_count - counts.size()));
      for (size_t index = 0; index < items.size(); ++index) {
        keys[index] = info.EncodeKey(counts.size() + index);
        items[index] = {.key = {keys[index].data(), keys[index].size()},
                        .value_output = &values[index]};
      }
      client.GetBatch(items);
      for (const GetItem& item : items) {
        float count = 0;
        if (item.status == Status::kOk) {
          std::memcpy(&count, &item.value_output->at(item.value_size - sizeof(count)),
                      sizeof(count));
        } else if (item.status != Status::kNotFound) {
          throw ClientError(std::string(DescribeStatus(item.status)));
        }
        counts.push_back(std::lround(std::abs(count)));
      }
    }
    return counts;
  }

  std::vector<uint64_t> DrawDistinctIds(std::mt19937_64& random) const {
    std::uniform_real_distribution<double> weights(0, cumulative_weights_.back());
    std::vector<uint64_t> ids(flags_.batch_size);
    for (uint64_t& id : ids) {
      id = std::ranges::lower_bound(cumulative_weights_, weights(random)) -
           cumulative_weights_.begin();
    }
    std::ranges::sort(ids);
    ids.erase(std::unique(ids.begin(), ids.end()), ids.end());
    return ids;
  }

  void RunWriter(Clock::time_point start_time) {
    Client client(MakeClientOptions());
    const Table table = OpenTable(client, flags_.table);
    const std::vector<float> ones(flags_.batch_size * table.GetInfo().schema.dimension, 1);
    std::mt19937_64 random(std::random_device{}());
    while (Clock::now() - start_time < std::chrono::duration<double>(flags_.seconds)) {
      const std::vector<uint64_t> ids = DrawDistinctIds(random);
      const std::span rows(reinterpret_cast<const char*>(ones.data()),
                           ids.size() * table.GetInfo().schema.GetRowBytes());
      std::vector<Status> statuses(ids.size());
      if (flags_.operation == "put") table.PutRows(ids, rows, statuses);
      if (flags_.operation == "add") table.AddRows(ids, rows, statuses);
      if (flags_.operation == "gradient") table.ApplyGradients(ids, rows, 1, statuses);
      for (size_t index = 0; index < ids.size(); ++index) {
        RowCounts& row = rows_[ids[index]];
        ++(statuses[index] == Status::kOk               ? row.ok_count
           : statuses[index] == Status::kUnknownOutcome ? row.unknown_count
                                                        : failed_count_);
      }
    }
  }

  const Flags& flags_;
  std::vector<double> cumulative_weights_;
  std::vector<RowCounts> rows_;
  std::atomic<int64_t> failed_count_;
};

}  // namespace
}  // namespace slotkv

int main(int argc, char** argv) try {
  slotkv::Flags flags;
  CLI::App app("Updates the rows of a float32 table, and counts lost and repeated updates.");
  app.option_defaults()->always_capture_default();
  app.add_option("--seed", flags.seed, "HOST:PORT of any node");
  app.add_option("--table", flags.table)->required();
  app.add_option("--operation", flags.operation)->check(CLI::IsMember({"put", "add", "gradient"}));
  app.add_option("--row-count", flags.row_count)->check(CLI::PositiveNumber);
  app.add_option("--batch-size", flags.batch_size, "Draws per call");
  app.add_option("--writer-count", flags.writer_count, "Threads, each with its own client");
  app.add_option("--zipf-exponent", flags.zipf_exponent);
  app.add_option("--seconds", flags.seconds);
  CLI11_PARSE(app, argc, argv);
  slotkv::UpdateBenchmark(flags).Run();
  return 0;
} catch (const std::exception& error) {
  fmt::print(stderr, "{}\n", error.what());
  return 1;
}
