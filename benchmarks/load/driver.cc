#include "benchmarks/load/driver.h"

namespace slotkv::bench {
namespace {

class NativeDriver final : public Driver {
 public:
  explicit NativeDriver(const ClientOptions& options) : client_(options) {}

  void StartLookups(std::span<GetItem> items, Client::Completion on_done) override {
    client_.GetBatchAsync(items, std::move(on_done));
  }
  void StartUpdates(std::span<WriteItem> items, Client::Completion on_done) override {
    client_.WriteBatchAsync(items, std::move(on_done));
  }
  void Poll(std::chrono::microseconds max_wait) override { client_.Poll(max_wait); }

 private:
  Client client_;
};

}  // namespace

std::unique_ptr<Driver> CreateDriver(const Workload& workload, size_t max_connection_count) {
  if (workload.protocol == Protocol::kMemcached) return CreateMemcachedDriver(workload);
  if (workload.protocol != Protocol::kNative) return CreateRespDriver(workload);
  ClientOptions options = workload.access.MakeClientOptions(workload.seeds);
  options.timeout =
      std::chrono::ceil<std::chrono::microseconds>(ToDuration(workload.timeout_seconds));
  options.io_thread_count = 0;
  options.follower_reads = workload.follower_reads;
  options.has_low_write_priority = workload.has_low_write_priority;
  if (max_connection_count > 1) return CreateMultiplexedDriver(options, max_connection_count);
  return std::make_unique<NativeDriver>(options);
}

}  // namespace slotkv::bench
