#pragma once

#include <CLI/CLI.hpp>
#include <string>

#include "tools/common/files.h"

namespace slotkv::tools {

// The flags of every command that connects to a cluster.
struct ConnectionFlags {
  std::string seed = "127.0.0.1:7000";
  std::string password_file;

  // Requires: this object outlives the parsing of `command`.
  void AddTo(CLI::App& command) {
    command.add_option("--seed", seed, "HOST:PORT of any node")->capture_default_str();
    command.add_option("--password-file", password_file,
                       std::string("File with the password; default: $") + kPasswordVariable);
  }

  std::string ReadPassword() const { return ReadSecret(password_file, kPasswordVariable); }
};

}  // namespace slotkv::tools
