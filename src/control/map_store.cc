#include "control/map_store.h"

#include <fmt/core.h>

#include "base/check.h"
#include "base/instrumentation.h"
#include "protocol/slot_map_codec.h"

namespace slotkv::control {
namespace {

using protocol::SlotMap;

constexpr uint8_t kHeadFormatVersion = 1;
// Together, these two bound the history at 2 MiB.
constexpr MapVersion kSnapshotInterval = 64;
constexpr size_t kMaxStoredDeltaBytes = 32 * kKiB;

std::string EncodeHead(const SlotMap& map, const std::vector<NodeId>& witnesses) {
  std::string head;
  AppendFixed(head, kHeadFormatVersion);
  AppendFixed(head, protocol::GetStamp(map));
  protocol::AppendNodeIds(head, witnesses);
  return head;
}

KeyRange GetSingleKeyRange(const std::string& key) { return {key, key + '\0'}; }

}  // namespace

MapStore::MapStore(MetadataStore& store, const std::string& cluster_name)
    : store_(store),
      prefix_(fmt::format("/{}/", cluster_name)),
      head_key_(prefix_ + "head"),
      snapshot_key_(prefix_ + "snapshot") {}

std::string MapStore::GetDeltaKey(MapVersion base_version) const {
  return fmt::format("{}delta/{:016x}", prefix_, base_version);
}

std::vector<KeyRange> MapStore::GetAllRanges() const {
  return {GetSingleKeyRange(head_key_),
          GetSingleKeyRange(snapshot_key_),
          {GetDeltaKey(0), GetDeltaKey(UINT64_MAX)}};
}

absl::StatusOr<StoredMap> MapStore::DecodeValues(std::vector<KeyValue> values,
                                                 MapPointer known_map) const {
  StoredMap stored;
  if (values.empty() || values.front().key != head_key_) return stored;
  ByteReader reader(stored.head.emplace(std::move(values.front().value)));
  const auto format_version = reader.ReadFixed<uint8_t>();
  const auto stamp = reader.ReadFixed<protocol::MapStamp>();
  stored.witnesses = protocol::ReadNodeIds<std::vector<NodeId>>(reader, kMaxNodeCount);
  if (!reader.IsValid() || format_version != kHeadFormatVersion) {
    return absl::DataLossError(
        fmt::format("etcd key {} does not have format version {}", head_key_, kHeadFormatVersion));
  }
  if (known_map && protocol::GetStamp(*known_map) == stamp) {
    stored.map = std::move(known_map);
    return stored;
  }
  SlotMap map = known_map ? *known_map : protocol::CreateEmptyMap();
  for (size_t index = 1; index < values.size(); ++index) {
    SLOTKV_RETURN_IF_ERROR(protocol::ApplyMapDelta(values[index].value, map));
    if (known_map) stored.deltas.push_back(std::move(values[index].value));
  }
  if (protocol::GetStamp(map) != stamp) {
    return absl::DataLossError(
        fmt::format("etcd key {} names map version {}, but the deltas end at version {}", head_key_,
                    stamp.version, map.version));
  }
  stored.map = std::make_shared<const SlotMap>(std::move(map));
  return stored;
}

void MapStore::Read(const MapPointer& known_map, ReadCallback on_done) {
  Transaction transaction{.reads = GetAllRanges()};
  if (known_map) {
    transaction.reads = {GetSingleKeyRange(head_key_),
                         {GetDeltaKey(known_map->version), GetDeltaKey(UINT64_MAX)}};
  }
  store_.Execute(std::move(transaction), [this, known_map, on_done = std::move(on_done)](
                                             absl::StatusOr<TransactionResult> result) mutable {
    if (!result.ok()) return on_done(result.status());
    absl::StatusOr<StoredMap> stored = DecodeValues(std::move(result->values), known_map);
    if (stored.ok() || !known_map) return on_done(std::move(stored));
    SLOTKV_PROBE("control.snapshot_read");
    Read(nullptr, std::move(on_done));
  });
}

void MapStore::Commit(const SlotMap& base, const SlotMap& next, std::string delta,
                      WriteCallback on_done) {
  if (next.version % kSnapshotInterval == 0 || delta.size() > kMaxStoredDeltaBytes) {
    return Replace(EncodeHead(base, {}), next, {}, std::move(on_done));
  }
  Write(
      {.conditions = {{head_key_, EncodeHead(base, {})}},
       .puts = {{head_key_, EncodeHead(next, {})}, {GetDeltaKey(base.version), std::move(delta)}}},
      std::move(on_done));
}

void MapStore::Replace(std::optional<std::string> expected_head, const SlotMap& map,
                       const std::vector<NodeId>& witnesses, WriteCallback on_done) {
  Write(BuildReplacement(std::move(expected_head), map, witnesses), std::move(on_done));
}

Transaction MapStore::BuildInitialization(const SlotMap& map) const {
  Transaction transaction = BuildReplacement(std::nullopt, map, {});
  transaction.reads = GetAllRanges();
  return transaction;
}

Transaction MapStore::BuildReplacement(std::optional<std::string> expected_head, const SlotMap& map,
                                       const std::vector<NodeId>& witnesses) const {
  return {.conditions = {{head_key_, std::move(expected_head)}},
          .deletes = {{GetDeltaKey(0), GetDeltaKey(UINT64_MAX)}},
          .puts = {{head_key_, EncodeHead(map, witnesses)},
                   {snapshot_key_, protocol::EncodeSlotMap(map)}}};
}

void MapStore::Write(Transaction transaction, WriteCallback on_done) {
  store_.Execute(std::move(transaction),
                 [on_done = std::move(on_done)](absl::StatusOr<TransactionResult> result) mutable {
                   const bool has_conflict = result.ok() && !result->is_committed;
                   on_done(has_conflict ? absl::AbortedError("the slot map changed concurrently")
                                        : result.status());
                 });
}

}  // namespace slotkv::control
