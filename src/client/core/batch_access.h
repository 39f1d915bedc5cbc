#pragma once

#include "client/core/backend.h"
#include "slotkv/client.h"

namespace slotkv::client {

// Runs a Batch whose fields the public methods of Client cannot set. `timeout` replaces
// Batch::timeout. Threads: any.
class BatchAccess {
 public:
  static void Execute(Client& client, Batch batch, Client::Timeout timeout = {});
  static void Submit(Client& client, Batch batch, Client::Completion on_done,
                     Client::Timeout timeout = {});

  static std::unique_ptr<Client> CreateClient(std::unique_ptr<Backend> backend, Duration timeout);
  static Duration GetDefaultTimeout(Client& client);

  // Those of Backend. Blocking code that uses no other clock also runs in the simulator.
  static size_t GetSlotCount(Client& client) { return GetBackend(client).GetSlotCount(); }
  static Instant GetTime(Client& client) { return GetBackend(client).GetTime(); }
  // If the client is interrupted, this closes it, which ends the wait.
  static void WaitForCompletion(Client& client, const std::future<void>& completion);
  // Returns early if the client is interrupted.
  static void SleepUntil(Client& client, Instant time);

 private:
  static Backend& GetBackend(Client& client);
};

}  // namespace slotkv::client
