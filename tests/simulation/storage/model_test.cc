// Runs random operations against a store and its specification, with crashes at any I/O.
#include <fmt/core.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <cstdlib>

#include "base/instrumentation.h"
#include "storage/format/layout_file.h"
#include "storage/log/pending_entry.h"
#include "tests/simulation/storage/replica_model.h"

namespace slotkv::storage {
namespace {

using simulation::CrashKind;
using namespace std::chrono_literals;

enum class DiskKind : uint8_t {
  kNativeSectors,    // Of 512 bytes or of 4 KiB.
  kEmulatedSectors,  // Of 512 bytes, in physical sectors of 4 KiB that tear as a whole.
  kUpgraded,         // The same, after a run with the geometry and writes of release 0.2.0.
  kUnalignedWrites,  // The same, but the store aligns all writes to 512 bytes.
};

class ModelRun {
 public:
  ModelRun(uint64_t seed, DiskKind disk_kind)
      : disk_kind_(disk_kind),
        random_(seed),
        node_(seed, disk_kind == DiskKind::kNativeSectors ? sector_bytes_ : 512) {
    node_.GetDisk().GetConditions().physical_sector_bytes = sector_bytes_;
    node_.GetDisk().GetConditions().reports_physical_sectors =
        disk_kind != DiskKind::kUnalignedWrites;
    node_.options.disk_bytes = random_.DrawBetween(152, 500) * sector_bytes_;
    node_.options.scrub_period = random_.DrawBool(0.5) ? Duration(200ms) : Duration(24h);
    if (random_.DrawBool(0.3)) node_.GetDisk().GetConditions().latency.maximum = 5ms;
    if (random_.DrawBool(0.2)) {
      node_.GetDisk().GetConditions().capacity_bytes =
          node_.options.disk_bytes * random_.DrawBetween(50, 95) / 100;
    }
  }

  void Run() {
    ScheduleCrash(/*max_operation_count=*/8);
    Recover();
    if (disk_kind_ == DiskKind::kUpgraded) {
      CreateReleasedDirectory();
      RestartWithPhysicalSectors(512);
      RunSteps(random_.DrawBelow(2500));
      RestartWithPhysicalSectors(sector_bytes_);
      // The log may still end inside an unaligned torn batch.
      RunSteps(random_.DrawBelow(10));
      RestartWithPhysicalSectors(sector_bytes_);
    }
    RunSteps(2500);
    Recover();
    DeleteEverything();
  }

 private:
  // Release 0.2.0 chose pages of 4 KiB, but aligned the batch limit only to 512 bytes.
  void CreateReleasedDirectory() {
    node_.GetDisk().CrashAtOperation(0, CrashKind::kProcess);
    node_.Restart();
    Geometry geometry = LoadGeometry(node_.options, node_.GetFileSystem()).value();
    geometry.max_batch_bytes = 512 * random_.DrawBetween(5, geometry.max_batch_bytes / 512);
    Require(WriteLayoutFile(node_.GetFileSystem(), geometry).ok(), "the layout file is written");
    node_.Stop();
    node_.GetDisk().GetFiles().clear();
  }

  void RestartWithPhysicalSectors(uint32_t physical_sector_bytes) {
    node_.Stop(CrashKind::kPowerLoss);
    simulation::DiskConditions& conditions = node_.GetDisk().GetConditions();
    conditions.physical_sector_bytes = physical_sector_bytes;
    // An upgrade rewrites the layout file.
    conditions.capacity_bytes =
        std::max(conditions.capacity_bytes, node_.GetDisk().GetAllocatedBytes() + 4 * kKiB);
    Recover();
  }

