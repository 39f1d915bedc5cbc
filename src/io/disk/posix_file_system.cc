#include "io/disk/posix_file_system.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/file.h>
#include <sys/stat.h>

#include <array>
#include <cerrno>
#include <cstdio>
#include <filesystem>
#include <mutex>
#include <vector>

#include "base/bytes.h"
#include "base/check.h"
#include "base/file_descriptor.h"

namespace slotkv::io {
namespace {

constexpr mode_t kFileMode = 0600;
constexpr uint32_t kMinSectorBytes = 512;
constexpr uint32_t kMaxSectorBytes = 4096;

// Returns the error in errno.
absl::Status MakeFileError(std::string_view action, const std::filesystem::path& path) {
  const int error = errno;
  return absl::ErrnoToStatus(error, fmt::format("cannot {} {}", action, path.string()));
}

FileDescriptor OpenPath(const std::filesystem::path& path, int flags) {
  return FileDescriptor(open(path.c_str(), flags | O_CLOEXEC, kFileMode));
}

absl::Status WriteAndSync(const std::filesystem::path& path, int flags, std::string_view contents) {
  const FileDescriptor file = OpenPath(path, O_WRONLY | flags);
  if (!file.IsValid()) return MakeFileError("create", path);
  while (!contents.empty()) {
    const ssize_t size = write(file.Get(), contents.data(), contents.size());
    if (size < 0) return MakeFileError("write", path);
    contents.remove_prefix(size);
  }
  return fsync(file.Get()) == 0 ? absl::OkStatus() : MakeFileError("sync", path);
}

absl::Status CreateDirectoryDurably(const std::filesystem::path& path, mode_t mode) {
  if (access(path.c_str(), F_OK) == 0) return absl::OkStatus();
  const std::filesystem::path parent = path.has_parent_path() ? path.parent_path() : ".";
  if (parent != path) {
    SLOTKV_RETURN_IF_ERROR(CreateDirectoryDurably(parent, path.has_filename() ? 0755 : mode));
  }
  if (mkdir(path.c_str(), mode) != 0 && errno != EEXIST) return MakeFileError("create", path);
  const FileDescriptor descriptor = OpenPath(parent, O_RDONLY | O_DIRECTORY);
  return fsync(descriptor.Get()) == 0 ? absl::OkStatus() : MakeFileError("sync", parent);
}

absl::StatusOr<std::vector<std::string>> ListRegularFiles(const std::filesystem::path& directory) {
  std::vector<std::string> names;
  std::error_code error;
  for (const auto& entry : std::filesystem::directory_iterator(directory, error)) {
    if (std::error_code ignored; entry.is_regular_file(ignored)) {
      names.push_back(entry.path().filename());
    }
  }
  if (error) return absl::ErrnoToStatus(error.value(), "cannot list " + directory.string());
  return names;
}

// The io_uring writes of a killed process can outlive it and its lock on the directory. They keep
// their files open, and with them the shared locks that OpenFile() took.
absl::Status WaitForEarlierWrites(const std::filesystem::path& path) {
  const FileDescriptor file = OpenPath(path, O_RDONLY);
  if (!file.IsValid() || flock(file.Get(), LOCK_EX | LOCK_NB) == 0) return absl::OkStatus();
  // An exclusive lock is another program's, and proves that no shared one is left.
  if (flock(file.Get(), LOCK_SH | LOCK_NB) != 0 && errno == EWOULDBLOCK) return absl::OkStatus();
  spdlog::info("waiting until another process releases its shared lock on {}", path.string());
  if (flock(file.Get(), LOCK_EX) != 0) return MakeFileError("lock", path);
  return absl::OkStatus();
}

absl::Status MakeDirectIoError(const std::filesystem::path& path) {
  return absl::FailedPreconditionError(
      fmt::format("the file system of {} does not support O_DIRECT with sectors of at most {} "
                  "bytes: put the data directory on XFS, or on ext4 without data journaling",
                  path.string(), kMaxSectorBytes));
}

// Returns the alignment of direct reads of `descriptor`, or nullopt if kMaxSectorBytes is not one.
// XFS asks for whole blocks in writes to a file that has shared blocks, but not in reads.
std::optional<uint32_t> QueryReadAlignment(int descriptor) {
  // STATX_DIO_READ_ALIGN and stx_dio_read_offset_align, which headers before Linux 6.14 lack.
  constexpr unsigned kReadAlignmentMask = 0x20000;
  constexpr size_t kReadAlignmentOffset = 0xB4;
  struct statx status {};
  statx(descriptor, "", AT_EMPTY_PATH, STATX_DIOALIGN | kReadAlignmentMask, &status);
  // Some file systems support direct I/O without reporting its alignment.
  if ((status.stx_mask & STATX_DIOALIGN) == 0) return kMaxSectorBytes;
  auto alignment = LoadFixed<uint32_t>(AsBytes(status).data() + kReadAlignmentOffset);
  if ((status.stx_mask & kReadAlignmentMask) == 0 || alignment == 0) {
    alignment = status.stx_dio_offset_align;
  }
  alignment = std::max(alignment, status.stx_dio_mem_align);
  if (alignment == 0 || alignment > kMaxSectorBytes) return std::nullopt;
  return alignment <= kMinSectorBytes ? kMinSectorBytes : kMaxSectorBytes;
}

// Asks a new file, because an existing one can have inline data, journaled data or shared blocks.
absl::StatusOr<uint32_t> ProbeSectorBytes(const std::filesystem::path& directory) {
  const std::filesystem::path path = directory / "direct-io-probe";
  const FileDescriptor file = OpenPath(path, O_RDONLY | O_CREAT | O_DIRECT);
  // A restart must succeed on a full file system, and creates no directory that needs the result.
  if (!file.IsValid() && (errno == ENOSPC || errno == EDQUOT)) return kMaxSectorBytes;
  if (!file.IsValid() && errno != EINVAL) return MakeFileError("open", path);
  unlink(path.c_str());
  const auto alignment = file.IsValid() ? QueryReadAlignment(file.Get()) : std::nullopt;
  if (!alignment) return MakeDirectIoError(directory);
  return *alignment;
}

// Repeats `transfer`, which is pread() or pwrite(), until it has covered `buffer`.
template <typename Function, typename Byte>
absl::Status TransferBytes(Function transfer, std::string_view action, FileHandle file,
                           uint64_t offset, std::span<Byte> buffer) {
  while (!buffer.empty()) {
    const ssize_t size = transfer(static_cast<int>(file), buffer.data(), buffer.size(), offset);
    if (size <= 0) {
      const int error = size == 0 ? EIO : errno;
      return absl::ErrnoToStatus(error, fmt::format("cannot {} at offset {}", action, offset));
    }
    buffer = buffer.subspan(size);
    offset += size;
  }
  return absl::OkStatus();
}

class PosixFileSystem final : public FileSystem {
 public:
  PosixFileSystem(std::filesystem::path path, FileDescriptor directory, uint32_t sector_bytes)
      : path_(std::move(path)), directory_(std::move(directory)), sector_bytes_(sector_bytes) {}

