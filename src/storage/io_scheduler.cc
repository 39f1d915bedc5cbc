#include "storage/io_scheduler.h"

#include <absl/container/flat_hash_map.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <cmath>
#include <list>
#include <utility>
#include <vector>

#include "base/instrumentation.h"
#include "io/disk/depth_controller.h"
#include "io/disk/lookup_monitor.h"
#include "io/loop/deferred_call.h"
#include "io/loop/scheduler.h"
#include "storage/list_pool.h"

namespace slotkv::storage {
namespace {

using std::chrono_literals::operator""ms;

constexpr std::array kBackgroundClasses = {IoClass::kRejoin, IoClass::kCatchUp, IoClass::kCleaning,
                                           IoClass::kScan, IoClass::kScrub};

constexpr size_t kPacedPieceBytes = 64 * kKiB;
constexpr size_t kUnpacedPieceBytes = 256 * kKiB;
constexpr size_t kMinCostBytes = 4 * kKiB;  // A smaller operation costs the device as much.
// What one background class of one core has in the device, in pieces of the full size. Small
// operations share that many bytes, so 32 of them run in parallel even when paced.
constexpr size_t kBackgroundPieceCount = 2;
// For this long after a small lookup has waited for its turn, the device counts as congested.
constexpr Duration kCongestionDuration = 100ms;
// The transfers or scans of all cores then have one piece in the device for this many lookups of
// that core, and kRejoin has one for each. Each core gets at least the lookups' lowest depth.
constexpr size_t kLookupsPerPiece = 4;
// Beside small lookups, this many bytes of large values count as one bulk lookup.
constexpr size_t kBulkBytesPerDepth = 16 * kKiB;

constexpr int kLatencyAveragingCount = 256;  // Far more lookups than those of one batch.

// In bytes per second, for the whole device.
constexpr std::array<double, kIoClassCount> kFloorRates = {
    0, 0, 0, 192 * kMiB, 32 * kMiB, 16 * kMiB, 4 * kMiB, 4 * kMiB};
constexpr Duration kMaxBurstDuration = 1ms;  // Makes up for late timers.

// Their work grows with the writes, so a fixed floor would let the writers outrun them. Each byte
// that a core commits lets each of them transfer kCreditPerCommittedByte beyond its pace.
constexpr std::array kCreditedClasses = {IoClass::kRejoin, IoClass::kCatchUp, IoClass::kScan};
constexpr size_t kCreditPerCommittedByte = 4;
constexpr size_t kMaxCreditBytes = 4 * kMiB;

constexpr std::array<Duration, 3> kReadRetryDelays = {1ms, 25ms, 225ms};
constexpr Duration kSpaceRetryDelay = 200ms;

bool IsLookup(IoClass io_class) { return io_class <= IoClass::kBulkLookup; }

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
  std::vector<io::LookupActivity> activities;  // By core.
  alignas(kCacheLineBytes) std::atomic<uint32_t> commit_count{0};
  alignas(kCacheLineBytes) std::atomic<Instant> congestion_end_time{Instant::min()};
  std::atomic<uint32_t> congested_depth{0};  // Of the core that has set `congestion_end_time`.
  alignas(kCacheLineBytes) RateLimiter shared_limiter;
  std::array<RateLimiter, kIoClassCount> floor_limiters;
};

class alignas(kCacheLineBytes) CoreScheduler final : public IoScheduler {
 public:
  CoreScheduler(io::EventLoop& loop, DeviceState& device)
      : loop_(loop),
        device_(device),
        monitor_(device.activities, loop.GetIndex()),
        timer_(loop.CreateTimer([this] { IssueBackground(); })),
        space_timer_(loop.CreateTimer([this] {
          for (Callback<void()>& retry : std::exchange(space_retries_, {})) retry();
        })) {}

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