  void RunSteps(uint64_t step_count) {
    for (uint64_t step = 0; step < step_count; ++step) {
      if (node_.IsCrashed()) Recover();
      const SlotId slot = random_.DrawBelow(slots_.size());
      if (!slots_[slot].is_installing) RunOperation(slot);
      if (random_.DrawBool(wait_probability_))
        node_.world.RunFor(random_.DrawDuration({0us, 600us}));
      if (random_.DrawBool(0.002)) node_.world.RunFor(100ms);
      if (random_.DrawBool(0.002)) stalled_slot_ = random_.DrawBelow(2 * slots_.size());
      CheckState();
    }
  }

  struct Scan {
    ScanCursor cursor;
    bool is_reading = false;
    KeyValueMap missing;  // The keys that have existed since it began and have not been returned.
    std::set<std::pair<std::string, std::string>> allowed;  // Current during the call in progress.
  };

  struct Slot {
    // The last is current. A crash may lead to any of them.
    std::vector<ReplicaModel> replicas{1};
    std::optional<KeyValueMap> copy;
    bool is_installing = false;
    uint64_t replacement_count = 0;
    Epoch epoch = 1;
    std::optional<Scan> scan;

    ReplicaModel& GetReplica() { return replicas.back(); }
    void ForgetOldReplicas() { replicas.erase(replicas.begin(), replicas.end() - 1); }
  };

  Partition& GetPartition() { return node_.GetPartition(); }

  void RunOperation(SlotId slot) {
    const uint64_t choice = random_.DrawBelow(1000);
    if (choice < 450) return Append(slot, /*should_replace=*/choice < 15);
    if (choice < 850) return Commit(slot);
    if (choice < 920) return AdvanceCopy(slot);
    if (choice < 940) return Get(slot);
    if (choice < 970) return ContinueScan(slot);
    if (choice < 998) {
      ReadLog();
      return ReadRetainedEntries(slot);
    }
    if (random_.DrawBool(replace_probability_)) Drop(slot);
  }

  std::string DrawKey() {
    // Half of the accesses go to an eighth of the keys, so that the others survive cleaning.
    const uint64_t number =
        random_.DrawBelow(random_.DrawBool(0.5) ? key_count_ : key_count_ / 8 + 1);
    return number % 7 == 0 ? fmt::format("a key above sixteen bytes {}", number)
                           : std::to_string(number);
  }

  std::string DrawMutations() {
    const bool is_large = random_.DrawBool(0.03);
    std::string mutations;
    for (uint64_t count = is_large                ? 150
                          : random_.DrawBool(0.8) ? 1
                                                  : random_.DrawBelow(5);
         count > 0; --count) {
      std::string value = std::to_string(++last_id_);
      if (random_.DrawBool(expiry_probability_)) value.insert(0, 1, kExpiringValuePrefix);
      if (!is_large) value.resize(random_.DrawBelow(max_value_bytes_), 'v');
      const std::string mutation = random_.DrawBool(delete_probability_)
                                       ? EncodeDelete(DrawKey())
                                       : EncodePut(DrawKey(), value);
      if (mutations.size() + mutation.size() > node_.options.max_entry_bytes) break;
      mutations += mutation;
    }
    return mutations;
  }

  Reservation ReserveSpace(SlotId slot, std::string_view mutations, WriteOrigin origin) {
    return random_.DrawBool(0.5) ? node_.WaitForReservation(slot, mutations, origin)
                                 : GetPartition().ReserveSpace(slot, mutations, origin);
  }

