#pragma once

#include <future>
#include <thread>

#include "client/core/call.h"
#include "slotkv/client.h"

namespace slotkv::client {

// What a Client runs on. Driver implements it over TCP. The simulator has another implementation,
// which runs blocking users of a Client, such as src/bulk, in simulated time.
class Backend {
 public:
  virtual ~Backend() = default;

  virtual std::string GetClusterId() = 0;
  virtual void Execute(const Batch& batch) = 0;
  virtual void Submit(const Batch& batch, Client::Completion on_done) = 0;
  virtual void Poll(Duration max_wait) = 0;
  virtual WriteId CreateWriteId() = 0;
  // Ends the background threads and cancels all present and future batches.
  virtual void Stop() = 0;

  virtual std::vector<std::string> ListNodeAddresses() { return {}; }
  virtual size_t GetSlotCount() const { return kSlotCount; }
  virtual Instant GetTime() const { return std::chrono::steady_clock::now(); }
  virtual void SleepUntil(Instant time) { std::this_thread::sleep_until(time); }
  // Returns whether a completion has made `future` ready within `timeout`.
  virtual bool WaitForFuture(const std::future<void>& future, Duration timeout) {
    return future.wait_for(timeout) == std::future_status::ready;
  }
};

}  // namespace slotkv::client
