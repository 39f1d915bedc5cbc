#include "benchmarks/load/key_history.h"

#include <gtest/gtest.h>

#include <random>
#include <sstream>

namespace slotkv::bench {
namespace {

constexpr uint32_t kKeyIndex = 1;
constexpr uint64_t kKeyId = 77;
constexpr uint32_t kHistoryId = 5;

std::string Encode(const ValueStamp& stamp, size_t size = 100) {
  std::string value(size, '\0');
  EncodeValue(stamp, value);
  return value;
}

class KeyHistoryTest : public testing::Test {
 protected:
  ValueStamp BeginPut() { return history_.BeginWrite(kKeyIndex, kKeyId, false); }
  void Acknowledge(const ValueStamp& stamp) {
    history_.EndWrite(kKeyIndex, stamp, WriteOutcome::kAcknowledged);
  }
  std::string Put(WriteOutcome outcome = WriteOutcome::kAcknowledged) {
    const ValueStamp stamp = BeginPut();
    history_.EndWrite(kKeyIndex, stamp, outcome);
    return Encode(stamp);
  }
  void Delete(WriteOutcome outcome = WriteOutcome::kAcknowledged) {
    history_.EndWrite(kKeyIndex, history_.BeginWrite(kKeyIndex, kKeyId, true), outcome);
  }
  static Verdict Read(KeyHistory& history, std::optional<std::string_view> value) {
    return history.EndRead(kKeyIndex, kKeyId, history.BeginRead(kKeyIndex), value);
  }
  Verdict Read(std::optional<std::string_view> value) { return Read(history_, value); }

