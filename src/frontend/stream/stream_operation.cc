// The steps of a StreamOperation on owner cores.
#include "frontend/stream/stream_operation.h"

#include "frontend/core.h"
#include "io/loop/scheduler.h"

namespace slotkv::frontend {
namespace {

using protocol::StreamItemType;
using protocol::StreamPageHeader;
using replication::SlotRoute;

// A page of kLogEntries ends after this long, even if few entries match.
constexpr Duration kMaxLogPageDuration = std::chrono::milliseconds(50);

Core& GetOwner(const Core& core, SlotId slot) {
  const NodeState& node = core.GetNode();
  return *node.cores[protocol::GetOwnerCore(slot, node.options.partition_count, node.cores.size())];
}

size_t GetPartitionIndex(const Core& core, SlotId slot) {
  return protocol::GetPartitionIndex(slot, core.GetNode().options.partition_count);
}

storage::Partition& GetPartition(const Core& core, SlotId slot) {
  return core.GetNode().context.store.GetPartition(GetPartitionIndex(core, slot));
}

// The log of any other replica may be of another cluster, or of a history that etcd has lost.
bool IsVoter(const Core& core, SlotId slot) {
  const protocol::SlotMap& map = core.GetMap();
  const NodeId node = core.GetNode().options.node;
  return map.FindNode(node) != nullptr &&
         map.GetAssignment(slot).active.HasVoter(map.GetCurrentMember(node));
}

bool MayReadLog(const Core& core, SlotId slot) {
  return core.GetNode().context.read_gate.GetRoute(slot).kind == SlotRoute::Kind::kServe ||
         IsVoter(core, slot);
}

void ReturnToOrigin(StreamOperation& operation) {
  std::exchange(operation.owner, nullptr)
      ->GetLoop()
      .Send(operation.origin->GetLoop().GetIndex(), operation);
}

void AppendPosition(StreamOperation& operation, protocol::PositionQuery query) {
  Core& core = *operation.owner;
  const auto slot = static_cast<SlotId>(query.slot);
  const protocol::StreamItemHeader& header = operation.item.header;
  replication::ReadGate& gate = core.GetNode().context.read_gate;
  const SlotRoute route = gate.GetRoute(slot);
  const bool needs_leader = header.type == StreamItemType::kLeaderPositions;
  if (needs_leader ? route.kind != SlotRoute::Kind::kServe : !MayReadLog(core, slot)) return;

  const protocol::SlotAssignment& assignment = core.GetMap().GetAssignment(slot);
  const storage::Partition& partition = GetPartition(core, slot);
  protocol::SlotPosition position{
      .slot = slot,
      .partition_index = static_cast<uint16_t>(GetPartitionIndex(core, slot)),
      .node = core.GetNode().options.node,
      .committed = partition.GetLogState(slot).committed,
      .recovery_epoch = assignment.recovery_epoch};
  std::ranges::transform(assignment.active.voters, position.voters.begin(), &Member::node);
  if (needs_leader && header.argument != 0) {
    const replication::CutGate& cut_gate = gate.GetCutGate();
    const std::optional<LogPosition> cut_position =
        cut_gate.FindPosition(cut_gate.FindSerial(header.argument), slot, position.committed);
    position.is_cut_void = cut_position ? 0 : 1;
    position.committed = cut_position.value_or(LogPosition{});
  }
  if (query.located_sequence != 0) {
    const auto cursor = partition.FindLogCursor(slot, query.located_sequence);
    position.log_address = cursor ? cursor->address : 0;
  }
  AppendFixed(operation.result, position);
}

void ReadPositions(StreamOperation& operation) {
  Core& core = *operation.owner;
  for (size_t index = 0; index < operation.item.GetQueryCount(); ++index) {
    const protocol::PositionQuery query = operation.item.GetQuery(index);
    if (!operation.unanswered_queries[index] || &GetOwner(core, query.slot) != &core) continue;
    operation.unanswered_queries.reset(index);
    AppendPosition(operation, query);
    if (core.GetLoop().GetScheduler().ShouldYield()) break;
  }
  if (operation.unanswered_queries.none()) return ReturnToOrigin(operation);
  SendToOwner(operation, core);
}

// Calls `visit(mutation)` for each mutation of `entry` that has the key prefix.
template <typename Visitor>
void VisitMatchingMutations(const StreamOperation& operation, const protocol::LogEntry& entry,
                            Visitor visit) {
  for (ByteReader reader(entry.mutations); !reader.IsAtEnd();) {
    const protocol::Mutation mutation = protocol::ReadMutation(reader);
    if (operation.item.SelectsKey(mutation.key)) visit(mutation);
  }
}

size_t ComputeEncodedSize(const StreamOperation& operation, const protocol::LogEntry& entry) {
  size_t size = sizeof(protocol::StreamEntryHeader);
  VisitMatchingMutations(operation, entry, [&](const protocol::Mutation& mutation) {
    size += mutation.GetEncodedSize();
  });
  return size;
}

void AppendEntry(StreamOperation& operation, SlotId slot, const protocol::LogEntry& entry) {
  const size_t size = ComputeEncodedSize(operation, entry) - sizeof(protocol::StreamEntryHeader);
  AppendFixed(operation.result,
              protocol::StreamEntryHeader{entry.position, entry.GetPreviousEpoch(), slot,
                                          static_cast<uint32_t>(size)});
  VisitMatchingMutations(operation, entry, [&](protocol::Mutation mutation) {
    if (mutation.HasExpiry()) {
      mutation.expiry_time_ms = operation.owner->GetExpiryClock().GetConverter(slot).ToUnixTimeMs(
          mutation.expiry_time_ms);
    }
    protocol::AppendMutation(operation.result, mutation);
  });
}

size_t GetPageBytes(const StreamOperation& operation) {
  return operation.result.size() - sizeof(StreamPageHeader);
}

void FinishPage(StreamOperation& operation, const StreamPageHeader& header) {
  StoreFixed(operation.result.data(), header);
  ReturnToOrigin(operation);
}

void AppendSlotEntries(StreamOperation& operation, std::span<const protocol::LogEntry> entries) {
  const protocol::StreamItemHeader& header = operation.item.header;
  if (!MayReadLog(*operation.owner, header.slot)) return FinishPage(operation, {});
  for (const protocol::LogEntry& entry : entries) {
    const size_t size = ComputeEncodedSize(operation, entry);
    if (GetPageBytes(operation) + size > header.max_page_bytes) {
      return FinishPage(operation, {GetPageBytes(operation) == 0 ? size : 0});
    }
    AppendEntry(operation, header.slot, entry);
  }
  FinishPage(operation, {});
}

void FinishLogPage(StreamOperation& operation) {
  const protocol::StreamItemHeader& header = operation.item.header;
  if (operation.log_cursor.address == header.argument) return FinishPage(operation, {});
  FinishPage(operation,
             {0, operation.log_cursor.address,
              GetPartition(*operation.owner, header.slot).CountLogBytes(operation.log_cursor)});
}

void AppendLogEntries(StreamOperation& operation, const storage::LogReadResult& read) {
  const protocol::StreamItemHeader& header = operation.item.header;
  if (read.byte_count == 0) return FinishLogPage(operation);
  std::vector<const storage::SlotEntry*> entries;
  size_t size = 0;
  for (const storage::SlotEntry& entry : read.entries) {
    if (protocol::IsSlotInBitmap(operation.item.list, entry.slot) &&
        MayReadLog(*operation.owner, entry.slot)) {
      entries.push_back(&entry);
      size += ComputeEncodedSize(operation, entry.entry);
    }
  }
  if (GetPageBytes(operation) + size > header.max_page_bytes) {
    return GetPageBytes(operation) == 0 ? FinishPage(operation, {size}) : FinishLogPage(operation);
  }
  for (const storage::SlotEntry* const entry : entries) {
    AppendEntry(operation, entry->slot, entry->entry);
  }
  operation.log_cursor = read.next_cursor;
  const bool is_late =
      operation.log_cursor.address > header.argument &&
      operation.owner->GetLoop().GetTime() >= operation.time.arrival_time + kMaxLogPageDuration;
  if (GetPageBytes(operation) + size > header.max_page_bytes || is_late) {
    return FinishLogPage(operation);
  }
  operation.Run();
}

}  // namespace

void StreamOperation::Run() {
  if (owner == nullptr) return origin->GetStreamPath().FinishOperation(*this);
  if (item.ReadsPositions())
    return owner->GetStreamPath().RunInBackground([this] { ReadPositions(*this); });
  storage::Partition& partition = GetPartition(*owner, item.header.slot);
  if (item.header.type == StreamItemType::kLogEntries) {
    return partition.ReadLog(log_cursor, std::bind_front(AppendLogEntries, std::ref(*this)),
                             storage::ReadPriority::kClient);
  }
  partition.ReadRetainedEntries(item.header.slot, item.header.argument, item.header.max_page_bytes,
                                std::bind_front(AppendSlotEntries, std::ref(*this)),
                                storage::ReadPriority::kClient);
}

void SendToOwner(StreamOperation& operation, Core& sender) {
  SlotId slot = operation.item.header.slot;
  if (operation.item.ReadsPositions()) {
    slot = operation.item.GetQuery(std::countr_zero(operation.unanswered_queries.to_ullong())).slot;
  }
  operation.owner = &GetOwner(sender, slot);
  sender.GetLoop().Send(operation.owner->GetLoop().GetIndex(), operation);
}

}  // namespace slotkv::frontend
