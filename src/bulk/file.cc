#include "bulk/file.h"

#include <fcntl.h>
#include <linux/magic.h>
#include <pthread.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <sys/statfs.h>

#include <mutex>
#include <set>

#include "base/check.h"
#include "base/throw_error.h"

namespace slotkv::bulk {
namespace {

struct stat GetAttributes(const FileDescriptor& descriptor, const std::filesystem::path& path) {
  struct stat attributes {};
  if (fstat(descriptor.Get(), &attributes) != 0) ThrowSystemError("cannot stat {}", path.string());
  return attributes;
}

struct LockedDescriptors {
  std::mutex mutex;
  std::set<int> values;
};

// A lock of flock(2) lasts while any process has a copy of its descriptor, so each child of fork()
// closes them. The result is never destroyed, because a dump's thread can outlive main().
LockedDescriptors& GetLockedDescriptors() {
  static auto* const descriptors = new LockedDescriptors;
  static const int error =
      pthread_atfork([] { descriptors->mutex.lock(); }, [] { descriptors->mutex.unlock(); },
                     [] {
                       for (const int value : std::exchange(descriptors->values, {})) close(value);
                       descriptors->mutex.unlock();
                     });
  SLOTKV_CHECK(error == 0, "pthread_atfork returned {}", error);
  return *descriptors;
}

}  // namespace

class File::Lock {
 public:
  explicit Lock(int descriptor) : descriptor_(descriptor) {
    const std::lock_guard guard(descriptors_.mutex);
    descriptors_.values.insert(descriptor_);
  }
  Lock(const Lock&) = delete;
  Lock& operator=(const Lock&) = delete;
  ~Lock() {
    flock(descriptor_, LOCK_UN);  // A new child may not have closed its copy yet.
    const std::lock_guard guard(descriptors_.mutex);
    descriptors_.values.erase(descriptor_);
  }

 private:
  LockedDescriptors& descriptors_ = GetLockedDescriptors();
  const int descriptor_;
};

// Without O_NONBLOCK, opening a named pipe would wait for its writer.
File::File(std::filesystem::path path, int flags)
    : path_(std::move(path)),
      descriptor_(open(path_.c_str(), flags | O_CLOEXEC | O_NONBLOCK, 0666)) {
  if (!descriptor_.IsValid()) ThrowSystemError("cannot open {}", path_.string());
  if (!S_ISREG(GetAttributes(descriptor_, path_).st_mode)) {
    ThrowError("{} is a directory, pipe or device; expected a regular file", path_.string());
  }
}

File File::OpenLocked(const std::filesystem::path& path) {
  while (true) {
    File file(path, O_RDWR | O_CREAT);
    file.lock_ = std::make_shared<Lock>(file.descriptor_.Get());
    if (flock(file.descriptor_.Get(), LOCK_EX | LOCK_NB) != 0) {
      if (errno == EWOULDBLOCK) ThrowError("another process is writing {}", path.string());
      ThrowSystemError("cannot lock {}", path.string());
    }
    // The previous holder of the lock may have renamed the file since it was opened.
    if (file.IsAtPath()) return file;
  }
}

bool File::IsAtPath() const {
  struct stat attributes {};
  return stat(path_.c_str(), &attributes) == 0 &&
         attributes.st_ino == GetAttributes(descriptor_, path_).st_ino;
}

uint64_t File::GetSize() const { return GetAttributes(descriptor_, path_).st_size; }

// Unlike the modification time, the change time cannot be set back.
std::string File::GetVersion() const {
  const struct stat attributes = GetAttributes(descriptor_, path_);
  return fmt::format("{}/{}/{}.{}", attributes.st_ino, attributes.st_size,
                     attributes.st_ctim.tv_sec, attributes.st_ctim.tv_nsec);
}

// Linux updates the change time when a store faults. Writeback makes the next store to each page
// fault, and tmpfs has no writeback.
bool File::TrackMappedWrites() const {
  struct statfs file_system {};
  if (fstatfs(descriptor_.Get(), &file_system) != 0) {
    ThrowSystemError("cannot stat the file system of {}", path_.string());
  }
  if (file_system.f_type == TMPFS_MAGIC || file_system.f_type == RAMFS_MAGIC) return false;
  if (fdatasync(descriptor_.Get()) == 0 || errno == EINVAL || errno == EROFS) return true;
  ThrowSystemError("cannot sync {}", path_.string());
}

void File::Read(uint64_t offset, std::span<char> buffer) const {
  while (!buffer.empty()) {
    const ssize_t size = pread(descriptor_.Get(), buffer.data(), buffer.size(), offset);
    if (size < 0) ThrowSystemError("cannot read {}", path_.string());
    if (size == 0) ThrowError("{} is truncated: it ends at byte {}", path_.string(), GetSize());
    offset += size;
    buffer = buffer.subspan(size);
  }
}

std::string File::Read(uint64_t offset, size_t size) const {
  std::string bytes(size, '\0');
  Read(offset, bytes);
  return bytes;
}

void File::Write(uint64_t offset, std::string_view bytes) {
  while (!bytes.empty()) {
    const ssize_t size = pwrite(descriptor_.Get(), bytes.data(), bytes.size(), offset);
    if (size < 0) ThrowSystemError("cannot write {}", path_.string());
    offset += size;
    bytes.remove_prefix(size);
  }
}

void File::Truncate(uint64_t size) {
  if (ftruncate(descriptor_.Get(), size) != 0) {
    ThrowSystemError("cannot truncate {}", path_.string());
  }
}

void File::Sync() {
  if (fdatasync(descriptor_.Get()) != 0) ThrowSystemError("cannot sync {}", path_.string());
}

void File::Rename(const std::filesystem::path& path) {
  if (!IsAtPath()) ThrowError("{} was moved or replaced while it was written", path_.string());
  std::filesystem::rename(path_, path);
  path_ = path;
  SyncParentDirectory(path);
}

void File::TryRemove() const noexcept {
  try {
    if (IsAtPath()) remove(path_);
  } catch (const std::exception&) {
    return;
  }
}

void CheckOutputPath(const std::filesystem::path& path, bool should_overwrite) {
  const std::filesystem::file_status status = symlink_status(path);
  if (path.filename().empty() || path == "-" || (exists(status) && !is_regular_file(status))) {
    ThrowError("the output {:?} is a directory, link, pipe or device; expected a regular file",
               path.string());
  }
  if (exists(status) && !should_overwrite) {
    ThrowError("{} exists; pass --overwrite to replace it", path.string());
  }
}

std::string ReadFilePrefix(const std::filesystem::path& path, size_t max_size) try {
  const File file(path, O_RDONLY);
  return file.Read(0, std::min<uint64_t>(file.GetSize(), max_size));
} catch (const std::system_error& error) {
  if (error.code().value() != ENOENT && error.code().value() != ESTALE) throw;
  return {};
}

bool MatchesSignature(std::string_view bytes, std::string_view signature) {
  return signature.starts_with(bytes.substr(0, signature.size()));
}

void ThrowForeignFile(const std::filesystem::path& path) {
  ThrowError(
      "the command needs the name {} for a temporary file, but that file is not from an "
      "interrupted run; move it, or choose another output path",
      path.string());
}

void SyncParentDirectory(const std::filesystem::path& path) {
  const std::filesystem::path directory = std::filesystem::absolute(path).parent_path();
  const FileDescriptor descriptor(open(directory.c_str(), O_RDONLY | O_CLOEXEC));
  if (!descriptor.IsValid() || fsync(descriptor.Get()) != 0) {
    ThrowSystemError("cannot sync {}", directory.string());
  }
}

}  // namespace slotkv::bulk
