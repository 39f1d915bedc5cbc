#include "tests/simulation/world/disk.h"

#include <algorithm>
#include <array>

namespace slotkv::simulation {

DiskSnapshot MixSnapshots(std::span<const DiskSnapshot> snapshots, Random& random) {
  DiskSnapshot copy = snapshots.front();
  for (auto& [name, contents] : copy.small_files) {
    const auto& small_files = snapshots[random.DrawBelow(snapshots.size())].small_files;
    if (small_files.contains(name)) contents = small_files.at(name);
  }
  for (auto& [name, file] : copy.files) {
    uint64_t offset = 0;
    for (const DiskSnapshot& snapshot : snapshots.subspan(1)) {
      if (random.DrawBool(0.7)) offset = random.DrawBetween(offset, file.GetSize());
      if (snapshot.files.contains(name)) file.CopySuffix(snapshot.files.at(name), offset);
    }
  }
  return copy;
}

void Disk::CrashAtOperation(uint64_t operation_count, CrashKind kind) {
  crash_operation_count_ = operation_count_ + operation_count;
  crash_kind_ = kind;
}

uint64_t Disk::GetAllocatedBytes() const {
  uint64_t allocated_bytes = 0;
  for (const auto& [name, file] : files_) allocated_bytes += file->GetAllocatedBytes();
  return allocated_bytes;
}

DiskSnapshot Disk::TakeSnapshot() const {
  DiskSnapshot snapshot{.small_files = small_files_};
  for (const auto& [name, file] : files_) snapshot.files.emplace(name, *file);
  return snapshot;
}

void Disk::Restore(const DiskSnapshot& snapshot) {
  small_files_ = snapshot.small_files;
  files_.clear();
  for (const auto& [name, file] : snapshot.files) files_[name] = std::make_shared<SparseFile>(file);
}

void Disk::CorruptByte(const std::string& name, uint64_t offset) {
  SparseFile& file = *files_.at(name);
  char byte = 0;
  file.Read(offset, {&byte, 1});
  byte = static_cast<char>(~byte);
  file.Write(offset, {&byte, 1}, /*is_durable=*/true);
}

bool Disk::CorruptRandomSector() {
  std::vector<std::pair<const std::string*, uint64_t>> sectors;
  for (const auto& [name, file] : files_) {
    for (const uint64_t offset : file->ListNonZeroSectors()) sectors.emplace_back(&name, offset);
  }
  if (sectors.empty()) return false;
  Random& random = scheduler_.GetRandom();
  const auto [name, offset] = sectors[random.DrawBelow(sectors.size())];
  if (random.DrawBool(0.5)) {
    CorruptByte(*name, offset + random.DrawBelow(sector_bytes_));
    return true;
  }
  std::string contents(sector_bytes_, '\0');
  if (random.DrawBool(0.5)) {
    std::ranges::generate(contents, [&] { return static_cast<char>(random.DrawBits()); });
  }
  files_.at(*name)->Write(offset, contents, /*is_durable=*/true);
  return true;
}

void Disk::CorruptOccurrences(std::string_view pattern) {
  std::string sector(sector_bytes_, '\0');
  for (const auto& [name, file] : files_) {
    for (const uint64_t offset : file->ListNonZeroSectors()) {
      file->Read(offset, sector);
      const size_t index = sector.find(pattern);
      if (index != std::string::npos) CorruptByte(name, offset + index);
    }
  }
}

std::optional<CrashKind> Disk::CountOperation() {
  if (++operation_count_ != crash_operation_count_) return std::nullopt;
  return crash_kind_;
}

Duration Disk::DrawLatency(size_t size) {
  return std::max(stall_end_ - scheduler_.GetTime(), Duration::zero()) +
         throttle_.QueueTransfer(std::max(size, 4 * kKiB), scheduler_.GetTime()) +
         scheduler_.GetRandom().DrawDuration(conditions_.latency);
}

absl::Status Disk::DrawError(double probability) {
  return scheduler_.GetRandom().DrawBool(probability) ? absl::InternalError("Input/output error")
                                                      : absl::OkStatus();
}

absl::Status Disk::CheckCapacity(const SparseFile& file, uint64_t offset, size_t size) const {
  if (conditions_.capacity_bytes == UINT64_MAX) return absl::OkStatus();
  const uint64_t new_bytes = file.CountUnallocatedBytes(offset, size);
  return new_bytes > 0 && GetAllocatedBytes() + new_bytes > conditions_.capacity_bytes
             ? absl::ResourceExhaustedError("No space left on device")
             : absl::OkStatus();
}

void Disk::WriteRandomSectors(SparseFile& file, uint64_t offset, std::string_view bytes) {
  const double probability = DrawSectorProbability();
  for (size_t position = 0; position < bytes.size(); position += sector_bytes_) {
    if (scheduler_.GetRandom().DrawBool(probability) &&
        CheckCapacity(file, offset + position, sector_bytes_).ok()) {
      file.Write(offset + position, bytes.substr(position, sector_bytes_), /*is_durable=*/false);
    }
  }
}

void Disk::LoseUnsyncedWrites() {
  for (const auto& [name, file] : files_) {
    Random& random = scheduler_.GetRandom();
    const uint32_t physical_bytes = conditions_.physical_sector_bytes;
    const std::set<uint64_t> offsets = physical_bytes > sector_bytes_ && random.DrawBool(0.5)
                                           ? file->ListUnsyncedBlocks(physical_bytes)
                                           : std::set<uint64_t>();
    file->LoseUnsyncedWrites(random, DrawSectorProbability());
    for (const uint64_t offset : offsets) {
      if (random.DrawBool(0.5)) continue;
      file->Write(offset, std::string(physical_bytes, random.DrawBool(0.5) ? '\0' : '?'),
                  /*is_durable=*/true);
    }
  }
}

// With a fixed probability, a large write would never be whole, absent or short of one sector.
double Disk::DrawSectorProbability() {
  constexpr std::array kProbabilities = {0.0, 0.1, 0.5, 0.9, 1.0};
  return kProbabilities[scheduler_.GetRandom().DrawBelow(kProbabilities.size())];
}

}  // namespace slotkv::simulation
