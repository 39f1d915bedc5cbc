#pragma once

#include <absl/status/statusor.h>
#include <sys/socket.h>

#include <condition_variable>
#include <deque>
#include <map>
#include <mutex>
#include <string>
#include <thread>
#include <vector>

#include "base/address.h"
#include "base/types.h"

namespace slotkv::io {

struct SocketAddress {
  const sockaddr* Get() const { return reinterpret_cast<const sockaddr*>(&storage); }

  sockaddr_storage storage{};
  socklen_t size = 0;
};

enum class ResolveMode : uint8_t {
  kNumericOnly,  // Never blocks.
  kAllowNames,
};

// Returns the host's first IPv4 address, or else its first IPv6 address.
absl::StatusOr<SocketAddress> ResolveAddress(const Address& address, ResolveMode mode);

// Resolves host names on threads of its own. Requests for one address share a lookup, so that a
// name whose lookups time out occupies only one thread. Threads: any.
class Resolver {
 public:
  using ResultCallback = Callback<void(const absl::StatusOr<SocketAddress>&)>;

  void Start();
  // Waits for the lookups in progress. No callback runs afterwards.
  void Stop();

  // Calls `on_result` on a resolver thread, or at once if too many requests wait for `address`.
  void Resolve(const Address& address, ResultCallback on_result);

 private:
  void RunThread();

  std::mutex mutex_;
  std::condition_variable condition_;
  bool is_stopping_ = false;
  std::deque<Address> queue_;
  std::map<std::string, std::vector<ResultCallback>> callbacks_;  // By formatted address.
  std::vector<std::thread> threads_;
};

}  // namespace slotkv::io
