#pragma once

#include <array>
#include <memory>
#include <string>
#include <vector>

#include "frontend/connection/connection.h"
#include "frontend/execution/read_path.h"
#include "frontend/forwarding/fetch_link.h"

namespace slotkv::frontend {

// Fetches the keys of a ReadStage that other nodes lead, with one frame per node, and hedges late
// frames to followers. The commands wait in the connection's input, and are then staged again. A
// key that gets no value for any reason is left to the CommandRouter, which has the retries and the
// memory for large values. Threads: the connection's core.
class RemoteFetch {
 public:
  // Returns null if it has sent nothing. Otherwise the fetch resumes `connection` when it is done.
  // If `is_ordered`, no key may be read before an earlier one of its slot.
  static std::unique_ptr<RemoteFetch> Start(Connection& connection, const ReadStage& stage,
                                            bool is_ordered);

  explicit RemoteFetch(Connection& connection);
  ~RemoteFetch();

  bool IsDone() const { return is_done_; }
  // Returns whether every selected key has a result.
  bool IsComplete() const { return missing_count_ == 0; }
  // Returns the highest Core::GetCatalogMapVersion() of the nodes that have answered.
  MapVersion GetCatalogMapVersion() const { return catalog_map_version_; }
  // Counts the keys that ConsumeKeys() has yet to pass.
  size_t GetKeyCount() const { return key_count_ - first_key_; }
  // Completes the fetched keys among the first `count` of `stage`, which begins with the first
  // unconsumed key. Requires: `count` is at most GetKeyCount().
  void CopyResults(ReadStage& stage, size_t count) const;
  // Returns how many of these keys have a fetched result.
  size_t ConsumeKeys(size_t count);

  // For FetchLink.

  void AddResult(size_t attempt, protocol::KeyStatus status, std::string_view value);
  void FinishResults(MapVersion catalog_map_version, Instant now);

 private:
  enum class KeyState : uint8_t { kSkipped, kPending, kAbsent, kPresent };

  struct Key {
    uint32_t offset = 0;  // In `key_bytes_`, or in `values_` if it is kPresent.
    uint16_t size = 0;
    SlotId slot = 0;
    NodeId leader = kNoNode;
    KeyState state = KeyState::kSkipped;
    uint8_t source = 0;               // The index of the key whose result it shares, or its own.
    bool follows_remote_key = false;  // In its slot, and must not be read before that.
    uint8_t attempt_count = 0;        // In flight.
  };
  using Target = std::pair<NodeId, uint8_t>;  // A node and the index of a key.

  // Returns how many keys are to be fetched.
  size_t SelectKeys(const ReadStage& stage, bool is_ordered);
  // Returns how many frames it has sent.
  size_t SendKeys(std::span<Target> targets, uint8_t flags, Instant now);
  // Sends pending keys to their followers of index `rank`: all if `is_late`, and otherwise those
  // that the link to a silent leader has refused.
  void SendHedges(size_t rank, bool is_late, Instant now);
  bool ReserveValue(size_t size);
  void UpdateCharge();
  void OnTimer();
  void Finish();
  void CancelRequests();

  Connection& connection_;
  Core& core_;
  Operation charge_;  // Only holds the memory.
  std::array<Key, ReadStage::kCapacity> keys_;
  size_t key_count_ = 0;
  size_t first_key_ = 0;
  size_t pending_count_ = 0;
  size_t missing_count_ = 0;  // Pending or failed.
  std::string key_bytes_;
  std::string values_;
  std::vector<uint8_t> attempts_;  // The index of the key of each sent item.
  std::vector<std::pair<FetchLink*, uint32_t>> requests_;  // With their tags.
  std::unique_ptr<io::Timer> timer_;
  Instant start_time_;
  Duration initial_delay_{};  // Zero once half of the keys are answered.
  size_t hedge_count_ = 0;
  MapVersion catalog_map_version_ = 0;
  bool is_done_ = false;
};

}  // namespace slotkv::frontend