  void Append(SlotId slot, bool should_replace) {
    const std::string mutations = DrawMutations();
    const Reservation reservation = ReserveSpace(
        slot, mutations, random_.DrawBool(0.5) ? WriteOrigin::kLeader : WriteOrigin::kFollower);
    if (!reservation.IsGranted()) return;
    CheckState();
    ReplicaModel& replica = slots_[slot].GetReplica();
    Sequence sequence = replica.GetLastSequence() + 1;
    if (should_replace) {
      sequence = random_.DrawBetween(replica.GetCommittedSequence() + 1, sequence);
      slots_[slot].epoch = ++last_id_;
    }
    protocol::LogEntry entry{.position = {slots_[slot].epoch, sequence}, .mutations = mutations};
    if (random_.DrawBool(0.7)) entry.request = {.nonce = ++last_id_, .timestamp_ms = last_id_};
    std::string absorbed_requests;
    if (random_.DrawBool(0.1)) {
      entry.type = static_cast<protocol::EntryType>(random_.DrawBelow(protocol::kEntryTypeCount));
    } else if (!mutations.empty() && random_.DrawBool(0.1)) {
      for (size_t count = random_.DrawBelow(protocol::kMaxAbsorbedCount) + 1; count > 0; --count) {
        AppendFixed(absorbed_requests, protocol::RequestId{++last_id_, last_id_});
      }
      entry.absorbed_requests = absorbed_requests;
    }
    GetPartition().Append(slot, entry, reservation);
    replica.Append(entry);
  }

  void Commit(SlotId slot) {
    if (slot == stalled_slot_ && random_.DrawBool(0.97)) return;
    ReplicaModel& replica = slots_[slot].GetReplica();
    const Sequence durable_sequence = GetPartition().GetLogState(slot).durable_sequence;
    while (replica.GetCommittedSequence() < durable_sequence && random_.DrawBool(0.9)) {
      const Sequence sequence = replica.GetCommittedSequence() + 1;
      Require(
          replica.GetEntry(sequence).Matches(GetPartition().GetUncommittedEntry(slot, sequence)),
          "an uncommitted entry is the one that was appended");
      GetPartition().Prefetch(slot, PrefetchStage::kIndex);
      Require(
          GetPartition().CommitNextEntry(
              slot, random_.DrawBool(0.2) ? CachePriority::kServing : CachePriority::kStandby) ==
              replica.CommitNextEntry(),
          "a commit counts the deleted keys");
      if (auto& scan = slots_[slot].scan) {
        VisitMutations(replica.GetEntry(sequence).mutations,
                       [&](const protocol::Mutation& mutation) {
                         scan->allowed.emplace(mutation.key, mutation.value);
                         if (mutation.type == protocol::MutationType::kDelete)
                           scan->missing.erase(std::string(mutation.key));
                       });
      }
    }
  }

  void AdvanceCopy(SlotId slot) {
    Slot& model = slots_[slot];
    const uint64_t choice = random_.DrawBelow(100);
    if (!model.copy || choice < 2) {
      if (!random_.DrawBool(replace_probability_ / 4)) return;
      GetPartition().BeginCopy(slot);
      model.copy.emplace();
    } else if (choice < 4) {
      GetPartition().AbortCopy(slot);
      model.copy.reset();
    } else if (choice < 14) {
      const LogPosition position{model.epoch = ++last_id_, random_.DrawBetween(1, 600)};
      model.replicas.emplace_back(*std::exchange(model.copy, std::nullopt), position, last_id_);
      model.is_installing = true;
      GetPartition().InstallCopy(slot, position, last_id_, [&model] {
        model.is_installing = false;
        ++model.replacement_count;
        model.ForgetOldReplicas();
      });
    } else {
      const std::string mutations = DrawMutations();
      const Reservation reservation = ReserveSpace(slot, mutations, WriteOrigin::kFollower);
      if (!reservation.IsGranted()) return;
      GetPartition().AppendToCopy(slot, mutations, reservation);
      ApplyMutations(mutations, *model.copy);
    }
  }

  void Drop(SlotId slot) {
    GetPartition().DropSlot(slot);
    slots_[slot].replicas.emplace_back();
    slots_[slot].copy.reset();
    slots_[slot].epoch = ++last_id_;
    ++slots_[slot].replacement_count;
  }

  void Get(SlotId slot) {
    const KeyValueMap& contents = slots_[slot].GetReplica().GetContents();
    const std::string key = DrawKey();
    const auto expected = contents.contains(key) ? std::optional(contents.at(key)) : std::nullopt;
    const auto value = node_.Get(slot, key);
    Require(node_.IsCrashed() || (value.ok() && *value == expected),
            "a get returns the committed value");
  }

