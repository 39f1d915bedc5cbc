#pragma once

#include <map>
#include <tuple>
#include <utility>

#include "replication/resend/origin_store.h"
#include "replication/resend/resend_rules.h"
#include "replication/resend/write_effect.h"

namespace slotkv::replication {

// Keeps a leader from applying two attempts of one RESP command (docs/commands.md). A write that
// equals a recent one of another connection is *parked* until reports about the two connections
// show that it is a command of its own, and is otherwise refused. The later writes of its
// connection and slot are parked behind it. While the client of a conditional write is probed,
// so are the other RESP writes that would change its key, and with that the type of its reply. The
// caller holds the native ones.
class ResendGuard {
 public:
  using SpaceCheck = Callback<protocol::KeyStatus(const WriteOperation&)>;

  // `on_release` takes back parked writes of one slot, and must decide them again.
  // `check_space` returns kDiskFull or kIndexFull if that would refuse a write now, and otherwise
  // kOk.
  ResendGuard(const CoreServices& core, OriginStore& store, Callback<void(WriteQueue)> on_release,
              SpaceCheck check_space)
      : core_(core),
        store_(store),
        table_(store.GetTable()),
        on_release_(std::move(on_release)),
        check_space_(std::move(check_space)) {}

  // Returns whether another write of a key of `operation` awaits the probe of its client.
  bool IsKeyProbed(const WriteOperation& operation) const;

  // The following require that `operation` has an origin, and that `replica` is serving.

  // Returns whether CheckWrite() would return any decision unchanged.
  bool IsUnrelated(const WriteOperation& operation);
  // Returns `decision`, which resolves `operation`, or kPark, or a refusal with kPossibleResend.
  WriteDecision CheckWrite(Replica& replica, const WriteOperation& operation,
                           WriteDecision decision, Instant now);
  // Takes `operation` after kPark, and those of `held_writes` that must follow it.
  void ParkWrite(WriteOperation& operation, WriteQueue& held_writes, Instant now);

  // Takes `operation`, and returns true, if an earlier write of its connection and slot is parked.
  bool ParkIfBlocked(WriteOperation& operation);
  // Call it when a report has arrived that a write awaits.
  void OnReport();
  void Poll(Instant now);

 private:
  struct ParkedWrites {
    WriteQueue writes;
    std::optional<WriteEffect> effect;  // Of the first; unknown once it awaits another's probe.
  };
  struct KeyProbe {
    const WriteOperation* operation = nullptr;
    Instant start_time;
    bool has_stable_reply = false;         // The key does not expire meanwhile.
    Instant answer_time = Instant::max();  // When the first report since `start_time` was seen.
    bool holds_key = true;
  };
  // A reply has only one first byte, so the proof of a probe cannot be renewed. It stays valid,
  // also for the write's next attempts, because the write's possible resends wait for its reply.
  struct ProbedWrite {
    protocol::WriteOrigin origin;
    Instant start_time;
    Epoch takeover_epoch = 0;  // If it changes, another leader may have run a resend.
  };
  using ProbedWriteKey = std::tuple<uint64_t, uint64_t, uint64_t>;  // Hash, connection, sequence.
  struct Finding {
    Evidence evidence = Evidence::kDistinct;
    std::optional<OriginTable::Match> match;  // For kInDoubt: the write that it may repeat.
    protocol::KeyStatus refusal = protocol::KeyStatus::kPossibleResend;  // For kInDoubt.
  };

  const KeyProbe* FindProbe(const WriteOperation& operation) const;
  // Requests the reports that are missing: all of them, or if `stops_early`, the first.
  Finding ExamineWrite(const WriteOperation& operation, WriteEffect effect, bool stops_early,
                       Instant now);
  // Requests the probe that `operation` awaits, unless it cannot lead to a successful reply.
  Finding AwaitProbe(const WriteOperation& operation, Instant now);
  // Returns since when the resends of `operation` have waited for it, or `now`.
  Instant GetProtectionTime(const WriteOperation& operation, Instant now);
  // Returns whether `write` may be the resend of a probed write that has no reply yet.
  bool AwaitProbedWrites(const ArrivedWrite& write, bool stops_early, Instant now);
  Epoch GetTakeoverEpoch(const WriteOperation& operation) const;
  // Requests a report about `connection`. Returns kIncomplete, or kInDoubt once the reports have
  // shown no progress for too long.
  Evidence AwaitReport(OriginConnection& connection, Instant now);
  // The same for a match of the sketch, for which any report suffices.
  Evidence AwaitAnyReport(OriginConnection& connection, Instant now);
  // Starts or continues a round over the parked writes. Returns whether that has ended.
  bool ReleaseWrites(Instant now);

  const CoreServices core_;
  OriginStore& store_;
  OriginTable& table_;
  Callback<void(WriteQueue)> on_release_;
  SpaceCheck check_space_;
  std::map<std::pair<uint64_t, SlotId>, ParkedWrites> parked_;  // By connection ID and slot.
  std::optional<WriteEffect> last_effect_;                      // Of the last kPark.
  std::map<std::string, KeyProbe, std::less<>> probes_;  // By key. Each is first in `parked_`.
  std::map<ProbedWriteKey, ProbedWrite> probed_writes_;
  bool has_new_report_ = false;
  size_t round_count_ = 0;
  size_t round_index_ = 0;  // The count of rounds, plus the writes that this one has examined.
  std::optional<std::pair<uint64_t, SlotId>> round_cursor_;  // Where a round has yielded.
  Instant park_time_;                                        // Of the last ParkWrite().
  Instant query_time_;  // When the missing reports are next requested.
  Instant min_query_time_;
};

}  // namespace slotkv::replication
