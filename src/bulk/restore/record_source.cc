#include "bulk/restore/record_source.h"

#include <fmt/format.h>
#include <sys/resource.h>

#include <algorithm>
#include <list>

#include "base/throw_error.h"
#include "bulk/format/manifest.h"
#include "bulk/format/slot_merger.h"
#include "bulk/restore/legacy_source.h"

namespace slotkv::bulk {
namespace {

constexpr size_t kBlockBytes = 512 * kKiB;
constexpr size_t kMaxGroupSlotCount = 32;

void CheckOrder(const StoredDump* previous, const StoredDump& dump) {
  const Manifest& manifest = dump.GetManifest();
  const std::string path = dump.GetPath();
  if (previous == nullptr) {
    if (manifest.previous_dump_id == 0) return;
    ThrowError("{} is an increment, and is out of order: the first file must be a full dump", path);
  }
  const std::string previous_path = previous->GetPath();
  if (manifest.cluster_id != previous->GetManifest().cluster_id ||
      manifest.slot_count != previous->GetManifest().slot_count) {
    ThrowError("{} is of another cluster than {}", path, previous_path);
  }
  if (manifest.previous_dump_id == 0) {
    ThrowError("{} is a full dump, and is out of order: only increments may follow {}", path,
               previous_path);
  }
  if (manifest.previous_dump_id != previous->GetDumpId()) {
    ThrowError("{} is out of order, or an increment is missing: it was not taken since {}", path,
               previous_path);
  }
}

// Returns what `dump` selects and its increment `last` does not, or "".
std::string DescribeOmission(const StoredDump& dump, const StoredDump& last) {
  const std::vector<std::string>& references = last.GetManifest().table_references;
  if (references.empty()) return "";
  std::string omitted = dump.GetManifest().table_references.empty() ? "the whole cluster" : "";
  for (const protocol::TableRecord& table : dump.GetManifest().tables) {
    const std::string& name = table.definition.name;
    const auto has_name = [&](const auto& other) { return other.definition.name == name; };
    if (omitted.empty() && std::ranges::none_of(last.GetManifest().tables, has_name)) {
      omitted = "the table " + name;
    }
  }
  if (omitted.empty()) return "";
  return fmt::format("{} has {}, but its increment {} has only the tables {}",
                     dump.GetPath().string(), omitted, last.GetPath().string(),
                     fmt::join(references, ", "));
}

// One slot can need every file of a chain at once, and a group of slots can span several parts. If
// the hard limit is too low, the first open() that fails reports it.
void RaiseDescriptorLimit(size_t dump_count) {
  constexpr size_t kOtherDescriptorCount = 512;
  constexpr size_t kDescriptorCountPerDump = 4;
  const rlim_t required_count = kOtherDescriptorCount + kDescriptorCountPerDump * dump_count;
  rlimit limit{};
  if (getrlimit(RLIMIT_NOFILE, &limit) != 0 || limit.rlim_cur >= required_count) return;
  limit.rlim_cur = std::min(required_count, limit.rlim_max);
  setrlimit(RLIMIT_NOFILE, &limit);
}

// Merges each slot of a dump with its increments. The slots of one *group* take turns, so that the
// writes in flight go to many nodes even if slots are large.
class MergingSource final : public RecordSource {
 public:
  MergingSource(std::span<const std::filesystem::path> paths, const Part& part,
                const Reporter& reporter)
      : reporter_(reporter) {
    for (const std::filesystem::path& path : paths) {
      StoredDump dump(path);
      CheckOrder(dumps_.empty() ? nullptr : &dumps_.front(), dump);
      description_.last_row_table_id =
          std::max(description_.last_row_table_id, dump.GetManifest().last_row_table_id);
      dumps_.push_front(std::move(dump));
    }
    const Manifest& manifest = dumps_.front().GetManifest();
    description_.dump_id = dumps_.front().GetDumpId();
    description_.tables = manifest.tables;
    description_.has_only_tables = !manifest.table_references.empty();
    for (const StoredDump& dump : dumps_) {
      if (description_.omission.empty()) {
        description_.omission = DescribeOmission(dump, dumps_.front());
      }
    }
    slots_ = ListSlots(part, manifest.slot_count);
  }