  void ContinueScan(SlotId slot) {
    Slot& model = slots_[slot];
    const KeyValueMap& contents = model.GetReplica().GetContents();
    if (model.scan && model.scan->is_reading) return;
    if (!model.scan || scan_replacement_counts_[slot] != model.replacement_count) {
      model.scan = Scan{.missing = contents};
      scan_replacement_counts_[slot] = model.replacement_count;
    }
    model.scan->is_reading = true;
    model.scan->allowed = {contents.begin(), contents.end()};
    GetPartition().ScanSlot(
        slot, model.scan->cursor, ScanSource::kCacheOrFlash,
        [this, slot, &model](const absl::Status& status, std::string_view puts, ScanCursor cursor) {
          if (scan_replacement_counts_[slot] != model.replacement_count) return model.scan.reset();
          // A slot that is not held becomes another replica with its first entry.
          if (absl::IsAborted(status) && model.scan->missing.empty()) return model.scan.reset();
          Check(status.ok() && puts.size() <= node_.options.max_entry_bytes, "a scan succeeds");
          VisitMutations(puts, [&](const protocol::Mutation& put) {
            Check(model.scan->allowed.contains({std::string(put.key), std::string(put.value)}) &&
                      put.expiry_time_ms == DeriveExpiryTime(put.value),
                  "a scan returns current values");
            model.scan->missing.erase(std::string(put.key));
          });
          model.scan->cursor = cursor;
          model.scan->is_reading = false;
          if (!cursor.is_done) return;
          Check(model.scan->missing.empty(), "a scan returns every key that exists throughout");
          model.scan.reset();
        });
  }

  void ReadRetainedEntries(SlotId slot) {
    Slot& model = slots_[slot];
    const Sequence committed = model.GetReplica().GetCommittedSequence();
    const Sequence first = committed - std::min(committed, random_.DrawBelow(20)) + 1;
    GetPartition().ReadRetainedEntries(
        slot, first, random_.DrawBelow(4000),
        [this, &model, first,
         count = model.replacement_count](std::span<const protocol::LogEntry> entries) {
          if (entries.empty()) return;
          SLOTKV_PROBE("test.retained_entries_read");
          const ReplicaModel& replica = model.replicas.end()[model.is_installing ? -2 : -1];
          const bool is_in_log = count == model.replacement_count &&
                                 first > replica.GetBaseSequence() &&
                                 first + entries.size() - 1 <= replica.GetCommittedSequence();
          for (size_t i = 0; i < entries.size(); ++i) {
            Check(is_in_log && replica.GetEntry(first + i).Matches(entries[i]),
                  "retained entries are those that were committed");
          }
        });
  }

  // Continues a pass over the log, which starts again at its end.
  void ReadLog() {
    const auto check_entries = [this](const LogReadResult& result) {
      log_cursor_ = result.next_cursor;
      for (const auto& [slot, entry] : result.entries) {
        SLOTKV_PROBE("test.log_entry_read");
        const Slot& model = slots_[slot];
        const ReplicaModel& replica = model.replicas.end()[model.is_installing ? -2 : -1];
        const Sequence sequence = entry.position.sequence;
        Check(sequence > replica.GetBaseSequence() && sequence <= replica.GetCommittedSequence() &&
                  replica.GetEntry(sequence).Matches(entry),
              "the entries of the log are those that were committed");
      }
    };
    GetPartition().ReadLog(log_cursor_, check_entries);
  }

  // For callbacks, which must not throw.
  void Check(bool condition, std::string_view description) {
    if (!condition && violation_.empty()) violation_ = description;
  }