  void Overwrite(IoClass io_class, io::FileHandle file, uint64_t offset,
                 std::span<const char> buffer, io::WriteMode mode,
                 io::IoCallback on_done) override {
    Enqueue({.io_class = io_class,
             .file = file,
             .offset = offset,
             .size = buffer.size(),
             .source = buffer.data(),
             .needs_sync = mode == io::WriteMode::kDurable,
             .waits_for_space = true,
             .on_done = std::move(on_done)});
  }

  void Sync(IoClass io_class, io::FileHandle file, io::IoCallback on_done) override {
    loop_.Sync(file, BeginUnqueuedOperation(io_class, std::move(on_done)));
  }

  void Allocate(IoClass io_class, io::FileHandle file, uint64_t offset, uint64_t size,
                io::IoCallback on_done) override {
    loop_.Allocate(file, offset, size, BeginUnqueuedOperation(io_class, std::move(on_done)));
  }

  void SetCleaningUrgency(size_t partition_index, double urgency) override {
    urgencies_[partition_index] = urgency;
    const double previous_urgency = std::exchange(urgency_, 0);
    for (const auto& [index, value] : urgencies_) urgency_ = std::max(urgency_, value);
    if (urgency_ > previous_urgency) IssueBackground();
  }

  void GrantCredit(IoClass io_class, size_t bytes) override {
    ClassState& state = GetState(io_class);
    state.credit_bytes += std::min(bytes, kMaxCreditBytes - state.credit_bytes);
    if (!state.queue.empty()) IssueBackground();
  }

  Duration GetOldestOperationAge() const override {
    return pieces_.empty() ? Duration::zero() : loop_.GetTime() - pieces_.front().start_time;
  }

  Duration TakeLongestWait() override {
    const Instant now = loop_.GetTime();
    for (const Piece& piece : pieces_) RecordWait(piece, now);
    return std::exchange(longest_wait_, {});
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
    bool waits_for_space;
    io::IoCallback on_done;
    size_t issued_bytes;
    size_t piece_count;  // In the device.
    absl::Status status;
    size_t retry_count;
    std::unique_ptr<io::Timer> retry_timer;
    Instant queue_time = Instant::max();  // Set for a small lookup that has others before it.
  };
  using OperationIterator = std::list<Operation>::iterator;

  struct Piece {
    OperationIterator operation;
    size_t cost_bytes;
    Instant start_time;
  };

  struct ClassState {
    bool TryConsumeCredit(size_t bytes) {
      if (credit_bytes < bytes) return false;
      credit_bytes -= bytes;
      return true;
    }

    std::list<Operation> queue;  // Those with bytes to issue.
    uint32_t piece_count = 0;
    size_t cost_bytes = 0;
    size_t credit_bytes = 0;
  };

  ClassState& GetState(IoClass io_class) { return classes_[static_cast<size_t>(io_class)]; }

  void Enqueue(Operation operation) {
    const IoClass io_class = operation.io_class;
    if (io_class == IoClass::kLookup && !GetState(io_class).queue.empty()) {
      operation.queue_time = loop_.GetTime();
    }
    *operation_pool_.AppendTo(GetState(io_class).queue) = std::move(operation);
    Issue(io_class);
  }

  io::IoCallback BeginUnqueuedOperation(IoClass io_class, io::IoCallback on_done) {
    const auto operation = operation_pool_.AppendTo(issued_operations_);
    *operation = {.io_class = io_class, .on_done = std::move(on_done)};
    return BeginPiece(operation, kMinCostBytes);
  }

  void ScheduleReadRetry(OperationIterator operation) {
    SLOTKV_PROBE("io_scheduler.read_retried");
    operation->retry_timer = loop_.CreateTimer([this, operation] {
      operation->status = absl::OkStatus();
      operation->issued_bytes = 0;
      std::list<Operation>& queue = GetState(operation->io_class).queue;
      queue.splice(queue.end(), issued_operations_, operation);
      Issue(operation->io_class);
    });
    operation->retry_timer->Start(kReadRetryDelays[operation->retry_count++]);
  }

