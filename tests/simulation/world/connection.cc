#include "tests/simulation/world/connection.h"

#include <algorithm>
#include <utility>

#include "tests/simulation/world/machine.h"

namespace slotkv::simulation {

using namespace std::chrono_literals;

Endpoint::Endpoint(Connection& connection, const Machine& machine, Endpoint& peer)
    : connection_(connection),
      machine_(machine),
      peer_(peer),
      arrival_event_(connection.network_.events_, [this] { ReceiveSegments(); }) {}

size_t Endpoint::GetSendCapacity() const {
  const size_t buffer_bytes = connection_.network_.conditions_.socket_buffer_bytes;
  if (!is_established_ || is_closed_ || !failure_.ok()) return 0;
  return buffer_bytes - std::min(buffer_bytes, peer_.unread_bytes_);
}

void Endpoint::Send(std::string_view bytes) {
  Network& network = connection_.network_;
  Random& random = network.events_.GetScheduler().GetRandom();
  network.sent_bytes_ += bytes.size();
  sent_bytes_ += bytes.size();
  peer_.unread_bytes_ += bytes.size();
  while (!bytes.empty()) {
    const size_t size = random.DrawBool(network.conditions_.fragmentation_probability)
                            ? random.DrawBetween(1, bytes.size())
                            : bytes.size();
    Transmit(SegmentKind::kData, bytes.substr(0, size));
    bytes.remove_prefix(size);
  }
}

bool Endpoint::PollDelivery() {
  is_awaiting_delivery_ = peer_.unread_bytes_ > 0;
  return !is_awaiting_delivery_;
}

std::string Endpoint::TakeInput(size_t max_bytes) {
  if (peer_.GetSendCapacity() == 0 || peer_.is_awaiting_delivery_) peer_.NotifyObserver();
  std::string remainder = input_.substr(std::min(max_bytes, input_.size()));
  input_.resize(input_.size() - remainder.size());
  unread_bytes_ -= input_.size();
  return std::exchange(input_, std::move(remainder));
}

io::DeliveryState Endpoint::QueryDelivery() {
  Network& network = connection_.network_;
  if (!connection_.is_black_hole_ && network.IsReachable(peer_.machine_, machine_)) {
    acknowledged_bytes_ = peer_.received_bytes_;
  }
  const Instant now = network.events_.GetScheduler().GetTime();
  return {.acknowledged_bytes = acknowledged_bytes_,
          .pending_bytes = sent_bytes_ - acknowledged_bytes_,
          .input_idle_time = now - receive_time_,
          .open_age =
              sent_bytes_ == acknowledged_bytes_ ? std::optional(now - send_time_) : std::nullopt,
          .has_unread_input = HasInput(),
          .has_hung_up = HasInputEnded(),
          .has_failed = !failure_.ok()};
}

bool Endpoint::HasInputEnded() const {
  return has_input_ended_ &&
         input_.size() <= connection_.network_.conditions_.socket_buffer_bytes / 8;
}

void Endpoint::Close() {
  observer_ = nullptr;
  if (std::exchange(is_closed_, true)) return;
  Transmit(HasInput() || !failure_.ok() ? SegmentKind::kReset : SegmentKind::kFinish);
}

void Endpoint::Transmit(SegmentKind kind, std::string_view bytes) {
  const NetworkConditions& conditions = connection_.network_.conditions_;
  Scheduler& scheduler = connection_.network_.events_.GetScheduler();
  Random& random = scheduler.GetRandom();
  Duration delay = random.DrawDuration(conditions.latency) +
                   machine_.GetLinkThrottle().QueueTransfer(bytes.size(), scheduler.GetTime());
  const bool is_lossy =
      conditions.lossy_machine == nullptr || connection_.HasEndpointOn(*conditions.lossy_machine);
  if (is_lossy && random.DrawBool(conditions.loss_probability)) {
    delay += random.DrawDuration(conditions.retransmission_delay);
  }
  if (kind == SegmentKind::kData || kind == SegmentKind::kAccept) send_time_ = scheduler.GetTime();
  peer_.incoming_segments_.push_back({scheduler.GetTime() + delay, kind, std::string(bytes)});
  peer_.arrival_event_.ScheduleIfIdle(delay);
}

void Endpoint::ReceiveSegments() {
  if (connection_.is_black_hole_) return;
  Network& network = connection_.network_;
  Scheduler& scheduler = network.events_.GetScheduler();
  if (!network.IsReachable(peer_.machine_, machine_)) {
    arrival_event_.Schedule(
        scheduler.GetRandom().DrawDuration(network.conditions_.retransmission_delay));
    return;
  }
  for (; !incoming_segments_.empty(); incoming_segments_.pop_front()) {
    const Duration delay = incoming_segments_.front().arrival_time - scheduler.GetTime();
    if (delay > 0ns) {
      arrival_event_.Schedule(delay);
      break;
    }
    HandleSegment(incoming_segments_.front());
  }
  NotifyObserver();
}

void Endpoint::HandleSegment(const Segment& segment) {
  if (segment.kind == SegmentKind::kReset) {
    Fail();
  } else if (is_closed_ || !failure_.ok()) {
    if (segment.kind != SegmentKind::kFinish) Transmit(SegmentKind::kReset);
  } else if (segment.kind == SegmentKind::kData) {
    input_ += segment.bytes;
    received_bytes_ += segment.bytes.size();
    receive_time_ = connection_.network_.events_.GetScheduler().GetTime();
  } else if (segment.kind == SegmentKind::kFinish) {
    has_input_ended_ = true;
  } else if (segment.kind == SegmentKind::kAccept) {
    is_established_ = true;
  } else if (!connection_.network_.blocked_ports_.contains(
                 {machine_.GetIndex(), connection_.port_})) {
    is_established_ = connection_.Accept();
    Transmit(is_established_ ? SegmentKind::kAccept : SegmentKind::kReset);
  }
}

void Endpoint::Fail() {
  failure_.Update(
      absl::UnavailableError(is_established_ ? "Connection reset by peer" : "Connection refused"));
  NotifyObserver();
}

void Endpoint::NotifyObserver() {
  if (observer_ != nullptr) observer_->ScheduleIfIdle(0ns);
}

EndpointHandle Connection::Open(Network& network, const Machine& client, const Machine& server,
                                uint16_t port) {
  const auto connection = std::make_shared<Connection>(network, client, server, port);
  connection->client_.Transmit(Endpoint::SegmentKind::kConnect);
  return {&connection->client_, {connection}};
}

Connection::Connection(Network& network, const Machine& client, const Machine& server,
                       uint16_t port)
    : network_(network),
      id_(network.next_connection_id_++),
      port_(port),
      client_(*this, client, server_),
      server_(*this, server, client_) {
  network_.connections_[id_] = this;
}

bool Connection::HasEndpointOn(const Machine& machine) const {
  return &client_.machine_ == &machine || &server_.machine_ == &machine;
}

void Connection::Reset() {
  client_.Fail();
  server_.Fail();
}

void Connection::DropEndpoints(const Machine& machine) {
  for (Endpoint* endpoint : {&client_, &server_}) {
    if (&endpoint->machine_ != &machine) continue;
    endpoint->is_closed_ = true;
    endpoint->peer_.incoming_segments_.clear();
  }
}

bool Connection::Accept() {
  const auto position = network_.listeners_.find({server_.machine_.GetIndex(), port_});
  if (position == network_.listeners_.end() || position->second.is_stopped) return false;
  Network::Listener& listener = position->second;
  auto socket = std::make_unique<SimulatedSocket>(EndpointHandle(&server_, {shared_from_this()}));
  listener.events->ScheduleOnce(0ns, [&listener, socket = std::move(socket)]() mutable {
    listener.on_accept(std::move(socket));
  });
  return true;
}

}  // namespace slotkv::simulation
