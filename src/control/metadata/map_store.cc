#include "control/metadata/map_store.h"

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

std::string EncodeHead(const SlotMap& map, const Fence& fence) {
  std::string head;
  AppendFixed(head, kHeadFormatVersion);
  AppendFixed(head, protocol::GetStamp(map));
  protocol::AppendNodeIds(head, fence.contributors);
  if (!fence.restarted_nodes.empty() || !fence.conflicting_nodes.empty()) {
    protocol::AppendNodeIds(head, fence.restarted_nodes);
  }
  if (!fence.conflicting_nodes.empty()) protocol::AppendNodeIds(head, fence.conflicting_nodes);
  return head;
}

std::string EncodeStamp(protocol::MapStamp stamp) { return std::string(AsBytes(stamp)); }

KeyRange GetSingleKeyRange(const std::string& key) { return {key, key + '\0'}; }

absl::Status GetWriteStatus(const absl::StatusOr<TransactionResult>& result) {
  const bool has_conflict = result.ok() && !result->is_committed;
  return has_conflict ? absl::AbortedError("the slot map changed concurrently") : result.status();
}

}  // namespace

MapStore::MapStore(MetadataStore& store, const std::string& cluster_name)
    : store_(store),
      prefix_(fmt::format("/{}/", cluster_name)),
      head_key_(prefix_ + "head"),
      snapshot_key_(prefix_ + "snapshot"),
      challenge_key_(prefix_ + "challenge") {}

std::string MapStore::GetDeltaKey(MapVersion base_version) const {
  return fmt::format("{}delta/{:016x}", prefix_, base_version);
}

std::string MapStore::GetAncestorKey(MapVersion version) const {
  return fmt::format("{}ancestor/{:016x}", prefix_, version);
}

std::string MapStore::GetRemovalKey(NodeId node) const {
  return fmt::format("{}removal/{:04x}", prefix_, node);
}

std::string MapStore::GetRegistrationKey(size_t node) const {
  return fmt::format("{}registration/{:04x}", prefix_, node);
}

KeyRange MapStore::GetRegistrationRange() const {
  return {GetRegistrationKey(0), GetRegistrationKey(kMaxNodeCount)};
}

RegistrationBatch MapStore::ExtractRegistrations(std::vector<KeyValue>& values) const {
  const auto is_registration = [range = GetRegistrationRange()](const KeyValue& entry) {
    return entry.key >= range.begin && entry.key < range.end;
  };
  RegistrationBatch batch;
  for (const KeyValue& entry : values) {
    if (!is_registration(entry) || batch.size() == kMaxTransactionKeyCount) continue;
    if (auto request = DecodeRegistration(entry.value)) batch.push_back(*std::move(request));
  }
  std::erase_if(values, is_registration);
  return batch;
}

std::vector<KeyRange> MapStore::GetAllRanges() const {
  return {GetSingleKeyRange(head_key_),
          GetSingleKeyRange(snapshot_key_),
          {GetDeltaKey(0), GetDeltaKey(UINT64_MAX)}};
}

absl::StatusOr<StoredMap> MapStore::DecodeValues(std::vector<KeyValue> values,
                                                 MapPointer known_map) const {
  StoredMap stored{.registrations = ExtractRegistrations(values)};
  if (values.empty() || values.front().key != head_key_) return stored;
  ByteReader reader(stored.head.emplace(std::move(values.front().value)));
  const auto format_version = reader.ReadFixed<uint8_t>();
  const auto stamp = reader.ReadFixed<protocol::MapStamp>();
  stored.fence.contributors = protocol::ReadNodeIds<std::vector<NodeId>>(reader, kMaxNodeCount);
  for (auto* const nodes : {&stored.fence.restarted_nodes, &stored.fence.conflicting_nodes}) {
    if (!reader.IsAtEnd())
      *nodes = protocol::ReadNodeIds<std::vector<NodeId>>(reader, kMaxNodeCount);
  }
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
  if (!known_map) return ReadSnapshot(nullptr, std::move(on_done));
  Transaction transaction{.reads = {GetSingleKeyRange(head_key_),
                                    {GetDeltaKey(known_map->version), GetDeltaKey(UINT64_MAX)},
                                    GetRegistrationRange()}};
  store_.Execute(std::move(transaction), [this, known_map, on_done = std::move(on_done)](
                                             absl::StatusOr<TransactionResult> result) mutable {
    if (!result.ok()) return on_done(result.status());
    absl::StatusOr<StoredMap> stored = DecodeValues(std::move(result->values), known_map);
    if (stored.ok()) return on_done(std::move(stored));
    SLOTKV_PROBE("control.snapshot_read");
    ReadSnapshot(known_map, std::move(on_done));
  });
}