  void Issue(IoClass io_class) {
    ClassState& state = GetState(io_class);
    if (IsLookup(io_class)) {
      IssueLookups();
    } else if (io_class == IoClass::kCommit) {
      if (state.queue.empty()) return;
      const size_t size = state.queue.front().size;
      IssuePiece(state, SIZE_MAX);
      for (const IoClass credited_class : kCreditedClasses) {
        GrantCredit(credited_class, kCreditPerCommittedByte * size);
      }
    } else {
      IssueBackground();
    }
  }

  void IssueLookups() {
    ClassState& small = GetState(IoClass::kLookup);
    while (!small.queue.empty() && small.piece_count < small_depth_.GetDepth()) {
      IssuePiece(small, SIZE_MAX);
    }
    ClassState& bulk = GetState(IoClass::kBulkLookup);
    if (!bulk.queue.empty()) monitor_.SampleCores(loop_.GetTime());
    const bool is_paced = monitor_.HasSmallLookups();
    const uint32_t depth = GetDepthController(IoClass::kBulkLookup).GetDepth();
    while (!bulk.queue.empty() && bulk.piece_count < depth &&
           (!is_paced || bulk.cost_bytes < depth * kBulkBytesPerDepth)) {
      IssuePiece(bulk, SIZE_MAX);
    }
    // The device can also be saturated by the queues of other cores.
    const bool is_saturated = !small.queue.empty() || (!is_paced && !bulk.queue.empty()) ||
                              mean_lookup_latency_ > 2 * monitor_.GetLatencyLimit();
    loop_.GetScheduler().SetSaturatingReadCount(is_saturated ? small.piece_count + bulk.piece_count
                                                             : 0);
  }