  uint32_t GetSectorBytes() const override { return sector_bytes_; }
  // Many drives and hypervisors report physical sectors of 512 bytes, but have larger ones.
  uint32_t GetPhysicalSectorBytes() const override { return kMaxSectorBytes; }

  absl::StatusOr<std::vector<std::string>> ListFiles() override { return ListRegularFiles(path_); }

  absl::StatusOr<FileHandle> OpenFile(const std::string& name, uint64_t size) override {
    const std::filesystem::path path = path_ / name;
    FileDescriptor file = OpenPath(path, O_RDWR | O_CREAT | O_DIRECT);
    struct stat status {};
    if (!file.IsValid() || flock(file.Get(), LOCK_SH) != 0 || fstat(file.Get(), &status) != 0) {
      return MakeFileError("open", path);
    }
    if (static_cast<uint64_t>(status.st_size) < size && ftruncate(file.Get(), size) != 0) {
      return MakeFileError("extend", path);
    }
    if (!QueryReadAlignment(file.Get())) return MakeDirectIoError(path);
    if (fsync(file.Get()) != 0) return MakeFileError("sync", path);
    SLOTKV_RETURN_IF_ERROR(SyncDirectory());
    const std::lock_guard lock(mutex_);
    return static_cast<FileHandle>(open_files_.emplace_back(std::move(file)).Get());
  }

  uint32_t GetReadAlignment(FileHandle file) const override {
    return QueryReadAlignment(static_cast<int>(file)).value_or(kMaxSectorBytes);
  }

  absl::Status ReadFile(FileHandle file, uint64_t offset, std::span<char> buffer) override {
    return TransferBytes(pread, "read", file, offset, buffer);
  }

