// Chooses the replicas, and the ways of reading their logs, for ReadChanges().
#include <deque>
#include <memory>

#include "base/instrumentation.h"
#include "client/stream/entry_fetch.h"

namespace slotkv {
namespace client {
namespace {

// A call starts no further round of requests beyond either limit. The search of each voter's log
// gets at least a quarter of that time.
constexpr size_t kMaxCallBytes = 16 * kMiB;
constexpr Duration kMaxFetchDuration = std::chrono::seconds(1);
constexpr size_t kMinRoundBytes = kMiB;
// A LogFetch begins up to one group commit before its first entry, which fewer do not repay.
constexpr uint64_t kMinLogFetchEntryCount = 64;

using SlotReads = std::vector<SlotRead*>;
using Fetches = std::deque<std::unique_ptr<EntryFetch>>;

// Returns the groups of `reads` that one LogFetch can serve.
std::vector<SlotReads> GroupByLog(const SlotReads& reads) {
  std::map<std::tuple<NodeId, size_t, bool>, size_t> group_indexes;
  std::vector<SlotReads> groups;
  for (SlotRead* const read : reads) {
    const bool continues_search =
        read->source.log_address == 0 && read->GetLogSearch().has_found_start;
    const auto [element, is_new] = group_indexes.try_emplace(
        {read->source.node, read->source.partition_index, continues_search}, groups.size());
    if (is_new) groups.emplace_back();
    groups[element->second].push_back(read);
  }
  return groups;
}

// One attempt to advance the items that have kTimeout.
class ChangeReader {
 public:
  explicit ChangeReader(const StreamCaller& caller) : caller_(caller) {}

  // Returns whether any item has progressed or failed. If none has, those that are not at their end
  // keep kTimeout.
  bool ReadItems(std::span<ChangeItem> items) {
    ReadLeaderPositions(items);
    const Instant now = caller_.GetTime();
    end_time_ = now + std::min(kMaxFetchDuration, (caller_.GetDeadline() - now) / 2);
    SlotReads reads;
    for (SlotRead& read : reads_) {
      if (read.NeedsEntries() && read.source.log_address != 0) reads.push_back(&read);
    }
    FetchRetainedEntries(reads);
    if (!SLOTKV_PLANTED_BUG("stream_asks_only_leader")) FetchFromOtherSources();
    for (SlotRead& read : reads_) has_progressed_ |= read.Finish();
    if (has_progressed_) return true;
    for (ChangeItem& item : items) {
      if (item.status == Status::kOk && !item.is_at_end) item.status = Status::kTimeout;
    }
    return false;
  }

 private:
  void ReadLeaderPositions(std::span<ChangeItem> items) {
    std::vector<PositionItem> positions;
    for (const ChangeItem& item : items) {
      if (item.status == Status::kTimeout) {
        positions.push_back({{item.cursor.slot, item.cursor.sequence + 1}});
      }
    }
    caller_.ReadPositions(positions);
    reads_.reserve(positions.size());
    auto position = positions.begin();
    for (ChangeItem& item : items) {
      if (item.status != Status::kTimeout) continue;
      item.status = position->status;
      if (item.status == Status::kOk) reads_.emplace_back(item, position->position);
      ++position;
    }
  }

  // Tries what each voter retains, and then searches their logs.
  void FetchFromOtherSources() {
    SlotReads reads;
    std::vector<PositionItem> positions;  // kReplicaCount for each of `reads`.
    for (SlotRead& read : reads_) {
      if (!read.NeedsOtherSource()) continue;
      reads.push_back(&read);
      const auto& voters = read.GetLeaderPosition().voters;
      for (const NodeId node : voters) {
        positions.push_back({.query = {read.GetSlot(), read.GetNextSequence()},
                             .node = node,
                             .status = node == kNoNode ? Status::kOk : Status::kTimeout});
      }
      if (std::ranges::count(voters, read.GetLogSearch().node) == 0 ||
          read.GetLogSearch().node == kNoNode) {
        read.GetLogSearch() = {voters.front()};
      }
    }
    caller_.ReadPositions(positions);
    for (size_t voter_index = 0; voter_index < protocol::kReplicaCount; ++voter_index) {
      SlotReads retained_reads;
      for (size_t index = 0; index < reads.size(); ++index) {
        SlotRead& read = *reads[index];
        read.source = positions[index * protocol::kReplicaCount + voter_index].position;
        if (read.NeedsOtherSource() && read.source.log_address != 0)
          retained_reads.push_back(&read);
      }
      if (!retained_reads.empty()) SLOTKV_PROBE("client.changes_read_at_follower");
      FetchRetainedEntries(retained_reads);
    }
    for (size_t voter_index = 0; voter_index < protocol::kReplicaCount; ++voter_index) {
      SlotReads searched_reads;
      for (size_t index = 0; index < reads.size(); ++index) {
        const PositionItem& position = positions[index * protocol::kReplicaCount + voter_index];
        if (PrepareSearch(*reads[index], voter_index, position))
          searched_reads.push_back(reads[index]);
      }
      // A cursor has expired only if the last voter lacks its entry too. The slots that are still
      // at an earlier voter must not use up that one's time.
      const Instant now = caller_.GetTime();
      end_time_ =
          std::max(end_time_, now + std::min(kMaxFetchDuration, caller_.GetDeadline() - now) / 4);
      SearchLogs(searched_reads);
    }
  }

