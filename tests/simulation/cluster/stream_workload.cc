#include "tests/simulation/cluster/stream_workload.h"

#include "base/instrumentation.h"
#include "client/core/batch_access.h"
#include "protocol/stream_format.h"

namespace slotkv::simulation {
namespace {

using namespace std::chrono_literals;
using protocol::StreamItemType;

constexpr size_t kKeyCount = 12;
constexpr size_t kBurstWriteCount = 40;
constexpr uint64_t kMaxWriteCount = 1500;
constexpr uint32_t kClientId = 97;

}  // namespace

class StreamWorkload::Consumer {
 public:
  Consumer(StreamWorkload& workload, BlockingClient& runner, Client& client, bool is_stalling)
      : workload_(workload),
        context_(workload.context_),
        runner_(runner),
        client_(client),
        is_stalling_(is_stalling),
        checker_(context_, workload.keys_) {
    if (context_.random.DrawBool(0.5)) options_.key_prefix = kKeyPrefix;
    for (SlotId slot = 0; slot < context_.scenario.slot_count; ++slot) {
      items_.push_back({.cursor = {slot}, .status = Status::kCursorExpired});
    }
  }

  void Run() {
    while (workload_.is_running_ && CanContinue()) {
      if (RenewCursors()) context_.random.DrawBool(0.5) ? ReadThroughCut() : ReadToEnd();
      const Duration pause = context_.random.DrawDuration({{}, is_stalling_ ? 8s : 600ms});
      client::BatchAccess::SleepUntil(client_, GetTime() + pause);
    }
    while (CanContinue() && !(RenewCursors() && ReadThroughCut())) {
    }
  }

 private:
  Instant GetTime() const { return context_.world.GetTime(); }
  bool CanContinue() const { return !is_cancelled_ && !context_.HasFailed(); }

  // Returns whether `status` is kOk.
  bool CheckStatus(Status status, std::string_view function) {
    is_cancelled_ |= status == Status::kCancelled;
    if (status != Status::kOk && status != Status::kTimeout && !is_cancelled_) {
      context_.Fail(fmt::format("{}: {}", function, DescribeStatus(status)));
    }
    return status == Status::kOk;
  }

  // Replaces the expired cursors. Like the next two methods, it returns whether it has succeeded.
  bool RenewCursors() {
    for (ChangeItem& item : items_) {
      if (item.status != Status::kCursorExpired) continue;
      const Instant start_time = GetTime();
      if (!CheckStatus(ReadEndCursors(client_, {&item.cursor, 1}), "ReadEndCursors")) return false;
      item.status = Status::kOk;
      checker_.ResetSlot(item.cursor.slot, start_time);
    }
    return true;
  }

  bool ReadToEnd() {
    while (CanContinue() && ReadPages()) {
      if (std::ranges::all_of(items_, &ChangeItem::is_at_end)) return true;
    }
    return false;
  }

  bool ReadThroughCut() {
    const Instant start_time = GetTime();
    const CutResult result = TakeDelayedCut();
    const Instant end_time = GetTime();
    spdlog::debug("cut after {} attempts: {}", result.attempt_count, result.message);
    if (!CheckStatus(result.status, "TakeCut")) return false;
    for (const ChangeCursor& end : result.cut.slots) items_[end.slot].end_sequence = end.sequence;
    const bool has_reached_cut = ReadToEnd();
    for (ChangeItem& item : items_) item.end_sequence = UINT64_MAX;
    if (!has_reached_cut) return false;
    if (!std::ranges::equal(items_, result.cut.slots, {}, &ChangeItem::cursor)) {
      context_.Fail("a cut has a position that is not in the stream of its slot");
    }
    SLOTKV_PROBE("streams.cut_checked");
    checker_.CheckCut(start_time, end_time);
    return true;
  }

  // A wrong cut shows only if whole writes fit between the arrivals of its requests.
  CutResult TakeDelayedCut() {
    Random& random = context_.random;
    const auto max_hold_delay = DrawOneOf<Duration>(random, {1ms, 8ms, 8ms, 50ms});
    const auto max_collection_delay = DrawOneOf<Duration>(random, {1ms, 10ms, 700ms});
    bool has_burst = false;
    const auto draw_delay = [&](const client::StreamRequest& request) {
      const auto header = LoadFixed<protocol::StreamItemHeader>(request.item.data());
      if (header.type == StreamItemType::kLeaderPositions) {
        return random.DrawDuration({{}, header.argument == 0 ? Duration{} : max_collection_delay});
      }
      if (!std::exchange(has_burst, true)) workload_.StartBurst(max_hold_delay);
      return random.DrawDuration({{}, max_hold_delay});
    };
    if (!workload_.is_running_) return TakeCut(client_);
    runner_.SetStreamDelay(draw_delay);
    CutResult result = TakeCut(client_, 2s);
    runner_.SetStreamDelay({});
    return result;
  }

