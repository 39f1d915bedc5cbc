#include "storage/io_scheduler.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <cmath>
#include <list>
#include <utility>
#include <vector>

#include "base/instrumentation.h"
#include "io/disk_saturation_listener.h"
#include "storage/list_pool.h"

namespace slotkv::storage {
namespace {

using std::chrono_literals::operator""ms;

constexpr size_t kClassCount = 6;
constexpr std::array kBackgroundClasses = {IoClass::kCatchUp, IoClass::kCleaning, IoClass::kScan,
                                           IoClass::kScrub};

constexpr size_t kPacedPieceBytes = 64 * kKiB;
constexpr size_t kUnpacedPieceBytes = 256 * kKiB;
constexpr size_t kMinCostBytes = 4 * kKiB;  // A smaller operation costs the device as much.
// What one background class of one core has in the device, in pieces of the full size. Small
// operations share that many bytes, so 32 of them run in parallel even when paced.
constexpr size_t kBackgroundPieceCount = 2;

// In bytes per second, for the whole device.
constexpr std::array<double, kClassCount> kFloorRates = {0,         0,        32 * kMiB,
                                                         16 * kMiB, 4 * kMiB, 4 * kMiB};
constexpr double kMinSharedRate = 4 * kMiB;
constexpr double kMaxSharedRate = 512 * kMiB;
// These cancel out when 1% of lookups are slow.
constexpr double kSlowLookupFactor = 0.905;
constexpr double kFastLookupFactor = 1.001;

constexpr Duration kLookupIdleTimeout = 250ms;
constexpr Duration kMaxBurstDuration = 1ms;  // Makes up for late timers.

// Spaces out operations of any core.
class RateLimiter {
 public:
  Instant GetNextTime() const { return next_time_.load(std::memory_order_relaxed); }

  bool TryAcquire(Instant now, size_t bytes, double bytes_per_second) {
    Instant next_time = GetNextTime();
    const Duration cost(static_cast<int64_t>(static_cast<double>(bytes) * 1e9 / bytes_per_second));
    return next_time <= now && next_time_.compare_exchange_strong(
                                   next_time, std::max(next_time, now - kMaxBurstDuration) + cost,
                                   std::memory_order_relaxed);
  }

 private:
  std::atomic<Instant> next_time_{Instant::min()};
};

// What the cores share. No core waits for another: it retries when an operation of its own
// completes or when its timer expires.
struct DeviceState {
  DeviceLimits limits;
  alignas(kCacheLineBytes) std::atomic<uint32_t> lookup_count{0};  // In the device.
  std::atomic<uint32_t> lookup_core_count{0};  // The cores that have lookups in the device.
  std::atomic<uint32_t> commit_count{0};
  std::atomic<Instant> pacing_end_time{Instant::min()};
  // What the background classes get on top of their floors. Concurrent updates may be lost.
  std::atomic<double> shared_rate{kMaxSharedRate};
  alignas(kCacheLineBytes) RateLimiter shared_limiter;
  std::array<RateLimiter, kClassCount> floor_limiters;
};

class alignas(kCacheLineBytes) CoreScheduler final : public IoScheduler {
 public:
  CoreScheduler(io::EventLoop& loop, DeviceState& device)
      : loop_(loop),
        saturation_listener_(dynamic_cast<io::DiskSaturationListener*>(&loop)),
        device_(device),
        timer_(loop.CreateTimer([this] { IssueBackground(); })) {}

  void Read(IoClass io_class, io::FileHandle file, uint64_t offset, std::span<char> buffer,
            io::IoCallback on_done) override {
    Enqueue({.io_class = io_class,
             .file = file,
             .offset = offset,
             .size = buffer.size(),
             .destination = buffer.data(),
             .on_done = std::move(on_done)});
  }

  void Write(IoClass io_class, io::FileHandle file, uint64_t offset, std::span<const char> buffer,
             io::WriteMode mode, io::IoCallback on_done) override {
    Enqueue({.io_class = io_class,
             .file = file,
             .offset = offset,
             .size = buffer.size(),
             .source = buffer.data(),
             .needs_sync = mode == io::WriteMode::kDurable,
             .on_done = std::move(on_done)});
  }

  void SetCleaningUrgency(size_t partition_index, double urgency) override {
    urgencies_[partition_index] = urgency;
    const double previous_urgency = std::exchange(urgency_, 0);
    for (const auto& [index, value] : urgencies_) urgency_ = std::max(urgency_, value);
    if (urgency_ > previous_urgency) IssueBackground();
  }

  Duration GetOldestOperationAge() const override {
    return pieces_.empty() ? Duration::zero() : loop_.GetTime() - pieces_.front().start_time;
  }

