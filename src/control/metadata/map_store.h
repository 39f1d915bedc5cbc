// The slot map in a MetadataStore: a head, a snapshot and the deltas that follow the snapshot.
// Every write is a compare-and-swap on the head. A registration that loses it is queued in a key of
// its node, so that the next commit of any node can include it.
#pragma once

#include <absl/status/statusor.h>

#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "control/confirmation/map_confirmation.h"
#include "control/metadata/metadata_store.h"
#include "control/metadata/registration_request.h"
#include "protocol/slot_map.h"

namespace slotkv::control {

// As many of the queued requests as one commit can include.
using RegistrationBatch = std::vector<RegistrationRequest>;

// The store is fenced while it lists contributors, which makes every Commit() fail. No safety rule
// rests on these lists: a restored map needs a quorum like any other.
struct Fence {
  std::vector<NodeId> contributors;       // The nodes whose maps have been merged into the store's.
  std::vector<NodeId> restarted_nodes;    // The contributors whose process has not registered yet.
  std::vector<NodeId> conflicting_nodes;  // Their maps are of another history, and are not merged.
};

struct StoredMap {
  std::optional<std::string> head;  // With `map`, absent if the cluster is not initialized.
  MapPointer map;
  // The deltas from the reader's map to `map`. Empty if `map` came from the snapshot.
  std::vector<std::string> deltas;
  // The reader's map, if it is an ancestor that the lineage of `map` omits.
  std::optional<protocol::MapStamp> omitted_ancestor;
  Fence fence;
  RegistrationBatch registrations;
};

// What a commit changes in the queue of registrations.
struct RegistrationQueueChange {
  std::span<const RegistrationRequest> removed_on_success;
  const RegistrationRequest* added_on_conflict = nullptr;
};

// Ownership: must outlive its calls.
class MapStore {
 public:
  using ReadCallback = Callback<void(absl::StatusOr<StoredMap>)>;
  // Receives kAborted if the head had changed. After another error, the outcome is unknown.
  using WriteCallback = Callback<void(absl::Status)>;
  // Receives the errors of a WriteCallback, or the requests that are queued after the commit.
  using CommitCallback = Callback<void(absl::StatusOr<RegistrationBatch>)>;

  MapStore(MetadataStore& store, const std::string& cluster_name);

  // Transfers only the changes since `known_map`, which may be null, if the store retains them.
  void Read(const MapPointer& known_map, ReadCallback on_done);

  // Replaces `base` by `next`. `delta` is the encoded difference between them.
  void Commit(const protocol::SlotMap& base, const protocol::SlotMap& next, std::string delta,
              const RegistrationQueueChange& queue_change, CommitCallback on_done);

  // Succeeds if the store accepts writes. If `is_registered`, it also deletes the challenge.
  void ProbeWrites(bool is_registered, WriteCallback on_done);
  // Stores `token` as the *challenge*, unless there is one, and passes the stored one to `on_done`.
  // A challenge that lasts shows that no registered process reaches the store.
  void CreateChallenge(uint64_t token, Callback<void(absl::StatusOr<std::string>)> on_done);

  // Passes the version of the last map of `cluster_id` that removed `node` to `on_done`, or zero.
  void ReadRemoval(const std::string& cluster_id, NodeId node,
                   Callback<void(absl::StatusOr<MapVersion>)> on_done);

  // Replaces the contents that had `expected_head` by `map` and `fence`.
  void Replace(std::optional<std::string> expected_head, const protocol::SlotMap& map,
               const Fence& fence, WriteCallback on_done);
  // Writes only the head. Requires: `stored` is fenced.
  void ReplaceFence(const StoredMap& stored, const Fence& fence, WriteCallback on_done);

  // Returns a transaction that stores `map` if the cluster is not initialized, and reads it back.
  Transaction BuildInitialization(const protocol::SlotMap& map) const;

  // Decodes the values that a transaction read. `known_map` is the base if they lack the snapshot.
  absl::StatusOr<StoredMap> DecodeValues(std::vector<KeyValue> values, MapPointer known_map) const;

 private:
  std::string GetDeltaKey(MapVersion base_version) const;
  std::string GetAncestorKey(MapVersion version) const;
  std::string GetRemovalKey(NodeId node) const;
  std::string GetRegistrationKey(size_t node) const;
  void ReadSnapshot(const MapPointer& known_map, ReadCallback on_done);
  // Adds what `next` no longer tells about `base`: its removed nodes and its omitted ancestors.
  void AddHistoryRecords(const protocol::SlotMap& base, const protocol::SlotMap& next,
                         Transaction& transaction) const;
  KeyRange GetRegistrationRange() const;
  std::vector<KeyRange> GetAllRanges() const;
  // Removes the keys of the registration queue from `values`, and decodes them.
  RegistrationBatch ExtractRegistrations(std::vector<KeyValue>& values) const;
  Transaction BuildReplacement(std::optional<std::string> expected_head,
                               const protocol::SlotMap& map, const Fence& fence) const;
  void ExecuteWrite(Transaction transaction, WriteCallback on_done);

  MetadataStore& store_;
  std::string prefix_;
  std::string head_key_;
  std::string snapshot_key_;
  std::string challenge_key_;
};

}  // namespace slotkv::control