void MapStore::ReadSnapshot(const MapPointer& known_map, ReadCallback on_done) {
  const protocol::MapStamp stamp =
      known_map ? protocol::GetStamp(*known_map) : protocol::MapStamp{};
  Transaction transaction{.reads = GetAllRanges()};
  transaction.reads.push_back(GetRegistrationRange());
  transaction.reads.push_back(GetSingleKeyRange(GetAncestorKey(stamp.version)));
  store_.Execute(std::move(transaction), [this, stamp, on_done = std::move(on_done)](
                                             absl::StatusOr<TransactionResult> result) mutable {
    if (!result.ok()) return on_done(result.status());
    std::vector<KeyValue>& values = result->values;
    bool is_ancestor = false;
    if (!values.empty() && values.back().key == GetAncestorKey(stamp.version)) {
      is_ancestor = values.back().value == EncodeStamp(stamp);
      values.pop_back();
    }
    absl::StatusOr<StoredMap> stored = DecodeValues(std::move(values), nullptr);
    if (stored.ok() && is_ancestor) stored->omitted_ancestor = stamp;
    on_done(std::move(stored));
  });
}

void MapStore::AddHistoryRecords(const SlotMap& base, const SlotMap& next,
                                 Transaction& transaction) const {
  for (const auto& [node, info] : base.nodes) {
    if (next.nodes.contains(node)) continue;
    std::string record;
    AppendFixed(record, next.version);
    transaction.puts.push_back({GetRemovalKey(node), record + next.cluster_id});
  }
  if (base.lineage.ancestors.size() <= kMaxCompleteAncestorCount) return;
  const MapVersion confirmed_version = GetConfirmedAncestor(next).version;
  transaction.deletes.push_back({GetAncestorKey(0), GetAncestorKey(confirmed_version + 1)});
  for (const protocol::MapStamp stamp : base.lineage.ancestors) {
    if (stamp.version > confirmed_version && !IsInLineage(next, stamp)) {
      transaction.puts.push_back({GetAncestorKey(stamp.version), EncodeStamp(stamp)});
    }
  }
}

void MapStore::Commit(const SlotMap& base, const SlotMap& next, std::string delta,
                      const RegistrationQueueChange& queue_change, CommitCallback on_done) {
  Transaction transaction;
  if (next.version / kSnapshotInterval != base.version / kSnapshotInterval ||
      delta.size() > kMaxStoredDeltaBytes) {
    transaction = BuildReplacement(EncodeHead(base, {}), next, {});
  } else {
    transaction.conditions = {{head_key_, EncodeHead(base, {})}};
    transaction.puts = {{head_key_, EncodeHead(next, {})},
                        {GetDeltaKey(base.version), std::move(delta)}};
  }
  AddHistoryRecords(base, next, transaction);
  for (const RegistrationRequest& request : queue_change.removed_on_success) {
    transaction.deletes.push_back(GetSingleKeyRange(GetRegistrationKey(request.node)));
  }
  if (const RegistrationRequest* const request = queue_change.added_on_conflict) {
    transaction.fallback_puts = {{GetRegistrationKey(request->node), EncodeRegistration(*request)}};
  }
  transaction.reads = {GetRegistrationRange()};
  store_.Execute(std::move(transaction), [this, on_done = std::move(on_done)](
                                             absl::StatusOr<TransactionResult> result) mutable {
    if (const absl::Status status = GetWriteStatus(result); !status.ok()) return on_done(status);
    on_done(ExtractRegistrations(result->values));
  });
}

