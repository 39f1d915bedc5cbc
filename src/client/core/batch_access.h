#pragma once

#include "client/core/call.h"
#include "slotkv/client.h"

namespace slotkv::client {

// Runs a Batch whose fields the public methods of Client cannot set. `timeout` replaces
// Batch::timeout. Threads: any.
class BatchAccess {
 public:
  static void Execute(Client& client, Batch batch, Client::Timeout timeout = {});
  static void Submit(Client& client, Batch batch, Client::Completion on_done,
                     Client::Timeout timeout = {});
};

}  // namespace slotkv::client