  void CheckState() {
    Require(violation_.empty(), violation_);
    Require(node_.damaged_slots.empty() && node_.failure.ok(), "no damage and no failure");
    for (SlotId slot = 0; slot < slot_count_; ++slot) {
      Slot& model = slots_[slot];
      ReplicaModel& replica = model.replicas.end()[model.is_installing ? -2 : -1];
      const SlotLogState state = GetPartition().GetLogState(slot);
      Require(state.last == replica.GetPosition(replica.GetLastSequence()) &&
                  state.committed == replica.GetPosition(replica.GetCommittedSequence()),
              "the log state follows the calls");
      replica.SetDurableSequence(state.durable_sequence);
      if (!model.is_installing && state.durable_sequence > replica.GetBaseSequence()) {
        model.ForgetOldReplicas();
      }
    }
  }

  CrashKind DrawCrashKind() {
    return random_.DrawBool(0.6) ? CrashKind::kPowerLoss : CrashKind::kProcess;
  }

  void ScheduleCrash(uint64_t max_operation_count) {
    node_.GetDisk().CrashAtOperation(random_.DrawBetween(1, max_operation_count), DrawCrashKind());
  }

  void Recover() {
    node_.GetDisk().CrashAtOperation(0, CrashKind::kProcess);
    while (random_.DrawBool(0.3)) {
      node_.Stop(DrawCrashKind());
      ScheduleCrash(/*max_operation_count=*/60);
      node_.TryStart().IgnoreError();
    }
    node_.GetDisk().CrashAtOperation(0, CrashKind::kProcess);
    const RecoveryReport report = node_.Restart(DrawCrashKind());
    for (SlotId slot = 0; slot < slot_count_; ++slot) {
      const KeyValueMap contents = node_.Scan(slot);
      auto& replicas = slots_[slot].replicas;
      const auto match = std::ranges::find_if(replicas, [&](ReplicaModel& replica) {
        return replica.AdoptRecoveredState(node_, slot, contents, report);
      });
      Require(match != replicas.end(), fmt::format("slot {} recovers a valid state", slot));
      Require(match->GetLastSequence() == 0 || std::ranges::count(report.slots, slot) == 1,
              "recovery lists the slots with a log");
      slots_[slot] = {.replicas = {*match}, .epoch = ++last_id_};
    }
    if (random_.DrawBool(0.5)) GetPartition().WarmCache(random_.DrawBelow(1 << slot_count_));
    Require(node_.GetDisk().GetAllocatedBytes() <= node_.options.disk_bytes,
            "the disk limit holds");
    ScheduleCrash(max_crash_interval_);
  }

  // However full the disk is, deletes go on and make room again.
  void DeleteEverything() {
    node_.GetDisk().CrashAtOperation(0, CrashKind::kProcess);
    for (SlotId slot = 0; slot < slot_count_; ++slot) node_.CommitDurableEntries(slot);
    for (SlotId slot = 0; slot < slot_count_; ++slot) {
      for (const auto& [key, value] : node_.Scan(slot)) node_.Write(slot, EncodeDelete(key));
    }
    Require(GetPartition().GetStats().live_bytes.Get() == 0, "no live bytes remain");
    node_.GetDisk().GetConditions().capacity_bytes = UINT64_MAX;
    node_.world.RunFor(1s);
    node_.CleanSegments(3);
    node_.Restart();
    for (SlotId slot = 0; slot < slot_count_; ++slot) {
      Require(node_.Scan(slot).empty(), "deleted keys stay deleted");
    }
  }