  void CheckRecords(absl::FunctionRef<void(std::string_view)> on_key) override {
    uint64_t record_count = 0;
    const auto count_record = [&](const Record& record) {
      if (!record.value) return;
      ++record_count;
      on_key(record.key);
    };
    size_t group_memory_bytes = 0;
    for (size_t index = 0; index < slots_.size(); ++index) {
      const Group new_group{index, record_count};
      SlotMerger merger(ListLayers(slots_[index]), {.checks_obsolete_chunks = true});
      while (merger.ReadChunk(count_record)) {
        reporter_.on_progress(
            {"Checked", "records", record_count, ComputeFraction(index, slots_.size())});
      }
      group_memory_bytes += merger.GetPeakKeyMemoryBytes();
      if (index - groups_.back().first_slot_index == kMaxGroupSlotCount ||
          group_memory_bytes > SlotMerger::kDefaultKeyMemoryBytes) {
        groups_.push_back(new_group);
        group_memory_bytes = merger.GetPeakKeyMemoryBytes();
      }
    }
    groups_.push_back({slots_.size(), record_count});
  }

  uint64_t SeekRecord(uint64_t index) override {
    mergers_.clear();
    next_group_index_ =
        std::ranges::upper_bound(groups_, index, {}, &Group::first_record_index) - groups_.begin();
    return groups_[--next_group_index_].first_record_index;
  }

  bool ReadRecords(RecordBlock& block) override {
    block.entries.clear();
    block.bytes.clear();
    block.bytes.reserve(kBlockBytes + kBlockBytes / 4);
    // Until `bytes` has stopped growing, only the sizes of an entry's views are used.
    const auto copy_record = [&](const Record& record) {
      if (!record.value) return;
      block.bytes.append(record.key).append(*record.value);
      block.entries.push_back({record.key, *record.value, record.expiry_time});
    };
    while (block.bytes.size() < kBlockBytes && OpenGroup()) {
      if (mergers_.front().ReadChunk(copy_record)) {
        mergers_.splice(mergers_.end(), mergers_, mergers_.begin());
      } else {
        mergers_.pop_front();
      }
    }
    ByteReader reader(block.bytes);
    for (ScanEntry& entry : block.entries) {
      entry.key = reader.ReadBytes(entry.key.size());
      entry.value = reader.ReadBytes(entry.value.size());
    }
    return !block.entries.empty();
  }

 private:
  struct Group {
    size_t first_slot_index = 0;
    uint64_t first_record_index = 0;
  };

  std::vector<SlotLayer> ListLayers(SlotId slot) {
    std::vector<SlotLayer> layers;
    for (StoredDump& dump : dumps_) {
      const std::optional<ChunkChain>& chain = dump.GetSummary(slot).chain;
      if (chain) layers.push_back({dump.OpenFileOfSlot(slot), *chain});
    }
    return layers;
  }

  // Returns whether any slot is unfinished.
  bool OpenGroup() {
    for (; mergers_.empty() && next_group_index_ + 1 < groups_.size(); ++next_group_index_) {
      for (size_t index = groups_[next_group_index_].first_slot_index;
           index < groups_[next_group_index_ + 1].first_slot_index; ++index) {
        mergers_.emplace_back(ListLayers(slots_[index]), SlotMerger::Options{});
      }
    }
    return !mergers_.empty();
  }

  const Reporter& reporter_;
  std::list<StoredDump> dumps_;  // Newest first.
  std::vector<SlotId> slots_;
  std::vector<Group> groups_ = {Group{}};  // The last one only marks the end.
  size_t next_group_index_ = 0;
  std::list<SlotMerger> mergers_;
};

}  // namespace

std::unique_ptr<RecordSource> OpenRecordSource(std::span<const std::filesystem::path> paths,
                                               const Part& part, const Reporter& reporter) {
  ValidatePart(part);
  if (paths.empty()) ThrowError("the list of files is empty; expected a dump");
  if (paths.size() == 1 && BlockReader(paths.front()).GetVersion() == kLegacyDumpVersion) {
    return OpenLegacySource(paths.front(), part, reporter);
  }
  RaiseDescriptorLimit(paths.size());
  return std::make_unique<MergingSource>(paths, part, reporter);
}

}  // namespace slotkv::bulk
