#include "tests/unit/replication/fake_partition.h"

#include "base/check.h"

namespace slotkv::replication {
namespace {

uint32_t ApplyMutations(std::map<std::string, std::string>& contents, std::string_view mutations) {
  uint32_t deleted_key_count = 0;
  for (ByteReader reader(mutations); !reader.IsAtEnd();) {
    const protocol::Mutation mutation = protocol::ReadMutation(reader);
    if (mutation.type == protocol::MutationType::kPut) {
      contents[std::string(mutation.key)] = mutation.value;
    } else {
      deleted_key_count += contents.erase(std::string(mutation.key));
    }
  }
  return deleted_key_count;
}

}  // namespace

FakePartition::FakePartition(SlotId slot, FakeDisk disk) : slot_(slot), disk_(std::move(disk)) {
  SetCacheWarm(true);
  storage::SlotLogState& log = disk_.log;
  disk_.entries.erase(disk_.entries.upper_bound(log.durable_sequence), disk_.entries.end());
  log.last = log.durable_sequence > log.committed.sequence ? GetEntry(log.durable_sequence).position
                                                           : log.committed;
}

void FakePartition::Sync() {
  if (disk_.log.durable_sequence + delayed_entry_count_ >= disk_.log.last.sequence) return;
  disk_.log.durable_sequence = disk_.log.last.sequence;
  listener_->OnDurable({&slot_, 1});
}

void FakePartition::RunCallbacks() {
  for (auto& callback : std::exchange(callbacks_, {})) callback();
}

void FakePartition::ForgetRetainedEntries() {
  disk_.entries.erase(disk_.entries.begin(),
                      disk_.entries.upper_bound(disk_.log.committed.sequence));
}

void FakePartition::DetectCorruptRecord(std::string_view key) {
  disk_.corrupt_records.push_back({storage::MakeIndexKey(key, {}), disk_.log.committed.sequence});
  listener_->OnDamage(slot_);
}

void FakePartition::DetectCorruptFooter() {
  disk_.has_corrupt_footer = is_copy_damaged_ = true;
  listener_->OnDamage(slot_);
}

const storage::CorruptRecord* FakePartition::FindCorruptRecord(SlotId /*slot*/,
                                                               std::string_view key) const {
  const auto record = std::ranges::find(disk_.corrupt_records, storage::MakeIndexKey(key, {}),
                                        &storage::CorruptRecord::key);
  return record == disk_.corrupt_records.end() ? nullptr : &*record;
}

void FakePartition::ReadCurrentPut(SlotId /*slot*/, std::string_view key,
                                   Callback<void(std::string_view)> on_done) {
  callbacks_.emplace_back([this, key = std::string(key), on_done = std::move(on_done)]() mutable {
    std::string put;
    if (disk_.contents.contains(key) && FindCorruptRecord(slot_, key) == nullptr) {
      protocol::AppendMutation(put, {.key = key, .value = disk_.contents.at(key)});
    }
    on_done(put);
  });
}

void FakePartition::Recover(storage::PartitionListener& listener,
                            Callback<void(absl::StatusOr<storage::RecoveryReport>)> on_done) {
  listener_ = &listener;
  storage::RecoveryReport report{.clocks = disk_.clocks, .file_salt = disk_.file_salt};
  if (disk_.log.last.sequence > 0) report.slots.push_back(slot_);
  if (std::exchange(disk_.is_unbound, false)) report.unbound_slots = report.slots;
  on_done(report);
}

storage::SlotLogState FakePartition::GetLogState(SlotId slot) const {
  SLOTKV_CHECK(slot == slot_);
  return disk_.log;
}

storage::Admission FakePartition::CheckAdmission(SlotId /*slot*/, std::string_view mutations,
                                                 storage::WriteOrigin origin) const {
  if (is_throttled_) return storage::Admission::kBusy;
  if (origin == storage::WriteOrigin::kFollower &&
      disk_.log.last.sequence - disk_.log.committed.sequence >= uncommitted_limit_) {
    return storage::Admission::kBacklog;
  }
  const size_t reserved_count =
      origin == storage::WriteOrigin::kPendingVoter ? 0 : reserved_key_count_;
  const bool is_full =
      !mutations.empty() && disk_.contents.size() + copy_.size() + reserved_count >= key_limit_;
  return is_full ? storage::Admission::kDiskFull : storage::Admission::kAdmitted;
}

void FakePartition::CheckReservation(std::string_view mutations,
                                     const storage::Reservation& reservation) {
  SLOTKV_CHECK(reservation.IsGranted() && reservation.counts.records_bytes ==
                                              storage::CountMutations(mutations).records_bytes,
               "the reservation does not cover the appended mutations");
}

void FakePartition::Append(SlotId /*slot*/, const protocol::LogEntry& entry,
                           const storage::Reservation& reservation) {
  CheckReservation(entry.mutations, reservation);
  storage::SlotLogState& log = disk_.log;
  const Sequence sequence = entry.position.sequence;
  SLOTKV_CHECK(sequence > log.committed.sequence && sequence <= log.last.sequence + 1);
  disk_.entries.erase(disk_.entries.lower_bound(sequence), disk_.entries.end());
  disk_.entries[sequence] = {entry.position.epoch, entry.request, std::string(entry.mutations),
                             entry.type, std::string(entry.absorbed_requests)};
  log.last = entry.position;
  delayed_entry_count_ = entry.is_delayable ? delayed_entry_count_ + 1 : 0;
  log.durable_sequence = std::min(log.durable_sequence, sequence - 1);
}

protocol::LogEntry FakePartition::GetUncommittedEntry(SlotId /*slot*/, Sequence sequence) const {
  SLOTKV_CHECK(sequence > disk_.log.committed.sequence);
  return GetEntry(sequence);
}

uint32_t FakePartition::CommitNextEntry(SlotId /*slot*/, storage::CachePriority /*priority*/,
                                        uint64_t /*expired_by_ms*/) {
  SLOTKV_CHECK(disk_.log.committed.sequence < disk_.log.durable_sequence);
  const protocol::LogEntry entry = GetEntry(disk_.log.committed.sequence + 1);
  disk_.log.committed = entry.position;
  for (ByteReader reader(entry.mutations); !reader.IsAtEnd();) {
    const storage::IndexKey key = storage::MakeIndexKey(protocol::ReadMutation(reader).key, {});
    std::erase_if(disk_.corrupt_records, [&](const auto& record) { return record.key == key; });
  }
  return ApplyMutations(disk_.contents, entry.mutations);
}

void FakePartition::ReadRetainedEntries(SlotId /*slot*/, Sequence first_sequence,
                                        size_t /*max_bytes*/,
                                        Callback<void(std::span<const protocol::LogEntry>)> on_done,
                                        storage::ReadPriority /*priority*/) {
  callbacks_.emplace_back([this, first_sequence, on_done = std::move(on_done)]() mutable {
    std::vector<protocol::LogEntry> entries;
    if (first_sequence >= first_retained_sequence_ && disk_.entries.contains(first_sequence)) {
      entries.push_back(GetEntry(first_sequence));
    }
    on_done(entries);
  });
}

void FakePartition::ReadLog(storage::LogCursor cursor, LogCallback on_done,
                            storage::ReadPriority /*priority*/) {
  callbacks_.emplace_back([this, cursor, on_done = std::move(on_done)]() mutable {
    const auto next = disk_.entries.lower_bound(cursor.address);
    if (next == disk_.entries.end() || next->first > disk_.log.committed.sequence) {
      return on_done({});
    }
    const storage::SlotEntry entry{slot_, GetEntry(next->first)};
    on_done({.entries = {&entry, 1}, .next_cursor = {next->first + 1}, .byte_count = 1});
  });
}

void FakePartition::ScanSlot(SlotId /*slot*/, storage::ScanCursor cursor,
                             storage::ScanSource source, ScanCallback on_done) {
  if (cursor.next_hash == 0) {
    scan_keys_.clear();
    for (const auto& [key, value] : disk_.contents) scan_keys_.push_back(key);
  }
  std::string puts;
  absl::Status status;
  if (cursor.next_hash < scan_keys_.size()) {
    const auto entry = disk_.contents.find(scan_keys_[cursor.next_hash]);
    if (scan_keys_[cursor.next_hash] == corrupt_key_ ||
        FindCorruptRecord(slot_, scan_keys_[cursor.next_hash]) != nullptr) {
      if (source != storage::ScanSource::kIntactFlash) status = absl::DataLossError("corrupt");
    } else if (entry != disk_.contents.end()) {
      protocol::AppendMutation(puts, {.key = entry->first, .value = entry->second});
    }
  }
  cursor.is_done = ++cursor.next_hash >= scan_keys_.size();
  callbacks_.emplace_back([status, puts, cursor, on_done = std::move(on_done)]() mutable {
    on_done(status, puts, cursor);
  });
}

void FakePartition::ExportCachedValues(SlotId /*slot*/, storage::ScanCursor& cursor,
                                       size_t /*max_bytes*/, std::string& puts) const {
  if (cursor.next_hash < disk_.contents.size()) {
    const auto entry = std::next(disk_.contents.begin(), static_cast<ptrdiff_t>(cursor.next_hash));
    protocol::AppendMutation(puts, {.key = entry->first, .value = entry->second});
  }
  cursor.is_done = ++cursor.next_hash >= disk_.contents.size();
}

void FakePartition::ImportCachedValues(SlotId /*slot*/, std::string_view puts) {
  ApplyMutations(imported_values_, puts);
}

void FakePartition::AppendToCopy(SlotId /*slot*/, std::string_view mutations,
                                 const storage::Reservation& reservation) {
  CheckReservation(mutations, reservation);
  ApplyMutations(copy_, mutations);
}

void FakePartition::InstallCopy(SlotId /*slot*/, LogPosition position,
                                uint64_t /*max_timestamp_ms*/, Callback<void()> on_done) {
  callbacks_.emplace_back([this, position, on_done = std::move(on_done)]() mutable {
    disk_ = {.log = {position, position, position.sequence},
             .contents = std::exchange(copy_, {}),
             .clocks = disk_.clocks,
             .has_corrupt_footer = is_copy_damaged_};
    on_done();
  });
}

protocol::LogEntry FakePartition::GetEntry(Sequence sequence) const {
  const FakeDisk::Entry& entry = disk_.entries.at(sequence);
  return {
      {entry.epoch, sequence}, entry.request, entry.mutations, entry.type, entry.absorbed_requests};
}

}  // namespace slotkv::replication
