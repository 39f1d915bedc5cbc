// How the processes of one dump communicate: through small files beside it, because a dump needs
// only the read-only password. See docs/formats/dump.md.
#pragma once

#include "bulk/dump/dump.h"
#include "bulk/format/manifest.h"

namespace slotkv::bulk {

struct PartStatus {
  enum class Stage : uint8_t {
    kCapturing,  // If `cut_id` is set, the part has failed to cover that cut, or has abandoned it.
    kAtCut,      // Part 0 has taken the cut `cut_id`. Another part has covered it.
    kFinishing,  // Part 0 has chosen that cut. Another part has published its file.
    kFailed,
    kMaxValue = kFailed,
  };

  static auto GetFields(auto& self) {
    return std::tie(self.heartbeat, self.source_id, self.stage, self.ready_id, self.cut_id,
                    self.file_id, self.last_row_table_id, self.result, self.error);
  }
  bool operator==(const PartStatus&) const = default;

  uint64_t heartbeat = 0;  // Random, and new with each write of the file.
  uint64_t source_id = 0;  // A checksum of the cluster's ID and the options that must be equal.
  Stage stage = Stage::kCapturing;
  uint64_t ready_id = 0;  // See PartCapture::GetReadyId().
  uint64_t cut_id = 0;
  // These three describe the published file.
  uint64_t file_id = 0;
  protocol::TableId last_row_table_id = 0;
  DumpResult result;
  std::string error;
};

struct SharedCut {
  static auto GetFields(auto& self) {
    return std::tie(self.cut_id, self.ready_ids, self.table_ids, self.positions);
  }

  uint64_t cut_id = 0;                       // Random.
  std::vector<uint64_t> ready_ids;           // By part. They were read before the cut began.
  std::vector<protocol::TableId> table_ids;  // See PartOutput::SelectTables().
  std::vector<StreamPosition> positions;     // By slot.
};

// Part 0 watches all other parts, and they watch part 0. A dump of one part uses no file.
class StatusBoard {
 public:
  // Throws if a file that this part would write exists, and no dump has written it.
  StatusBoard(Client& client, const DumpOptions& options, uint64_t source_id);

  // Returns what a part has last published, which may be in an earlier run.
  PartStatus ReadLastStatus(uint32_t part_index) const;
  PartStatus& GetOwnStatus() { return own_status_; }
  // Returns the watched parts' statuses, in order. Each is default-initialized until its file has
  // changed, so that of an earlier run has no effect.
  const std::vector<PartStatus>& GetWatchedStatuses() const { return watched_statuses_; }
  bool HasFirstPartEnded() const;  // Whether it has removed its file.

  // Writes the own status if it has changed or a heartbeat is due.
  void PublishStatus();
  // Also reads the watched statuses, if that is due. Throws if one of those parts has failed, has
  // other options, or has not been heard from.
  void ExchangeStatuses();
  void PublishFailure(std::string_view error) noexcept;
  void RemoveFiles();

  void WriteCut(const SharedCut& cut) const;
  std::optional<SharedCut> ReadCut() const;

 private:
  struct Heartbeat {
    uint32_t part_index;
    uint64_t value;
    Instant change_time;
  };

  std::filesystem::path GetStatusPath(uint32_t part_index) const;
  void ReadStatus(Heartbeat& heartbeat, PartStatus& status, Instant now);

  Client& client_;
  const DumpOptions& options_;
  PartStatus own_status_;
  PartStatus published_status_;
  std::vector<PartStatus> watched_statuses_;
  std::vector<Heartbeat> heartbeats_;  // One for each of `watched_statuses_`.
  Instant write_time_ = Instant::min();
  Instant read_time_ = Instant::min();
};

}  // namespace slotkv::bulk
