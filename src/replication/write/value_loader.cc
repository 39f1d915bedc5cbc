#include "replication/write/value_loader.h"

#include <algorithm>

#include "base/check.h"
#include "base/checksum.h"
#include "base/instrumentation.h"

namespace slotkv::replication {
namespace {

// Well below the count at which the reader is congested and refuses gets.
constexpr size_t kMaxReadCount = 256;
// Further reads queue as bulk lookups, so that a batch of cold rows does not delay gets.
constexpr size_t kMaxUrgentReadCount = 16;
constexpr Duration kDeadlineCheckInterval = std::chrono::milliseconds(100);

std::string_view GetFirstKey(const WriteOperation& operation) {
  ByteReader reader(operation.mutations);
  return protocol::ReadMutation(reader).key;
}

uint64_t ComputeLoadId(SlotId slot, std::string_view key) {
  return ComputeChecksum(key) * kSlotCount + slot;
}

}  // namespace

ValueLoader::LoadId ValueLoader::SelectLoad(const WriteOperation& operation) const {
  if (operation.resp_origin != nullptr && !SLOTKV_PLANTED_BUG("pipeline_overtakes_flash_read")) {
    const auto entry =
        connection_loads_.find({operation.resp_origin->connection_id, operation.slot});
    if (entry != connection_loads_.end()) return entry->second;
  }
  return ComputeLoadId(operation.slot, GetFirstKey(operation));
}

void ValueLoader::AddWrite(WriteOperation& operation) {
  const LoadId load_id = SelectLoad(operation);
  const auto [load, is_new] = loads_.try_emplace(load_id);
  load->second.Push(operation);
  if (operation.resp_origin != nullptr) {
    connection_loads_[{operation.resp_origin->connection_id, operation.slot}] = load_id;
  }
  if (!is_new) return;
  core_.poll_timer.RequestPoll(deadline_check_time_);
  if (reads_.size() >= kMaxReadCount || !unstarted_loads_.IsEmpty()) {
    return unstarted_loads_.Push(load_id);
  }
  const bool is_on_flash = StartRead(load_id);
  SLOTKV_CHECK(is_on_flash, "a write to slot {} awaits a value that is not on flash",
               operation.slot);
}

const ValueLoader::LoadedValue* ValueLoader::FindValue(const storage::Lookup& lookup) const {
  if (!loaded_value_ || loaded_id_ != ComputeLoadId(lookup.slot, lookup.key)) return nullptr;
  if (loaded_value_->location == lookup.location || SLOTKV_PLANTED_BUG("trust_stale_flash_read")) {
    return &*loaded_value_;
  }
  SLOTKV_PROBE("replication.flash_read_outdated");
  return nullptr;
}

void ValueLoader::Poll(Instant now) {
  if (loads_.empty()) return;
  if (now >= deadline_check_time_) {
    deadline_check_time_ = now + kDeadlineCheckInterval;
    std::vector<LoadId> overdue_ids;
    for (const auto& [load_id, writes] : loads_) {
      if (writes.GetFirst().deadline <= now) overdue_ids.push_back(load_id);
    }
    std::ranges::sort(overdue_ids);  // The order of the map differs between runs of a simulation.
    for (const LoadId load_id : overdue_ids) ReleaseLoad(load_id);
  }
  core_.poll_timer.RequestPoll(deadline_check_time_);
}

bool ValueLoader::StartRead(LoadId load_id) {
  const WriteOperation& operation = loads_.at(load_id).GetFirst();
  storage::Reader& reader = *core_.options.reader;
  const storage::Reader::Scope scope(reader);
  storage::Lookup lookup{.key = GetFirstKey(operation), .slot = operation.slot};
  core_.options.index->LookUp({&lookup, 1});
  if (lookup.result != storage::Lookup::Result::kOnFlash) return false;
  SLOTKV_PROBE("replication.condition_reads_flash");
  reads_[++next_tag_] = {load_id, lookup.location};
  reader.ReadFromFlash(lookup, *this, next_tag_);
  return true;
}

void ValueLoader::StartQueuedReads() {
  while (reads_.size() < kMaxReadCount && !unstarted_loads_.IsEmpty()) {
    const LoadId load_id = unstarted_loads_.Pop();
    if (loads_.contains(load_id) && !StartRead(load_id)) ReleaseLoad(load_id);
  }
  if (!loads_.empty()) return;
  // Frees what a burst has allocated.
  loads_.clear();
  connection_loads_.clear();
  unstarted_loads_ = {};
}

void ValueLoader::ReleaseLoad(LoadId load_id) {
  const auto load = loads_.extract(load_id);
  if (!load) return;
  for (const WriteOperation* write = &load.mapped().GetFirst(); write != nullptr;
       write = write->next) {
    if (write->resp_origin != nullptr) {
      connection_loads_.erase(ConnectionAndSlot{write->resp_origin->connection_id, write->slot});
    }
  }
  on_release_(load.mapped());
}

void ValueLoader::OnFlashRead(uint32_t tag, std::optional<std::string_view> value) {
  const Read read = reads_.extract(tag).mapped();
  loaded_id_ = read.load_id;
  loaded_value_ = {read.location, value};
  ReleaseLoad(read.load_id);
  loaded_value_.reset();
  StartQueuedReads();
}

bool ValueLoader::IsBulk() const { return reads_.size() > kMaxUrgentReadCount; }

}  // namespace slotkv::replication
