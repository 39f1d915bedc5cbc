#include "tests/simulation/world/simulated_stream.h"

namespace slotkv::simulation {

SimulatedStream::SimulatedStream(SimulatedCpu& cpu, io::BufferPool& pool, Registry& registry,
                                 SimulatedSocket& socket, io::StreamHandler& handler)
    : BufferedStream(pool, handler),
      events_(cpu.GetEvents()),
      registry_(registry),
      registry_position_(registry.insert(registry.end(), this)),
      service_job_(cpu, [this] { RunService(); }),
      poll_job_(cpu, [this] { PollSocket(); }),
      endpoint_(std::move(socket.endpoint)) {
  if (endpoint_ != nullptr) endpoint_->SetObserver(&poll_job_.GetEvent());
  RestoreState(socket);
}

size_t SimulatedStream::SendToSocket(std::span<iovec> pieces, size_t total_bytes) {
  if (events_.IsStopped()) return 0;
  const size_t capacity = endpoint_->GetSendCapacity();
  size_t sent_bytes = 0;
  for (const iovec& piece : pieces) {
    const size_t size = std::min(piece.iov_len, capacity - sent_bytes);
    endpoint_->Send({static_cast<const char*>(piece.iov_base), size});
    sent_bytes += size;
  }
  is_send_blocked_ = sent_bytes < total_bytes;
  return sent_bytes;
}

size_t SimulatedStream::PollSendBuffer(size_t size) {
  if (events_.IsStopped()) return 0;
  const size_t free_bytes = std::max<size_t>(endpoint_->GetSendCapacity(), 1);
  return free_bytes >= size || endpoint_->PollDelivery() ? free_bytes : 0;
}

void SimulatedStream::ResumeReceiving() {
  if (IsInputNeeded()) poll_job_.ScheduleIfIdle(Duration::zero());
}

std::unique_ptr<io::BufferedSocket> SimulatedStream::ReleaseSocket() {
  if (endpoint_ != nullptr) endpoint_->SetObserver(nullptr);
  return std::make_unique<SimulatedSocket>(std::move(endpoint_));
}

void SimulatedStream::PollSocket() {
  if (endpoint_ == nullptr) return;
  if (is_send_blocked_ && endpoint_->GetSendCapacity() > 0) {
    is_send_blocked_ = false;
    SetWritable();
  }
  if (IsOutputPolled() && endpoint_->PollDelivery()) SetWritable();
  const bool has_failed = !endpoint_->GetFailure().ok();
  if (IsInputNeeded() && endpoint_->HasInput()) {
    const std::string input = endpoint_->TakeInput(GetReceiveLimit());
    if (has_failed || endpoint_->HasInput() || endpoint_->HasInputEnded()) {
      poll_job_.Schedule(Duration::zero());
    }
    DeliverInput(input);
  } else if (has_failed) {
    SetFailure(endpoint_->GetFailure());
  } else if (IsInputNeeded() && endpoint_->HasInputEnded()) {
    SetEndOfInput();
  }
}

}  // namespace slotkv::simulation
