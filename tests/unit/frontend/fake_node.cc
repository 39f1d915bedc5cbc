#include "tests/unit/frontend/fake_node.h"

#include <fmt/core.h>

#include "base/check.h"
#include "protocol/slot_hash.h"
#include "protocol/slot_map_codec.h"
#include "storage/format/record.h"

namespace slotkv::frontend {
namespace {

using namespace std::chrono_literals;
using protocol::KeyStatus;
using replication::SlotRoute;
using replication::WriteOperation;
using storage::Lookup;

void RunAfter(io::EventLoop& loop, std::vector<std::unique_ptr<io::Timer>>& timers, Duration delay,
              Callback<void()> function) {
  timers.push_back(loop.CreateTimer(std::move(function)));
  timers.back()->Start(delay);
}

}  // namespace

class FakeNode::FakeCore final : public storage::Reader,
                                 public replication::WriteSink,
                                 public replication::ConfirmationChannel {
 public:
  FakeCore(FakeNode& node, io::EventLoop& loop)
      : node_(node), loop_(loop), write_timer_(loop.CreateTimer([this] { CompleteWrites(); })) {}

  void LookUp(std::span<Lookup> lookups) override {
    SLOTKV_CHECK(is_in_scope_);
    ++node_.lookup_call_count;
    for (Lookup& lookup : lookups) {
      const auto entry = node_.entries.find(lookup.key);
      lookup.expiry_time_ms = entry == node_.entries.end() ? 0 : entry->second.expiry_time_ms;
      if ((node_.is_contended && !IsOwner(lookup.slot)) ||
          (entry != node_.entries.end() && entry->second.is_contended)) {
        lookup.result = Lookup::Result::kContended;
      } else if (entry == node_.entries.end()) {
        lookup.result = Lookup::Result::kAbsent;
      } else if (entry->second.is_on_flash) {
        lookup.result = Lookup::Result::kOnFlash;
        lookup.location.size = storage::GetRecordSize({.key = lookup.key,
                                                       .value = entry->second.value,
                                                       .expiry_time_ms = lookup.expiry_time_ms});
      } else {
        lookup.result = Lookup::Result::kCached;
        lookup.value = entry->second.value;
      }
    }
  }

  bool LookUpAtomically(std::span<Lookup> lookups) override {
    LookUp(lookups);
    return lookups.front().result != Lookup::Result::kContended;
  }

  void Prefetch(std::span<Lookup> lookups) override {
    SLOTKV_CHECK(!is_in_scope_);
    node_.prefetched_key_count += lookups.size();
  }

  void ReadFromFlash(const Lookup& lookup, storage::FlashReadHandler& handler,
                     uint32_t tag) override {
    SLOTKV_CHECK(is_in_scope_ || node_.retention_count > 0);
    Entry& entry = node_.entries.find(lookup.key)->second;
    std::optional<std::string> value = entry.value;
    if (entry.corrupt_read_count > 0) {
      --entry.corrupt_read_count;
      value.reset();
    }
    const Duration delay =
        node_.flash_delay + Duration(loop_.GetRandom() % node_.flash_delay.count());
    ++node_.flash_read_count;
    RunAfter(loop_, timers_, delay, [&handler, tag, value = std::move(value)]() mutable {
      handler.OnFlashRead(tag, std::exchange(value, std::nullopt));
    });
  }

  Callback<void()> RetainLocations() override {
    SLOTKV_CHECK(is_in_scope_);
    ++node_.retention_count;
    return [this] { --node_.retention_count; };
  }

  bool IsCongested(bool /*is_bulk*/) const override { return node_.is_flash_congested; }
  const storage::ReaderStats& GetStats() const override { return stats_; }

  const protocol::TableView& GetTables() const override { return node_.tables; }

  void DeleteExpiredKeys(SlotId slot, std::span<const std::string_view> keys) override {
    if (node_.gate_.GetRoute(slot).kind == replication::SlotRoute::Kind::kRedirect) return;
    for (const std::string_view key : keys) {
      node_.entries.erase(std::string(key));
      node_.expired_keys.emplace(key);
    }
  }

  void SubmitWrite(WriteOperation& operation, Instant now) override {
    SLOTKV_CHECK(IsOwner(operation.slot) && protocol::AreMutationsValid(operation.mutations));
    node_.submitted_writes.emplace_back(operation).mutations = {};
    node_.queued_write_bytes += operation.mutations.size();
    operation.deadline = now + replication::kHoldTimeout;
    writes_.push_back(&operation);
    write_timer_->StartIfInactive(node_.write_delay);
  }

  void SetConfirmationHandler(Handler handler) override { on_confirmation_ = std::move(handler); }

  void SendConfirmationRequest(NodeId node, Instant now) override {
    ++node_.confirmation_count;
    if (node_.is_peer_reachable) {
      RunAfter(loop_, timers_, 200us, [this, node, now] { on_confirmation_(node, now); });
    }
  }

 private:
  void BeginScope() override { SLOTKV_CHECK(!std::exchange(is_in_scope_, true)); }
  void EndScope() override { is_in_scope_ = false; }

  bool IsOwner(SlotId slot) const {
    const size_t core_count = node_.cores_.size();
    return protocol::GetOwnerCore(slot, core_count, core_count) == loop_.GetIndex();
  }

  void CompleteWrites() {
    std::set<SlotId> held_slots;
    std::erase_if(writes_, [&](WriteOperation* operation) {
      if (!held_slots.contains(operation->slot) && CompleteWrite(*operation)) return true;
      held_slots.insert(operation->slot);
      return false;
    });
    if (!writes_.empty()) write_timer_->Start(1ms);
  }

  // Returns false if the write has to wait for memory.
  bool ReturnPreviousValue(WriteOperation& operation) {
    if (operation.conditional == nullptr || !operation.conditional->returns_value) return true;
    ByteReader reader(operation.mutations);
    const auto entry = node_.entries.find(protocol::ReadMutation(reader).key);
    if (entry == node_.entries.end()) return true;
    const std::string& value = entry->second.value;
    if (!operation.observer->ReservePreviousValue(operation, value.size())) return false;
    operation.conditional->has_previous_value = true;
    operation.conditional->previous_value = value;
    node_.returned_value_bytes += value.size();
    return true;
  }

  bool CompleteWrite(WriteOperation& operation) {
    const SlotRoute route = node_.gate_.GetRoute(operation.slot);
    const bool is_held = route.kind == SlotRoute::Kind::kHold;
    if (node_.are_writes_paused || (is_held && loop_.GetTime() < operation.deadline)) return false;
    if (node_.paused_slots.contains(operation.slot)) return false;
    const bool is_cancelled =
        operation.client_deadline == Instant::min() ||
        (operation.conditional != nullptr && loop_.GetTime() >= operation.client_deadline);
    if (!is_cancelled && !ReturnPreviousValue(operation)) return false;
    operation.leader = route.nodes[0];
    operation.accepted_timestamp_ms = 42;
    operation.status = route.kind == SlotRoute::Kind::kRedirect ? KeyStatus::kMoved
                       : is_held || is_cancelled                ? KeyStatus::kUnavailable
                                                                : node_.write_status;
    for (ByteReader reader(operation.mutations);
         operation.status == KeyStatus::kOk && !reader.IsAtEnd();) {
      const protocol::Mutation mutation = protocol::ReadMutation(reader);
      SLOTKV_CHECK(protocol::ComputeSlot(mutation.key) == operation.slot);
      if (mutation.type == protocol::MutationType::kPut) {
        node_.entries[std::string(mutation.key)].value = mutation.value;
      } else {
        operation.deleted_key_count += node_.entries.erase(std::string(mutation.key));
      }
    }
    node_.queued_write_bytes -= operation.mutations.size();
    operation.observer->OnWriteDone(operation);
    return true;
  }

  FakeNode& node_;
  io::EventLoop& loop_;
  bool is_in_scope_ = false;
  Handler on_confirmation_;
  storage::ReaderStats stats_;
  std::vector<WriteOperation*> writes_;
  std::unique_ptr<io::Timer> write_timer_;
  std::vector<std::unique_ptr<io::Timer>> timers_;
};

FakeNode::FakeNode(io::EventLoop& control_loop, std::span<io::EventLoop* const> loops,
                   server::FrontendOptions options, replication::ReadMode read_mode,
                   storage::Store* statistics_store,
                   std::vector<io::RequestChannel*> request_channels)
    : leases(control_loop.GetTime()),
      control_loop_(control_loop),
      store_(statistics_store),
      other_node_(options.node == kPeer ? kSelf : kPeer),
      gate_(leases, read_mode) {
  if (read_mode == replication::ReadMode::kLease) {
    leases.RecordSupportReceived(other_node_, Instant::max());
  }
  for (size_t slot = 0; slot < kSlotCount; ++slot) {
    gate_.SetRoute(slot, SlotRoute::Kind::kServe, {other_node_, other_node_});
  }
  std::vector<replication::WriteSink*> sinks;
  std::vector<replication::ConfirmationChannel*> channels;
  for (io::EventLoop* const loop : loops) {
    sinks.push_back(cores_.emplace_back(std::make_unique<FakeCore>(*this, *loop)).get());
    channels.push_back(cores_.back().get());
  }
  if (options.node != kPeer) options.node = kSelf;
  options.partition_count = loops.size();
  frontend_ = server::Frontend::Create(options, {control_loop,
                                                 {loops.begin(), loops.end()},
                                                 sinks,
                                                 *this,
                                                 gate_,
                                                 *this,
                                                 std::vector<GrantRequester*>(loops.size(), this),
                                                 channels,
                                                 /*stored_cluster_id=*/"",
                                                 std::move(request_channels)})
                  .value();
  // The node is one of the cluster's initial nodes, whose first map has no activated slot.
  auto first_map = std::make_shared<protocol::SlotMap>(protocol::CreateEmptyMap());
  first_map->version = 1;
  frontend_->PublishMap(std::move(first_map));
}

FakeNode::~FakeNode() = default;

void FakeNode::SetRoute(std::string_view key, SlotRoute::Kind kind) {
  gate_.SetRoute(protocol::ComputeSlot(key), kind, {other_node_, other_node_});
}

void FakeNode::PublishMap(MapVersion version, SlotId peer_first_slot) {
  auto map = std::make_shared<protocol::SlotMap>();
  map->version = version;
  map->cluster_id = "test";
  for (const NodeId node : {kSelf, kPeer}) {
    map->nodes[node] = {.incarnation = 1,
                        .client_address = fmt::format("node{}:7000", node),
                        .peer_address = fmt::format("node{}:7001", node),
                        .core_count = static_cast<uint16_t>(cores_.size())};
    if (node == kPeer && peer_first_slot == kSlotCount) continue;
    protocol::SlotRange& range = map->ranges.emplace_back();
    range.first = node == kSelf ? 0 : peer_first_slot;
    range.last = node == kSelf ? peer_first_slot - 1 : kSlotCount - 1;
    range.assignment.active = {1, {{node, 1}, {node == kSelf ? kPeer : kSelf, 1}}};
  }
  frontend_->PublishMap(map_ = std::move(map));
}

void FakeNode::ChangeMap(absl::FunctionRef<void(protocol::SlotMap&)> change_map) {
  auto map = std::make_shared<protocol::SlotMap>(*map_);
  ++map->version;
  change_map(*map);
  frontend_->PublishMap(map_ = std::move(map));
}

storage::Reader& FakeNode::GetReader(LoopIndex core) { return *cores_[core]; }

void FakeNode::RequestConfirmation() {
  ++confirmation_count;
  RunAfter(control_loop_, timers_, 200us, [this, send_time = control_loop_.GetTime()] {
    leases.RecordSupportReceived(other_node_, send_time);
  });
}

void FakeNode::ExecuteAdminRequest(const std::string& request,
                                   Callback<void(absl::StatusOr<std::string>)> on_done) {
  ++admin_request_count;
  RunAfter(control_loop_, timers_, 10ms, [request, on_done = std::move(on_done)]() mutable {
    if (request == "invalid") return on_done(absl::InvalidArgumentError("line 1\r\nline 2"));
    if (request == "unavailable") return on_done(absl::UnavailableError("etcd is unreachable"));
    on_done("reply to " + request);
  });
}

}  // namespace slotkv::frontend
