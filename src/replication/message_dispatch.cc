#include "replication/message_dispatch.h"

#include <array>
#include <type_traits>

#include "base/instrumentation.h"
#include "replication/entry_codec.h"
#include "replication/reconfiguration/provisional_activation.h"
#include "replication/resend/origin_store.h"

namespace slotkv::replication {
namespace {

// What the dispatcher checks before it calls a handler. Each of the last two includes kEpoch, and
// that includes kReplica.
enum class Scope : uint8_t {
  kCore,      // Nothing.
  kReplica,   // The slot has a replica that is not installing, and has reached the message's epoch.
  kEpoch,     // The message has the replica's epoch.
  kLeader,    // The replica leads that epoch.
  kFollower,  // The sender leads that epoch.
};

struct Envelope {
  // Returns null unless the sender is a follower to which `replica` sends its log.
  Progress* FindProgress() const {
    Leadership& leadership = *replica->GetLeadership();
    return leadership.IsReplicating() ? leadership.FindProgress(sender.member) : nullptr;
  }
  bool HasValidMutations() const {
    return payload.size() <= protocol::kMaxEntryBytes && protocol::AreMutationsValid(payload);
  }

  const io::PeerSender& sender;
  std::string_view bytes;
  std::string_view payload;    // The suffix of `bytes` that follows the fixed struct.
  Replica* replica = nullptr;  // Null for Scope::kCore.
};

struct Route {
  Scope scope = Scope::kCore;
  size_t fixed_bytes = 0;
  bool (*handle)(MessageDispatcher&, const Envelope&) = nullptr;
};

class RouteTable {
 public:
  // `Handler` takes the dispatcher, the Envelope and the `Message` with which the bytes begin. It
  // returns false to postpone the message, or returns nothing.
  template <FixedLayout Message, typename Handler>
  constexpr void AddRoute(std::initializer_list<MessageType> types, Scope scope,
                          Handler /*handler*/) {
    for (const MessageType type : types) {
      routes_[static_cast<uint8_t>(type)] = {scope, sizeof(Message), CallHandler<Message, Handler>};
    }
  }
  const Route& GetRoute(MessageType type) const { return routes_[static_cast<uint8_t>(type)]; }

 private:
  template <typename Message, typename Handler>
  static bool CallHandler(MessageDispatcher& dispatcher, const Envelope& envelope) {
    const auto message = LoadFixed<Message>(envelope.bytes.data());
    if constexpr (std::is_void_v<decltype(Handler()(dispatcher, envelope, message))>) {
      Handler()(dispatcher, envelope, message);
      return true;
    } else {
      return Handler()(dispatcher, envelope, message);
    }
  }