  KeyHistory history_{4, kHistoryId, /*may_start_absent=*/false};
};

TEST_F(KeyHistoryTest, EveryChangedByteAndTruncationIsTorn) {
  const ValueStamp stamp = BeginPut();
  for (const size_t size : {kMinValueBytes, kFullStampBytes - 1, kFullStampBytes, size_t{515}}) {
    const std::string value = Encode(stamp, size);
    EXPECT_EQ(Read(value), Verdict::kCorrect);
    for (size_t index = 0; index < size; ++index) {
      std::string damaged = value;
      damaged[index] ^= 1;
      EXPECT_EQ(Read(damaged), Verdict::kTorn) << index << " of " << size;
      EXPECT_EQ(Read(value.substr(0, index)), Verdict::kTorn) << index << " of " << size;
    }
  }
}

TEST_F(KeyHistoryTest, MixOfTwoVersionsIsTorn) {
  const std::string first = Put();
  EXPECT_EQ(Read(Put().substr(0, 64) + first.substr(64)), Verdict::kTorn);
}

TEST_F(KeyHistoryTest, ValueOfAnotherKeyIsCaught) {
  Put();
  const ValueStamp other_key{1, 1, kHistoryId, kKeyId + 1};
  EXPECT_EQ(Read(Encode(other_key)), Verdict::kWrongKey);
  EXPECT_EQ(Read(Encode(other_key, kMinValueBytes)), Verdict::kTorn);
}

TEST_F(KeyHistoryTest, OverwrittenValueIsStaleOnlyForLaterReads) {
  const std::string old_value = Put();
  const uint32_t earlier_floor = history_.BeginRead(kKeyIndex);
  const std::string new_value = Put();
  EXPECT_EQ(history_.EndRead(kKeyIndex, kKeyId, earlier_floor, old_value), Verdict::kCorrect);
  EXPECT_EQ(Read(old_value), Verdict::kStale);
  EXPECT_EQ(Read(new_value), Verdict::kCorrect);
}

TEST_F(KeyHistoryTest, OlderAfterNewerIsStaleWhileTheWriteIsInFlight) {
  const std::string old_value = Put();
  const std::string new_value = Encode(BeginPut());
  EXPECT_EQ(Read(old_value), Verdict::kCorrect);
  EXPECT_EQ(Read(new_value), Verdict::kCorrect);
  EXPECT_EQ(Read(old_value), Verdict::kStale);
}

TEST_F(KeyHistoryTest, EitherOfTwoConcurrentWritesMayWin) {
  const std::string old_value = Put();
  const ValueStamp first = BeginPut();
  const ValueStamp second = BeginPut();
  Acknowledge(second);
  Acknowledge(first);
  EXPECT_EQ(Read(Encode(first)), Verdict::kCorrect);
  EXPECT_EQ(Read(old_value), Verdict::kStale);
}

TEST_F(KeyHistoryTest, FloorAdvancesUnderWritesThatAlwaysOverlap) {
  const ValueStamp first = BeginPut();
  ValueStamp in_flight = first;
  for (int count = 0; count < 3; ++count) Acknowledge(std::exchange(in_flight, BeginPut()));
  EXPECT_EQ(Read(Encode(first)), Verdict::kStale);
}

TEST_F(KeyHistoryTest, AbsenceWithoutADeleteIsLost) {
  EXPECT_EQ(Read(std::nullopt), Verdict::kLost);
  Delete();
  EXPECT_EQ(Read(std::nullopt), Verdict::kCorrect);
  Put();
  EXPECT_EQ(Read(std::nullopt), Verdict::kLost);
}

TEST_F(KeyHistoryTest, DeleteExplainsAbsenceOnlyUntilItIsRefused) {
  Put();
  const ValueStamp stamp = history_.BeginWrite(kKeyIndex, kKeyId, true);
  EXPECT_EQ(Read(std::nullopt), Verdict::kCorrect);
  history_.EndWrite(kKeyIndex, stamp, WriteOutcome::kRefused);
  EXPECT_EQ(Read(std::nullopt), Verdict::kLost);
}

TEST_F(KeyHistoryTest, DeletedValueIsResurrected) {
  const std::string value = Put();
  Delete();
  EXPECT_EQ(Read(value), Verdict::kResurrected);
}

TEST_F(KeyHistoryTest, RefusedOrUnissuedVersionIsAPhantom) {
  const std::string value = Put();
  EXPECT_EQ(Read(Put(WriteOutcome::kRefused)), Verdict::kPhantom);
  EXPECT_EQ(Read(Encode({3, 3, kHistoryId, kKeyId})), Verdict::kPhantom);
  EXPECT_EQ(Read(value), Verdict::kCorrect);
}

TEST_F(KeyHistoryTest, UnknownOutcomeMayTakeEffectLateOrNever) {
  const std::string old_value = Put();
  const std::string unknown_value = Put(WriteOutcome::kUnknown);
  EXPECT_EQ(Read(old_value), Verdict::kCorrect);
  Put();
  EXPECT_EQ(Read(unknown_value), Verdict::kCorrect);
  EXPECT_EQ(Read(old_value), Verdict::kStale);
  Delete(WriteOutcome::kUnknown);
  Put();
  EXPECT_EQ(Read(std::nullopt), Verdict::kCorrect);
}

TEST_F(KeyHistoryTest, ValueOfAnEarlierHistoryIsCorrectUntilOverwritten) {
  const std::string earlier_value = Encode({900, 900, kHistoryId + 1, kKeyId});
  EXPECT_EQ(Read(earlier_value), Verdict::kCorrect);
  Put();
  EXPECT_EQ(Read(earlier_value), Verdict::kStale);
}

TEST_F(KeyHistoryTest, SavedStateGivesTheSameVerdicts) {
  const std::string old_value = Put();
  const std::string unknown_value = Put(WriteOutcome::kUnknown);
  const std::string new_value = Put();
  std::stringstream file;
  history_.Save(file, 42);
  KeyHistory restored(4, kHistoryId + 1, true);
  restored.Load(file, 42);
  EXPECT_EQ(Read(restored, old_value), Verdict::kStale);
  EXPECT_EQ(Read(restored, unknown_value), Verdict::kCorrect);
  EXPECT_EQ(Read(restored, new_value), Verdict::kCorrect);
  EXPECT_EQ(restored.EndRead(0, 0, 0, std::nullopt), Verdict::kLost);
}

TEST_F(KeyHistoryTest, LoadRejectsDamageAndOtherKeySpaces) {
  std::stringstream file;
  history_.Save(file, 42);
  const std::string bytes = file.str();
  EXPECT_THROW(history_.Load(file, 43), std::invalid_argument);
  const std::string truncated = bytes.substr(0, bytes.size() - 1);
  for (const std::string& damaged : {std::string(), truncated, truncated + "x"}) {
    std::stringstream damaged_file(damaged);
    EXPECT_THROW(history_.Load(damaged_file, 42), std::invalid_argument);
  }
}

// Each operation takes effect on a model register at a random step between its start and its end,
// or at any later step if its outcome is unknown.
TEST(KeyHistorySoundnessTest, LinearizableHistoriesRaiseNoAlarm) {
  struct Operation {
    bool is_read;
    bool is_delete;
    WriteOutcome outcome;
    ValueStamp stamp;
    uint32_t floor;
    std::optional<std::string> value;
    bool is_applied;
    bool is_ended;
  };
  for (uint32_t seed = 0; seed < 200; ++seed) {
    std::mt19937 random(seed);
    KeyHistory history(1, kHistoryId, true);
    std::optional<std::string> stored_value;
    std::vector<Operation> operations;
    for (int step = 0; step < 1000; ++step) {
      if (operations.size() <= seed % 8) {
        Operation& operation = operations.emplace_back();
        operation.is_read = random() % 2 == 0;
        operation.floor = history.BeginRead(0);
        if (operation.is_read) continue;
        operation.is_delete = random() % 4 == 0;
        if (random() % 20 == 0) operation.outcome = static_cast<WriteOutcome>(random() % 3);
        operation.stamp = history.BeginWrite(0, kKeyId, operation.is_delete);
        if (!operation.is_delete) operation.value = Encode(operation.stamp);
        continue;
      }
      const auto operation = operations.begin() + random() % operations.size();
      if (!operation->is_applied &&
          (operation->is_ended || operation->outcome != WriteOutcome::kUnknown)) {
        operation->is_applied = true;
        if (operation->is_read) operation->value = stored_value;
        if (operation->outcome != WriteOutcome::kRefused) stored_value = operation->value;
      } else if (!std::exchange(operation->is_ended, true) && !operation->is_read) {
        history.EndWrite(0, operation->stamp, operation->outcome);
      } else if (operation->is_read) {
        ASSERT_EQ(history.EndRead(0, kKeyId, operation->floor, operation->value), Verdict::kCorrect)
            << "seed " << seed << ", step " << step;
      }
      if (operation->is_applied && operation->is_ended) operations.erase(operation);
    }
  }
}

}  // namespace
}  // namespace slotkv::bench
