#pragma once

#include <memory>
#include <string>
#include <string_view>

#include "client/core/call.h"
#include "client/core/environment.h"
#include "client/core/request_table.h"
#include "client/core/tunnel_policy.h"
#include "protocol/batch_format.h"
#include "protocol/routing_table.h"

namespace slotkv::client {

class NodeLink;

// Receives what a link cannot handle alone. No method may call or destroy a link.
class LinkObserver {
 public:
  virtual ~LinkObserver() = default;

  // Every item has a result. It is repeated for each clock that arrives while the call awaits one.
  virtual void OnCallFinished(Call& call) = 0;
  // The link no longer holds the item, which needs another attempt.
  virtual void OnItemReturned(Call& call, ItemIndex index) = 0;
  // Replaces OnItemReturned() for a get that was sent to `follower` as such. Unless
  // `affects_other_keys`, it has refused only this key, as it does during a commit.
  virtual void OnFollowerRefused(Call& call, ItemIndex index, NodeId follower,
                                 bool affects_other_keys) = 0;
  // A node is about to complete its reply to a first attempt of the get `call`.
  virtual void OnGetAnswered(Call& call) = 0;
  virtual void OnSlotMoved(Call& call, SlotId slot, const protocol::MovedPayload& payload) = 0;
  virtual bool IsLeader(const NodeLink& link, SlotId slot) const = 0;
  virtual void OnHotSlot(SlotId slot) = 0;
  virtual void OnOutdatedRoutes() = 0;
  virtual void OnRoutingTable(protocol::RoutingTable table) = 0;
  // The link has failed, or has learned how its node serves as a follower.
  virtual void OnLinkChanged(const NodeLink& link) = 0;
  // Returns a link for which CanRelay() holds, or null.
  virtual const NodeLink* DrawRelay(const NodeLink& target) = 0;
};

struct LinkTimer {
  NodeLink* link = nullptr;
  Instant time = Instant::max();  // Of its next HandleTimers().
};

struct LinkContext {
  Environment& environment;
  LinkObserver& observer;
  RandomSource& random;
  std::string password;
  bool has_low_write_priority = false;
  // The first that a node has reported, unless the options have one. Others' nodes are not used.
  std::string cluster_id;
  // An option or the password names the cluster, so a seed of another one is no conflict.
  bool is_cluster_pinned = !cluster_id.empty();
  size_t connecting_link_count = 0;  // Links with a connection whose handshake is incomplete.
  // The timestamp of a new request minus the client's clock. A slot remembers the timestamps of its
  // earlier leaders, and could not tell a retry with a lower one from a forgotten request, so this
  // follows the highest time that any node has reported.
  uint64_t clock_offset_ms = 0;
  uint64_t clock_setback_ms = 0;  // The sum of all decreases of `clock_offset_ms`.
  Duration send_clock_offset{};   // See node_clock.h.
  MapVersion map_version = 0;     // Of the routing table.
  bool may_hedge = false;
  std::vector<NodeLink*> links_to_send;  // Each has a new request, and needs a call of Send().
  Instant timer_time = Instant::max();   // No element of `timers` is earlier.
  std::vector<LinkTimer> timers;  // One per link. Finding the due ones touches no other link.
};

// The conversation with one address: connection, handshake, requests and replies. It connects when
// it has something to send, and sends items only after the handshake, so that a write to a node
// that is down is known not to have taken effect.
class NodeLink final : private ConnectionHandler {
 public:
  static constexpr Duration kSilenceTimeout = std::chrono::seconds(2);
  // A node may hold a request for longer than that, so after this much silence it is sent a probe.
  static constexpr Duration kProbeDelay = kSilenceTimeout / 4;
  // A node is silent until it has a whole request. After a timeout with at least this many bytes
  // unanswered the link may be slow, so for kSlowLinkPeriod such requests get twice the time,
  // unless one is answered within kSilenceTimeout.
  static constexpr size_t kMinSlowRequestBytes = 64 * kKiB;
  static constexpr Duration kMaxSlowLinkTimeout = std::chrono::seconds(256);
  static constexpr Duration kSlowLinkPeriod = std::chrono::minutes(10);
  // The slots of a node that has failed have other leaders by then.
  static constexpr Duration kRejectionDelay = std::chrono::seconds(2);
  static constexpr Duration kMaxReconnectDelay = std::chrono::milliseconds(200);

  NodeLink(std::string address, LinkContext& context);
  NodeLink(const NodeLink&) = delete;
  NodeLink& operator=(const NodeLink&) = delete;
  ~NodeLink() override;

  // Starts to load what a new request at each of `links` will touch. Their cache misses overlap.
  static void PrefetchLinks(std::span<NodeLink* const> links);

  RequestTable& GetRequests() { return requests_; }
  // Queues an item. `flags` are the FrameHeader::flags that it needs.
  void AddItem(Call& call, ItemIndex index, uint8_t flags = 0) {
    call.AddAwaitedNode(index, node_);
    if (requests_.AddItem(call, index, flags)) context_.links_to_send.push_back(this);
  }
  // Requires: the item is a get.
  bool HoldsItem(const Call& call, ItemIndex index) const {
    return std::ranges::count(call.GetAwaitedNodes(index), node_) > 0;
  }
  const std::string& GetAddress() const { return address_; }
  NodeId GetNode() const { return node_; }
  void SetNode(NodeId node) { node_ = node; }
  // It has a sample while the link is established.
  const NodeClock& GetClock() const { return clock_; }
  // Returns whether, by the latest handshake, the node's results can rest on a
  // protocol::ClockClaim.
  bool UsesClockClaims() const { return uses_clock_claims_; }
  // Asks for a routing table that is newer than `version`, at the next Send().
  void RequestRoutes(MapVersion version) {
    routes_request_ = version;
    context_.links_to_send.push_back(this);
  }
  // Asks for an immediate reply at the next Send(). No routing table has a higher version.
  void RequestProbe() { RequestRoutes(routes_request_.value_or(UINT64_MAX)); }