 private:
  struct Operation {
    IoClass io_class;
    io::FileHandle file;
    uint64_t offset;
    size_t size;
    char* destination;   // Of a read.
    const char* source;  // Of a write.
    bool needs_sync;
    io::IoCallback on_done;
    size_t issued_bytes;
    size_t piece_count;  // In the device.
    absl::Status status;
  };
  using OperationIterator = std::list<Operation>::iterator;

  struct Piece {
    OperationIterator operation;
    size_t cost_bytes;
    Instant start_time;
  };

  struct ClassState {
    std::list<Operation> queue;  // Those with bytes to issue.
    uint32_t piece_count = 0;
    size_t cost_bytes = 0;
  };

  ClassState& GetState(IoClass io_class) { return classes_[static_cast<size_t>(io_class)]; }

  void Enqueue(Operation operation) {
    const IoClass io_class = operation.io_class;
    *operation_pool_.AppendTo(GetState(io_class).queue) = std::move(operation);
    Issue(io_class);
  }

  void Issue(IoClass io_class) {
    ClassState& state = GetState(io_class);
    if (io_class == IoClass::kLookup) {
      while (!state.queue.empty() && MayIssueLookup()) IssuePiece(state, SIZE_MAX);
      if (saturation_listener_ != nullptr) {
        saturation_listener_->SetSaturatingReadCount(state.queue.empty() ? 0 : state.piece_count);
      }
    } else if (io_class == IoClass::kCommit) {
      if (!state.queue.empty()) IssuePiece(state, SIZE_MAX);
    } else {
      IssueBackground();
    }
  }

  // A core may always use its equal share, so a busy core cannot keep the whole depth to itself.
  bool MayIssueLookup() {
    const uint32_t depth = device_.commit_count.load(std::memory_order_relaxed) > 0
                               ? device_.limits.lookup_depth_during_commit
                               : device_.limits.lookup_depth;
    const uint32_t core_count = device_.lookup_core_count.load(std::memory_order_relaxed);
    return device_.lookup_count.load(std::memory_order_relaxed) < depth ||
           GetState(IoClass::kLookup).piece_count * core_count < depth;
  }

  void IssueBackground() {
    const Instant now = loop_.GetTime();
    const bool has_lookups = now < device_.pacing_end_time.load(std::memory_order_relaxed);
    const size_t piece_bytes = has_lookups ? kPacedPieceBytes : kUnpacedPieceBytes;
    Instant retry_time = Instant::max();
    for (const IoClass io_class : kBackgroundClasses) {
      ClassState& state = GetState(io_class);
      RateLimiter& floor_limiter = device_.floor_limiters[static_cast<size_t>(io_class)];
      const bool is_paced = has_lookups && (io_class != IoClass::kCleaning || urgency_ < 1);
      while (!state.queue.empty() && state.cost_bytes < kBackgroundPieceCount * piece_bytes) {
        const Operation& operation = state.queue.front();
        const size_t cost_bytes =
            std::clamp(operation.size - operation.issued_bytes, kMinCostBytes, piece_bytes);
        if (is_paced && !floor_limiter.TryAcquire(now, cost_bytes, GetFloorRate(io_class)) &&
            !device_.shared_limiter.TryAcquire(
                now, cost_bytes, device_.shared_rate.load(std::memory_order_relaxed))) {
          SLOTKV_PROBE("io_scheduler.background_paced");
          retry_time = std::min(
              {retry_time, floor_limiter.GetNextTime(), device_.shared_limiter.GetNextTime()});
          break;
        }
        IssuePiece(state, piece_bytes);
      }
    }
    if (retry_time != Instant::max()) timer_->Start(std::max(retry_time, now) - now);
  }

  // The floor of cleaning rises geometrically with its urgency.
  double GetFloorRate(IoClass io_class) const {
    const double rate = kFloorRates[static_cast<size_t>(io_class)];
    return io_class == IoClass::kCleaning ? rate * std::pow(kMaxSharedRate / rate, urgency_) : rate;
  }

  // Issues the next `max_bytes` at most of the first operation in the queue.
  void IssuePiece(ClassState& state, size_t max_bytes) {
    const auto operation = state.queue.begin();
    const size_t start = operation->issued_bytes;
    const size_t size = std::min(operation->size - start, max_bytes);
    operation->issued_bytes += size;
    if (operation->issued_bytes == operation->size) {
      issued_operations_.splice(issued_operations_.end(), state.queue, operation);
    }
    io::IoCallback on_done = BeginPiece(operation, std::max(size, kMinCostBytes));
    const uint64_t offset = operation->offset + start;
    if (operation->source == nullptr) {
      loop_.Read(operation->file, offset, {operation->destination + start, size},
                 std::move(on_done));
      return;
    }
    const bool is_durable = size == operation->size && std::exchange(operation->needs_sync, false);
    loop_.Write(operation->file, offset, {operation->source + start, size},
                is_durable ? io::WriteMode::kDurable : io::WriteMode::kVolatile,
                std::move(on_done));
  }

