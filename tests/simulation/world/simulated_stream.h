#pragma once

#include <list>

#include "io/buffered_stream.h"
#include "tests/simulation/world/connection.h"

namespace slotkv::simulation {

class SimulatedStream final : public io::BufferedStream {
 public:
  using Registry = std::list<SimulatedStream*>;

  // The stream is in `registry` for its lifetime. `socket` has no endpoint only if it has failed.
  SimulatedStream(EventGroup& events, io::BufferPool& pool, Registry& registry,
                  SimulatedSocket& socket, io::StreamHandler& handler);
  ~SimulatedStream() override { registry_.erase(registry_position_); }

  // Closes the socket, as the kernel does when the process ends.
  void CloseSocket() { endpoint_ = {}; }

 private:
  void ScheduleService() override { service_event_.Schedule(Duration::zero()); }
  size_t SendToSocket(std::span<iovec> pieces, size_t total_bytes) override;
  size_t PollSendBuffer(size_t size) override;
  void ResumeReceiving() override;
  std::unique_ptr<io::BufferedSocket> ReleaseSocket() override;
  void PollSocket();

  EventGroup& events_;
  Registry& registry_;
  Registry::iterator registry_position_;
  Event service_event_;
  Event poll_event_;
  EndpointHandle endpoint_;
  bool is_send_blocked_ = false;
};

}  // namespace slotkv::simulation