  // Connects if necessary, and sends as many queued requests as the limits allow.
  void Send(Instant now);
  // Closes a silent connection, or reconnects. It sets the link's LinkTimer.
  void HandleTimers(Instant now);
  void ScheduleTimer(Instant time);
  // Requires: the link holds no item.
  void Close();

  // Returns whether the last connection failed and no later one has served a request.
  bool HasFailed() const { return failure_count_ > 0; }
  // Returns whether the node has owed a reply, and sent nothing, since before `time`.
  bool IsSilentSince(Instant time) const { return IsAwaitingReply() && progress_time_ < time; }
  Instant GetProgressTime() const { return progress_time_; }
  // Returns since when the node has owed the reply to a get or a handshake, or Instant::max().
  Instant GetOldestGetTime() const {
    return connection_ != nullptr && !is_established_ ? progress_time_
                                                      : requests_.GetOldestGetTime();
  }
  // True also before the first handshake.
  bool MayServeFollowerReads() const { return serves_follower_reads_; }
  // Returns whether the node's latest results had protocol::kFollowerReadyFlag.
  bool IsFollowerReady() const { return is_follower_ready_; }
  // Returns whether the last failure was one that a retry does not resolve.
  bool IsRejected() const { return is_rejected_; }
  // Returns whether the last failure was a handshake with a node of another cluster.
  bool IsOfOtherCluster() const { return is_of_other_cluster_; }
  bool IsEstablished() const { return is_established_; }
  // Returns whether the node's client port has no known problem.
  bool CanRelay(Instant now) const {
    return !HasFailed() && !tunnel_.UsesTunnel() && !IsSilentSince(now - kProbeDelay);
  }
  // Returns why the node has not provided a routing table.
  std::string DescribeProblem() const;

 private:
  void PrefetchReceive() const override {
    PrefetchObject<Access::kWrite>(this);
    requests_.PrefetchSentRequest();
  }
  size_t OnReceive(std::string_view input) override;
  void OnClose(std::string_view reason) override;
  void OnRefusal(std::string_view reason) override {
    tunnel_.RecordAnswer();
    Reject(Status::kUnauthenticated, std::string(reason));
  }

  bool IsAwaitingReply() const {
    return connection_ != nullptr &&
           (!is_established_ || is_awaiting_routes_ || requests_.HasSentRequests());
  }
  bool HasLargeSentRequests() const { return requests_.GetSentBytes() >= kMinSlowRequestBytes; }
  Duration GetSilenceTimeout(Instant now) const {
    return HasLargeSentRequests() && now < slow_link_end_ ? slow_link_timeout_ : kSilenceTimeout;
  }
  bool HasUnsentRequests() const { return routes_request_ || requests_.HasQueuedRequests(); }

  void Connect(Instant now);
  void QueueControlFrame(protocol::FrameHeader header, std::string_view body);
  void QueueRequestFrame(const Request& request, Instant now);

  // Each returns false if the reply is malformed.
  bool HandleFrame(const protocol::FrameHeader& header, std::string_view body);
  bool HandleHelloReply(uint8_t flags, std::string_view body);
  bool HandleRoutes(std::string_view body);
  bool HandleCatalogReply(uint32_t tag, std::string_view body);
  bool HandleResults(const protocol::FrameHeader& header, std::string_view body);
  bool HandleResult(const Request& request, ItemIndex index, protocol::KeyStatus status,
                    std::string_view payload);
  bool HandleError(uint32_t tag, std::string_view body);

  // Fails the link, and returns false, unless the node is of the client's cluster.
  bool CheckClusterId(std::string_view cluster_id);
  void RejectOtherCluster(std::string problem);
  void HandleNodeTime(const Request& request, Instant node_time);
  uint64_t ComputeClockOffset(uint64_t node_time_ms) const;
  // Lowers the clock offset only if `rejected_time_ms` was too far ahead for the node.
  void AdoptAcceptedTime(uint64_t accepted_time_ms, uint64_t rejected_time_ms);
  void ReturnItem(const Request& request, ItemIndex index, bool affects_other_keys);
  void FinishItem(Call& call, ItemIndex index, Status status);
  // Closes the connection. The link keeps its items for the next one.
  void Fail(std::string problem);
  // Closes the connection and finishes with `status` every item whose slot the node leads.
  void Reject(Status status, std::string problem);

  const std::string address_;
  LinkContext& context_;
  size_t timer_index_;  // In LinkContext::timers.
  NodeId node_ = kNoNode;
  NodeClock clock_;
  // By the handshake: the node's time for timestamps minus its monotonic time, plus the
  // LinkContext::clock_setback_ms of that moment.
  uint64_t timestamp_lead_ms_ = 0;
  RequestTable requests_;
  std::optional<MapVersion> routes_request_;

  ConnectionHandle connection_;
  bool is_established_ = false;
  bool is_awaiting_routes_ = false;
  bool serves_follower_reads_ = true;
  bool is_follower_ready_ = false;
  bool uses_clock_claims_ = false;
  Instant progress_time_;  // When input last arrived, or the wait for a reply began.

  TunnelPolicy tunnel_;
  Duration slow_link_timeout_ = kSilenceTimeout;
  Instant slow_link_end_ = Instant::min();

  uint32_t failure_count_ = 0;
  Instant reconnect_time_ = Instant::min();
  Instant rejection_time_;  // Of the first refusal since the last handshake.
  bool is_rejected_ = false;
  bool is_of_other_cluster_ = false;
  std::string problem_;
};

}  // namespace slotkv::client
