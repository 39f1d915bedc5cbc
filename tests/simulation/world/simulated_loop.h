#pragma once

#include <deque>
#include <list>
#include <map>

#include "io/loop/event_loop.h"
#include "io/net/buffer_pool.h"
#include "tests/simulation/world/process.h"
#include "tests/simulation/world/simulated_stream.h"

namespace slotkv::simulation {

class SimulatedLoop final : public io::EventLoop {
 public:
  SimulatedLoop(Process& process, LoopIndex index);

  LoopIndex GetIndex() const override { return index_; }
  const io::LoopStatistics& GetStatistics() const override { return statistics_; }
  io::Scheduler& GetScheduler() override { return cpu_.GetScheduler(); }
  Instant GetTime() const override { return machine_.GetClock().GetTime(); }
  uint64_t GetUnixTimeMs() const override { return machine_.GetClock().GetUnixTimeMs(); }
  uint64_t GetRandom() override { return random_.DrawBits(); }
  using EventLoop::CreateTimer;
  std::unique_ptr<io::Timer> CreateTimer(io::WorkClass work_class,
                                         Callback<void()> on_expiry) override;
  void Send(LoopIndex target, io::Task& task) override;
  void Post(LoopIndex target, Callback<void()> function) override;
  void Read(io::FileHandle file, uint64_t offset, std::span<char> buffer,
            io::IoCallback on_done) override;
  void Write(io::FileHandle file, uint64_t offset, std::span<const char> buffer, io::WriteMode mode,
             io::IoCallback on_done) override;
  void Sync(io::FileHandle file, io::IoCallback on_done) override;
  void Allocate(io::FileHandle file, uint64_t offset, uint64_t size,
                io::IoCallback on_done) override;
  absl::Status Listen(const std::string& address, Callback<void(io::Socket)> on_accept) override;
  void StopListening(const std::string& address) override;
  std::unique_ptr<io::Stream> Connect(const std::string& address,
                                      io::StreamHandler& handler) override;
  // The simulated network has no MTU.
  std::unique_ptr<io::Stream> ConnectWithSmallPackets(const std::string& address,
                                                      io::StreamHandler& handler) override {
    return Connect(address, handler);
  }
  std::unique_ptr<io::Stream> Adopt(io::Socket socket, io::StreamHandler& handler) override;
  io::BufferPool& GetBufferPool() override { return buffer_pool_; }

  EventGroup& GetEvents() { return events_; }
  // Stops the events, and stores a part of each write in flight.
  void Halt();
  // Closes the sockets and destroys the outstanding callbacks. Requires: Halt() was called.
  void ReleaseResources();

 private:
  // The tasks from one loop to this one.
  struct Inbox {
    explicit Inbox(SimulatedLoop& loop);

    std::deque<Callback<void()>> tasks;
    SimulatedJob job;
  };

  struct WriteInFlight {
    SparseFile& file;
    uint64_t offset;
    std::string bytes;
  };

  Duration DrawTaskLatency() {
    return random_.DrawDuration({std::chrono::microseconds(1), std::chrono::microseconds(30)});
  }
  // Returns the file, after checking the requirements of direct I/O.
  SparseFile& CheckTransfer(io::FileHandle handle, uint64_t offset, std::span<const char> buffer);
  void StartDiskOperation(size_t size, Callback<void()> complete);

  Process& process_;
  Machine& machine_;
  Disk& disk_;
  Random& random_;
  LoopIndex index_;
  io::LoopStatistics statistics_;  // Zero, because simulated tasks take no time.
  io::BufferPool buffer_pool_;
  SimulatedStream::Registry streams_;
  EventGroup events_;
  SimulatedCpu cpu_{machine_, events_};
  std::map<LoopIndex, Inbox> inboxes_;
  std::list<WriteInFlight> writes_in_flight_;
};

}  // namespace slotkv::simulation