// The head is never empty, so the put is never executed. etcd still checks it against its quota and
// replicates the transaction through its log.
void MapStore::ProbeWrites(bool is_registered, WriteCallback on_done) {
  Transaction transaction{.conditions = {{head_key_, ""}}, .puts = {{prefix_ + "probe", ""}}};
  if (is_registered) transaction.reads = {GetSingleKeyRange(challenge_key_)};
  store_.Execute(
      std::move(transaction), [this, on_done = std::move(on_done)](
                                  const absl::StatusOr<TransactionResult>& result) mutable {
        if (!result.ok() || result->values.empty()) return on_done(result.status());
        ExecuteWrite({.deletes = {GetSingleKeyRange(challenge_key_)}}, std::move(on_done));
      });
}

void MapStore::CreateChallenge(uint64_t token,
                               Callback<void(absl::StatusOr<std::string>)> on_done) {
  store_.Execute(
      {.conditions = {{challenge_key_, std::nullopt}},
       .puts = {{challenge_key_, fmt::format("{:016x}", token)}},
       .reads = {GetSingleKeyRange(challenge_key_)}},
      [on_done = std::move(on_done)](const absl::StatusOr<TransactionResult>& result) mutable {
        if (!result.ok()) return on_done(result.status());
        if (result->values.empty())
          return on_done(absl::UnavailableError("etcd lacks the challenge"));
        on_done(result->values.front().value);
      });
}

void MapStore::ReadRemoval(const std::string& cluster_id, NodeId node,
                           Callback<void(absl::StatusOr<MapVersion>)> on_done) {
  store_.Execute({.reads = {GetSingleKeyRange(GetRemovalKey(node))}},
                 [cluster_id, on_done = std::move(on_done)](
                     const absl::StatusOr<TransactionResult>& result) mutable {
                   if (!result.ok()) return on_done(result.status());
                   if (result->values.empty()) return on_done(MapVersion{0});
                   const std::string& record = result->values.front().value;
                   const bool is_own = record.size() == sizeof(MapVersion) + cluster_id.size() &&
                                       record.ends_with(cluster_id);
                   on_done(is_own ? LoadFixed<MapVersion>(record.data()) : 0);
                 });
}

void MapStore::Replace(std::optional<std::string> expected_head, const SlotMap& map,
                       const Fence& fence, WriteCallback on_done) {
  ExecuteWrite(BuildReplacement(std::move(expected_head), map, fence), std::move(on_done));
}

void MapStore::ReplaceFence(const StoredMap& stored, const Fence& fence, WriteCallback on_done) {
  ExecuteWrite({.conditions = {{head_key_, stored.head}},
                .puts = {{head_key_, EncodeHead(*stored.map, fence)}}},
               std::move(on_done));
}

void MapStore::ExecuteWrite(Transaction transaction, WriteCallback on_done) {
  store_.Execute(
      std::move(transaction),
      [on_done = std::move(on_done)](const absl::StatusOr<TransactionResult>& result) mutable {
        on_done(GetWriteStatus(result));
      });
}

Transaction MapStore::BuildInitialization(const SlotMap& map) const {
  Transaction transaction = BuildReplacement(std::nullopt, map, {});
  transaction.reads = GetAllRanges();
  return transaction;
}

Transaction MapStore::BuildReplacement(std::optional<std::string> expected_head, const SlotMap& map,
                                       const Fence& fence) const {
  return {
      .conditions = {{head_key_, std::move(expected_head)}},
      .deletes = {{GetDeltaKey(0), GetDeltaKey(UINT64_MAX)}},
      .puts = {{head_key_, EncodeHead(map, fence)}, {snapshot_key_, protocol::EncodeSlotMap(map)}}};
}

}  // namespace slotkv::control
