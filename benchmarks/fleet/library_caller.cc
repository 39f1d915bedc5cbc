#include "benchmarks/fleet/caller.h"

namespace slotkv::bench::fleet {
namespace {

class LibraryCaller final : public Caller {
 public:
  explicit LibraryCaller(const ClientOptions& options) : client_(options) {}

  void PrepareBatch(std::span<GetItem> items) override { items_ = items; }
  void FetchBatch() override { client_.GetBatch(items_); }

 private:
  Client client_;
  std::span<GetItem> items_;
};

}  // namespace

std::unique_ptr<Caller> CreateLibraryCaller(const Topology& topology, ClientOptions options) {
  options.seeds = {topology.GetAddress(0)};
  if (!topology.certificate_file.empty()) {
    options.tls = {.ca_file = topology.certificate_file, .server_name = kServerName};
  }
  return std::make_unique<LibraryCaller>(options);
}

}  // namespace slotkv::bench::fleet