  // Accounts for a piece that enters the device and returns its completion callback.
  io::IoCallback BeginPiece(OperationIterator operation, size_t cost_bytes) {
    const auto piece = piece_pool_.AppendTo(pieces_);
    *piece = {operation, cost_bytes, loop_.GetTime()};
    ClassState& state = GetState(operation->io_class);
    ++operation->piece_count;
    ++state.piece_count;
    state.cost_bytes += cost_bytes;
    if (operation->io_class == IoClass::kLookup) {
      device_.lookup_count.fetch_add(1, std::memory_order_relaxed);
      if (state.piece_count == 1) device_.lookup_core_count.fetch_add(1, std::memory_order_relaxed);
      device_.pacing_end_time.store(piece->start_time + kLookupIdleTimeout,
                                    std::memory_order_relaxed);
    } else if (operation->io_class == IoClass::kCommit) {
      device_.commit_count.fetch_add(1, std::memory_order_relaxed);
    }
    return [this, piece](const absl::Status& status) { EndPiece(piece, status); };
  }

  void EndPiece(std::list<Piece>::iterator piece, const absl::Status& status) {
    const OperationIterator operation = piece->operation;
    const IoClass io_class = operation->io_class;
    ClassState& state = GetState(io_class);
    --operation->piece_count;
    --state.piece_count;
    state.cost_bytes -= piece->cost_bytes;
    if (io_class == IoClass::kLookup) {
      device_.lookup_count.fetch_sub(1, std::memory_order_relaxed);
      if (state.piece_count == 0) device_.lookup_core_count.fetch_sub(1, std::memory_order_relaxed);
      RecordLookupLatency(loop_.GetTime() - piece->start_time);
    } else if (io_class == IoClass::kCommit) {
      device_.commit_count.fetch_sub(1, std::memory_order_relaxed);
    }
    piece_pool_.Recycle(pieces_, piece);
    operation->status.Update(status);

    const bool is_done = operation->piece_count == 0 && operation->issued_bytes == operation->size;
    Issue(io_class);
    if (is_done) Complete(operation);
  }

  void Complete(OperationIterator operation) {
    if (operation->status.ok() && std::exchange(operation->needs_sync, false)) {
      loop_.Sync(operation->file, BeginPiece(operation, kMinCostBytes));
      return;
    }
    io::IoCallback on_done = std::move(operation->on_done);
    absl::Status status = std::move(operation->status);
    operation_pool_.Recycle(issued_operations_, operation);
    on_done(std::move(status));
  }

  void RecordLookupLatency(Duration latency) {
    const double factor =
        latency > device_.limits.lookup_latency ? kSlowLookupFactor : kFastLookupFactor;
    const double rate = device_.shared_rate.load(std::memory_order_relaxed) * factor;
    device_.shared_rate.store(std::clamp(rate, kMinSharedRate, kMaxSharedRate),
                              std::memory_order_relaxed);
  }

  io::EventLoop& loop_;
  io::DiskSaturationListener* saturation_listener_;  // Null for a simulated loop.
  DeviceState& device_;
  std::unique_ptr<io::Timer> timer_;
  std::array<ClassState, kClassCount> classes_;
  std::list<Operation> issued_operations_;
  std::list<Piece> pieces_;  // In the device, oldest first.
  ListPool<Operation> operation_pool_;
  ListPool<Piece> piece_pool_;
  absl::flat_hash_map<size_t, double> urgencies_;  // By partition index.
  double urgency_ = 0;                             // The highest.
};

class SharedDeviceScheduler final : public DeviceScheduler {
 public:
  SharedDeviceScheduler(std::span<io::EventLoop* const> loops, const DeviceLimits& limits)
      : device_{.limits = limits} {
    for (io::EventLoop* const loop : loops) {
      schedulers_.push_back(std::make_unique<CoreScheduler>(*loop, device_));
    }
  }

  IoScheduler& GetScheduler(LoopIndex core) override { return *schedulers_[core]; }

 private:
  DeviceState device_;
  std::vector<std::unique_ptr<CoreScheduler>> schedulers_;
};

}  // namespace

std::unique_ptr<DeviceScheduler> DeviceScheduler::Create(std::span<io::EventLoop* const> loops,
                                                         const DeviceLimits& limits) {
  return std::make_unique<SharedDeviceScheduler>(loops, limits);
}

}  // namespace slotkv::storage
