#pragma once

#include <CLI/CLI.hpp>
#include <string>

#include "base/address.h"
#include "tools/common/client_access.h"
#include "tools/common/errors.h"

namespace slotkv::tools {

// The flags of every command that connects to a cluster.
struct ConnectionFlags {
  std::string seed = "127.0.0.1:7000";
  ClientAccessFlags access;

  // Requires: this object outlives the parsing of `command`.
  void AddTo(CLI::App& command) {
    command.add_option("--seed", seed, "HOST:PORT of any node")->capture_default_str();
    access.AddTo(command);
  }

  ClientOptions LoadClientOptions(double timeout_seconds) const {
    GetValueOrThrow(ParseAddress(seed));  // A client would retry it until its timeout.
    ClientOptions options = access.Load().MakeClientOptions({seed});
    options.timeout = std::chrono::duration_cast<std::chrono::microseconds>(
        std::chrono::duration<double>(timeout_seconds));
    return options;
  }
};

}  // namespace slotkv::tools
