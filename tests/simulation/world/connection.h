// The simulated kernel's side of a TCP connection.
#pragma once

#include <deque>
#include <memory>
#include <string>

#include "io/net/buffered_stream.h"
#include "tests/simulation/world/network.h"

namespace slotkv::simulation {

// One end of a connection.
class Endpoint {
 public:
  Endpoint(Connection& connection, const Machine& machine, Endpoint& peer);

  // `observer`, which may be null, is scheduled whenever the state of this end changes.
  void SetObserver(Event* observer) { observer_ = observer; }
  // Returns how many bytes Send() can take now.
  size_t GetSendCapacity() const;
  void Send(std::string_view bytes);
  // Returns whether the peer has read all that was sent. If not, its reads notify the observer.
  bool PollDelivery();
  // Removes and returns up to `max_bytes` of the bytes that have arrived.
  std::string TakeInput(size_t max_bytes = std::string::npos);
  bool HasInput() const { return !input_.empty(); }
  // Most of the socket buffer is the sender's, where a FIN waits behind the data.
  bool HasInputEnded() const;
  const absl::Status& GetFailure() const { return failure_; }
  // An acknowledgement takes no time, but needs a route.
  io::DeliveryState QueryDelivery();
  void ShutDownOutput() { Transmit(SegmentKind::kFinish); }  // Like shutdown(SHUT_WR).
  void Close();

 private:
  friend Connection;

  enum class SegmentKind : uint8_t { kConnect, kAccept, kData, kFinish, kReset };

  struct Segment {
    Instant arrival_time;
    SegmentKind kind;
    std::string bytes;
  };

  void Transmit(SegmentKind kind, std::string_view bytes = {});
  void ReceiveSegments();
  void HandleSegment(const Segment& segment);
  void Fail();
  void NotifyObserver();

  Connection& connection_;
  const Machine& machine_;
  Endpoint& peer_;
  Event* observer_ = nullptr;
  std::deque<Segment> incoming_segments_;
  Event arrival_event_;
  std::string input_;
  size_t unread_bytes_ = 0;  // In `input_` and in `incoming_segments_`.
  uint64_t sent_bytes_ = 0;
  uint64_t acknowledged_bytes_ = 0;
  uint64_t received_bytes_ = 0;
  Instant receive_time_;  // Of the last data.
  Instant send_time_;     // The same, or of the handshake.
  bool is_established_ = false;
  bool is_awaiting_delivery_ = false;
  bool is_closed_ = false;
  bool has_input_ended_ = false;
  absl::Status failure_;
};

// Closes the endpoint, and releases its share of the connection.
struct EndpointCloser {
  std::shared_ptr<Connection> connection;

  void operator()(Endpoint* endpoint) const { endpoint->Close(); }
};
using EndpointHandle = std::unique_ptr<Endpoint, EndpointCloser>;

struct SimulatedSocket : io::BufferedSocket {
  explicit SimulatedSocket(EndpointHandle handle) : endpoint(std::move(handle)) {}

  EndpointHandle endpoint;
};

class Connection : public std::enable_shared_from_this<Connection> {
 public:
  // Starts connecting, and returns the client's end.
  static EndpointHandle Open(Network& network, const Machine& client, const Machine& server,
                             uint16_t port);

  Connection(Network& network, const Machine& client, const Machine& server, uint16_t port);
  Connection(const Connection&) = delete;
  Connection& operator=(const Connection&) = delete;
  ~Connection() { network_.connections_.erase(id_); }

  bool HasEndpointOn(const Machine& machine) const;
  void Reset();
  void BlackHole() { is_black_hole_ = true; }
  void DropEndpoints(const Machine& machine);

 private:
  friend Endpoint;

  // Passes the server's end to the listener. Returns false if there is none.
  bool Accept();

  Network& network_;
  uint64_t id_;
  uint16_t port_;
  bool is_black_hole_ = false;
  Endpoint client_;
  Endpoint server_;
};

}  // namespace slotkv::simulation
