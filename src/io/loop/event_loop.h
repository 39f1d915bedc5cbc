// The only way in which a node reaches time, randomness, the network, the disk and its other
// threads. io_uring implements it in production and the simulator in tests.
//
// Threads: an EventLoop and every object that it creates belong to the loop's thread. Before the
// loops start, the constructing thread may use them all.
// Reentrancy: no method invokes a callback before it returns.
// Shutdown: all loops stop, and their I/O ends, before their users are destroyed. Callbacks that
// are outstanding then are destroyed without being invoked. Loops are destroyed after their users.
#pragma once

#include <absl/status/status.h>
#include <absl/status/statusor.h>

#include <array>
#include <memory>
#include <span>
#include <string>
#include <string_view>

#include "base/counter.h"
#include "base/types.h"
#include "io/disk/file_system.h"
#include "io/loop/work_class.h"
#include "io/net/stream.h"

namespace slotkv::io {

class BufferPool;
class Scheduler;

// A one-shot timer. Destroying it cancels it.
class Timer {
 public:
  virtual ~Timer() = default;

  // Replaces any earlier expiry time. A zero `delay` defers the callback until the current events
  // have been handled, which is how work is batched or split into short tasks. A timer that its own
  // callback restarts runs again only after the loop has polled for I/O. Does not allocate.
  virtual void Start(Duration delay) = 0;
  virtual void Cancel() = 0;
  virtual bool IsActive() const = 0;

  void StartIfInactive(Duration delay) {
    if (!IsActive()) Start(delay);
  }
};

// A message from one loop to another. The sender owns it and may reuse it once Run() has begun.
class Task {
 public:
  virtual ~Task() = default;
  virtual void Run() = 0;

  Task* next_task = nullptr;  // For the loop's use while the task is in transit.
};

using IoCallback = Callback<void(absl::Status)>;

enum class WriteMode : uint8_t {
  kVolatile,  // After a power loss, each sector holds either its old or its new contents.
  kDurable,   // On success, this write is durable. Says nothing about other writes.
};

// Written by the loop, readable on any thread.
struct LoopStatistics {
  Counter busy_ns;  // Time spent on events, which excludes idle polling.
  // These add up to `busy_ns`.
  std::array<Counter, kWorkClassCount> class_busy_ns;
  Counter poll_ns;  // In the system calls that submit I/O and collect completions.
  Counter sleep_count;
  Counter task_count;       // Tasks, timers and I/O completions.
  Counter long_task_count;  // Those that took more than 50 us.
  Counter longest_task_ns;
};

class EventLoop {
 public:
  virtual ~EventLoop() = default;

  virtual LoopIndex GetIndex() const = 0;
  virtual const LoopStatistics& GetStatistics() const = 0;  // Threads: any.
  virtual Scheduler& GetScheduler() = 0;

  // Reads CLOCK_BOOTTIME. The loops of one node share the clock.
  virtual Instant GetTime() const = 0;
  // May jump in either direction.
  virtual uint64_t GetUnixTimeMs() const = 0;
  // Cryptographically secure in production. Too slow for the request path.
  virtual uint64_t GetRandom() = 0;

  // `on_expiry` runs as a task of `task_class`.
  virtual std::unique_ptr<Timer> CreateTimer(WorkClass task_class, Callback<void()> on_expiry) = 0;
  std::unique_ptr<Timer> CreateTimer(Callback<void()> on_expiry) {
    return CreateTimer(WorkClass::kCommit, std::move(on_expiry));
  }

  // Runs `task` on loop `target`, which may be this one. Tasks from one loop to another run in
  // order. Takes no lock and does not allocate. The caller bounds its tasks in transit.
  virtual void Send(LoopIndex target, Task& task) = 0;
  // Like Send(), and ordered with it, but allocates.
  virtual void Post(LoopIndex target, Callback<void()> function) = 0;

  // Direct I/O. Offsets, sizes and buffers are aligned as FileSystem::GetReadAlignment() says.
  // Buffers stay valid until `on_done`. An operation transfers all bytes or fails.
  // Concurrent operations complete in any order. ENOSPC is reported as kResourceExhausted.
  virtual void Read(FileHandle file, uint64_t offset, std::span<char> buffer,
                    IoCallback on_done) = 0;
  virtual void Write(FileHandle file, uint64_t offset, std::span<const char> buffer, WriteMode mode,
                     IoCallback on_done) = 0;
  // Makes durable every write to `file` that completed before this call, in any process.
  virtual void Sync(FileHandle file, IoCallback on_done) = 0;
  // Reserves disk space for `size` bytes at `offset` without changing them. Not every file system
  // supports it.
  virtual void Allocate(FileHandle file, uint64_t offset, uint64_t size, IoCallback on_done) = 0;

  // Accepts TCP connections on `address` (HOST:PORT) until the loop stops.
  virtual absl::Status Listen(const std::string& address, Callback<void(Socket)> on_accept) = 0;
  // Refuses all later connections to `address`, which Listen() was given.
  virtual void StopListening(const std::string& address) = 0;
  // Output is buffered until the connection is established. A failure is reported by OnClose().
  virtual std::unique_ptr<Stream> Connect(const std::string& address, StreamHandler& handler) = 0;
  // Like Connect(), but neither end sends a packet above 1,280 bytes, the smallest MTU of IPv6.
  virtual std::unique_ptr<Stream> ConnectWithSmallPackets(const std::string& address,
                                                          StreamHandler& handler) = 0;
  // Serves `socket`, which may come from another loop of this node.
  virtual std::unique_ptr<Stream> Adopt(Socket socket, StreamHandler& handler) = 0;
  // Returns the pool of the loop's streams, for a stream that wraps one of them.
  virtual BufferPool& GetBufferPool() = 0;
};

}  // namespace slotkv::io
