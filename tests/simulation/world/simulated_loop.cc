#include "tests/simulation/world/simulated_loop.h"

#include <algorithm>

#include "base/address.h"
#include "base/check.h"
#include "tests/simulation/world/simulated_file_system.h"

namespace slotkv::simulation {
namespace {

using namespace std::chrono_literals;

// Lets time pass while a timer restarts itself with a zero delay.
constexpr Duration kMinTimerDelay = 1us;

class SimulatedTimer final : public io::Timer {
 public:
  SimulatedTimer(SimulatedCpu& cpu, const Clock& clock, io::WorkClass work_class,
                 Callback<void()> on_expiry)
      : clock_(clock), on_expiry_(std::move(on_expiry)), job_(cpu, [this] { Expire(); }) {
    job_.SetWorkClass(work_class);
  }

  void Start(Duration delay) override {
    deadline_ = clock_.GetTime() + delay;
    job_.Schedule(std::max(clock_.ConvertToWorldDuration(delay), kMinTimerDelay));
  }
  void Cancel() override { job_.Cancel(); }
  bool IsActive() const override { return job_.IsScheduled(); }

 private:
  void Expire() {
    if (clock_.GetTime() < deadline_) {
      Start(deadline_ - clock_.GetTime());  // The clock's rate has changed.
    } else {
      on_expiry_();
    }
  }

