#include "client/core/core.h"

#include <absl/strings/str_join.h>

#include <algorithm>
#include <functional>
#include <set>

#include "base/instrumentation.h"

namespace slotkv::client {

Core::Core(const CoreOptions& options, Environment& environment)
    : random_(options.random_seed),
      context_{environment,       *this, random_, options.password, options.has_low_write_priority,
               options.cluster_id},
      max_seed_wait_(options.max_seed_wait),
      read_router_(options.follower_reads, options.min_auto_fanout, cluster_, ranking_, context_) {
  context_.may_hedge = options.follower_reads != FollowerReads::kOff;
  for (const std::string& seed : options.seeds) seed_links_.push_back(&GetOrCreateLink(seed));
}

bool Core::Submit(const Batch& batch, BatchObserver& observer) {
  if (is_cancelled_ || batch.GetItemCount() > protocol::kMaxBatchKeys) {
    batch.SetAllStatuses(is_cancelled_ ? Status::kCancelled : Status::kBatchTooLarge);
    return false;
  }
  if (active_call_count_ == calls_.size()) calls_.push_back(std::make_unique<Call>());
  Call& call = *calls_[active_call_count_];
  call.Start(batch, hash_table_);
  if (call.IsFinished()) return false;

  const Instant now = context_.environment.GetTime();
  call.pool_index = active_call_count_++;
  call.observer = &observer;
  call.start_time = now;
  call.deadline = now + batch.timeout;
  call.is_delayable = call.IsWrite() && write_delay_policy_.BeginWrite(now) &&
                      batch.timeout >= WriteDelayPolicy::kMinTimeout;
  if (call.IsGet()) read_router_.RouteGets(call, now);
  RouteItems(call, now);
  if (call.IsGet()) clock_verifier_.BeginCheck(call, now);
  ScheduleTimer(std::min({call.deadline, GetWithdrawalTime(call), call.hedge.time,
                          call.clock_check.early_probe_time}));
  if (read_router_.TakeRefreshRequest(now)) RefreshFollowers();
  SendRequests(now);
  return true;
}

WriteId Core::CreateWriteId() {
  const uint64_t time_ms =
      context_.environment.GetTime().time_since_epoch() / std::chrono::milliseconds(1);
  return {.nonce = random_.DrawNonZero(), .timestamp_ms = time_ms + context_.clock_offset_ms};
}

void Core::HandleTimers() {
  const Instant now = context_.environment.GetTime();
  timer_time_ = Instant::max();
  if (received_table_ && !AwaitSeeds(now)) {
    InstallRoutingTable(*std::exchange(received_table_, std::nullopt), now);
  }
  // A caller with a short timeout never reaches kStallTime.
  if (ExpireCalls(now, Status::kTimeout)) needs_refresh_ = true;

  bool is_stalled = !HasRoutingTable() && !is_cancelled_;
  for (size_t index = 0; index < active_call_count_; ++index) {
    Call& call = *calls_[index];
    if (call.IsCatalogRequest()) RerouteCatalogRequest(call, now);
    ContinueClockCheck(call, now);
    ScheduleTimer(std::min(call.clock_check.time, call.clock_check.early_probe_time));
    if (now < GetWithdrawalTime(call)) ScheduleTimer(GetWithdrawalTime(call));
    if (now >= call.hedge.time) read_router_.HedgeGets(call, now);
    ScheduleTimer(call.hedge.time);
    if (!call.unrouted_items.empty() && now >= call.retry_time) RouteItems(call, now);
    if (!call.unrouted_items.empty()) ScheduleTimer(call.retry_time);
    ScheduleTimer(call.deadline);
    if (now >= call.start_time + kStallTime) {
      is_stalled = true;
    } else {
      ScheduleTimer(call.start_time + kStallTime);
    }
  }
  SendRequests(now);
  if (now >= context_.timer_time) HandleLinkTimers(now);

  if ((is_stalled || needs_refresh_) && now >= next_refresh_time_) RefreshRoutingTable(now);
  if (is_stalled || needs_refresh_) ScheduleTimer(next_refresh_time_);
  SendRequests(now);
}

void Core::SendRequests(Instant now) {
  for (NodeLink* const link : context_.links_to_send) link->Send(now);
  context_.links_to_send.clear();
}

void Core::HandleLinkTimers(Instant now) {
  for (const auto& [link, time] : context_.timers) {
    if (time > now) continue;
    link->HandleTimers(now);
    if (!link->HasFailed() || !link->GetRequests().HasQueuedRequests()) continue;
    reload_time_ = std::min(reload_time_, now + kReloadDelay);
    is_reloading_ = now >= reload_time_;
    RecordMisrouting(now);
    if (now >= next_refresh_time_) RefreshRoutingTable(now);
    link->ScheduleTimer(next_refresh_time_);
  }
  context_.timer_time = std::ranges::min(context_.timers, {}, &LinkTimer::time).time;
}

void Core::Cancel() {
  is_cancelled_ = true;
  ExpireCalls(Instant::max(), Status::kCancelled);
}

void Core::CancelBatch(const BatchObserver& observer) {
  for (const auto& call : std::span(calls_).first(active_call_count_)) {
    if (call->observer == &observer) call->deadline = Instant::min();
  }
  ExpireCalls(Instant::min(), Status::kCancelled);
}

bool Core::AreAllSeedsRejected() const {
  return std::ranges::all_of(seed_links_, &NodeLink::IsRejected);
}

std::vector<std::string> Core::ListNodeAddresses() const {
  std::vector<std::string> addresses;
  for (const auto& [address, link] : links_) {
    if (std::ranges::find(cluster_.links, &link) != cluster_.links.end())
      addresses.push_back(address);
  }
  return addresses;
}

bool Core::HasConflictingSeeds() const {
  return !context_.is_cluster_pinned &&
         std::ranges::any_of(seed_links_, &NodeLink::IsOfOtherCluster);
}

std::string Core::DescribeSeedProblems() const {
  std::vector<NodeLink*> links = seed_links_;
  if (HasConflictingSeeds()) std::erase_if(links, std::not_fn(&NodeLink::IsOfOtherCluster));
  return absl::StrJoin(links, "; ", [](std::string* output, const NodeLink* link) {
    output->append(link->DescribeProblem());
  });
}

void Core::OnCallFinished(Call& call) {
  if (clock_verifier_.VerifyResults(call)) return ReleaseCall(call);
  call.hedge.time = Instant::max();
  ScheduleTimer(call.clock_check.time);
}

// The timeout discards unverified results, so half of it remains to repeat them.
Instant Core::GetWithdrawalTime(const Call& call) {
  if (!call.clock_check.claim) return call.start_time + kStallTime;
  const Duration timeout = std::max(call.deadline, call.start_time) - call.start_time;
  return call.start_time + std::clamp(timeout / 2, ClockVerifier::kMinWithdrawalDelay, kStallTime);
}

void Core::ContinueClockCheck(Call& call, Instant now) {
  if (now >= call.clock_check.early_probe_time) clock_verifier_.ProbeBeforeTimeout(call);
  const bool has_revoked_results =
      now >= call.clock_check.time
          ? clock_verifier_.ContinueCheck(call, now)
          : now >= GetWithdrawalTime(call) && clock_verifier_.WithdrawUnprovenClaim(call);
  if (!has_revoked_results) return;
  read_router_.RouteGets(call, now);
  RouteItems(call, now);
}

void Core::ReleaseCall(Call& call) {
  clock_verifier_.EndCheck(call);
  std::swap(calls_[call.pool_index], calls_[--active_call_count_]);
  calls_[call.pool_index]->pool_index = call.pool_index;
  if (call.IsWrite()) write_delay_policy_.EndWrite(context_.environment.GetTime());
  call.observer->OnBatchDone();
}

void Core::OnItemReturned(Call& call, ItemIndex index) {
  if (call.unrouted_items.empty()) ScheduleRetry(call, context_.environment.GetTime());
  call.unrouted_items.push_back(index);
}

void Core::OnFollowerRefused(Call& call, ItemIndex index, NodeId follower,
                             bool affects_other_keys) {
  const Instant now = context_.environment.GetPollTime();
  if (affects_other_keys) read_router_.RecordRefusal(call, call.GetSlot(index), follower, now);
  call.unrouted_items.push_back(index);
  call.retry_time = now;
  ScheduleTimer(now);
}

void Core::OnSlotMoved(Call& call, SlotId slot, const protocol::MovedPayload& payload) {
  SLOTKV_PROBE("client.redirected");
  if (payload.map_version < version_) RecordMisrouting(context_.environment.GetTime());
  if (payload.map_version <= version_) return;  // The node has yet to learn the client's map.
  needs_refresh_ = true;
  ScheduleTimer(next_refresh_time_);
  if (payload.leader < cluster_.links.size() && cluster_.links[payload.leader] != nullptr) {
    cluster_.slots[slot].leader = static_cast<NodeId>(payload.leader);
    if (context_.environment.GetTime() < call.start_time + kImmediateRedirectPeriod) {
      call.retry_count = 0;
    }
  }
}

void Core::OnOutdatedRoutes() {
  needs_refresh_ = true;
  ScheduleTimer(next_refresh_time_);
}

void Core::RecordMisrouting(Instant now) {
  rollback_time_ = std::min(rollback_time_, now + kRollbackDelay);
  if (now < rollback_time_) return;
  accepts_older_table_ = needs_refresh_ = true;
  ScheduleTimer(next_refresh_time_);
}

void Core::OnRoutingTable(protocol::RoutingTable table) {
  if (table.version > (received_table_ ? received_table_->version : GetKnownVersion())) {
    received_table_ = std::move(table);
  }
  // AwaitSeeds() also waits for seeds whose table is not newer.
  if (received_table_) ScheduleTimer(Instant::min());
}

const NodeLink* Core::DrawRelay(const NodeLink& target) {
  if (cluster_.FindLink(target.GetNode()) != &target) return nullptr;
  const Instant now = context_.environment.GetTime();
  const size_t first_index = random_.DrawNonZero() % cluster_.links.size();
  for (size_t offset = 0; offset < cluster_.links.size(); ++offset) {
    const NodeLink* const link = cluster_.links[(first_index + offset) % cluster_.links.size()];
    if (link != nullptr && link != &target && link->CanRelay(now)) return link;
  }
  return nullptr;
}

bool Core::IsReplica(const NodeLink& link, SlotId slot) const {
  return IsLeader(link, slot) ||
         std::ranges::any_of(cluster_.slots[slot].replicas,
                             [&](NodeId node) { return cluster_.FindLink(node) == &link; });
}

NodeLink& Core::GetOrCreateLink(const std::string& address) {
  return links_.try_emplace(address, address, context_).first->second;
}

void Core::ScheduleRetry(Call& call, Instant now) {
  call.retry_time = now + random_.DrawBackoff(call.retry_count++, kMaxRetryDelay);
  ScheduleTimer(call.retry_time);
}

void Core::RouteItems(Call& call, Instant now) {
  if (call.IsCatalogRequest()) call.SetCatalogSlot(DrawCatalogSlot(now));
  std::erase_if(call.unrouted_items, [&](ItemIndex index) {
    if (!call.IsUnfinished(index)) return true;  // By a hedge.
    const NodeId node = call.IsStream() ? call.GetStreamRequest(index).node : kNoNode;
    NodeLink* const link =
        node != kNoNode ? cluster_.FindLink(node) : cluster_.FindLeaderLink(call.GetSlot(index));
    if (link == nullptr) return false;
    if (!call.IsGet() || !link->HoldsItem(call, index)) link->AddItem(call, index);
    return true;
  });
  if (call.unrouted_items.empty()) return;
  RecordMisrouting(now);
  ScheduleRetry(call, now);
}

bool Core::IsLeaderResponsive(SlotId slot, Instant now) const {
  const NodeLink* const link = cluster_.FindLeaderLink(slot);
  return link != nullptr && !link->HasFailed() &&
         !link->IsSilentSince(now - NodeLink::kProbeDelay - kStallTime);
}

SlotId Core::DrawCatalogSlot(Instant now) {
  constexpr int kMaxDrawCount = 32;
  for (int draw_count = 0; draw_count < kMaxDrawCount; ++draw_count) {
    const auto slot = static_cast<SlotId>(random_.DrawNonZero() % kSlotCount);
    if (IsLeaderResponsive(slot, now)) return slot;
  }
  // Few slots have a responsive leader, or any leader at all.
  SlotId fallback_slot = 0;
  const uint64_t first_slot = random_.DrawNonZero() % kSlotCount;
  const uint64_t stride = random_.DrawNonZero() | 1;
  for (size_t index = 0; index < kSlotCount; ++index) {
    const auto slot = static_cast<SlotId>((first_slot + index * stride) % kSlotCount);
    if (IsLeaderResponsive(slot, now)) return slot;
    if (cluster_.FindLeaderLink(slot) != nullptr) fallback_slot = slot;
  }
  return fallback_slot;
}

void Core::RerouteCatalogRequest(Call& call, Instant now) {
  if (!call.unrouted_items.empty() || IsLeaderResponsive(call.GetSlot(0), now)) return;
  // A request that was sent stays, since its node may only be distant.
  NodeLink* const link = cluster_.FindLeaderLink(call.GetSlot(0));
  if (link != nullptr && !link->IsEstablished()) {
    link->GetRequests().RemoveItems([&](Call& other, ItemIndex) { return &other == &call; });
  }
  OnItemReturned(call, 0);
}

bool Core::AwaitSeeds(Instant now) {
  if (HasRoutingTable() || context_.is_cluster_pinned || GetClusterId().empty()) return false;
  if (HasConflictingSeeds()) return true;
  if (!seed_wait_start_) seed_wait_start_ = now;
  const auto has_answered = [](const NodeLink* link) {
    return link->IsEstablished() || link->HasFailed();
  };
  const auto is_explained = [&](const NodeLink* link) {
    return has_answered(link) ||
           std::ranges::any_of(received_table_.value().addresses,
                               [&](const auto& node) { return node.second == link->GetAddress(); });
  };
  const bool is_table_plausible =
      std::ranges::all_of(seed_links_, is_explained) ||
      2 * std::ranges::count_if(seed_links_, &NodeLink::IsEstablished) > std::ssize(seed_links_);
  const Instant end_time =
      *seed_wait_start_ +
      (is_table_plausible ? std::min(kShortSeedWait, max_seed_wait_) : max_seed_wait_);
  if (now >= end_time || std::ranges::all_of(seed_links_, has_answered)) return false;
  ScheduleTimer(end_time);
  return true;
}

bool Core::IsClusterReplaced() const {
  bool has_other_cluster = false;
  for (const auto& [address, link] : links_) {
    if (!link.HasFailed()) return false;
    has_other_cluster |= link.IsOfOtherCluster();
  }
  return has_other_cluster;
}

void Core::UpdateClusterView(const protocol::RoutingTable& table) {
  cluster_.node_count = table.addresses.size();
  cluster_.links.assign(table.addresses.empty() ? 0 : table.addresses.rbegin()->first + 1, nullptr);
  for (const auto& [node, address] : table.addresses) {
    cluster_.links[node] = &GetOrCreateLink(address);
  }
  for (SlotId slot = 0; slot < kSlotCount; ++slot) {
    const NodeId leader = table.leaders[slot];
    cluster_.slots[slot] = {leader, {leader, kNoNode, kNoNode}};
    if (table.followers.empty()) continue;
    if (table.has_leaving_leader[slot]) cluster_.slots[slot].replicas[0] = kNoNode;
    std::ranges::replace_copy(table.followers[slot], &cluster_.slots[slot].replicas[1], leader,
                              kNoNode);
  }
  clock_verifier_.UpdateReplicaNodes();
  ranking_.WatchAllNodes();
}

void Core::InstallRoutingTable(const protocol::RoutingTable& table, Instant now) {
  context_.map_version = version_ = table.version;
  reload_time_ = rollback_time_ = Instant::max();
  is_reloading_ = accepts_older_table_ = false;
  UpdateClusterView(table);
  // Calls are resent in this order. An old one must not queue again behind newer ones.
  const auto active_calls = std::span(calls_).first(active_call_count_);
  std::ranges::stable_sort(active_calls, {}, &Call::start_time);
  for (size_t pool_index = 0; const auto& call : active_calls) {
    call->pool_index = pool_index++;
    call->retry_time = now;
    call->ClearAwaitedNodes();  // An address may now have another node.
    if (call->IsGet()) read_router_.RestartHedgeDelay(*call, now);
  }
  const std::set<NodeLink*> node_links(cluster_.links.begin(), cluster_.links.end());
  for (auto entry = links_.begin(); entry != links_.end();) {
    NodeLink& link = entry->second;
    // A former leader may be paused or cut off, so its items do not wait for its reply. A get that
    // can be hedged stays at any replica, since the table's leader may be the silent node.
    link.GetRequests().RemoveItems([&](Call& call, ItemIndex index) {
      const SlotId slot = call.GetSlot(index);
      if (call.IsGet() && context_.may_hedge ? IsReplica(link, slot) : IsLeader(link, slot)) {
        call.AddAwaitedNode(index, link.GetNode());
        return false;
      }
      SLOTKV_PROBE("client.item_rerouted");
      call.unrouted_items.push_back(index);
      return true;
    });
    const bool is_node = node_links.contains(&link);
    if (!is_node) link.Close();
    const bool is_seed = std::ranges::find(seed_links_, &link) != seed_links_.end();
    entry = is_node || is_seed ? std::next(entry) : links_.erase(entry);
  }
  // The new replicas can include the witnesses of a call that awaits one.
  for (size_t index = active_call_count_; index-- > 0;) {
    if (calls_[index]->IsFinished()) OnCallFinished(*calls_[index]);
  }
}

bool Core::ExpireCalls(Instant time, Status status) {
  const auto is_expired = [time](const auto& call) { return call->deadline <= time; };
  if (std::ranges::none_of(std::span(calls_).first(active_call_count_), is_expired)) return false;
  if (status == Status::kTimeout && IsClusterReplaced()) status = Status::kWrongCluster;
  for (auto& [address, link] : links_) {
    link.GetRequests().RemoveItems([&](Call& call, ItemIndex) { return is_expired(&call); });
    if (link.GetRequests().HasQueuedRequests()) link.ScheduleTimer(Instant::min());
  }
  // ReleaseCall() moves only the last active call, which this order has already visited.
  for (size_t index = active_call_count_; index-- > 0;) {
    Call& call = *calls_[index];
    if (!is_expired(&call)) continue;
    // A short timeout ends a get before its first hedge.
    if (call.IsGet() && status == Status::kTimeout)
      read_router_.RecordLateNodes(call, call.start_time);
    clock_verifier_.RevokeUnverifiedResults(call);
    call.FinishRemainingItems(status);
    ReleaseCall(call);
  }
  return true;
}

void Core::RefreshFollowers() {
  needs_refresh_ = true;
  ScheduleTimer(next_refresh_time_);
  for (NodeLink* const link : cluster_.links) {
    if (link != nullptr && link->HasFailed()) link->RequestRoutes(version_);
  }
}

void Core::RefreshRoutingTable(Instant now) {
  needs_refresh_ = false;
  next_refresh_time_ = now + random_.DrawJitter(kRefreshInterval);
  if (!HasRoutingTable()) {
    for (NodeLink* const link : seed_links_) link->RequestRoutes(version_);
    return;
  }
  // A node that looks healthy may be cut off from the cluster, and one that failed may be back, so
  // the choice is random and sometimes ignores health. Seeds count only if no node is preferred.
  const bool is_unrestricted = random_.DrawNonZero() % 4 == 0;
  NodeLink* choice = nullptr;
  uint64_t best_score = 0;
  const auto consider_link = [&](NodeLink* link, bool is_preferred) {
    const uint64_t score = (random_.DrawNonZero() >> 1) | (is_preferred ? uint64_t{1} << 63 : 0);
    if (score < best_score) return;
    best_score = score;
    choice = link;
  };
  for (NodeLink* const link : cluster_.links) {
    if (link == nullptr) continue;
    consider_link(link,
                  is_unrestricted || !(link->HasFailed() || link->IsSilentSince(now - kStallTime)));
  }
  for (NodeLink* const link : seed_links_) consider_link(link, false);
  choice->RequestRoutes(GetKnownVersion());
}

}  // namespace slotkv::client
