#include "tools/common/files.h"

#include <fcntl.h>
#include <poll.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <fstream>

#include "base/file_descriptor.h"
#include "tools/common/errors.h"

namespace slotkv::tools {

std::string ReadFile(const std::filesystem::path& path, size_t max_size) {
  const std::string name = path == "-" ? "standard input" : path.string();
  const FileDescriptor file(path == "-" ? fcntl(STDIN_FILENO, F_DUPFD_CLOEXEC, 0)
                                        : open(path.c_str(), O_RDONLY | O_CLOEXEC));
  if (!file.IsValid()) ThrowSystemError("cannot read {}", name);
  std::string contents;
  std::array<char, 4096> buffer;
  while (contents.size() < max_size) {
    const ssize_t size =
        read(file.Get(), buffer.data(), std::min(buffer.size(), max_size - contents.size()));
    if (size == 0) break;
    if (size > 0) {
      contents.append(buffer.data(), size);
    } else if (errno == EAGAIN) {  // The parent process has left a pipe non-blocking.
      pollfd request{.fd = file.Get(), .events = POLLIN};
      poll(&request, 1, -1);
    } else if (errno != EINTR) {
      ThrowSystemError("cannot read {}", name);
    }
  }
  return contents;
}

void WriteFile(const std::filesystem::path& path, std::string_view contents) {
  const std::string temporary_path = path.string() + ".tmp";
  std::ofstream file(temporary_path, std::ios::binary);
  if (!(file << contents << std::flush)) ThrowSystemError("cannot write {}", temporary_path);
  std::filesystem::rename(temporary_path, path);
}

void ReserveStandardDescriptors() {
  for (int descriptor = STDIN_FILENO; descriptor <= STDERR_FILENO; ++descriptor) {
    if (fcntl(descriptor, F_GETFD) < 0 && open("/dev/null", O_WRONLY) != descriptor) {
      ThrowSystemError("cannot open /dev/null as descriptor {}", descriptor);
    }
  }
}

}  // namespace slotkv::tools