  const DiskKind disk_kind_;
  simulation::Random random_;
  const uint32_t sector_bytes_ =
      disk_kind_ != DiskKind::kNativeSectors || random_.DrawBool(0.15) ? 4096 : 512;
  TestNode node_;
  const SlotId slot_count_ = random_.DrawBetween(1, 6);
  std::vector<Slot> slots_{slot_count_};
  const uint64_t key_count_ = 4 << random_.DrawBelow(8);
  const uint64_t max_value_bytes_ = 15 << random_.DrawBelow(8);
  const double delete_probability_ = 0.1 * random_.DrawBetween(1, 5);
  const double expiry_probability_ = 0.5 * random_.DrawBelow(3);
  const double replace_probability_ = 0.25 * random_.DrawBelow(5);
  const double wait_probability_ = 0.2 * random_.DrawBetween(1, 5);
  const uint64_t max_crash_interval_ = 50 << random_.DrawBelow(7);
  std::map<SlotId, uint64_t> scan_replacement_counts_;
  size_t stalled_slot_ = 0;
  uint64_t last_id_ = 1;
  LogCursor log_cursor_;
  std::string violation_;
};

// Returns the description of the first violation, or an empty string.
std::string RunSeeds(uint64_t first_seed, uint64_t seed_count,
                     DiskKind disk_kind = DiskKind::kNativeSectors) {
  for (uint64_t seed = first_seed; seed < first_seed + seed_count; ++seed) {
    try {
      ModelRun(seed, disk_kind).Run();
    } catch (const Violation& violation) {
      return fmt::format("seed {}: {}", seed, violation.what());
    }
  }
  return "";
}

uint64_t GetEnvironmentNumber(const char* name, uint64_t default_value) {
  const char* const value = std::getenv(name);
  return value == nullptr ? default_value : std::stoull(value);
}

// SLOTKV_FIRST_SEED and SLOTKV_SEED_COUNT select other seeds.
std::string RunSelectedSeeds(DiskKind disk_kind, uint64_t default_seed_count) {
  return RunSeeds(GetEnvironmentNumber("SLOTKV_FIRST_SEED", 1),
                  GetEnvironmentNumber("SLOTKV_SEED_COUNT", default_seed_count), disk_kind);
}

TEST(StorageModelTest, TornPhysicalSectorsHoldNoAcknowledgedData) {
  EXPECT_EQ(RunSelectedSeeds(DiskKind::kEmulatedSectors, 50), "");
  EXPECT_NE(RunSelectedSeeds(DiskKind::kUnalignedWrites, 50), "");
}

TEST(StorageModelTest, AlignedWritesContinueUnalignedSegments) {
  EXPECT_EQ(RunSelectedSeeds(DiskKind::kUpgraded, 50), "");
}

TEST(StorageModelTest, MatchesSpecificationAcrossCrashes) {
  ASSERT_EQ(RunSelectedSeeds(DiskKind::kNativeSectors, 200), "");
  for (const char* probe : {"admission.no_segment",
                            "admission.throttled",
                            "cleaner.copy_record_relocated",
                            "cleaner.expiry_kept",
                            "cleaner.record_copied_from_cache",
                            "cleaner.release_delayed",
                            "cleaner.tombstone_budget_exceeded",
                            "cleaner.tombstone_dropped",
                            "cleaner.tombstone_kept",
                            "cleaner.several_victims",
                            "storage.segments_allocated",
                            "cleaner.victim_not_read",
                            "recovery.relog_void",
                            "recovery.entry_superseded",
                            "recovery.manifest_copy_invalid",
                            "recovery.torn_tail",
                            "recovery.uncommitted_entry",
                            "storage.relog_overtaken",
                            "storage.entry_relogged",
                            "storage.fragment",
                            "storage.out_of_space",
                            "test.log_entry_read",
                            "test.retained_entries_read"}) {
    EXPECT_GT(GetProbeCount(probe), 0) << probe;
    RecordProperty(probe, std::to_string(GetProbeCount(probe)));
  }
}

TEST(StorageModelTest, CatchesPlantedBugs) {
  for (const char* name : {"skip_sync", "skip_survivor_sync", "drop_tombstone_early", "merge_copy",
                           "reuse_segment_before_manifest", "footer_omits_expiry",
                           "cleaner_drops_expiry", "relocate_stale_handle"}) {
    const instrumentation::ScopedPlantedBug bug(name);
    EXPECT_NE(RunSeeds(1, 300), "") << name;
  }
}

}  // namespace
}  // namespace slotkv::storage
