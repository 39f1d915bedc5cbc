#pragma once

#include <sys/types.h>

#include <chrono>
#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "base/file_descriptor.h"

namespace slotkv::tools {

// A background process that outlives the command that started it. Its directory holds its `log`
// and a `process` file, which identifies it by PID, start time and boot, and is void in a copy of
// the directory. The object holds a pidfd, so it never signals a process that has reused the PID.
class Daemon {
 public:
  // Attaches to the process that `directory` records, if it is running. `name` is for messages.
  Daemon(std::string name, std::filesystem::path directory);

  const std::string& GetName() const { return name_; }
  bool IsRunning() const { return !WaitForExit({}); }
  // Returns nullopt unless the process is running.
  std::optional<pid_t> GetPid() const;

  // Runs `command`, searched in PATH, in a new session. Requires: !IsRunning().
  void Start(std::vector<std::string> command);
  // Throws an error that quotes the end of the log if the process has exited since Start(),
  // unless with `allowed_exit_status`.
  void CheckRunning(std::optional<int> allowed_exit_status) const;
  // Runs `command`, which checks the process's settings. Throws its output if it fails.
  void RunCheck(std::vector<std::string> command) const;
  // Returns whether the process has exited with `exit_status` since Start().
  bool HasExitedWith(int exit_status) const;

  // Does nothing unless the process is running.
  void SendSignal(int signal_number) const;
  // Returns whether the process is gone within `timeout`.
  bool WaitForExit(std::chrono::milliseconds timeout) const;

 private:
  std::string name_;
  std::filesystem::path directory_;
  pid_t pid_ = 0;
  FileDescriptor pidfd_;
  uintmax_t log_start_offset_ = 0;
};

}  // namespace slotkv::tools