  // Returns whether the log of the voter is to be searched now. `position` is that voter's.
  static bool PrepareSearch(SlotRead& read, size_t voter_index, const PositionItem& position) {
    if (!read.NeedsOtherSource() || position.node == kNoNode) return false;
    ChangeItem::LogSearch& search = read.GetLogSearch();
    if (voter_index > 0 && search.node == read.GetLeaderPosition().voters[voter_index - 1]) {
      search = {position.node};
    }
    if (search.node != position.node) return false;  // An earlier call has searched it.
    if (position.status != Status::kOk) read.RecordFailure(position.status);
    read.source = position.position;
    read.source.log_address = 0;
    return position.status == Status::kOk &&
           read.source.committed.sequence >= read.GetNextSequence();
  }

  void FetchRetainedEntries(const SlotReads& reads) {
    const std::vector<SlotReads> groups = GroupByLog(reads);
    Fetches fetches;
    for (const SlotReads& group : groups) {
      auto fetch = std::make_unique<LogFetch>(group);
      if (fetch->CountMissingEntries() >= kMinLogFetchEntryCount)
        fetches.push_back(std::move(fetch));
    }
    RunFetches(std::exchange(fetches, {}));
    for (const SlotReads& group : groups) {
      // A sequential read omits some entries, and the next call would only repeat it.
      if (std::ranges::none_of(group, &SlotRead::HasAdvanced)) {
        std::ranges::for_each(group, &SlotRead::Resume);
      }
    }
    for (SlotRead* const read : reads) {
      if (read->NeedsEntries() && !read->IsDeferred()) {
        fetches.push_back(std::make_unique<SlotFetch>(read));
      }
    }
    RunFetches(std::move(fetches));
  }

  void SearchLogs(const SlotReads& reads) {
    const std::vector<SlotReads> groups = GroupByLog(reads);
    Fetches fetches;
    for (const SlotReads& group : groups) fetches.push_back(std::make_unique<LogFetch>(group));
    RunFetches(std::move(fetches));
    for (const SlotReads& group : groups) {
      // The search may have skipped the entries of the slots that have older cursors.
      if (std::ranges::any_of(group, &SlotRead::HasAdvanced)) {
        std::ranges::for_each(group, &SlotRead::Defer);
      }
    }
  }

  // Runs at least one round, so that no kind of fetch starves.
  void RunFetches(Fetches fetches) {
    std::multimap<uint64_t, std::unique_ptr<EntryFetch>> sorted_fetches;
    for (auto& fetch : std::exchange(fetches, {})) {
      sorted_fetches.emplace(fetch->CountMissingEntries(), std::move(fetch));
    }
    for (auto& [entry_count, fetch] : sorted_fetches) fetches.push_front(std::move(fetch));
    while (!fetches.empty()) {
      RunRound(fetches);
      if (byte_count_ >= kMaxCallBytes || caller_.GetTime() >= end_time_) break;
    }
    for (const auto& fetch : fetches) fetch->RecordFailure(Status::kTimeout);
  }

  // Advances the first of `fetches` by one page each, and moves the unfinished ones to the end.
  void RunRound(Fetches& fetches) {
    std::vector<StreamRequest> requests;
    size_t page_bytes = std::min(byte_count_, kMaxCallBytes - kMinRoundBytes);
    while (requests.size() < fetches.size() && page_bytes < kMaxCallBytes) {
      const EntryFetch& fetch = *fetches[requests.size()];
      page_bytes += fetch.GetPageBytes();
      requests.push_back(fetch.MakeRequest(caller_));
    }
    caller_.ExecuteRound(requests);
    for (const StreamRequest& request : requests) {
      has_progressed_ |= request.status == Status::kOk;
      byte_count_ += fetches.front()->HandleResult(request);
      if (!fetches.front()->IsDone()) fetches.push_back(std::move(fetches.front()));
      fetches.pop_front();
    }
  }

  const StreamCaller& caller_;
  std::vector<SlotRead> reads_;
  Instant end_time_;
  size_t byte_count_ = 0;
  bool has_progressed_ = false;
};

}  // namespace
}  // namespace client

void ReadChanges(Client& client, const ChangeOptions& options, std::span<ChangeItem> items,
                 Client::Timeout timeout) {
  for (ChangeItem& item : items) {
    // Their capacities would add up over the slots.
    item = {
        .cursor = item.cursor, .end_sequence = item.end_sequence, .log_search = item.log_search};
    item.status = item.cursor.slot >= kSlotCount                       ? Status::kInvalidSlot
                  : options.key_prefix.size() > protocol::kMaxKeyBytes ? Status::kKeyTooLarge
                                                                       : Status::kTimeout;
  }
  const client::StreamCaller caller(client, options, timeout);
  while (!client::ChangeReader(caller).ReadItems(items) &&
         std::ranges::count(items, Status::kTimeout, &ChangeItem::status) > 0) {
    const Status status = caller.CheckDeadline();
    if (status == Status::kOk) {
      caller.SleepFor(std::chrono::milliseconds(10));
      continue;
    }
    for (ChangeItem& item : items) {
      if (item.status == Status::kTimeout) item.status = status;
    }
    return;
  }
}

Status ReadEndCursors(Client& client, std::span<ChangeCursor> cursors, Client::Timeout timeout) {
  std::vector<client::PositionItem> items;
  for (const ChangeCursor& cursor : cursors) {
    if (cursor.slot >= kSlotCount) return Status::kInvalidSlot;
    items.push_back({{cursor.slot}});
  }
  const client::StreamCaller caller(client, {}, timeout);
  const client::PositionItem* const failed_item = caller.AwaitPositions(items);
  for (size_t index = 0; index < items.size(); ++index) {
    if (items[index].status != Status::kOk) continue;
    const LogPosition position = items[index].position.committed;
    cursors[index] = {cursors[index].slot, position.epoch, position.sequence};
  }
  return failed_item != nullptr ? failed_item->status : Status::kOk;
}

}  // namespace slotkv
