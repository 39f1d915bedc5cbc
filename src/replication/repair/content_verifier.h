#pragma once

#include <map>
#include <memory>
#include <string_view>
#include <vector>

#include "replication/core_services.h"
#include "replication/repair/content_digests.h"

namespace slotkv::replication {

// Compares the replicas that come from a partition file of format 1 or 2 with those of other nodes.
// Such a file does not name its cluster, so equal log positions do not imply equal contents.
//
// A replica is *unverified* until another node has its content digest, in a file that is no copy of
// the same one. It accepts no entry and is replaced by a copy, and no pending leader adopts its log
// or a shorter one. A file in which any key belongs to another directory has no digests at all.
//
// The highest log of a healthy slot is always verified. Its commit position is in the log of a
// second voter, and it holds that voter's commits. Both therefore have a digest at the higher of
// their commit positions. See journal/decisions/storage/foreign-files-at-an-upgrade.md.
class ContentVerifier {
 public:
  explicit ContentVerifier(const CoreServices& core) : core_(core) {}

  // Marks the replicas of `report.unbound_slots` as unverified, and reads all of their records. May
  // call `on_done` before it returns. Requires: the core gets no map until then.
  void ComputeDigests(const storage::RecoveryReport& report, Callback<void()> on_done);

  // Asks the other holders of the slot for their digests, and schedules the next tick.
  // Requires: `replica` is unverified.
  void RequestDigests(Replica& replica);

  // Requires: the type of the message `bytes` is kDigestRequest or kDigestReply.
  void HandleMessage(const io::PeerSender& sender, std::string_view bytes);

 private:
  struct SlotState {
    ContentDigests digests;  // As of the start. Nodes that start later still need them.
    uint32_t file_salt = 0;
    protocol::NodeList answered_nodes;
  };

  struct ScanQueue {
    std::vector<SlotId> slots;
    size_t started_count = 0;
    size_t finished_count = 0;
    bool is_file_foreign = false;
    Callback<void()> on_done;
  };

  static DigestMessage MakeDigestMessage(MessageType type, SlotId slot, const SlotState& state);
  void StartNextScan(const std::shared_ptr<ScanQueue>& queue);
  void FinishScans(ScanQueue& queue);

  const CoreServices core_;
  std::map<SlotId, SlotState> slots_;
};

}  // namespace slotkv::replication
