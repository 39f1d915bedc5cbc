#pragma once

#include <array>
#include <memory>
#include <optional>

#include "storage/log/footer_stream.h"
#include "storage/recovery/index_loader.h"
#include "storage/recovery/log_replay.h"

namespace slotkv::storage {

// Rebuilds a partition from its file: reads the manifest, analyzes the replay window, merges the
// footers of the log and of the survivors by stamp, and replays the unsealed segments. It changes
// nothing that a later recovery depends on, so it can be interrupted at any point.
class Recovery {
 public:
  using DoneCallback = Callback<void(absl::StatusOr<RecoveryReport>)>;

  Recovery(PartitionContext& context, io::FileSystem& file_system, SegmentTable& segments,
           SlotTable& slots, Contents& contents, RetainedLog& retained);

  // `on_done` may destroy this object if it gets a report. After an error, I/O may be in flight.
  void Start(DoneCallback on_done);

 private:
  using Phase = void (Recovery::*)();

  // Enters `phase`, which is called again after each read and each Wait() until it enters another.
  void Enter(Phase phase);
  void ScheduleResume();
  void Resume();
  void Wait();

  void ReadManifest(uint32_t copy);
  void LoadManifest();
  // Checks the beginning of `segment` and of some later ones.
  void CreatePartitionIfBlank(uint64_t segment);
  void AllocateSegments();
  void StartScanner(bool should_find_end);
  void AnalyzeLog();
  // Fails if more unreadable sectors follow the log than one interrupted batch explains.
  absl::Status CheckUnreadableSectors() const;
  void StartRound();
  void ReplayFooters();
  void StartLogReplay();
  void ReplayLog();
  void ReserveIndexMemory();
  // Fails if an unbound log would pass for one that has been continued since the migration.
  absl::Status CheckEpochs() const;
  // Waits or fails unless `result` is kDone.
  bool IsLoaderDone(IndexLoader::Result result);
  void CutTornTail();
  // Zeroes the file from offset `begin` to `end`, and then commits.
  void ZeroRange(uint64_t begin, uint64_t end);
  void Commit();

  void HandleDamage(const absl::Status& damage);
  void SetFileAside();
  void CreatePartition();
  void Finish(absl::StatusOr<RecoveryReport> result);

  PartitionContext& context_;
  io::FileSystem& file_system_;
  SegmentTable& segments_;
  SlotTable& slots_;
  Contents& contents_;
  const std::unique_ptr<io::Timer> timer_;
  DoneCallback on_done_;
  Phase phase_ = nullptr;

  DirectBuffer buffer_;
  std::array<std::optional<Manifest>, 2> manifests_;
  bool may_be_new_ = true;  // The manifests do not show that the file has been used.
  LogReplay replay_;
  IndexLoader loader_;
  std::optional<LogScanner> scanner_;
  std::optional<FooterStream> log_footers_;
  std::optional<FooterStream> survivor_footers_;
  std::vector<FooterEntry> changes_;
  absl::Status damage_;
};

}  // namespace slotkv::storage