  // Returns whether every item has got kOk.
  bool ReadPages() {
    const Instant start_time = GetTime();
    const control::MapPointer map =
        workload_.checks_recoveries_ ? workload_.cluster_.ReadMap() : nullptr;
    std::vector<ChangeCursor> cursors;
    for (const ChangeItem& item : items_) cursors.push_back(item.cursor);
    const bool has_short_timeout = workload_.is_running_ && context_.random.DrawBool(0.2);
    ReadChanges(client_, options_, items_, has_short_timeout ? 100ms : 6s);
    if (!std::ranges::equal(items_, cursors, {}, &ChangeItem::cursor)) ++workload_.advance_count_;
    for (const ChangeItem& item : items_) {
      const SlotId slot = item.cursor.slot;
      if (item.status == Status::kCursorExpired) {
        CheckExpiry(slot);
      } else if (CheckStatus(item.status, "ReadChanges")) {
        if (map != nullptr) CheckRecovery(map->GetAssignment(slot), cursors[slot]);
        for (const Change& change : item.changes) checker_.AddChange(slot, change);
        if (!item.is_at_end || item.end_sequence != UINT64_MAX) continue;
        checker_.CheckCompleteness(slot, start_time);
        end_times_[slot] = start_time;
      }
    }
    return std::ranges::count(items_, Status::kOk, &ChangeItem::status) == std::ssize(items_);
  }

  // Single faults are over 1 s apart, so one of the voters has the changes of the last second.
  void CheckExpiry(SlotId slot) {
    SLOTKV_PROBE("streams.cursor_expired");
    if (context_.scenario.must_stay_available && end_times_.contains(slot) &&
        GetTime() < end_times_[slot] + 1s) {
      context_.Fail(fmt::format("a single fault has ended a recent cursor of slot {}", slot));
    }
  }

  void CheckRecovery(const protocol::SlotAssignment& assignment, const ChangeCursor& cursor) {
    if (cursor.epoch < assignment.recovery_epoch && !assignment.IsRecoveryForced()) {
      context_.Fail(
          fmt::format("a cursor of slot {} has outlasted a forced recovery", cursor.slot));
    }
  }

  StreamWorkload& workload_;
  RunContext& context_;
  BlockingClient& runner_;
  Client& client_;
  const bool is_stalling_;
  StreamChecker checker_;
  ChangeOptions options_;
  std::vector<ChangeItem> items_;        // By slot.
  std::map<SlotId, Instant> end_times_;  // When each cursor was last at the end of its stream.
  bool is_cancelled_ = false;
};

StreamWorkload::StreamWorkload(RunContext& context, History& history, Cluster& cluster,
                               bool checks_recoveries)
    : context_(context),
      cluster_(cluster),
      checks_recoveries_(checks_recoveries),
      writer_(context, history, context.world.AddMachine("stream_writer"), kClientId) {
  for (size_t index = 0; index < kKeyCount; ++index) {
    idle_keys_.push_back(CreateKey(index % context.scenario.slot_count));
  }
  for (const char* const name : {"consumer", "stalling_consumer"}) {
    consumers_.emplace_back(context, history, name);
  }
}

void StreamWorkload::Start() {
  is_running_ = true;
  for (BlockingClient& runner : consumers_) {
    runner.Start([this, &runner](Client& client) {
      Consumer(*this, runner, client, &runner == &consumers_.back()).Run();
    });
  }
  WritePeriodically();
}

StreamedKeys::iterator StreamWorkload::CreateKey(SlotId slot) {
  const std::string key = fmt::format("{}{}{}", kKeyPrefix, GetHashTag(slot), keys_.size());
  return keys_.emplace(key, StreamedKey{slot}).first;
}

void StreamWorkload::WritePeriodically() {
  if (!is_running_) return;
  WriteRandomKey();
  context_.world.Schedule(context_.random.DrawDuration({{}, 80ms}),
                          [this] { WritePeriodically(); });
}

void StreamWorkload::WriteRandomKey() {
  if (!is_running_ || idle_keys_.empty() || write_count_ >= kMaxWriteCount) return;
  std::swap(idle_keys_[context_.random.DrawBelow(idle_keys_.size())], idle_keys_.back());
  const StreamedKeys::iterator key = idle_keys_.back();
  idle_keys_.pop_back();
  StreamedKey::Write& write = key->second.writes.emplace_back(
      StreamedKey::Write{std::to_string(++write_count_), context_.world.GetTime()});
  if (context_.random.DrawBool(0.2)) write.value.reset();
  const auto item = std::make_shared<WriteItem>(WriteItem{key->first, write.value});
  const auto finish_write = [this, key, item, &write](std::span<const Status>) {
    // A write with an unknown outcome could take effect after the next one.
    idle_keys_.push_back(item->status == Status::kUnknownOutcome ? CreateKey(key->second.slot)
                                                                 : key);
    if (item->status == Status::kOk) {
      write.visible_time = context_.world.GetTime();
    } else if (!IsExpectedFailure(context_, item->status)) {
      context_.Fail(fmt::format("write of key {}: {}", key->first, DescribeStatus(item->status)));
    } else if (item->status != Status::kUnknownOutcome) {
      if (write.is_streamed) context_.Fail("a stream has a failed write of key " + key->first);
      key->second.writes.pop_back();
    }
  };
  writer_.SubmitUnrecordedBatch({.writes = {item.get(), 1}, .timeout = kAvailabilityTimeout},
                                finish_write);
}

void StreamWorkload::StartBurst(Duration max_delay) {
  for (size_t count = 0; count < kBurstWriteCount; ++count) {
    context_.world.Schedule(context_.random.DrawDuration({{}, 2 * max_delay + 10ms}),
                            [this] { WriteRandomKey(); });
  }
}

}  // namespace slotkv::simulation
