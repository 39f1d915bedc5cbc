#include "tests/simulation/storage/test_node.h"

#include <fmt/core.h>

#include "base/checksum.h"
#include "base/instrumentation.h"
#include "storage/log/pending_entry.h"

namespace slotkv::storage {
namespace {

constexpr SlotId kCleaningSlot = 9999;

struct FlashRead final : FlashReadHandler {
  void OnFlashRead(uint32_t /*tag*/, std::optional<std::string_view> value) override {
    result = absl::DataLossError("the record is unreadable");
    if (value) result = std::optional(std::string(*value));
    is_done = true;
  }

  absl::StatusOr<std::optional<std::string>> result = absl::AbortedError("the process crashed");
  bool is_done = false;
};

}  // namespace

void Require(bool condition, std::string_view description) {
  if (!condition) throw Violation(fmt::format("expected: {}", description));
}

uint64_t DeriveExpiryTime(std::string_view value) {
  return value.starts_with(kExpiringValuePrefix) ? ComputeChecksum(value) >> 8 | uint64_t{1} << 50
                                                 : 0;
}

std::string EncodePut(std::string_view key, std::string_view value) {
  std::string bytes;
  protocol::AppendMutation(bytes,
                           {protocol::MutationType::kPut, key, value, DeriveExpiryTime(value)});
  return bytes;
}

std::string EncodeDelete(std::string_view key) {
  std::string bytes;
  protocol::AppendMutation(bytes, {protocol::MutationType::kDelete, key});
  return bytes;
}

uint32_t ApplyMutations(std::string_view mutations, KeyValueMap& contents) {
  uint32_t deleted_count = 0;
  VisitMutations(mutations, [&](const protocol::Mutation& mutation) {
    if (mutation.type == protocol::MutationType::kPut) {
      contents[std::string(mutation.key)] = mutation.value;
    } else {
      deleted_count += contents.erase(std::string(mutation.key));
    }
  });
  return deleted_count;
}

uint64_t GetProbeCount(std::string_view name) { return instrumentation::GetProbeCounter(name); }

TestNode::TestNode(uint64_t seed, uint32_t sector_bytes)
    : world(seed), machine_(world.AddMachine("node", sector_bytes)) {}

absl::StatusOr<RecoveryReport> TestNode::TryStart() {
  Stop();
  process_ = machine_.StartProcess();
  options.hash_secret = {GetLoop().GetRandom(), GetLoop().GetRandom()};
  auto store = Store::Open(options, process_->GetFileSystem(), process_->GetServingLoops());
  std::optional<absl::StatusOr<RecoveryReport>> report;
  if (!store.ok()) {
    report = store.status();
  } else {
    store_ = *std::move(store);
    GetPartition().Recover(*this, [&](auto result) { report = std::move(result); });
    WaitUntil([&] { return report.has_value(); }, "recovery ends");
    if (report && report->ok()) {
      if (const absl::Status status = store_->StoreDiskLimit(); !status.ok()) report = status;
    }
  }
  if (IsCrashed()) return absl::AbortedError("the process crashed");
  return *report;
}

RecoveryReport TestNode::Restart(simulation::CrashKind kind) {
  Stop(kind);
  auto report = TryStart();
  while (absl::IsAborted(report.status())) report = TryStart();
  Require(report.ok(), "recovery succeeds; got " + report.status().ToString());
  Require(report->damage.ok(), "no damage; got " + report->damage.ToString());
  return *report;
}

void TestNode::Stop(simulation::CrashKind kind) {
  if (process_) process_->Crash();
  if (kind == simulation::CrashKind::kPowerLoss) machine_.LosePower();
  store_.reset();
  process_.reset();
  durable_sequences.clear();
  damaged_slots.clear();
  failure = absl::OkStatus();
}

simulation::DiskSnapshot TestNode::TakeSnapshot() {
  Stop();
  return GetDisk().TakeSnapshot();
}

void TestNode::RestoreSnapshot(const simulation::DiskSnapshot& snapshot) {
  Stop();
  GetDisk().Restore(snapshot);
}

Partition& TestNode::GetPartition() {
  if (!store_) Restart();
  return store_->GetPartition(0);
}

void TestNode::CorruptOccurrences(std::string_view bytes) {
  std::string contents(options.disk_bytes, '\0');
  GetDisk().GetFiles().at(kFileName)->Read(0, contents);
  Require(contents.find(bytes) != std::string::npos, "the bytes are in the file");
  for (size_t offset = contents.find(bytes); offset != std::string::npos;
       offset = contents.find(bytes, offset + 1)) {
    GetDisk().CorruptByte(kFileName, offset);
  }
}

void TestNode::WaitUntil(absl::FunctionRef<bool()> predicate, std::string_view description) {
  Require(world.RunUntil([&] { return IsCrashed() || predicate(); }, kTimeout), description);
}

Reservation TestNode::WaitForReservation(SlotId slot, std::string_view mutations,
                                         WriteOrigin origin) {
  const Instant deadline = world.GetTime() + kTimeout;
  while (!IsCrashed()) {
    reservation_ = GetPartition().ReserveSpace(slot, mutations, origin);
    if (reservation_.admission != Admission::kBusy) return reservation_;
    Require(world.GetTime() < deadline, "kBusy ends");
    is_writable_ = false;
    WaitUntil([&] { return is_writable_; }, "OnWritable() follows kBusy");
  }
  return {Admission::kBusy};
}

Admission TestNode::Append(SlotId slot, std::string_view mutations, Epoch epoch) {
  const Reservation reservation = WaitForReservation(slot, mutations);
  if (!reservation.IsGranted()) return reservation.admission;
  const Sequence sequence = GetPartition().GetLogState(slot).last.sequence + 1;
  GetPartition().Append(slot, {.position = {epoch, sequence}, .mutations = mutations}, reservation);
  durable_sequences.erase(slot);
  WaitUntil([&] { return durable_sequences[slot] == sequence; }, "an entry becomes durable");
  return Admission::kAdmitted;
}

Admission TestNode::TryWrite(SlotId slot, std::string_view mutations) {
  const Admission admission = Append(slot, mutations);
  CommitDurableEntries(slot);
  return admission;
}

void TestNode::Write(SlotId slot, std::string_view mutations) {
  Require(TryWrite(slot, mutations) == Admission::kAdmitted || IsCrashed(), "a write is admitted");
}

void TestNode::Write(SlotId slot, std::string_view mutations, KeyValueMap& expected) {
  Write(slot, mutations);
  ApplyMutations(mutations, expected);
}

void TestNode::CommitDurableEntries(SlotId slot) {
  const SlotLogState state = GetPartition().GetLogState(slot);
  for (Sequence sequence = state.committed.sequence; sequence < state.durable_sequence;
       ++sequence) {
    GetPartition().CommitNextEntry(slot, CachePriority::kStandby);
  }
}

void TestNode::AppendToCopy(SlotId slot, std::string_view mutations) {
  const Reservation reservation = WaitForReservation(slot, mutations, WriteOrigin::kFollower);
  Require(reservation.IsGranted(), "a part of a copy is admitted");
  GetPartition().AppendToCopy(slot, mutations, reservation);
}

void TestNode::InstallCopy(SlotId slot, LogPosition position) {
  bool is_installed = false;
  GetPartition().InstallCopy(slot, position, 0, [&] { is_installed = true; });
  WaitUntil([&] { return is_installed; }, "a copy is installed");
}

void TestNode::CleanSegments(uint64_t segment_count) {
  const Counter& cleaned_count = GetPartition().GetStats().cleaned_segment_count;
  const uint64_t target_count = cleaned_count.Get() + segment_count;
  for (int i = 0; cleaned_count.Get() < target_count && !IsCrashed(); ++i) {
    Write(kCleaningSlot, EncodePut(std::to_string(i % 5), std::string(1400, 'f')));
  }
}

absl::StatusOr<KeyValueMap> TestNode::TryScan(SlotId slot) {
  KeyValueMap contents;
  for (ScanCursor cursor; !cursor.is_done;) {
    std::optional<absl::Status> result;
    GetPartition().ScanSlot(
        slot, cursor, ScanSource::kFlash,
        [&](const absl::Status& status, std::string_view puts, ScanCursor next) {
          ApplyMutations(puts, contents);
          cursor = next;
          result = status;
        });
    WaitUntil([&] { return result.has_value(); }, "a scan ends");
    if (!result || !result->ok()) return result.value_or(absl::AbortedError("the process crashed"));
  }
  return contents;
}

KeyValueMap TestNode::Scan(SlotId slot) {
  auto contents = TryScan(slot);
  Require(contents.ok(), "a scan succeeds; got " + contents.status().ToString());
  for (const auto& [key, value] : *contents) {
    Lookup lookup{.key = key, .slot = slot};
    store_->GetIndex().LookUp({&lookup, 1});
    Require(lookup.expiry_time_ms == DeriveExpiryTime(value), "the index has a key's expiry time");
  }
  return *std::move(contents);
}

absl::StatusOr<std::optional<std::string>> TestNode::Get(SlotId slot, std::string_view key) {
  FlashRead read;
  std::optional<std::string> cached_value;
  {
    Reader& reader = store_->GetReader(0);
    const Reader::Scope scope(reader);
    Lookup lookup{.key = key, .slot = slot};
    reader.LookUp({&lookup, 1});
    if (lookup.result == Lookup::Result::kAbsent) return std::nullopt;
    if (lookup.result == Lookup::Result::kCached) {
      cached_value = lookup.value;
      lookup.location = store_->GetIndex()
                            .GetPartition(0)
                            .Find({slot}, MakeIndexKey(key, options.digest_secret))
                            .value();
    }
    reader.ReadFromFlash(lookup, read, 0);
  }
  WaitUntil([&] { return read.is_done; }, "a flash read ends");
  Require(!cached_value || !read.result.ok() || cached_value == *read.result,
          "a cached value equals its record");
  return read.result;
}

void TestNode::OnDurable(std::span<const SlotId> slots) {
  for (const SlotId slot : slots) {
    durable_sequences[slot] = GetPartition().GetLogState(slot).durable_sequence;
  }
}

}  // namespace slotkv::storage
