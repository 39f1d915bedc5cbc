#include "tests/simulation/cluster/faulty_peer_network.h"

#include <map>
#include <string>

#include "base/check.h"
#include "base/instrumentation.h"

namespace slotkv::simulation {
namespace {

struct FaultSource {
  NodeId node;
  io::EventLoop& loop;
  const MessageConditions& conditions;
  Random& random;
};

class FaultyLink final : public io::PeerLink {
 public:
  FaultyLink(io::PeerLink& link, NodeId receiver, const FaultSource& source)
      : link_(link),
        receiver_(receiver),
        source_(source),
        timer_(source.loop.CreateTimer([this] { SendDueMessages(); })) {}

  bool Send(std::string_view header, std::string_view payload) override {
    const MessageConditions& conditions = source_.conditions;
    if (conditions.receiver.value_or(receiver_) != receiver_) return link_.Send(header, payload);
    if (conditions.is_control_message_lost != nullptr && source_.loop.GetIndex() == kControlLoop &&
        conditions.is_control_message_lost(header)) {
      return true;
    }
    if (DrawFault(conditions.loss_probability)) {
      SLOTKV_PROBE("message.lost");
      return true;
    }
    if (DrawFault(conditions.duplication_probability)) {
      SLOTKV_PROBE("message.duplicated");
      DelayMessage(header, payload);
    }
    if (!DrawFault(conditions.delay_probability)) return link_.Send(header, payload);
    SLOTKV_PROBE("message.delayed");
    DelayMessage(header, payload);
    return true;
  }

  size_t GetBacklogBytes() const override { return link_.GetBacklogBytes(); }
  bool IsResponsive() const override { return link_.IsResponsive(); }

 private:
  bool DrawFault(double probability) {
    return probability > 0 && source_.random.DrawBool(probability);
  }

  void DelayMessage(std::string_view header, std::string_view payload) {
    const Instant now = source_.loop.GetTime();
    delayed_messages_.emplace(now + source_.random.DrawDuration(source_.conditions.delay),
                              std::string(header).append(payload));
    StartTimer(now);
  }

  void SendDueMessages() {
    const Instant now = source_.loop.GetTime();
    while (!delayed_messages_.empty() && delayed_messages_.begin()->first <= now) {
      link_.Send(delayed_messages_.extract(delayed_messages_.begin()).mapped(), {});
    }
    if (!delayed_messages_.empty()) StartTimer(now);
  }

  void StartTimer(Instant now) {
    timer_->Start(std::max(delayed_messages_.begin()->first, now) - now);
  }

  io::PeerLink& link_;
  const NodeId receiver_;
  const FaultSource source_;
  std::multimap<Instant, std::string> delayed_messages_;  // By the time at which they are sent.
  const std::unique_ptr<io::Timer> timer_;
};

class FaultyTransport final : public io::PeerTransport {
 public:
  FaultyTransport(io::PeerTransport& transport, const FaultSource& source)
      : transport_(transport), source_(source) {}

  void SetHandler(io::PeerHandler& handler) override { transport_.SetHandler(handler); }
  io::PeerLink& GetLink(io::PeerEndpoint endpoint) override {
    SLOTKV_CHECK(endpoint.node != source_.node, "node {} sends a message to itself", source_.node);
    return links_.try_emplace(endpoint, transport_.GetLink(endpoint), endpoint.node, source_)
        .first->second;
  }
  void ResumeInput() override { transport_.ResumeInput(); }

 private:
  io::PeerTransport& transport_;
  const FaultSource source_;
  std::map<io::PeerEndpoint, FaultyLink> links_;
};

class FaultyNetwork final : public io::PeerNetwork {
 public:
  explicit FaultyNetwork(std::unique_ptr<io::PeerNetwork> network) : network_(std::move(network)) {}

  void WrapTransport(const FaultSource& source) {
    const LoopIndex loop = source.loop.GetIndex();
    transports_.try_emplace(loop, network_->GetTransport(loop), source);
  }

  io::PeerTransport& GetTransport(LoopIndex loop) override { return transports_.at(loop); }
  io::RequestChannel& GetRequestChannel(LoopIndex loop) override {
    return network_->GetRequestChannel(loop);
  }
  void Start(const std::string& cluster_id, Incarnation incarnation) override {
    network_->Start(cluster_id, incarnation);
  }
  void SetSecurity(const io::PeerSecurity& security) override { network_->SetSecurity(security); }

 private:
  const std::unique_ptr<io::PeerNetwork> network_;
  std::map<LoopIndex, FaultyTransport> transports_;
};

}  // namespace

std::unique_ptr<io::PeerNetwork> AddMessageFaults(
    NodeId node, std::unique_ptr<io::PeerNetwork> network, io::EventLoop& control_loop,
    std::span<io::EventLoop* const> loops, const MessageConditions& conditions, Random& random) {
  auto faulty_network = std::make_unique<FaultyNetwork>(std::move(network));
  faulty_network->WrapTransport({node, control_loop, conditions, random});
  for (io::EventLoop* const loop : loops)
    faulty_network->WrapTransport({node, *loop, conditions, random});
  return faulty_network;
}

}  // namespace slotkv::simulation