  std::array<Route, UINT8_MAX + 1> routes_{};
};

using enum MessageType;
using Target = MessageDispatcher&;
using Input = const Envelope&;

Peer& GetSendingPeer(Target target, Input input) {
  return target.core.peers.GetPeer({input.sender.member.node, input.sender.loop});
}

constexpr void AddStreamRoutes(RouteTable& table) {
  table.AddRoute<StreamBlock>({kStreamBlock}, Scope::kCore, [](Target target, Input input, auto&) {
    return target.stream_receiver.HandleBlock(GetSendingPeer(target, input), input.sender.member,
                                              input.bytes);
  });
  table.AddRoute<StreamRange>({kDurableRange}, Scope::kCore,
                              [](Target target, Input input, auto& range) {
                                target.roles.stream_sender.HandleDurableRange(
                                    GetSendingPeer(target, input), input.sender.member, range);
                              });
  table.AddRoute<StreamRange>(
      {kCommittedRange}, Scope::kCore, [](Target target, Input input, auto& range) {
        target.stream_receiver.HandleCommittedRange(GetSendingPeer(target, input), range);
      });
  table.AddRoute<StampEcho>({kStampEcho}, Scope::kCore, [](Target target, Input input, auto& echo) {
    target.roles.stream_sender.HandleStampEcho(input.sender.member, echo);
  });
  table.AddRoute<MessageHeader>(
      {kPressure}, Scope::kCore, [](Target target, Input input, auto& header) {
        target.log.pressure_exchange.HandleAnnouncement(input.sender, header);
      });
}

constexpr void AddLogRoutes(RouteTable& table) {
  table.AddRoute<AppendMessage>(
      {kAppend}, Scope::kFollower, [](Target target, Input input, auto& append) {
        return !IsValidEntry(append, input.payload) ||
               target.roles.follower.HandleAppend(*input.replica, append, input.payload);
      });
  table.AddRoute<PlacementProbe>(
      {kPlacementProbe}, Scope::kFollower, [](Target target, Input input, auto& message) {
        return !target.log.learner_space.ReserveSpace(*input.replica, message.usage) ||
               target.roles.follower.HandleAppend(*input.replica, message.probe, {});
      });
  table.AddRoute<AppendReply>(
      {kAppendReply}, Scope::kLeader, [](Target target, Input input, auto& reply) {
        if (Progress* const progress = input.FindProgress()) {
          target.roles.log_sender.HandleAppendReply(*input.replica, *progress, reply);
        }
      });
  table.AddRoute<CommitNotice>({kCommitNotice}, Scope::kReplica,
                               [](Target target, Input input, auto& notice) {
                                 if (!input.replica->AcceptsCommitNotices()) return;
                                 target.log.local_log.LearnCommit(*input.replica, notice.committed);
                                 if ((notice.header.flags & kTakeoverFlag) == 0) return;
                                 target.log.outcomes.RefuseDiscardedWrites(
                                     *input.replica, {notice.header.epoch, notice.committed});
                               });
  table.AddRoute<MessageHeader>(
      {kTakeoverRequest}, Scope::kReplica, [](Target target, Input input, auto&) {
        target.log.outcomes.SendTakeoverNotice(*input.replica, input.sender.member.node);
      });
  table.AddRoute<MessageHeader>(
      {kDeliveryQuery, kDeliveryReport}, Scope::kCore,
      [](Target target, Input input, auto&) { target.HandleDeliveryMessage(input.bytes); });
}

constexpr void AddReconfigurationRoutes(RouteTable& table) {
  table.AddRoute<MessageHeader>(
      {kSeal}, Scope::kFollower, [](Target target, Input input, auto& header) {
        target.roles.seal_responder.HandleSeal(*input.replica, header.flags);
      });
  table.AddRoute<SealReply>(
      {kSealReply}, Scope::kLeader, [](Target target, Input input, auto& reply) {
        if (!reply.stamp.IsValid()) return;
        target.roles.reconfigurator.HandleSealReply(*input.replica, input.sender.member, reply);
      });
  table.AddRoute<FetchRequest>({kFetch}, Scope::kFollower,
                               [](Target target, Input input, auto& request) {
                                 target.roles.seal_responder.HandleFetch(*input.replica, request);
                               });
  table.AddRoute<AppendMessage>(
      {kFetchReply}, Scope::kLeader, [](Target target, Input input, auto& append) {
        return !IsValidEntry(append, input.payload) ||
               target.roles.reconfigurator.HandleFetchReply(*input.replica, input.sender.member,
                                                            append, input.payload);
      });
  table.AddRoute<MessageHeader>({kPromiseRequest}, Scope::kFollower,
                                [](Target target, Input input, auto&) {
                                  HandlePromiseRequest(target.core, *input.replica);
                                  target.map_applier.ApplyMapToSlot(input.replica->slot);
                                });
  table.AddRoute<MessageHeader>({kPromise}, Scope::kLeader, [](Target, Input input, auto&) {
    HandlePromise(*input.replica->GetLeadership(), input.sender.member);
  });
  table.AddRoute<HolderRequest>({kHolderRequest}, Scope::kEpoch,
                                [](Target target, Input input, auto& request) {
                                  target.log.disposal.HandleHolderRequest(
                                      *input.replica, input.sender.member.node, request.last);
                                });
  table.AddRoute<MessageHeader>(
      {kHolderReply}, Scope::kEpoch, [](Target target, Input input, auto&) {
        target.log.disposal.RecordHolder(*input.replica, input.sender.member.node);
      });
}

constexpr void AddTransferRoutes(RouteTable& table) {
  table.AddRoute<CopyChunk>(
      {kCopyChunk}, Scope::kFollower, [](Target target, Input input, auto& chunk) {
        return !input.HasValidMutations() ||
               target.roles.copy_receiver.HandleCopyChunk(*input.replica, chunk, input.payload);
      });
  table.AddRoute<CopyChunk>(
      {kCopyEnd}, Scope::kFollower, [](Target target, Input input, auto& chunk) {
        ByteReader reader(input.payload);
        reader.ReadBytes(reader.ReadFixed<uint32_t>());
        return !reader.IsValid() || !chunk.stamp.IsValid() ||
               !RequestTable::IsValidExport(reader.GetRemainder()) ||
               target.roles.copy_receiver.HandleCopyChunk(*input.replica, chunk, input.payload);
      });
  table.AddRoute<CopyReply>(
      {kCopyReply}, Scope::kLeader, [](Target target, Input input, auto& reply) {
        if (Progress* const progress = input.FindProgress()) {
          target.roles.transfers.HandleCopyReply(*input.replica, *progress, reply);
        }
      });
  table.AddRoute<CommitNotice>(
      {kCacheFill}, Scope::kFollower, [](Target target, Input input, auto& notice) {
        if (!input.HasValidMutations()) return;
        target.roles.successor_warmer.HandleCacheFill(*input.replica, notice, input.payload);
      });
  table.AddRoute<MessageHeader>(
      {kCacheStateRequest}, Scope::kCore, [](Target target, Input input, auto&) {
        SendCacheState(target.core.options,
                       target.core.host.GetTime() >= target.forgotten_retry_expiry,
                       GetSendingPeer(target, input));
      });
  table.AddRoute<MessageHeader>(
      {kCacheStateReply}, Scope::kCore, [](Target target, Input input, auto& header) {
        GetSendingPeer(target, input)
            .cache_state.RecordReply(CacheState{header.flags}, target.core.host.GetTime());
      });
  table.AddRoute<MessageHeader>(
      {kRepairRequest, kRepairReply}, Scope::kCore, [](Target target, Input input, auto& header) {
        target.roles.record_repairer.HandleMessage(input.sender.member, header, input.bytes);
      });
  table.AddRoute<MessageHeader>(
      {kDigestRequest, kDigestReply}, Scope::kCore, [](Target target, Input input, auto&) {
        target.log.content_verifier.HandleMessage(input.sender, input.bytes);
      });
}

constexpr void AddLeaseRoutes(RouteTable& table) {
  table.AddRoute<ReadLeaseMessage>({kLeaseRequest, kInvalidateReply}, Scope::kCore,
                                   [](Target target, Input input, auto& message) {
                                     target.leases.grantor.HandleMessage(input.sender, message,
                                                                         input.payload);
                                   });
  table.AddRoute<ReadLeaseMessage>({kLeaseReply, kInvalidate, kRevalidate}, Scope::kCore,
                                   [](Target target, Input input, auto& message) {
                                     target.core.grants.HandleMessage(input.sender, message,
                                                                      input.payload);
                                   });
  table.AddRoute<MessageHeader>(
      {kLeaderProbe, kLeaderProbeReply, kLeaderlessRequest, kLeaderlessReply, kForwardedEntry},
      Scope::kCore, [](Target target, Input input, auto& header) {
        target.leases.leaderless_sessions.HandleMessage(input.sender, header, input.bytes);
      });
}

constexpr RouteTable kRouteTable = [] {
  RouteTable table;
  AddStreamRoutes(table);
  AddLogRoutes(table);
  AddReconfigurationRoutes(table);
  AddTransferRoutes(table);
  AddLeaseRoutes(table);
  return table;
}();

// Requires: `scope` is not kCore.
bool IsInScope(const Replica* replica, Member sender, Epoch epoch, Scope scope) {
  if (replica == nullptr || replica->IsInstalling() || epoch > replica->GetEpoch()) return false;
  if (scope == Scope::kReplica) return true;
  if (epoch < replica->GetEpoch()) {
    SLOTKV_PROBE("replication.message_fenced");
    return false;
  }
  return scope == Scope::kEpoch ||
         (scope == Scope::kLeader ? replica->IsLeader() : replica->IsFollowerOf(sender));
}

}  // namespace

bool MessageDispatcher::DispatchMessage(const io::PeerSender& sender, std::string_view message) {
  if (message.size() < sizeof(MessageHeader)) return true;
  const auto header = LoadFixed<MessageHeader>(message.data());
  leases.leaderless_sessions.RecordMessage(sender.member);
  const Route& route = kRouteTable.GetRoute(header.type);
  if (route.handle == nullptr || message.size() < route.fixed_bytes) return true;

  Envelope envelope{sender, message, message.substr(route.fixed_bytes)};
  if (route.scope != Scope::kCore) {
    if (header.slot >= kSlotCount) return true;
    if (!map_applier.AdvanceToEpoch(header.slot, header.epoch, sender.member.node)) return false;
    envelope.replica = core.replicas.FindReplica(header.slot);
    if (!IsInScope(envelope.replica, sender.member, header.epoch, route.scope)) return true;
  }
  return route.handle(*this, envelope);
}

void MessageDispatcher::ResumeAfterGrantees(Replica& replica) const {
  if (replica.IsServing()) roles.committer.AdvanceCommit(replica);
  roles.reconfigurator.ResumeDeferredSeal(replica);
}

void MessageDispatcher::HandleDeliveryMessage(std::string_view message) const {
  if (core.origins.GetPoller().HandleMessage(message)) roles.write_admission.OnDeliveryReport();
}

}  // namespace slotkv::replication
