#pragma once

#include <map>
#include <memory>
#include <optional>
#include <set>
#include <stdexcept>
#include <string>

#include "storage/store.h"
#include "tests/simulation/world/world.h"

namespace slotkv::storage {

using KeyValueMap = std::map<std::string, std::string>;

// Thrown when the store breaks its contract, so that a test can also expect that of a planted bug.
class Violation : public std::runtime_error {
  using std::runtime_error::runtime_error;
};

void Require(bool condition, std::string_view description);

// A value that starts with this has a distant expiry time, which is derived from the value.
inline constexpr char kExpiringValuePrefix = '@';
uint64_t DeriveExpiryTime(std::string_view value);

std::string EncodePut(std::string_view key, std::string_view value);
std::string EncodeDelete(std::string_view key);
// Returns the number of keys that `mutations` delete from `contents`.
uint32_t ApplyMutations(std::string_view mutations, KeyValueMap& contents);

uint64_t GetProbeCount(std::string_view name);

// A store with one partition on a simulated machine. Segments are 6 KiB by default.
class TestNode final : public PartitionListener {
 public:
  static constexpr const char* kFileName = "partition-0.data";
  static constexpr Duration kTimeout = std::chrono::seconds(30);

  explicit TestNode(uint64_t seed = 1, uint32_t sector_bytes = 512);
  ~TestNode() override { Stop(); }

  // Returns the result of recovery, or kAborted if the process crashed first.
  absl::StatusOr<RecoveryReport> TryStart();
  // Crashes any running process and recovers, which must succeed without damage.
  RecoveryReport Restart(simulation::CrashKind kind = simulation::CrashKind::kPowerLoss);
  void Stop(simulation::CrashKind kind = simulation::CrashKind::kProcess);
  // These stop the process first.
  simulation::DiskSnapshot TakeSnapshot();
  void RestoreSnapshot(const simulation::DiskSnapshot& snapshot);
  bool IsCrashed() const { return process_ && process_->IsCrashed(); }

  Store& GetStore() { return *store_; }
  // Starts the store on first use.
  Partition& GetPartition();
  simulation::Disk& GetDisk() { return machine_.GetDisk(); }
  io::EventLoop& GetLoop() { return *process_->GetServingLoops().front(); }
  io::FileSystem& GetFileSystem() { return process_->GetFileSystem(); }
  // Corrupts every occurrence of `bytes` in the partition's file.
  void CorruptOccurrences(std::string_view bytes);

  // The following run the world until their operation has finished or the process has crashed.
  void WaitUntil(absl::FunctionRef<bool()> predicate, std::string_view description);
  // Never returns kBusy, unless the process has crashed.
  Reservation WaitForReservation(SlotId slot, std::string_view mutations,
                                 WriteOrigin origin = WriteOrigin::kLeader);
  // Appends an entry in `epoch` and waits until it is durable.
  Admission Append(SlotId slot, std::string_view mutations, Epoch epoch = 1);
  // Also commits it.
  Admission TryWrite(SlotId slot, std::string_view mutations);
  void Write(SlotId slot, std::string_view mutations);
  // Writes `mutations`, and applies them to `expected`.
  void Write(SlotId slot, std::string_view mutations, KeyValueMap& expected);
  void CommitDurableEntries(SlotId slot);
  void WaitForDurableCommits() { world.RunFor(std::chrono::milliseconds(100)); }
  // Appends `entry` under the result of the last WaitForReservation(), and does not wait.
  void AppendReserved(SlotId slot, const protocol::LogEntry& entry) {
    GetPartition().Append(slot, entry, std::exchange(reservation_, {}));
  }
  // The same without admission.
  void AppendUnchecked(SlotId slot, const protocol::LogEntry& entry) {
    GetPartition().Append(slot, entry, Reservation::MakeUnchecked(entry.mutations));
  }
  void AppendToCopy(SlotId slot, std::string_view mutations);
  void InstallCopy(SlotId slot, LogPosition position);
  // Overwrites a few keys of a slot of its own until `segment_count` segments have been cleaned.
  void CleanSegments(uint64_t segment_count);
  absl::StatusOr<KeyValueMap> TryScan(SlotId slot);
  KeyValueMap Scan(SlotId slot);
  // Reads as a client does on a cache miss, and checks any cached value against the result. Returns
  // nullopt for an absent key, and kDataLoss for an unreadable one.
  absl::StatusOr<std::optional<std::string>> Get(SlotId slot, std::string_view key);

  void OnDurable(std::span<const SlotId> slots) override;
  void OnWritable() override { is_writable_ = true; }
  void OnDamage(SlotId slot) override { damaged_slots.insert(slot); }
  void OnFailure(const absl::Status& status) override { failure = status; }

  simulation::World world;
  StoreOptions options{.memory_bytes = 3 * kMiB, .disk_bytes = 160 * kKiB, .max_entry_bytes = 2000};
  std::map<SlotId, Sequence> durable_sequences;  // At each slot's latest OnDurable().
  std::set<SlotId> damaged_slots;
  absl::Status failure;

 private:
  simulation::Machine& machine_;
  std::unique_ptr<simulation::Process> process_;
  std::unique_ptr<Store> store_;
  Reservation reservation_;
  bool is_writable_ = false;
};

}  // namespace slotkv::storage
