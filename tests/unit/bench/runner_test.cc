#include "benchmarks/load/runner.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <map>
#include <mutex>
#include <thread>

#include "benchmarks/load/report.h"

namespace slotkv::bench {
namespace {

using testing::IsEmpty;

enum class Fault : uint8_t {
  kNone,
  kFlipByte,
  kAnswerWithFirstKey,
  kIgnorePuts,
  kIgnoreDeletes,
  kApplyRefusedWrites,
  kFailLookups,
};

struct FakeStore {
  std::mutex mutex;
  std::map<std::string, std::string, std::less<>> values;
  Fault fault = Fault::kNone;
  Clock::duration delay{};  // Of each batch. A driver answers one batch at a time.
};

// Executes its oldest batch in each Poll().
class FakeDriver final : public Driver {
 public:
  explicit FakeDriver(FakeStore& store) : store_(store) {}

  void StartLookups(std::span<GetItem> items, Client::Completion on_done) override {
    calls_.push_back({items, {}, std::move(on_done)});
  }
  void StartUpdates(std::span<WriteItem> items, Client::Completion on_done) override {
    calls_.push_back({{}, items, std::move(on_done)});
  }
  void Poll(std::chrono::microseconds /*max_wait*/) override {
    if (calls_.empty()) return;
    std::this_thread::sleep_for(store_.delay);
    const std::scoped_lock lock(store_.mutex);
    for (GetItem& item : calls_.front().lookups) Lookup(item);
    for (WriteItem& item : calls_.front().updates) Update(item);
    calls_.front().on_done();
    calls_.pop_front();
  }

 private:
  struct Call {
    std::span<GetItem> lookups;
    std::span<WriteItem> updates;
    Client::Completion on_done;
  };

  void Lookup(GetItem& item) const {
    const auto entry = store_.fault == Fault::kAnswerWithFirstKey ? store_.values.begin()
                                                                  : store_.values.find(item.key);
    item.status = entry == store_.values.end() ? Status::kNotFound : Status::kOk;
    if (store_.fault == Fault::kFailLookups) item.status = Status::kTimeout;
    if (item.status != Status::kOk) return;
    item.value_size = entry->second.copy(item.buffer.data(), item.buffer.size());
    if (store_.fault == Fault::kFlipByte) item.buffer[item.value_size - 1] ^= 1;
  }

  void Update(WriteItem& item) {
    item.status = store_.fault == Fault::kApplyRefusedWrites ? Status::kDiskFull : Status::kOk;
    if (store_.fault == (item.value ? Fault::kIgnorePuts : Fault::kIgnoreDeletes)) return;
    store_.values.erase(std::string(item.key));
    if (item.value) store_.values.emplace(item.key, *item.value);
  }

  FakeStore& store_;
  std::deque<Call> calls_;
};

class RunnerTest : public testing::Test {
 protected:
  std::unique_ptr<RunResult> Run(Activity activity, Fault fault = Fault::kNone) {
    store_.fault = fault;
    const auto create_driver = [this](const Workload&, size_t) {
      return std::make_unique<FakeDriver>(store_);
    };
    return RunActivity(
        activity, {workload_, keys_, history_},
        {create_driver, [] { return ServerSnapshot(); }, [](uint64_t, double) {}, is_interrupted_});
  }

  std::map<Verdict, uint64_t> Verify(Fault fault = Fault::kNone) {
    return Run(Activity::kSweepLookups, fault)->statistics.wrong_answer_counts;
  }

  static std::map<Verdict, uint64_t> Count(Verdict verdict, uint64_t count) {
    return {{verdict, count}};
  }

