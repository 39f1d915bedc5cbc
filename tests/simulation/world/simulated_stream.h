#pragma once

#include <list>

#include "io/net/buffered_stream.h"
#include "tests/simulation/world/connection.h"
#include "tests/simulation/world/simulated_cpu.h"

namespace slotkv::simulation {

class SimulatedStream final : public io::BufferedStream {
 public:
  using Registry = std::list<SimulatedStream*>;

  // The stream is in `registry` for its lifetime. `socket` has no endpoint only if it has failed.
  SimulatedStream(SimulatedCpu& cpu, io::BufferPool& pool, Registry& registry,
                  SimulatedSocket& socket, io::StreamHandler& handler);
  ~SimulatedStream() override { registry_.erase(registry_position_); }

  void SetWorkClass(io::WorkClass work_class) override {
    service_job_.SetWorkClass(work_class);
    poll_job_.SetWorkClass(work_class);
  }

  void ShutDownOutput() override {
    if (endpoint_ != nullptr && !events_.IsStopped()) endpoint_->ShutDownOutput();
  }

  bool HasPendingInput() const override {
    return HasReadAheadInput() || (endpoint_ != nullptr && endpoint_->HasInput());
  }

  bool HasPeerHungUp() const override {
    return endpoint_ == nullptr || endpoint_->HasInputEnded() || !endpoint_->GetFailure().ok();
  }

  // Closes the socket, as the kernel does when the process ends.
  void CloseSocket() { endpoint_ = {}; }

 private:
  void ScheduleService() override { service_job_.Schedule(Duration::zero()); }
  size_t SendToSocket(std::span<iovec> pieces, size_t total_bytes) override;
  size_t PollSendBuffer(size_t size) override;
  io::DeliveryState QuerySocketDelivery() const override {
    if (endpoint_ == nullptr) return {.pending_bytes = 1, .has_failed = true};
    return endpoint_->QueryDelivery();
  }
  void ResumeReceiving() override;
  std::unique_ptr<io::BufferedSocket> ReleaseSocket() override;
  void PollSocket();

  EventGroup& events_;
  Registry& registry_;
  Registry::iterator registry_position_;
  SimulatedJob service_job_;
  SimulatedJob poll_job_;
  EndpointHandle endpoint_;
  bool is_send_blocked_ = false;
};

}  // namespace slotkv::simulation