  const Clock& clock_;
  Instant deadline_;
  Callback<void()> on_expiry_;
  SimulatedJob job_;
};

}  // namespace

SimulatedLoop::Inbox::Inbox(SimulatedLoop& loop)
    : job(loop.cpu_, [this, &loop] {
        Callback<void()> task = std::move(tasks.front());
        tasks.pop_front();
        if (!tasks.empty()) {
          job.Schedule(loop.random_.DrawBool(0.25) ? loop.DrawTaskLatency() : 0ns);
        }
        task();
      }) {}

SimulatedLoop::SimulatedLoop(Process& process, LoopIndex index)
    : process_(process),
      machine_(process.GetMachine()),
      disk_(machine_.GetDisk()),
      random_(machine_.GetScheduler().GetRandom()),
      index_(index),
      events_(machine_.GetScheduler()) {}

std::unique_ptr<io::Timer> SimulatedLoop::CreateTimer(io::WorkClass work_class,
                                                      Callback<void()> on_expiry) {
  return std::make_unique<SimulatedTimer>(cpu_, machine_.GetClock(), work_class,
                                          std::move(on_expiry));
}

void SimulatedLoop::Send(LoopIndex target, io::Task& task) {
  // The real loop links tasks through this field, so a task cannot be in transit twice.
  SLOTKV_CHECK(task.next_task != &task, "the task is already in transit");
  if (!events_.IsStopped()) task.next_task = &task;
  Post(target, [&task] {
    task.next_task = nullptr;
    task.Run();
  });
}

void SimulatedLoop::Post(LoopIndex target, Callback<void()> function) {
  SimulatedLoop& target_loop = process_.GetSimulatedLoop(target);
  Inbox& inbox = target_loop.inboxes_.try_emplace(index_, target_loop).first->second;
  inbox.tasks.push_back(std::move(function));
  inbox.job.ScheduleIfIdle(DrawTaskLatency());
}

void SimulatedLoop::Read(io::FileHandle file, uint64_t offset, std::span<char> buffer,
                         io::IoCallback on_done) {
  const SparseFile& contents = CheckTransfer(file, offset, buffer);
  std::ranges::fill(buffer, '\xDB');  // Exposes a use of the buffer before `on_done`.
  StartDiskOperation(
      buffer.size(), [this, &contents, offset, buffer, on_done = std::move(on_done)]() mutable {
        const std::set<uint64_t>& unreadable = disk_.GetConditions().unreadable_offsets;
        const bool is_readable =
            unreadable.lower_bound(offset) == unreadable.lower_bound(offset + buffer.size());
        const absl::Status status =
            disk_.DrawError(is_readable ? disk_.GetConditions().read_error_probability : 1);
        if (status.ok()) contents.Read(offset, buffer);
        on_done(status);
      });
}

void SimulatedLoop::Write(io::FileHandle file, uint64_t offset, std::span<const char> buffer,
                          io::WriteMode mode, io::IoCallback on_done) {
  const std::string_view bytes(buffer.data(), buffer.size());
  const auto write = writes_in_flight_.insert(
      writes_in_flight_.end(), {CheckTransfer(file, offset, buffer), offset, std::string(bytes)});
  StartDiskOperation(bytes.size(), [this, write, bytes, mode,
                                    on_done = std::move(on_done)]() mutable {
    SLOTKV_CHECK(bytes == write->bytes, "the buffer changed during a write at {}", write->offset);
    absl::Status status = disk_.CheckCapacity(write->file, write->offset, bytes.size());
    status.Update(disk_.DrawError(disk_.GetConditions().write_error_probability));
    if (!status.ok()) {
      disk_.WriteRandomSectors(write->file, write->offset, bytes);
    } else if (!disk_.DrawLostWrite()) {
      write->file.Write(write->offset, bytes, mode == io::WriteMode::kDurable);
      std::set<uint64_t>& unreadable = disk_.GetConditions().unreadable_offsets;
      unreadable.erase(unreadable.lower_bound(write->offset),
                       unreadable.lower_bound(write->offset + bytes.size()));
    }
    writes_in_flight_.erase(write);
    on_done(status);
  });
}

void SimulatedLoop::Sync(io::FileHandle file, io::IoCallback on_done) {
  SparseFile& contents = process_.file_system_->GetFile(file);
  StartDiskOperation(0, [this, &contents, write_count = contents.GetWriteCount(),
                         on_done = std::move(on_done)]() mutable {
    const absl::Status status = disk_.DrawError(disk_.GetConditions().sync_error_probability);
    if (status.ok()) contents.Sync(write_count);
    on_done(status);
  });
}

void SimulatedLoop::Allocate(io::FileHandle file, uint64_t offset, uint64_t size,
                             io::IoCallback on_done) {
  SparseFile& contents = process_.file_system_->GetFile(file);
  SLOTKV_CHECK(offset + size <= contents.GetSize(), "cannot allocate {} bytes at {} of {}", size,
               offset, contents.GetSize());
  StartDiskOperation(0, [this, &contents, offset, size, on_done = std::move(on_done)]() mutable {
    const absl::Status status = disk_.CheckCapacity(contents, offset, size);
    if (status.ok()) contents.Allocate(offset, size);
    on_done(status);
  });
}

absl::Status SimulatedLoop::Listen(const std::string& address,
                                   Callback<void(io::Socket)> on_accept) {
  const absl::StatusOr<Address> parsed = ParseAddress(address);
  SLOTKV_RETURN_IF_ERROR(parsed.status());
  if (events_.IsStopped() ||
      machine_.GetNetwork().AddListener(machine_, parsed->port, events_, std::move(on_accept))) {
    return absl::OkStatus();
  }
  return absl::UnavailableError(
      fmt::format("cannot listen on {}: Address already in use", address));
}

void SimulatedLoop::StopListening(const std::string& address) {
  if (!events_.IsStopped())
    machine_.GetNetwork().StopListener(machine_, ParseAddress(address).value().port);
}

std::unique_ptr<io::Stream> SimulatedLoop::Connect(const std::string& address,
                                                   io::StreamHandler& handler) {
  auto socket = std::make_unique<SimulatedSocket>(EndpointHandle());
  const absl::StatusOr<Address> parsed = ParseAddress(address);
  socket->failure = parsed.status();
  if (parsed.ok() && !events_.IsStopped()) {
    Network& network = machine_.GetNetwork();
    if (const Machine* server =
            IsLoopback(*parsed) ? &machine_ : network.FindMachine(parsed->host)) {
      socket->endpoint = Connection::Open(network, machine_, *server, parsed->port);
    } else {
      socket->failure = absl::UnavailableError(fmt::format("cannot resolve {}", parsed->host));
    }
  }
  return Adopt(std::move(socket), handler);
}

std::unique_ptr<io::Stream> SimulatedLoop::Adopt(io::Socket socket, io::StreamHandler& handler) {
  return std::make_unique<SimulatedStream>(cpu_, buffer_pool_, streams_,
                                           dynamic_cast<SimulatedSocket&>(*socket), handler);
}

void SimulatedLoop::Halt() {
  events_.Stop();
  for (const WriteInFlight& write : writes_in_flight_) {
    disk_.WriteRandomSectors(write.file, write.offset, write.bytes);
  }
}

void SimulatedLoop::ReleaseResources() {
  for (SimulatedStream* stream : streams_) stream->CloseSocket();
  machine_.GetNetwork().RemoveListeners(events_);
  events_.DiscardCallbacks();
  std::map<LoopIndex, Inbox> discarded_inboxes;  // Their destructors may post tasks.
  discarded_inboxes.swap(inboxes_);
}

SparseFile& SimulatedLoop::CheckTransfer(io::FileHandle handle, uint64_t offset,
                                         std::span<const char> buffer) {
  SparseFile& file = process_.file_system_->GetFile(handle);
  const auto address = reinterpret_cast<uintptr_t>(buffer.data());
  SLOTKV_CHECK((offset | buffer.size() | address) % disk_.GetSectorBytes() == 0,
               "offset {}, size {} and address {:#x} must be multiples of {}", offset,
               buffer.size(), address, disk_.GetSectorBytes());
  SLOTKV_CHECK(offset + buffer.size() <= file.GetSize(),
               "offset {} plus size {} exceeds the file size {}", offset, buffer.size(),
               file.GetSize());
  return file;
}

void SimulatedLoop::StartDiskOperation(size_t size, Callback<void()> complete) {
  events_.ScheduleOnce(disk_.DrawLatency(size), [this, complete = std::move(complete)]() mutable {
    GetScheduler().UpdateTime();
    complete();
  });
  process_.CountDiskOperation();
}

}  // namespace slotkv::simulation