  Workload workload_{.key_count = 250, .duration_seconds = 0.2, .warmup_seconds = 0, .threads = 2};
  KeySpace keys_{workload_};
  KeyHistory history_{workload_.key_count, 1, true};
  FakeStore store_;
  std::atomic<bool> is_interrupted_{false};
};

TEST_F(RunnerTest, SweepsVisitEveryKeyOnce) {
  EXPECT_EQ(Run(Activity::kSweepPuts)->statistics.updates.key_count, 250);
  EXPECT_EQ(store_.values.size(), 250);
  EXPECT_EQ(Run(Activity::kSweepLookups)->statistics.lookups.key_count, 250);
  Run(Activity::kSweepDeletes);
  EXPECT_THAT(store_.values, IsEmpty());
  EXPECT_THAT(Verify(), IsEmpty());
}

TEST_F(RunnerTest, ContendedRunOnACorrectStoreHasNoWrongAnswer) {
  workload_.lookups_per_update = 1;
  workload_.delete_share = 0.3;
  workload_.absent_share = 0.1;
  workload_.threads = 4;
  workload_.connections = 3;
  Run(Activity::kSweepPuts);
  EXPECT_THAT(Run(Activity::kRunWorkload)->statistics.wrong_answer_examples, IsEmpty());
  EXPECT_THAT(Verify(), IsEmpty());
}

TEST_F(RunnerTest, BurstsMultiplyTheArrivalsOfTheirIntervals) {
  workload_.batch_size = 1;
  workload_.lookups_per_update = std::numeric_limits<double>::infinity();
  workload_.rate = 4000;
  workload_.burst_factor = 10;
  workload_.burst_seconds = workload_.timeline_seconds = 0.05;
  workload_.burst_period_seconds = 0.1;
  const auto timeline = Run(Activity::kRunWorkload)->statistics.lookups.timeline;
  ASSERT_EQ(timeline.size(), 4);
  for (size_t index = 0; index < timeline.size(); ++index) {
    const double expected_count = index % 2 == 0 ? 2000 : 200;
    EXPECT_NEAR(timeline[index].size(), expected_count, expected_count / 2) << index;
  }
}

TEST_F(RunnerTest, CatchesEachFaultOfTheStore) {
  Run(Activity::kSweepPuts, Fault::kIgnorePuts);
  EXPECT_EQ(Verify(), Count(Verdict::kLost, 250));
  Run(Activity::kSweepPuts);
  EXPECT_EQ(Verify(Fault::kFlipByte), Count(Verdict::kTorn, 250));
  EXPECT_EQ(Verify(Fault::kAnswerWithFirstKey), Count(Verdict::kWrongKey, 249));
  Run(Activity::kSweepPuts, Fault::kIgnorePuts);
  EXPECT_EQ(Verify(), Count(Verdict::kStale, 250));
  Run(Activity::kSweepDeletes, Fault::kIgnoreDeletes);
  EXPECT_EQ(Verify(), Count(Verdict::kResurrected, 250));
  Run(Activity::kSweepPuts, Fault::kApplyRefusedWrites);
  EXPECT_EQ(Verify(), Count(Verdict::kPhantom, 250));
}

TEST_F(RunnerTest, ValueOfAKeyThatWasNeverWrittenIsAPhantom) {
  Run(Activity::kSweepPuts);
  Batch batch({workload_, keys_, history_});
  const BatchKey key{BatchKey::kAbsentIndex, keys_.GetAbsentKeyId(0)};
  batch.PrepareLookups({&key, 1})[0].status = Status::kOk;
  std::vector<WrongAnswer> wrong_answers;
  batch.Finish(wrong_answers);
  ASSERT_EQ(wrong_answers.size(), 1);
  EXPECT_EQ(wrong_answers[0].verdict, Verdict::kPhantom);
}

TEST_F(RunnerTest, ErrorsAreReportedByStatus) {
  const auto result = Run(Activity::kSweepLookups, Fault::kFailLookups);
  EXPECT_TRUE(result->statistics.HasFailures());
  const Json report = BuildReport(workload_, *result);
  EXPECT_EQ(report["lookups"]["errors"], Json({{"timeout", 250}}));
  EXPECT_EQ(report["lookups"]["count"], 0);
  EXPECT_THAT(FormatReport(report), testing::HasSubstr("errors: 250 timeout"));
}

TEST_F(RunnerTest, OverloadShowsAsQueueingLatencyAndDroppedBatches) {
  workload_.lookups_per_update = INFINITY;
  workload_.rate = 1e6;
  workload_.max_in_flight = 1;
  workload_.max_backlog = 20;
  store_.delay = std::chrono::milliseconds(5);
  const Statistics statistics = Run(Activity::kRunWorkload)->statistics;
  EXPECT_GT(statistics.lookups.dropped_batch_count, 0);
  EXPECT_TRUE(statistics.HasFailures());
  EXPECT_GE(statistics.lookups.latency_ns.GetMaximum(), Duration(10 * store_.delay).count());
}

TEST(UnavailabilityTrackerTest, SuccessEndsASeriesOfFailuresInItsSlot) {
  using std::chrono::seconds;
  const Clock::time_point start;
  UnavailabilityTracker tracker;
  EXPECT_EQ(tracker.RecordFailure("{a}1", start, start + seconds(1)), seconds(1));
  tracker.RecordSuccess("{b}1");
  EXPECT_EQ(tracker.RecordFailure("{a}2", start + seconds(2), start + seconds(3)), seconds(3));
  tracker.RecordSuccess("{a}3");
  EXPECT_EQ(tracker.RecordFailure("{a}1", start + seconds(5), start + seconds(6)), seconds(1));
}

}  // namespace
}  // namespace slotkv::bench
