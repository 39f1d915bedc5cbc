#pragma once

#include "io/disk/file_system.h"
#include "tests/simulation/world/process.h"

namespace slotkv::simulation {

// One process's view of its machine's disk. Methods take no simulated time.
class SimulatedFileSystem final : public io::FileSystem {
 public:
  explicit SimulatedFileSystem(Process& process)
      : process_(process), disk_(process.GetMachine().GetDisk()) {}

  uint32_t GetSectorBytes() const override { return disk_.GetSectorBytes(); }
  uint32_t GetPhysicalSectorBytes() const override {
    return disk_.GetReportedPhysicalSectorBytes();
  }
  absl::StatusOr<std::vector<std::string>> ListFiles() override;
  absl::StatusOr<io::FileHandle> OpenFile(const std::string& name, uint64_t size) override;
  uint32_t GetReadAlignment(io::FileHandle /*file*/) const override { return GetSectorBytes(); }
  absl::Status ReadFile(io::FileHandle file, uint64_t offset, std::span<char> buffer) override;
  // Counts as two operations. A crash between them leaves a torn write.
  absl::Status WriteFile(io::FileHandle file, uint64_t offset,
                         std::span<const char> buffer) override;
  void CloseFile(io::FileHandle file) override {
    open_files_.at(static_cast<size_t>(file)).reset();
  }
  absl::Status RenameFile(const std::string& name, const std::string& new_name) override;
  absl::StatusOr<std::optional<std::string>> ReadSmallFile(const std::string& name) override;
  absl::Status WriteSmallFile(const std::string& name, const std::string& contents) override;

  SparseFile& GetFile(io::FileHandle handle) {
    return *open_files_.at(static_cast<size_t>(handle));
  }

 private:
  absl::Status CheckProcessIsRunning() const;
  // Runs `change`. If the process crashes meanwhile, it happens either entirely or not at all.
  absl::Status ChangeAtomically(Callback<void()> change);

  Process& process_;
  Disk& disk_;
  std::vector<std::shared_ptr<SparseFile>> open_files_;
};

}  // namespace slotkv::simulation
