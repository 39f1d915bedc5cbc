#include "protocol/slot_map_codec.h"

#include <fmt/core.h>

#include <climits>

#include "base/check.h"
#include "base/checksum.h"
#include "base/field_codec.h"

namespace slotkv::protocol {
namespace {

// etcd and the map files of an upgraded cluster still hold maps of the earlier versions.
constexpr uint8_t kMinFormatVersion = 1;
constexpr uint8_t kFormatVersion = 5;
// Before it, a map had no lineage, and the table catalog was in keys.
constexpr uint8_t kFirstCatalogFormatVersion = 3;
// Before it, a map had no CatalogRecovery and no original targets.
constexpr uint8_t kFirstOriginalTargetFormatVersion = 4;
// Before it, a map had no superseded epochs, forced maps or version gaps.
constexpr uint8_t kFirstSupersededEpochFormatVersion = 5;
// One varint holds the state of a node in these low bits, and its impairment above them.
constexpr int kNodeStateBitCount = 2;
constexpr uint64_t kNodeStateMask = (1 << kNodeStateBitCount) - 1;

struct MapDelta {
  MapStamp base;
  SlotMap changes;                     // Holds only the nodes and ranges that differ from the base.
  std::optional<CatalogHead> catalog;  // nullopt if it is unchanged.
  std::vector<NodeId> removed_nodes;
};

void AppendConfiguration(std::string& output, const Configuration& configuration) {
  AppendVarint(output, configuration.epoch);
  if (configuration.epoch == 0) return;
  AppendVarint(output, configuration.voters.size());
  for (const Member voter : configuration.voters) AppendMember(output, voter);
}

Configuration ReadConfiguration(ByteReader& reader, MapVersion version) {
  Configuration configuration{.epoch = reader.ReadVarint(version)};
  if (configuration.epoch == 0) return configuration;
  for (size_t count = reader.ReadVarint(kReplicaCount); count > 0; --count) {
    const Member voter = ReadMember(reader);
    if (configuration.HasNode(voter.node)) reader.Fail();
    configuration.voters.push_back(voter);
  }
  if (configuration.voters.size() < 2) reader.Fail();
  return configuration;
}

void AppendAssignment(std::string& output, const SlotAssignment& assignment) {
  AppendConfiguration(output, assignment.active);
  if (assignment.pending) {
    AppendConfiguration(output, *assignment.pending);
  } else {
    AppendConfiguration(output, {});
  }
  AppendNodeIds(output, assignment.target);
  AppendVarint(output, assignment.recovery_epoch);
  AppendNodeIds(output, assignment.recovery_sources);
  AppendNodeIds(output, assignment.original_target);
}

SlotAssignment ReadAssignment(ByteReader& reader, MapVersion version, uint8_t format_version) {
  SlotAssignment assignment{.active = ReadConfiguration(reader, version)};
  if (Configuration pending = ReadConfiguration(reader, version); pending.epoch != 0) {
    if (pending.epoch <= assignment.active.epoch) reader.Fail();
    assignment.pending = std::move(pending);
  }
  assignment.target = ReadNodeIds<NodeList>(reader, kReplicaCount);
  assignment.recovery_epoch = reader.ReadVarint(version);
  assignment.recovery_sources = ReadNodeIds<NodeList>(reader, kMaxRecoverySourceCount);
  if (format_version >= kFirstOriginalTargetFormatVersion) {
    assignment.original_target = ReadNodeIds<NodeList>(reader, kReplicaCount);
  }
  return assignment;
}

constexpr uint64_t kDrainingFlag = 1;
constexpr uint64_t kStartedEmptyFlag = 2;

void AppendNodeInfo(std::string& output, const NodeInfo& info) {
  AppendVarint(output, info.incarnation);
  AppendFixed(output, info.registration_token);
  AppendVarint(output, static_cast<uint64_t>(info.impairment) << kNodeStateBitCount |
                           static_cast<uint64_t>(info.state));
  AppendVarint(output, (info.is_draining ? kDrainingFlag : 0) |
                           (info.has_started_empty ? kStartedEmptyFlag : 0));
  AppendString(output, info.client_address);
  AppendString(output, info.peer_address);
  AppendString(output, info.rack);
  AppendVarint(output, info.core_count);
  AppendVarint(output, info.partition_count);
}

NodeInfo ReadNodeInfo(ByteReader& reader, MapVersion version) {
  NodeInfo info;
  info.incarnation = reader.ReadVarint(version);
  info.registration_token = reader.ReadFixed<uint64_t>();
  const uint64_t state_bits = reader.ReadVarint(
      static_cast<uint64_t>(kMaxImpairment) << kNodeStateBitCount | kNodeStateMask);
  info.state = static_cast<NodeState>(state_bits & kNodeStateMask);
  info.impairment = static_cast<Impairment>(state_bits >> kNodeStateBitCount);
  const uint64_t flags = reader.ReadVarint(kDrainingFlag | kStartedEmptyFlag);
  info.is_draining = (flags & kDrainingFlag) != 0;
  info.has_started_empty = (flags & kStartedEmptyFlag) != 0;
  info.client_address = reader.ReadString();
  info.peer_address = reader.ReadString();
  info.rack = reader.ReadString();
  info.core_count = static_cast<uint16_t>(reader.ReadVarint(UINT16_MAX));
  info.partition_count = static_cast<uint16_t>(reader.ReadVarint(UINT16_MAX));
  if (info.core_count == 0 || info.partition_count == 0) reader.Fail();
  return info;
}

// A bitmap without its trailing zero bytes.
void AppendNodeSet(std::string& output, const NodeSet& nodes) {
  std::string bitmap;
  for (const NodeId node : ListNodes(nodes)) {
    bitmap.resize(node / CHAR_BIT + 1);
    bitmap.back() = static_cast<char>(bitmap.back() | 1 << node % CHAR_BIT);
  }
  AppendString(output, bitmap);
}

NodeSet ReadNodeSet(ByteReader& reader) {
  const std::string_view bitmap = reader.ReadString();
  if (bitmap.size() * CHAR_BIT > kMaxNodeCount || bitmap.ends_with('\0')) reader.Fail();
  NodeSet nodes;
  for (size_t node = 0; node < bitmap.size() * CHAR_BIT && reader.IsValid(); ++node) {
    nodes[node] = (bitmap[node / CHAR_BIT] >> node % CHAR_BIT & 1) != 0;
  }
  return nodes;
}

void AppendStamps(std::string& output, const std::vector<MapStamp>& stamps) {
  AppendVarint(output, stamps.size());
  for (const MapStamp stamp : stamps) AppendFixed(output, stamp);
}

std::vector<MapStamp> ReadStamps(ByteReader& reader, MapVersion max_version) {
  std::vector<MapStamp> stamps;
  for (size_t count = reader.ReadVarint(); count > 0 && reader.IsValid(); --count) {
    const auto stamp = reader.ReadFixed<MapStamp>();
    if (stamp.version > max_version || (!stamps.empty() && stamp <= stamps.back())) reader.Fail();
    stamps.push_back(stamp);
  }
  return stamps;
}

void AppendLineage(std::string& output, const MapLineage& lineage) {
  AppendStamps(output, lineage.ancestors);
  AppendVarint(output, lineage.quorum_sets.size());
  for (const QuorumSet& set : lineage.quorum_sets) {
    AppendNodeSet(output, set.nodes);
    AppendNodeSet(output, set.restarted_nodes);
  }
}

MapLineage ReadLineage(ByteReader& reader, MapVersion version) {
  MapLineage lineage{.ancestors = ReadStamps(reader, version - 1)};
  for (size_t count = reader.ReadVarint(kMaxNodeCount); count > 0 && reader.IsValid(); --count) {
    lineage.quorum_sets.push_back(
        {.nodes = ReadNodeSet(reader), .restarted_nodes = ReadNodeSet(reader)});
  }
  return lineage;
}

void AppendEpochRanges(std::string& output, const std::vector<EpochRange>& ranges) {
  AppendVarint(output, ranges.size());
  for (const auto [first, last] : ranges) {
    AppendVarint(output, first);
    AppendVarint(output, last - first);
  }
}

std::vector<EpochRange> ReadEpochRanges(ByteReader& reader, MapVersion version) {
  std::vector<EpochRange> ranges;
  for (size_t count = reader.ReadVarint(); count > 0 && reader.IsValid(); --count) {
    const Epoch first = reader.ReadVarint(version);
    if (!ranges.empty() && first <= ranges.back().last) reader.Fail();
    ranges.push_back({first, first + reader.ReadVarint(version - first)});
  }
  return ranges;
}

void AppendNodeChanges(std::string& output, const SlotMap& base, const SlotMap& next) {
  std::vector<NodeId> removed_nodes;
  for (const auto& [node, info] : base.nodes) {
    if (!next.nodes.contains(node)) removed_nodes.push_back(node);
  }
  AppendNodeIds(output, removed_nodes);

  std::vector<NodeId> changed_nodes;
  for (const auto& [node, info] : next.nodes) {
    const NodeInfo* const base_info = base.FindNode(node);
    if (base_info == nullptr || *base_info != info) changed_nodes.push_back(node);
  }
  AppendNodeIds(output, changed_nodes);
  for (const NodeId node : changed_nodes) AppendNodeInfo(output, next.nodes.at(node));
}

void AppendRangeChanges(std::string& output, const SlotMap& base, const SlotMap& next) {
  size_t end_slot = 0;
  VisitIntersections(
      base.ranges, next.ranges,
      [&](size_t first, size_t, const SlotRange& base_range, const SlotRange& next_range) {
        if (first < end_slot || base_range.assignment == next_range.assignment) return;
        AppendVarint(output, first - end_slot);
        AppendVarint(output, next_range.last - first);
        AppendAssignment(output, next_range.assignment);
        end_slot = next_range.last + size_t{1};
      });
}

std::vector<SlotRange> ReadRangeChanges(ByteReader& reader, MapVersion version,
                                        uint8_t format_version) {
  std::vector<SlotRange> ranges;
  for (size_t end_slot = 0; !reader.IsAtEnd();) {
    const size_t first = end_slot + reader.ReadVarint(kSlotCount);
    const size_t last = first + reader.ReadVarint(kSlotCount);
    if (last >= kSlotCount) reader.Fail();
    AppendRange(ranges, first, last, ReadAssignment(reader, version, format_version));
    end_slot = last + 1;
  }
  return ranges;
}

absl::StatusOr<MapDelta> DecodeMapDelta(std::string_view bytes) {
  const std::string_view body =
      bytes.substr(0, bytes.size() - std::min(bytes.size(), sizeof(uint64_t)));
  if (body.empty() || ComputeChecksum(body) != LoadFixed<uint64_t>(bytes.data() + body.size())) {
    return absl::InvalidArgumentError("slot map has an invalid checksum");
  }
  ByteReader reader(body);
  const auto format_version = reader.ReadFixed<uint8_t>();
  if (format_version < kMinFormatVersion || format_version > kFormatVersion) {
    return absl::InvalidArgumentError(
        fmt::format("slot map has format version {}; this build reads {} to {}", format_version,
                    kMinFormatVersion, kFormatVersion));
  }
  MapDelta delta{.base = reader.ReadFixed<MapStamp>()};
  SlotMap& changes = delta.changes;
  changes.version = reader.ReadFixed<MapVersion>();
  changes.commit_id = reader.ReadFixed<uint64_t>();
  changes.cluster_id = reader.ReadString();
  if (reader.ReadVarint(1) != 0) changes.controller = ReadMember(reader);
  changes.initial_nodes = ReadNodeIds<std::vector<NodeId>>(reader, kMaxNodeCount);
  const bool awaits_placement = !changes.initial_nodes.empty();
  if (awaits_placement && changes.initial_nodes.size() < kReplicaCount) reader.Fail();
  changes.initial_slot_count = reader.ReadVarint(awaits_placement ? kSlotCount : 0);
  if (format_version >= kFirstCatalogFormatVersion) {
    ReadField(reader, delta.catalog);
    if (delta.catalog && format_version >= kFirstOriginalTargetFormatVersion) {
      ReadField(reader, delta.catalog->recovery);
    }
    changes.lineage = ReadLineage(reader, changes.version);
  } else {
    delta.catalog = {.migration_stage = MigrationStage::kCopying};
  }
  changes.lineage.superseded_epochs = format_version >= kFirstSupersededEpochFormatVersion
                                          ? ReadEpochRanges(reader, changes.version)
                                          : std::vector<EpochRange>{{0, changes.version}};
  if (format_version >= kFirstSupersededEpochFormatVersion) {
    changes.lineage.forced_maps = ReadStamps(reader, changes.version);
    changes.version_gaps = ReadEpochRanges(reader, changes.version);
  }
  delta.removed_nodes = ReadNodeIds<std::vector<NodeId>>(reader, kMaxNodeCount);
  for (const NodeId node : ReadNodeIds<std::vector<NodeId>>(reader, kMaxNodeCount)) {
    changes.nodes[node] = ReadNodeInfo(reader, changes.version);
  }
  changes.ranges = ReadRangeChanges(reader, changes.version, format_version);
  if (!reader.IsValid() || changes.version <= delta.base.version) {
    return absl::InvalidArgumentError("slot map is malformed");
  }
  return delta;
}

// Returns `base` with the slots of `changes` replaced.
std::vector<SlotRange> OverlayRanges(const std::vector<SlotRange>& base,
                                     const std::vector<SlotRange>& changes) {
  std::vector<SlotRange> ranges;
  auto base_range = base.begin();
  auto change = changes.begin();
  for (size_t first = 0; first < kSlotCount; first = ranges.back().last + size_t{1}) {
    const size_t change_slot = change == changes.end() ? kSlotCount : change->first;
    if (change_slot == first) {
      AppendRange(ranges, first, change->last, change->assignment);
      ++change;
      continue;
    }
    while (base_range->last < first) ++base_range;
    AppendRange(ranges, first, std::min<size_t>(base_range->last, change_slot - 1),
                base_range->assignment);
  }
  return ranges;
}

}  // namespace

NodeId ReadNodeId(ByteReader& reader) {
  return static_cast<NodeId>(reader.ReadVarint(kMaxNodeCount - 1));
}

void AppendMember(std::string& output, Member member) {
  AppendVarint(output, member.node);
  AppendVarint(output, member.incarnation);
}

Member ReadMember(ByteReader& reader) { return {ReadNodeId(reader), reader.ReadVarint()}; }

SlotMap CreateEmptyMap() { return {.ranges = {{.first = 0, .last = kSlotCount - 1}}}; }

std::string EncodeMapDelta(const SlotMap& base, const SlotMap& next) {
  std::string output;
  AppendFixed(output, kFormatVersion);
  AppendFixed(output, GetStamp(base));
  AppendFixed(output, GetStamp(next));
  AppendString(output, next.cluster_id);
  const bool has_controller = next.controller.node != kNoNode;
  AppendVarint(output, has_controller ? 1 : 0);
  if (has_controller) AppendMember(output, next.controller);
  AppendNodeIds(output, next.initial_nodes);
  AppendVarint(output, next.initial_slot_count);
  AppendField(output, next.catalog == base.catalog ? std::nullopt : std::optional(next.catalog));
  if (next.catalog != base.catalog) AppendField(output, next.catalog.recovery);
  AppendLineage(output, next.lineage);
  AppendEpochRanges(output, next.lineage.superseded_epochs);
  AppendStamps(output, next.lineage.forced_maps);
  AppendEpochRanges(output, next.version_gaps);
  AppendNodeChanges(output, base, next);
  AppendRangeChanges(output, base, next);
  AppendFixed(output, ComputeChecksum(output));
  return output;
}

MapStamp GetDeltaBase(std::string_view delta) {
  ByteReader reader(delta);
  reader.ReadBytes(sizeof(kFormatVersion));
  return reader.ReadFixed<MapStamp>();
}

absl::Status ApplyMapDelta(std::string_view delta, SlotMap& map) {
  absl::StatusOr<MapDelta> decoded = DecodeMapDelta(delta);
  SLOTKV_RETURN_IF_ERROR(decoded.status());
  if (decoded->base != GetStamp(map)) {
    return absl::FailedPreconditionError(
        fmt::format("delta applies to map version {} with commit ID {:x}, not to {} with {:x}",
                    decoded->base.version, decoded->base.commit_id, map.version, map.commit_id));
  }
  SlotMap& next = decoded->changes;
  for (const NodeId node : decoded->removed_nodes) map.nodes.erase(node);
  next.nodes.merge(map.nodes);
  next.catalog = std::move(decoded->catalog).value_or(std::move(map.catalog));
  next.ranges =
      next.ranges.empty() ? std::move(map.ranges) : OverlayRanges(map.ranges, next.ranges);
  map = std::move(next);
  return absl::OkStatus();
}

std::string EncodeSlotMap(const SlotMap& map) { return EncodeMapDelta(CreateEmptyMap(), map); }

absl::StatusOr<SlotMap> DecodeSlotMap(std::string_view snapshot) {
  SlotMap map = CreateEmptyMap();
  SLOTKV_RETURN_IF_ERROR(ApplyMapDelta(snapshot, map));
  return map;
}

}  // namespace slotkv::protocol
