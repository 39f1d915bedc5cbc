#include "tests/simulation/world/simulated_file_system.h"

#include "base/check.h"

namespace slotkv::simulation {
namespace {

template <typename Map>
void RenameEntry(Map& entries, const std::string& name, const std::string& new_name) {
  auto entry = entries.extract(name);
  entries.erase(new_name);
  if (entry) entries[new_name] = std::move(entry.mapped());
}

}  // namespace

absl::StatusOr<std::vector<std::string>> SimulatedFileSystem::ListFiles() {
  std::vector<std::string> names;
  for (const auto& [name, file] : disk_.GetFiles()) names.push_back(name);
  for (const auto& [name, contents] : disk_.GetSmallFiles()) names.push_back(name);
  return names;
}

absl::StatusOr<io::FileHandle> SimulatedFileSystem::OpenFile(const std::string& name,
                                                             uint64_t size) {
  SLOTKV_RETURN_IF_ERROR(CheckProcessIsRunning());
  std::shared_ptr<SparseFile>& file = disk_.GetFiles()[name];
  if (file == nullptr) file = std::make_shared<SparseFile>(disk_.GetSectorBytes());
  file->Extend(size);
  open_files_.push_back(file);
  return static_cast<io::FileHandle>(open_files_.size() - 1);
}

absl::Status SimulatedFileSystem::ReadFile(io::FileHandle file, uint64_t offset,
                                           std::span<char> buffer) {
  SLOTKV_RETURN_IF_ERROR(disk_.DrawError(disk_.GetConditions().read_error_probability));
  GetFile(file).Read(offset, buffer);
  return absl::OkStatus();
}

absl::Status SimulatedFileSystem::WriteFile(io::FileHandle file, uint64_t offset,
                                            std::span<const char> buffer) {
  const std::string torn_bytes(buffer.size(), '?');
  for (const std::string_view bytes :
       {std::string_view(torn_bytes), std::string_view(buffer.data(), buffer.size())}) {
    SLOTKV_RETURN_IF_ERROR(
        ChangeAtomically([&] { GetFile(file).Write(offset, bytes, /*is_durable=*/true); }));
  }
  return absl::OkStatus();
}

absl::Status SimulatedFileSystem::RenameFile(const std::string& name, const std::string& new_name) {
  if (!disk_.GetFiles().contains(name) && !disk_.GetSmallFiles().contains(name)) {
    return absl::NotFoundError(fmt::format("cannot rename {}: No such file or directory", name));
  }
  return ChangeAtomically([&] {
    RenameEntry(disk_.GetFiles(), name, new_name);
    RenameEntry(disk_.GetSmallFiles(), name, new_name);
  });
}

absl::StatusOr<std::optional<std::string>> SimulatedFileSystem::ReadSmallFile(
    const std::string& name) {
  SLOTKV_RETURN_IF_ERROR(disk_.DrawError(disk_.GetConditions().read_error_probability));
  if (name == disk_.GetConditions().unreadable_small_file) return disk_.DrawError(1);
  const auto position = disk_.GetSmallFiles().find(name);
  if (position == disk_.GetSmallFiles().end()) return std::nullopt;
  return position->second;
}

absl::Status SimulatedFileSystem::WriteSmallFile(const std::string& name,
                                                 const std::string& contents) {
  // The new contents need space beside the old ones.
  if (disk_.GetAllocatedBytes() + contents.size() > disk_.GetConditions().capacity_bytes) {
    return absl::ResourceExhaustedError("No space left on device");
  }
  return ChangeAtomically([&] {
    disk_.GetSmallFiles()[name] = contents;
    std::string& unreadable_name = disk_.GetConditions().unreadable_small_file;
    if (name == unreadable_name) unreadable_name.clear();
  });
}

absl::Status SimulatedFileSystem::CheckProcessIsRunning() const {
  return process_.IsCrashed() ? absl::AbortedError("the process has crashed") : absl::OkStatus();
}

absl::Status SimulatedFileSystem::ChangeAtomically(Callback<void()> change) {
  SLOTKV_RETURN_IF_ERROR(CheckProcessIsRunning());
  process_.CountDiskOperation();
  absl::Status status = CheckProcessIsRunning();
  status.Update(disk_.DrawError(disk_.GetConditions().write_error_probability));
  if (status.ok() || process_.GetMachine().GetScheduler().GetRandom().DrawBool(0.5)) change();
  return status;
}

}  // namespace slotkv::simulation