  void IssueBackground() {
    const Instant now = loop_.GetTime();
    monitor_.SampleCores(now);
    const bool has_lookups = monitor_.HasLookups();
    const size_t piece_bytes = has_lookups ? kPacedPieceBytes : kUnpacedPieceBytes;
    Instant retry_time = Instant::max();
    for (const IoClass io_class : kBackgroundClasses) {
      ClassState& state = GetState(io_class);
      RateLimiter& floor_limiter = device_.floor_limiters[static_cast<size_t>(io_class)];
      const bool is_paced = has_lookups && (io_class != IoClass::kCleaning || urgency_ < 1);
      const size_t max_piece_count = GetMaxPieceCount(io_class, now);
      while (!state.queue.empty() && state.cost_bytes < kBackgroundPieceCount * piece_bytes &&
             state.piece_count < max_piece_count) {
        const Operation& operation = state.queue.front();
        const size_t cost_bytes =
            std::clamp(operation.size - operation.issued_bytes, kMinCostBytes, piece_bytes);
        if (is_paced && !floor_limiter.TryAcquire(now, cost_bytes, GetFloorRate(io_class)) &&
            !state.TryConsumeCredit(cost_bytes) &&
            !device_.shared_limiter.TryAcquire(now, cost_bytes, monitor_.GetBackgroundRate())) {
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

  // Lookups lower their depth when the latency rises, whoever causes that. A transfer with a fixed
  // depth would therefore take most of a saturated device
  // (journal/decisions/replication/rejoin-stalls.md).
  size_t GetMaxPieceCount(IoClass io_class, Instant now) const {
    if (std::ranges::count(kCreditedClasses, io_class) == 0 ||
        now >= device_.congestion_end_time.load(std::memory_order_relaxed)) {
      return SIZE_MAX;
    }
    const size_t depth = device_.congested_depth.load(std::memory_order_relaxed);
    const size_t lookup_count = io_class == IoClass::kRejoin ? 1 : kLookupsPerPiece;
    return std::max<size_t>(depth / lookup_count / device_.activities.size(),
                            io::DepthController::kMinDepth);
  }

  // Writes to the shared state at most once per millisecond.
  void RecordCongestion(Instant now) {
    const Instant end_time = now + kCongestionDuration;
    if (end_time - 1ms < device_.congestion_end_time.load(std::memory_order_relaxed)) return;
    device_.congested_depth.store(small_depth_.GetDepth(), std::memory_order_relaxed);
    device_.congestion_end_time.store(end_time, std::memory_order_relaxed);
  }

  // The floor of cleaning rises geometrically with its urgency.
  double GetFloorRate(IoClass io_class) const {
    const double rate = kFloorRates[static_cast<size_t>(io_class)];
    return io_class == IoClass::kCleaning
               ? rate * std::pow(io::LookupMonitor::kMaxBackgroundRate / rate, urgency_)
               : rate;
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
    const io::WriteMode mode = is_durable ? io::WriteMode::kDurable : io::WriteMode::kVolatile;
    const std::span<const char> source(operation->source + start, size);
    if (operation->waits_for_space) {
      return WriteUntilSpaceIsFree(operation->file, offset, source, mode, std::move(on_done));
    }
    loop_.Write(operation->file, offset, source, mode, std::move(on_done));
  }

  void WriteUntilSpaceIsFree(io::FileHandle file, uint64_t offset, std::span<const char> source,
                             io::WriteMode mode, io::IoCallback on_done) {
    auto on_written = [=, this, on_done = std::move(on_done)](absl::Status status) mutable {
      if (!absl::IsResourceExhausted(status)) return on_done(std::move(status));
      SLOTKV_PROBE("io_scheduler.write_waits_for_space");
      // A retry fails at once, so a later failure belongs to another shortage.
      const Instant now = loop_.GetTime();
      if (std::exchange(space_failure_time_, now) < now - 10 * kSpaceRetryDelay) {
        spdlog::error("{}; a partition file has holes or shared blocks, and waits for free space",
                      std::string(status.message()));
      }
      space_retries_.emplace_back([=, this, on_done = std::move(on_done)]() mutable {
        WriteUntilSpaceIsFree(file, offset, source, mode, std::move(on_done));
      });
      space_timer_->StartIfInactive(kSpaceRetryDelay);
    };
    loop_.Write(file, offset, source, mode, std::move(on_written));
  }

  // Accounts for a piece that enters the device and returns its completion callback.
  io::IoCallback BeginPiece(OperationIterator operation, size_t cost_bytes) {
    const auto piece = piece_pool_.AppendTo(pieces_);
    *piece = {operation, cost_bytes, loop_.GetTime()};
    ClassState& state = GetState(operation->io_class);
    ++operation->piece_count;
    ++state.piece_count;
    state.cost_bytes += cost_bytes;
    if (IsLookup(operation->io_class)) {
      monitor_.RecordLookupStart(piece->start_time, operation->io_class == IoClass::kBulkLookup);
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
    const Instant now = loop_.GetTime();
    RecordWait(*piece, now);
    if (operation->destination != nullptr && status.ok()) {
      RecordRead(io_class, piece->start_time, now);
    }
    if (io_class == IoClass::kCommit) device_.commit_count.fetch_sub(1, std::memory_order_relaxed);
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
    if (!operation->status.ok() && operation->destination != nullptr &&
        operation->retry_count < kReadRetryDelays.size()) {
      return ScheduleReadRetry(operation);
    }
    const io::WorkClass work_class = GetWorkClass(operation->io_class);
    if (work_class == io::WorkClass::kRead) return RunCallback(issued_operations_, operation);
    std::list<Operation>& queue = completed_operations_[static_cast<size_t>(work_class)];
    queue.splice(queue.end(), issued_operations_, operation);
    completion_call_.Schedule(work_class);
  }

  void RunCallbacks(io::WorkClass work_class) {
    std::list<Operation>& queue = completed_operations_[static_cast<size_t>(work_class)];
    do {
      RunCallback(queue, queue.begin());
    } while (!queue.empty() && !loop_.GetScheduler().ShouldYield());
    if (!queue.empty()) completion_call_.Schedule(work_class);
  }

  void RunCallback(std::list<Operation>& list, OperationIterator operation) {
    io::IoCallback on_done = std::move(operation->on_done);
    absl::Status status = std::move(operation->status);
    operation_pool_.Recycle(list, operation);
    on_done(std::move(status));
  }

  void RecordWait(const Piece& piece, Instant now) {
    if (piece.operation->io_class > IoClass::kCommit) return;
    const Instant start_time = std::min(piece.operation->queue_time, piece.start_time);
    longest_wait_ = std::max(longest_wait_, now - start_time);
  }

  void RecordRead(IoClass io_class, Instant start_time, Instant now) {
    const Duration latency = now - start_time;
    monitor_.RecordReadLatency(latency);
    if (!IsLookup(io_class)) return;
    monitor_.RecordLookupLatency(latency);
    mean_lookup_latency_ += (latency - mean_lookup_latency_) / kLatencyAveragingCount;
    const bool is_limited = !GetState(io_class).queue.empty();
    if (is_limited) monitor_.SampleCores(now);
    if (is_limited && io_class == IoClass::kLookup) RecordCongestion(now);
    GetDepthController(io_class).RecordRead(latency, GetTargetLatency(io_class), is_limited);
  }

  io::DepthController& GetDepthController(IoClass io_class) {
    if (io_class == IoClass::kLookup) return small_depth_;
    return monitor_.HasSmallLookups() ? paced_bulk_depth_ : bulk_depth_;
  }

  Duration GetTargetLatency(IoClass io_class) const {
    const Duration limit = monitor_.GetLatencyLimit();
    if (io_class == IoClass::kBulkLookup && monitor_.HasSmallLookups()) return limit / 2;
    // The device's peak rate takes a queue in which a commit would wait for too long.
    return device_.commit_count.load(std::memory_order_relaxed) > 0 ? 2 * limit : 4 * limit;
  }

  io::EventLoop& loop_;
  DeviceState& device_;
  io::LookupMonitor monitor_;
  io::DepthController small_depth_;
  io::DepthController bulk_depth_;
  // Beside small lookups. A burst that fits a depth never lowers it, so this one starts low.
  io::DepthController paced_bulk_depth_{io::DepthController::kMinDepth};
  Duration mean_lookup_latency_{};
  Duration longest_wait_{};
  std::unique_ptr<io::Timer> timer_;
  std::unique_ptr<io::Timer> space_timer_;
  std::vector<Callback<void()>> space_retries_;
  Instant space_failure_time_ = Instant::min();
  std::array<ClassState, kIoClassCount> classes_;
  std::list<Operation> issued_operations_;
  // Their callbacks wait for the turn of their io::WorkClass.
  std::array<std::list<Operation>, io::kWorkClassCount> completed_operations_;
  io::DeferredCall completion_call_{loop_,
                                    [this](io::WorkClass work_class) { RunCallbacks(work_class); }};
  std::list<Piece> pieces_;  // In the device, oldest first.
  ListPool<Operation> operation_pool_;
  ListPool<Piece> piece_pool_;
  absl::flat_hash_map<size_t, double> urgencies_;  // By partition index.
  double urgency_ = 0;                             // The highest.
};

class SharedDeviceScheduler final : public DeviceScheduler {
 public:
  explicit SharedDeviceScheduler(std::span<io::EventLoop* const> loops)
      : device_{.activities = std::vector<io::LookupActivity>(loops.size())} {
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

io::WorkClass GetWorkClass(IoClass io_class) {
  if (IsLookup(io_class)) return io::WorkClass::kRead;
  // Writers wait for the cleaner, which paces itself by their rate.
  if (io_class == IoClass::kCommit || io_class == IoClass::kCleaning) return io::WorkClass::kCommit;
  return io_class <= IoClass::kCatchUp ? io::WorkClass::kTransfer : io::WorkClass::kMaintenance;
}

std::unique_ptr<DeviceScheduler> DeviceScheduler::Create(std::span<io::EventLoop* const> loops) {
  return std::make_unique<SharedDeviceScheduler>(loops);
}

}  // namespace slotkv::storage
