#pragma once

#include <memory>
#include <string>
#include <string_view>

#include "client/call.h"
#include "client/environment.h"
#include "client/request_table.h"
#include "protocol/batch_format.h"
#include "protocol/routing_table.h"

namespace slotkv::client {

// Receives what a link cannot handle alone. No method may call or destroy a link.
class LinkObserver {
 public:
  virtual ~LinkObserver() = default;

  virtual void OnCallFinished(Call& call) = 0;
  // The link no longer holds the item, which needs another attempt.
  virtual void OnItemReturned(Call& call, ItemIndex index) = 0;
  virtual void OnSlotMoved(SlotId slot, const protocol::MovedPayload& payload) = 0;
  virtual void OnHotSlot(SlotId slot) = 0;
  virtual void OnRoutingTable(protocol::RoutingTable table) = 0;
  virtual void OnLinkFailed() = 0;
};

struct LinkContext {
  Environment& environment;
  LinkObserver& observer;
  RandomSource& random;
  std::string password;
  bool uses_followers = false;
  uint64_t max_clock_offset_ms = 0;  // Of all links.
};

// The conversation with one address: connection, handshake, requests and replies. It connects when
// it has something to send, and sends items only after the handshake, so that a write to a node
// that is down is known not to have taken effect.
class NodeLink final : private ConnectionHandler {
 public:
  static constexpr Duration kHandshakeTimeout = std::chrono::seconds(2);
  // Longer than a node holds a request for a slot that it cannot serve.
  static constexpr Duration kSilenceTimeout = std::chrono::seconds(5);
  static constexpr Duration kMaxReconnectDelay = std::chrono::milliseconds(200);

  NodeLink(std::string address, LinkContext& context)
      : address_(std::move(address)), context_(context) {}

  RequestTable& GetRequests() { return requests_; }
  // Asks for a routing table that is newer than `version`, at the next Send().
  void RequestRoutes(MapVersion version) { routes_request_ = version; }

  // Connects if necessary, and sends as many queued requests as the limits allow.
  void Send(Instant now);
  // Closes a silent connection, or reconnects. Returns when it must be called again.
  Instant HandleTimers(Instant now);
  // Requires: the link holds no item.
  void Close();

  // Returns whether the last connection failed and no later one has served a request.
  bool HasFailed() const { return failure_count_ > 0; }
  // Returns whether the node has owed a reply, and sent nothing, since before `time`.
  bool IsSilentSince(Instant time) const {
    return IsAwaitingReply() && !has_new_input_ && progress_time_ < time;
  }
  // Records that the node is late with a reply. Its next input revokes that.
  void MarkSlow() { is_slow_ = IsAwaitingReply(); }
  bool IsResponsive() const { return !is_slow_ && !HasFailed(); }
  // True also before the first handshake.
  bool MayServeFollowerReads() const { return serves_follower_reads_; }
  // Returns whether the last failure was one that a retry does not resolve.
  bool IsRejected() const { return is_rejected_; }
  // Returns why the node has not provided a routing table.
  std::string DescribeProblem() const;

 private:
  size_t OnReceive(std::string_view input) override;
  void OnClose(std::string_view reason) override;
  void OnRefusal(std::string_view reason) override {
    Reject(Status::kUnauthenticated, std::string(reason));
  }

  bool IsAwaitingReply() const {
    return connection_ != nullptr &&
           (!is_established_ || is_awaiting_routes_ || requests_.HasSentRequests());
  }
  bool HasUnsentRequests() const { return routes_request_ || requests_.HasQueuedRequests(); }

  uint8_t GetFrameFlags(bool uses_followers) const {
    return uses_followers && serves_follower_reads_ ? protocol::kFollowerReadsFlag : 0;
  }
  void QueueControlFrame(protocol::FrameType type, std::string_view body, uint8_t flags = 0);
  void QueueRequestFrame(const Request& request, Instant now);

  // Each returns false if the reply is malformed.
  bool HandleFrame(const protocol::FrameHeader& header, std::string_view body);
  bool HandleHelloReply(std::string_view body);
  bool HandleRoutes(std::string_view body);
  bool HandleResults(const protocol::FrameHeader& header, std::string_view body);
  bool HandleResult(Call& call, ItemIndex index, protocol::KeyStatus status,
                    std::string_view payload);
  bool HandleError(uint32_t tag, std::string_view body);

  void SetNodeTime(uint64_t unix_time_ms);
  // Returns the offset for the timestamps of new requests.
  uint64_t GetClockOffset() const;
  void FinishItem(Call& call, ItemIndex index, Status status);
  // Closes the connection. The link keeps its items for the next one.
  void Fail(std::string problem);
  // Closes the connection and finishes every item with `status`.
  void Reject(Status status, std::string problem);

  const std::string address_;
  LinkContext& context_;
  RequestTable requests_;
  std::optional<MapVersion> routes_request_;

  std::unique_ptr<Connection> connection_;
  bool is_established_ = false;
  bool is_awaiting_routes_ = false;
  bool serves_follower_reads_ = true;
  bool is_slow_ = false;
  // Since the last HandleTimers(). A flag saves a clock read per reply.
  bool has_new_input_ = false;
  Instant progress_time_;         // When input was last noticed, or the wait for a reply began.
  uint64_t clock_offset_ms_ = 0;  // The node's Unix time minus the client's clock, modulo 2^64.

  uint32_t failure_count_ = 0;
  Instant reconnect_time_ = Instant::min();
  bool is_rejected_ = false;
  std::string problem_;
};

}  // namespace slotkv::client
