#include "benchmarks/load/key_history.h"

#include <fmt/format.h>

#include <algorithm>
#include <atomic>
#include <stdexcept>

#include "base/bytes.h"
#include "base/check.h"
#include "base/checksum.h"

namespace slotkv::bench {
namespace {

constexpr uint64_t kStateMagic = 0x3154'5348'564B'4C53;  // "SLKVHST1": the last byte is a version.

// Followed by the bounds of each key, and by `unknown_count` key indexes with their UnknownWrites.
struct StateHeader {
  uint64_t magic;
  uint64_t checksum;  // Of everything after the header, seeded with `history_id`.
  uint64_t fingerprint;
  uint64_t unknown_count;
  uint32_t history_id;
  uint32_t may_start_absent;
};

uint32_t LoadAtomic(uint32_t& word) { return std::atomic_ref(word).load(); }

void StoreAtomic(uint32_t& word, uint32_t value) {
  std::atomic_ref(word).store(value, std::memory_order_release);
}

template <typename T>
std::string_view AsByteView(std::span<T> elements) {
  return {reinterpret_cast<const char*>(elements.data()), elements.size_bytes()};
}

}  // namespace

KeyHistory::KeyHistory(uint32_t key_count, uint32_t history_id, bool may_start_absent)
    : history_id_(history_id),
      may_start_absent_(may_start_absent),
      arena_(key_count * sizeof(Bounds)),
      bounds_(reinterpret_cast<Bounds*>(arena_.GetBytes().data()), key_count) {}

ValueStamp KeyHistory::BeginWrite(uint32_t key_index, uint64_t key_id, bool is_delete) {
  Shard& shard = GetShard(key_index);
  Bounds& bounds = bounds_[key_index];
  const std::scoped_lock lock(shard.mutex);
  const uint32_t version = LoadAtomic(bounds.last_version) + 1;
  SLOTKV_CHECK(version != 0, "key index {} has used all 2^32 versions", key_index);
  StoreAtomic(bounds.last_version, version);
  auto& writes = shard.pending_writes[key_index];
  writes.push_back({version, is_delete});
  return {version, writes.front().version, history_id_, key_id};
}

void KeyHistory::EndWrite(uint32_t key_index, const ValueStamp& stamp, WriteOutcome outcome) {
  Shard& shard = GetShard(key_index);
  const std::scoped_lock lock(shard.mutex);
  const auto entry = shard.pending_writes.find(key_index);
  const auto* const write = std::ranges::find(entry->second, stamp.version, &PendingWrite::version);
  const bool is_delete = write->is_delete;
  entry->second.erase(write);
  if (entry->second.empty()) shard.pending_writes.erase(entry);

  if (outcome == WriteOutcome::kAcknowledged) {
    uint32_t& last_delete_version = bounds_[key_index].last_delete_version;
    if (is_delete && stamp.version > LoadAtomic(last_delete_version)) {
      StoreAtomic(last_delete_version, stamp.version);
    }
    RaiseFloor(key_index, stamp.floor);
  } else if (outcome == WriteOutcome::kRefused) {
    StoreAtomic(bounds_[key_index].last_refused_version, stamp.version);
  } else if (UnknownWrites& unknown = shard.unknown_writes[key_index]; is_delete) {
    unknown.has_delete = 1;
  } else {
    unknown.first_version = std::min(unknown.first_version, stamp.version);
    unknown.last_version = std::max(unknown.last_version, stamp.version);
  }
}

uint32_t KeyHistory::BeginRead(uint32_t key_index) const {
  return LoadAtomic(bounds_[key_index].floor);
}

Verdict KeyHistory::EndRead(uint32_t key_index, uint64_t key_id, uint32_t floor,
                            std::optional<std::string_view> value) {
  if (!value) return CheckAbsence(key_index, floor);
  const std::optional<ValueStamp> stamp = DecodeValue(*value, key_id, history_id_);
  if (!stamp) return Verdict::kTorn;
  if (stamp->key_id != key_id) return Verdict::kWrongKey;

  Bounds& bounds = bounds_[key_index];
  uint32_t version = 0;
  if (stamp->history_id == history_id_) {
    version = stamp->version;
    if (version > LoadAtomic(bounds.last_version) ||
        version == LoadAtomic(bounds.last_refused_version)) {
      return Verdict::kPhantom;
    }
    RaiseFloor(key_index, stamp->floor);
  }
  if (version >= floor) return Verdict::kCorrect;
  const UnknownWrites unknown = GetUnknownWrites(key_index);
  if (version >= unknown.first_version && version <= unknown.last_version) return Verdict::kCorrect;
  return LoadAtomic(bounds.last_delete_version) > version ? Verdict::kResurrected : Verdict::kStale;
}

Verdict KeyHistory::CheckAbsence(uint32_t key_index, uint32_t floor) {
  if (floor == 0 && may_start_absent_) return Verdict::kCorrect;
  // The lock makes a delete that ends meanwhile count either as pending or as ended.
  Shard& shard = GetShard(key_index);
  const std::scoped_lock lock(shard.mutex);
  const auto pending = shard.pending_writes.find(key_index);
  const auto unknown = shard.unknown_writes.find(key_index);
  const bool is_explained =
      LoadAtomic(bounds_[key_index].last_delete_version) >= std::max(floor, 1U) ||
      (pending != shard.pending_writes.end() &&
       std::ranges::any_of(pending->second, &PendingWrite::is_delete)) ||
      (unknown != shard.unknown_writes.end() && unknown->second.has_delete != 0);
  return is_explained ? Verdict::kCorrect : Verdict::kLost;
}

std::string KeyHistory::DescribeRead(uint32_t key_index, uint64_t key_id, uint32_t floor,
                                     std::optional<std::string_view> value) const {
  std::string answer = value ? fmt::format("{} bytes", value->size()) : "no value";
  if (const auto stamp = DecodeValue(value.value_or(""), key_id, history_id_)) {
    answer += fmt::format(" with version {} of key ID {} in history {:x}", stamp->version,
                          stamp->key_id, stamp->history_id);
  }
  Bounds& bounds = bounds_[key_index];
  return fmt::format(
      "got {}; expected version {} to {} of key ID {} in history {:x}, whose last "
      "delete is version {}",
      answer, floor, LoadAtomic(bounds.last_version), key_id, history_id_,
      LoadAtomic(bounds.last_delete_version));
}

KeyHistory::UnknownWrites KeyHistory::GetUnknownWrites(uint32_t key_index) {
  Shard& shard = GetShard(key_index);
  const std::scoped_lock lock(shard.mutex);
  const auto entry = shard.unknown_writes.find(key_index);
  return entry == shard.unknown_writes.end() ? UnknownWrites{} : entry->second;
}

void KeyHistory::RaiseFloor(uint32_t key_index, uint32_t floor) {
  const std::atomic_ref word(bounds_[key_index].floor);
  uint32_t current = word.load();
  while (current < floor && !word.compare_exchange_weak(current, floor)) {
  }
}

void KeyHistory::Save(std::ostream& output, uint64_t fingerprint) const {
  StateHeader header{kStateMagic, 0, fingerprint, 0, history_id_, may_start_absent_};
  std::string unknown_bytes;
  for (const Shard& shard : shards_) {
    header.unknown_count += shard.unknown_writes.size();
    for (const auto& [key_index, unknown] : shard.unknown_writes) {
      AppendFixed(unknown_bytes, key_index);
      AppendFixed(unknown_bytes, unknown);
    }
  }
  header.checksum =
      ComputeChecksum(unknown_bytes, ComputeChecksum(AsByteView(bounds_), history_id_));
  output << AsBytes(header) << AsByteView(bounds_) << unknown_bytes;
}

void KeyHistory::Load(std::istream& input, uint64_t fingerprint) {
  StateHeader header{};
  input.read(reinterpret_cast<char*>(&header), sizeof(header));
  if (header.magic != kStateMagic) throw std::invalid_argument("not a state file of version 1");
  if (header.fingerprint != fingerprint) {
    throw std::invalid_argument(
        "saved with another key_count, key_shape, key_bytes, key_set or slots");
  }
  input.read(reinterpret_cast<char*>(bounds_.data()), bounds_.size_bytes());
  const uint64_t unknown_count = std::min<uint64_t>(header.unknown_count, bounds_.size());
  std::string unknown_bytes(unknown_count * (sizeof(uint32_t) + sizeof(UnknownWrites)), '\0');
  input.read(unknown_bytes.data(), unknown_bytes.size());
  if (!input ||
      header.checksum !=
          ComputeChecksum(unknown_bytes, ComputeChecksum(AsByteView(bounds_), header.history_id))) {
    throw std::invalid_argument("truncated or damaged");
  }
  history_id_ = header.history_id;
  may_start_absent_ = header.may_start_absent != 0;
  for (ByteReader reader(unknown_bytes); !reader.IsAtEnd();) {
    const auto key_index = reader.ReadFixed<uint32_t>();
    GetShard(key_index).unknown_writes[key_index] = reader.ReadFixed<UnknownWrites>();
  }
}

}  // namespace slotkv::bench
