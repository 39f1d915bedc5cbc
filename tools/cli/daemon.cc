#include "tools/cli/daemon.h"

#include <absl/cleanup/cleanup.h>
#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>
#include <fcntl.h>
#include <fmt/format.h>
#include <poll.h>
#include <spawn.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <fstream>
#include <span>

#include "tools/common/errors.h"
#include "tools/common/files.h"

namespace slotkv::tools {
namespace {

// Returns "" if the file does not exist, as when a process exits.
std::string ReadFirstLine(const std::filesystem::path& path) {
  std::string line;
  std::getline(std::ifstream(path), line);
  return line;
}

// Returns a string that no other process ever has, or "" if `pid` does not exist.
std::string GetProcessIdentity(pid_t pid) {
  constexpr size_t kStartTimeIndex = 20;  // Counted from the end of the command name; see proc(5).
  const std::string stat = ReadFirstLine(fmt::format("/proc/{}/stat", pid));
  if (stat.empty()) return "";
  const std::vector<std::string> fields = absl::StrSplit(stat.substr(stat.rfind(')')), ' ');
  return fmt::format("{} {} {}", pid, fields.at(kStartTimeIndex),
                     ReadFirstLine("/proc/sys/kernel/random/boot_id"));
}

// Returns a string that a renamed directory keeps, and that a copy does not.
std::string GetDirectoryIdentity(const std::filesystem::path& directory) {
  struct stat status {};
  if (stat(directory.c_str(), &status) != 0) ThrowSystemError("cannot stat {}", directory.string());
  return fmt::format("{} {}", status.st_dev, status.st_ino);
}

// Returns whether `pid` has been sent SIGKILL, which stays pending until the process is gone.
bool IsKillPending(pid_t pid) {
  constexpr std::string_view kFieldName = "ShdPnd:";
  std::ifstream status(fmt::format("/proc/{}/status", pid));
  for (std::string line; std::getline(status, line);) {
    if (!line.starts_with(kFieldName)) continue;
    return (std::stoull(line.substr(kFieldName.size()), nullptr, 16) >> (SIGKILL - 1) & 1) != 0;
  }
  return false;
}

FileDescriptor OpenPidfd(pid_t pid) {
  const int pidfd = static_cast<int>(syscall(SYS_pidfd_open, pid, 0));
  // EINVAL and ENOENT: `pid` is now the ID of a thread.
  if (pidfd < 0 && errno != ESRCH && errno != EINVAL && errno != ENOENT) {
    ThrowSystemError("pidfd_open of process {}", pid);
  }
  return FileDescriptor(pidfd);
}

pid_t SpawnDetached(std::vector<std::string> command, const std::filesystem::path& log_path) {
  posix_spawn_file_actions_t actions;
  posix_spawnattr_t attributes;
  posix_spawn_file_actions_init(&actions);
  posix_spawnattr_init(&attributes);
  const absl::Cleanup destroy = [&] {
    posix_spawn_file_actions_destroy(&actions);
    posix_spawnattr_destroy(&attributes);
  };
  posix_spawn_file_actions_addopen(&actions, STDIN_FILENO, "/dev/null", O_RDONLY, 0);
  posix_spawn_file_actions_addopen(&actions, STDOUT_FILENO, log_path.c_str(), O_WRONLY | O_APPEND,
                                   0);
  posix_spawn_file_actions_adddup2(&actions, STDOUT_FILENO, STDERR_FILENO);
  posix_spawn_file_actions_addclosefrom_np(&actions, STDERR_FILENO + 1);
  posix_spawnattr_setflags(&attributes, POSIX_SPAWN_SETSID);

  std::vector<char*> arguments;
  arguments.reserve(command.size() + 1);
  for (std::string& argument : command) arguments.push_back(argument.data());
  arguments.push_back(nullptr);
  pid_t pid = 0;
  errno = posix_spawnp(&pid, arguments[0], &actions, &attributes, arguments.data(), environ);
  if (errno != 0) ThrowSystemError("cannot run {}", command[0]);
  return pid;
}

}  // namespace

Daemon::Daemon(std::string name, std::filesystem::path directory)
    : name_(std::move(name)), directory_(std::move(directory)) {
  std::ifstream record(directory_ / "process");
  std::string identity;
  if (!std::getline(record, identity) || identity.empty()) return;
  // The record of a process that release 0.4.0 or an earlier one has started has no second line.
  if (std::string owner; std::getline(record, owner) && owner != GetDirectoryIdentity(directory_)) {
    return;
  }
  pid_ = std::atoi(identity.c_str());
  // The identity is checked after the pidfd is opened, so the pidfd refers to that process.
  FileDescriptor pidfd = OpenPidfd(pid_);
  if (GetProcessIdentity(pid_) != identity) return;
  pidfd_ = std::move(pidfd);
  if (IsKillPending(pid_)) WaitForExit(std::chrono::seconds(30));
}

std::optional<pid_t> Daemon::GetPid() const {
  return IsRunning() ? std::optional(pid_) : std::nullopt;
}

void Daemon::Start(std::vector<std::string> command) {
  const std::filesystem::path log_path = directory_ / "log";
  std::filesystem::create_directories(directory_);
  if (!std::ofstream(log_path, std::ios::app))
    ThrowSystemError("cannot open {}", log_path.string());
  log_start_offset_ = std::filesystem::file_size(log_path);
  pid_ = SpawnDetached(std::move(command), log_path);
  pidfd_ = OpenPidfd(pid_);
  WriteFile(directory_ / "process",
            fmt::format("{}\n{}\n", GetProcessIdentity(pid_), GetDirectoryIdentity(directory_)));
}

void Daemon::CheckRunning(std::optional<int> allowed_exit_status) const {
  constexpr size_t kQuotedLineCount = 5;
  if (IsRunning() || (allowed_exit_status && HasExitedWith(*allowed_exit_status))) return;
  int status = 0;
  waitpid(pid_, &status, 0);
  const std::filesystem::path log_path = directory_ / "log";
  const std::vector<std::string> lines =
      absl::StrSplit(ReadFile(log_path).substr(log_start_offset_), '\n', absl::SkipEmpty());
  ThrowError("{} {}. The end of {}:\n  {}", name_,
             WIFSIGNALED(status) ? fmt::format("was ended by signal {}", WTERMSIG(status))
                                 : fmt::format("exited with status {}", WEXITSTATUS(status)),
             log_path.string(),
             fmt::join(std::span(lines).last(std::min(lines.size(), kQuotedLineCount)), "\n  "));
}

void Daemon::RunCheck(std::vector<std::string> command) const {
  const FileDescriptor output(memfd_create("output", MFD_CLOEXEC));
  if (output.Get() < 0) ThrowSystemError("cannot create a file for the output of {}", command[0]);
  const std::string path = fmt::format("/proc/self/fd/{}", output.Get());
  int status = 0;
  waitpid(SpawnDetached(std::move(command), path), &status, 0);
  if (status != 0) {
    ThrowError("{} would not start with these settings, so they were not saved:\n  {}", name_,
               std::string(absl::StripTrailingAsciiWhitespace(ReadFile(path))));
  }
}

bool Daemon::HasExitedWith(int exit_status) const {
  siginfo_t info{};
  return waitid(P_PID, pid_, &info, WEXITED | WNOHANG | WNOWAIT) == 0 &&
         info.si_code == CLD_EXITED && info.si_status == exit_status;
}

void Daemon::SendSignal(int signal_number) const {
  if (IsRunning() && syscall(SYS_pidfd_send_signal, pidfd_.Get(), signal_number, nullptr, 0) != 0 &&
      errno != ESRCH) {
    ThrowSystemError("cannot signal {} (process {})", name_, pid_);
  }
}

bool Daemon::WaitForExit(std::chrono::milliseconds timeout) const {
  pollfd descriptor{.fd = pidfd_.Get(), .events = POLLIN};
  return descriptor.fd < 0 ||
         poll(&descriptor, 1, static_cast<int>(std::max<int64_t>(timeout.count(), 0))) > 0;
}

}  // namespace slotkv::tools
