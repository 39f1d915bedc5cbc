#include "io/net/resolver.h"

#include <fmt/core.h>

#include <cstring>

#include "base/host_lookup.h"

namespace slotkv::io {
namespace {

constexpr size_t kThreadCount = 2;
constexpr size_t kMaxRequestsPerAddress = 4096;

}  // namespace

absl::StatusOr<SocketAddress> ResolveAddress(const Address& address, ResolveMode mode) {
  const absl::StatusOr<SocketAddressList> results =
      LookUpHost(address, mode == ResolveMode::kNumericOnly ? AI_NUMERICHOST : 0);
  if (!results.ok()) return results.status();
  const addrinfo* selected = results->get();
  while (selected != nullptr && selected->ai_family != AF_INET) selected = selected->ai_next;
  if (selected == nullptr) selected = results->get();
  SocketAddress result{.size = selected->ai_addrlen};
  std::memcpy(&result.storage, selected->ai_addr, result.size);
  return result;
}

void Resolver::Start() {
  while (threads_.size() < kThreadCount) threads_.emplace_back([this] { RunThread(); });
}

void Resolver::Stop() {
  {
    const std::lock_guard lock(mutex_);
    is_stopping_ = true;
  }
  condition_.notify_all();
  for (std::thread& thread : threads_) thread.join();
  threads_.clear();
}

void Resolver::Resolve(const Address& address, ResultCallback on_result) {
  std::unique_lock lock(mutex_);
  std::vector<ResultCallback>& callbacks = callbacks_[FormatAddress(address)];
  if (callbacks.size() == kMaxRequestsPerAddress) {
    lock.unlock();
    on_result(absl::UnavailableError(fmt::format("cannot resolve {}: {} requests are waiting",
                                                 address.host, kMaxRequestsPerAddress)));
    return;
  }
  if (callbacks.empty()) queue_.push_back(address);
  callbacks.push_back(std::move(on_result));
  condition_.notify_one();
}

void Resolver::RunThread() {
  while (true) {
    std::unique_lock lock(mutex_);
    condition_.wait(lock, [this] { return is_stopping_ || !queue_.empty(); });
    if (is_stopping_) return;
    const Address address = std::move(queue_.front());
    queue_.pop_front();
    lock.unlock();
    const absl::StatusOr<SocketAddress> result = ResolveAddress(address, ResolveMode::kAllowNames);
    lock.lock();
    auto entry = callbacks_.extract(FormatAddress(address));
    lock.unlock();
    for (ResultCallback& callback : entry.mapped()) callback(result);
  }
}

}  // namespace slotkv::io