  absl::Status WriteFile(FileHandle file, uint64_t offset, std::span<const char> buffer) override {
    SLOTKV_RETURN_IF_ERROR(TransferBytes(pwrite, "write", file, offset, buffer));
    return fdatasync(static_cast<int>(file)) == 0 ? absl::OkStatus()
                                                  : MakeFileError("sync a file of", path_);
  }

  void CloseFile(FileHandle file) override {
    const std::lock_guard lock(mutex_);
    std::erase_if(open_files_, [&](const FileDescriptor& descriptor) {
      return descriptor.Get() == static_cast<int>(file);
    });
  }

  absl::Status RenameFile(const std::string& name, const std::string& new_name) override {
    const std::filesystem::path path = path_ / name;
    const std::filesystem::path new_path = path_ / new_name;
    if (std::rename(path.c_str(), new_path.c_str()) != 0) return MakeFileError("rename", path);
    return SyncDirectory();
  }

  absl::StatusOr<std::optional<std::string>> ReadSmallFile(const std::string& name) override {
    const std::filesystem::path path = path_ / name;
    const FileDescriptor file = OpenPath(path, O_RDONLY);
    if (!file.IsValid() && errno == ENOENT) return std::nullopt;
    if (!file.IsValid()) return MakeFileError("open", path);
    std::string contents;
    std::array<char, 16384> buffer;
    while (const ssize_t size = read(file.Get(), buffer.data(), buffer.size())) {
      if (size < 0) return MakeFileError("read", path);
      contents.append(buffer.data(), size);
    }
    return contents;
  }

  absl::Status WriteSmallFile(const std::string& name, const std::string& contents) override {
    const std::lock_guard lock(mutex_);
    const std::string temporary_name = name + ".tmp";
    absl::Status status = WriteAndSync(path_ / temporary_name, O_CREAT | O_TRUNC, contents);
    if (status.ok()) return RenameFile(temporary_name, name);
    unlink((path_ / temporary_name).c_str());
    // On a full file system, contents that fit in one sector can still replace shorter ones.
    std::error_code error;
    if (!absl::IsResourceExhausted(status) || contents.size() > kMinSectorBytes ||
        std::filesystem::file_size(path_ / name, error) > contents.size()) {
      return status;
    }
    return WriteAndSync(path_ / name, 0, contents);
  }

 private:
  absl::Status SyncDirectory() {
    return fsync(directory_.Get()) == 0 ? absl::OkStatus() : MakeFileError("sync", path_);
  }

  std::filesystem::path path_;
  FileDescriptor directory_;  // Holds the lock.
  uint32_t sector_bytes_;
  std::mutex mutex_;  // Guards `open_files_` and the temporary files.
  std::vector<FileDescriptor> open_files_;
};

}  // namespace

absl::StatusOr<std::unique_ptr<FileSystem>> OpenPosixFileSystem(const std::string& directory) {
  SLOTKV_RETURN_IF_ERROR(CreateDirectoryDurably(directory, 0700));
  FileDescriptor descriptor = OpenPath(directory, O_RDONLY | O_DIRECTORY);
  if (!descriptor.IsValid()) return MakeFileError("open the data directory", directory);
  if (flock(descriptor.Get(), LOCK_EX | LOCK_NB) != 0) {
    if (errno != EWOULDBLOCK) return MakeFileError("lock", directory);
    return absl::FailedPreconditionError(fmt::format(
        "the data directory {} is locked by another process: stop it or use another directory",
        directory));
  }
  auto names = ListRegularFiles(directory);
  SLOTKV_RETURN_IF_ERROR(names.status());
  std::erase_if(*names, [&](const std::string& name) {
    return faccessat(descriptor.Get(), name.c_str(), R_OK | W_OK, 0) != 0;  // Another user's.
  });
  for (const std::string& name : *names) {
    SLOTKV_RETURN_IF_ERROR(WaitForEarlierWrites(std::filesystem::path(directory) / name));
  }
  const absl::StatusOr<uint32_t> sector_bytes = ProbeSectorBytes(directory);
  SLOTKV_RETURN_IF_ERROR(sector_bytes.status());
  // An earlier process may have died between a rename and its sync.
  if (fsync(descriptor.Get()) != 0) return MakeFileError("sync", directory);
  return std::make_unique<PosixFileSystem>(directory, std::move(descriptor), *sector_bytes);
}

}  // namespace slotkv::io
