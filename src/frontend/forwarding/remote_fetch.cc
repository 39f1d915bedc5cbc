#include "frontend/forwarding/remote_fetch.h"

#include <algorithm>
#include <bitset>

#include "base/check.h"
#include "base/instrumentation.h"
#include "frontend/core.h"

namespace slotkv::frontend {
namespace {

using namespace std::chrono_literals;
using protocol::KeyStatus;
using replication::SlotRoute;

// A fetch stalls its connection, so a few pipelined GETs are faster if each is forwarded.
constexpr size_t kMinOrderedKeyCount = 8;
constexpr Duration kFetchTimeout = 100ms;

// In the other modes, a follower needs a confirmation by the late leader.
bool CanHedge(const Core& core) {
  return core.GetNode().context.read_gate.GetMode() == replication::ReadMode::kLease;
}

}  // namespace

std::unique_ptr<RemoteFetch> RemoteFetch::Start(Connection& connection, const ReadStage& stage,
                                                bool is_ordered) {
  Core& core = connection.GetCore();
  const size_t min_count = is_ordered ? kMinOrderedKeyCount : 1;
  const auto is_remote = [&gate = core.GetNode().context.read_gate](const storage::Lookup& lookup) {
    return gate.GetRoute(lookup.slot).kind == SlotRoute::Kind::kRedirect;
  };
  // Only a forwarded command can require ordinary keys.
  if (stage.size < min_count || connection.HasRestrictedRowKeys() ||
      std::ranges::none_of(std::span(stage.lookups).first(stage.size), is_remote) ||
      !core.GetSemaphore().CanAcquire(sizeof(RemoteFetch), MemoryPriority::kLow)) {
    return nullptr;
  }
  auto fetch = std::make_unique<RemoteFetch>(connection);
  fetch->missing_count_ = fetch->SelectKeys(stage, is_ordered);
  if (fetch->missing_count_ < min_count) return nullptr;

  const Instant now = fetch->start_time_ = core.GetLoop().GetTime();
  absl::InlinedVector<Target, ReadStage::kCapacity> targets;
  for (size_t index = 0; index < stage.size; ++index) {
    const Key& key = fetch->keys_[index];
    if (key.state == KeyState::kPending) targets.emplace_back(key.leader, index);
  }
  fetch->attempts_.reserve(targets.size());
  protocol::HedgePolicy& policy = core.GetFetchLinks().GetHedgePolicy();
  const size_t frame_count = fetch->SendKeys({targets.data(), targets.size()}, 0, now);
  policy.RecordFirstAttempts(frame_count, fetch->attempts_.size());
  if (fetch->attempts_.size() < targets.size()) fetch->SendHedges(0, /*is_late=*/false, now);
  for (const auto& [node, index] : targets) {
    Key& key = fetch->keys_[index];
    if (key.attempt_count == 0) key.state = KeyState::kSkipped;
    fetch->pending_count_ += key.attempt_count;
  }
  if (fetch->pending_count_ == 0) return nullptr;
  fetch->timer_ =
      core.GetLoop().CreateTimer(io::WorkClass::kRead, [self = fetch.get()] { self->OnTimer(); });
  fetch->initial_delay_ = policy.GetDelay(stage.size);
  fetch->timer_->Start(std::min(fetch->initial_delay_, kFetchTimeout));
  fetch->UpdateCharge();
  return fetch;
}

RemoteFetch::RemoteFetch(Connection& connection)
    : connection_(connection), core_(connection.GetCore()) {}

RemoteFetch::~RemoteFetch() {
  if (first_key_ > 0) connection_.RecordRemoteResult(core_.GetLoop().GetTime());
  CancelRequests();
  connection_.ChargeOperation(charge_, 0, /*is_held=*/false);
}

void RemoteFetch::CopyResults(ReadStage& stage, size_t count) const {
  for (size_t index = 0; index < count; ++index) {
    const Key& key = keys_[keys_[first_key_ + index].source];
    if (key.state < KeyState::kAbsent) {
      // A local lookup is only as new as the arrival of the stage.
      if (keys_[first_key_ + index].follows_remote_key) stage.statuses[index] = ReadStatus::kMoved;
      continue;
    }
    const bool is_present = key.state == KeyState::kPresent;
    stage.statuses[index] = ReadStatus::kReady;
    storage::Lookup& lookup = stage.lookups[index];
    SLOTKV_CHECK(lookup.slot == key.slot);
    lookup.result =
        is_present ? storage::Lookup::Result::kCached : storage::Lookup::Result::kAbsent;
    lookup.value = is_present ? std::string_view(values_.data() + key.offset, key.size) : "";
  }
}

size_t RemoteFetch::ConsumeKeys(size_t count) {
  first_key_ += count;
  return std::ranges::count_if(
      std::span(keys_).subspan(first_key_ - count, count),
      [this](const Key& key) { return keys_[key.source].state >= KeyState::kAbsent; });
}

void RemoteFetch::AddResult(size_t attempt, KeyStatus status, std::string_view value) {
  Key& key = keys_[attempts_[attempt]];
  if (key.state != KeyState::kPending) return;
  if (status == KeyStatus::kNotFound) {
    key.state = KeyState::kAbsent;
  } else if (status == KeyStatus::kOk && ReserveValue(value.size())) {
    key.state = KeyState::kPresent;
    key.offset = values_.size();
    key.size = value.size();
    values_.append(value);
  } else if (--key.attempt_count == 0) {
    key.state = KeyState::kSkipped;
  } else {
    return;
  }
  --pending_count_;
  missing_count_ -= key.state == KeyState::kSkipped ? 0 : 1;
}

void RemoteFetch::FinishResults(MapVersion catalog_map_version, Instant now) {
  catalog_map_version_ = std::max(catalog_map_version_, catalog_map_version);
  if (2 * pending_count_ <= attempts_.size() && initial_delay_ > 0ns) {
    core_.GetFetchLinks().GetHedgePolicy().RecordWait(key_count_, now - start_time_,
                                                      std::exchange(initial_delay_, 0ns));
  }
  if (pending_count_ == 0) Finish();
}

size_t RemoteFetch::SelectKeys(const ReadStage& stage, bool is_ordered) {
  const replication::ReadGate& gate = core_.GetNode().context.read_gate;
  std::bitset<kSlotCount> seen_slots;
  size_t selected_count = 0;
  key_count_ = stage.size;
  key_bytes_.reserve(key_count_ * protocol::kRowKeyBytes);
  for (size_t index = 0; index < key_count_; ++index) {
    const storage::Lookup& lookup = stage.lookups[index];
    Key& key = keys_[index];
    key.slot = lookup.slot;
    key.source = index;
    if (seen_slots[lookup.slot]) {
      size_t previous = index - 1;
      while (keys_[previous].slot != lookup.slot) --previous;
      if (stage.lookups[previous].key == lookup.key) key.source = keys_[previous].source;
      key.follows_remote_key =
          is_ordered && (keys_[previous].leader != kNoNode || keys_[previous].follows_remote_key);
      // Fetched keys are read in any order, and before all skipped ones.
      if (key.source != index || (is_ordered && !SLOTKV_PLANTED_BUG("fetch_reorders_slot")))
        continue;
    }
    seen_slots[lookup.slot] = true;
    const SlotRoute route = gate.GetRoute(lookup.slot);
    if (route.kind != SlotRoute::Kind::kRedirect || lookup.key.size() > protocol::kMaxKeyBytes)
      continue;
    key.offset = key_bytes_.size();
    key.size = lookup.key.size();
    key.leader = route.nodes[0];
    key.state = KeyState::kPending;
    key_bytes_.append(lookup.key);
    ++selected_count;
  }
  return selected_count;
}

size_t RemoteFetch::SendKeys(std::span<Target> targets, uint8_t flags, Instant now) {
  const size_t old_request_count = requests_.size();
  // A frame has no clock claim: this node's clock can stop while that of its client runs.
  if (CanHedge(core_)) flags |= protocol::kHedgingFlag;
  std::string body;
  while (!targets.empty()) {
    const NodeId node = targets.front().first;
    const size_t count = std::ranges::partition(
                             targets, [node](const Target& target) { return target.first == node; })
                             .begin() -
                         targets.begin();
    const size_t first_attempt = attempts_.size();
    body.resize(std::max(body.size(), key_bytes_.size() + count * sizeof(uint16_t)));
    char* end = body.data();
    for (const Target& target : targets.first(count)) {
      const Key& key = keys_[target.second];
      end = StoreBytes(StoreFixed(end, key.size), {key_bytes_.data() + key.offset, key.size});
      attempts_.push_back(target.second);
    }
    targets = targets.subspan(count);
    FetchLink& link = core_.GetFetchLinks().GetLink(node);
    const std::optional<uint32_t> tag = link.SendRequest(
        {.type = protocol::FrameType::kGet,
         .flags = flags,
         .body_size = static_cast<uint32_t>(end - body.data()),
         .item_count = static_cast<uint32_t>(count)},
        {body.data(), end},
        {this, static_cast<uint16_t>(first_attempt), static_cast<uint16_t>(count)}, now);
    if (!tag) {
      attempts_.resize(first_attempt);
      continue;
    }
    requests_.emplace_back(&link, *tag);
    for (const uint8_t index : std::span(attempts_).subspan(first_attempt))
      ++keys_[index].attempt_count;
  }
  return requests_.size() - old_request_count;
}

void RemoteFetch::SendHedges(size_t rank, bool is_late, Instant now) {
  FetchLinks& links = core_.GetFetchLinks();
  const bool has_credit = is_late && CanHedge(core_) &&
                          links.GetHedgePolicy().AllowsHedge(/*is_urgent=*/hedge_count_ > 1);
  std::vector<Target> late_targets;
  std::vector<Target> leaderless_targets;
  for (size_t index = 0; index < key_count_; ++index) {
    const Key& key = keys_[index];
    if (key.state != KeyState::kPending || (!is_late && key.attempt_count > 0)) continue;
    const bool is_silent = links.GetLink(key.leader).IsNodeSilent(now);
    absl::InlinedVector<NodeId, 3> followers;
    for (const auto& voter : core_.GetMap().GetAssignment(key.slot).active.voters) {
      if (voter.node != key.leader) followers.push_back(voter.node);
    }
    if (followers.empty() || (!is_silent && !has_credit)) continue;
    // This node has no witness for its own replica, and may need a confirmation by the leader.
    if (followers.front() == core_.GetNode().options.node) std::ranges::reverse(followers);
    (is_silent ? leaderless_targets : late_targets)
        .emplace_back(followers[rank % followers.size()], index);
  }
  const size_t frame_count = SendKeys(late_targets, protocol::kFollowerReadsFlag, now);
  if (frame_count > 0) {
    SLOTKV_PROBE("frontend.fetch_hedged");
    links.GetHedgePolicy().RecordHedges(frame_count, late_targets.size());
  }
  SendKeys(leaderless_targets, protocol::kFollowerReadsFlag | protocol::kLeaderlessFlag, now);
}

bool RemoteFetch::ReserveValue(size_t size) {
  if (values_.size() + size <= values_.capacity()) return true;
  const size_t bytes = std::min(
      std::max(2 * values_.capacity(), values_.size() + pending_count_ * (size + size / 4)),
      core_.GetLimits().backlog_bytes);
  if (bytes < values_.size() + size ||
      !core_.GetSemaphore().CanAcquire(bytes, MemoryPriority::kLow))
    return false;
  values_.reserve(bytes);
  UpdateCharge();
  return true;
}

void RemoteFetch::UpdateCharge() {
  connection_.ChargeOperation(charge_, sizeof(*this) + key_bytes_.capacity() + values_.capacity(),
                              /*is_held=*/true);
}

void RemoteFetch::OnTimer() {
  const Instant now = core_.GetLoop().GetTime();
  const Duration wait = now - start_time_;
  if (wait >= kFetchTimeout) return Finish();
  SendHedges(hedge_count_++, /*is_late=*/true, now);
  timer_->Start(std::min(2 * wait, kFetchTimeout - wait));
}

void RemoteFetch::Finish() {
  is_done_ = true;
  timer_->Cancel();
  CancelRequests();
  if (connection_.GetStall() == Stall::kOperation) connection_.Resume();
}

void RemoteFetch::CancelRequests() {
  for (const auto& [link, tag] : requests_) link->CancelRequest(tag);
  requests_.clear();
}

}  // namespace slotkv::frontend
