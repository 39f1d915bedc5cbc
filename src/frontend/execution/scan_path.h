// The scans of both protocols. The core of the connection checks routes and leases, admits memory
// and paces; each step runs on the slot's owner core. A scan keeps no state between pages.
#pragma once

#include <memory>
#include <optional>
#include <string>

#include "base/fifo_queue.h"
#include "frontend/execution/operation.h"
#include "frontend/resp/led_slots.h"
#include "protocol/glob_pattern.h"
#include "protocol/scan_format.h"
#include "replication/lease/read_gate.h"
#include "storage/read/scan_query.h"

namespace slotkv::frontend {

class Core;

// A page of this size is sent without waiting for the other results of its request.
inline constexpr size_t kMinUndelayedPageBytes = 2 * kKiB;

struct ScanRequest {
  SlotId slot = 0;
  uint64_t next_hash = 0;
  bool has_restarted = false;
  bool includes_later_slots = false;         // Up to the first that this node does not serve.
  std::shared_ptr<const SlotSet> led_slots;  // If not null, the other slots are skipped.
  std::optional<uint64_t> cursor_tag;  // With `led_slots`: identifies them in the next cursor.
  // How many leading bits of a hash the protocol's cursor holds. A page advances them.
  int cursor_hash_bits = 64;
  bool includes_values = false;
  bool includes_uncached_keys = true;
  std::string key_prefix;
  size_t max_key_size = protocol::kMaxKeyBytes;
  std::optional<protocol::GlobPattern> pattern;
  size_t max_entry_count = SIZE_MAX;  // To examine. Above zero.
};

// One page of a scan.
struct PendingScan final : Operation, io::Task {
  void Run() override;

  size_t GetMemoryBytes() const {
    return sizeof(*this) + request.key_prefix.size() + page.capacity() + expired_puts.size() +
           (request.pattern ? request.pattern->GetMemoryBytes() : 0);
  }
  std::string_view GetPuts() const {
    return std::string_view(page).substr(sizeof(protocol::ScanPageHeader));
  }

  ScanRequest request;
  ReadStatus status = ReadStatus::kHeld;  // Finally kReady, kMoved or kUnavailable.
  NodeId leader = kNoNode;                // For kMoved.
  SlotId slot = 0;
  storage::ScanCursor cursor;  // `is_done` only if no slot of the request remains.
  std::string page;            // A ScanPageHeader, which is set at the end, and the puts.

  // The scan path's.
  Core* origin = nullptr;
  bool is_on_owner = false;
  replication::ReadTicket ticket;  // As of before the step.
  storage::ScanResult step;        // Without its puts, which begin at `step_offset` in `page`.
  size_t step_offset = 0;
  std::string
      expired_puts;  // Without values. `step` counts only once their deletes have committed.
  size_t entry_count = 0;
  size_t admitted_bytes = 0;  // For `page`. Zero while the scan waits for its turn or is held.
  size_t required_bytes = 0;
  replication::ReadTime time;
  uint64_t expired_by_ms = UINT64_MAX;       // The lowest since the first validation of `slot`.
  replication::UnixTimeConverter converter;  // For the step in progress.
  Instant deadline;
  Instant page_end_time;
};

// Threads: its core.
class ScanPath {
 public:
  explicit ScanPath(Core& core);

  // Identifies the order of this node's keys. Never zero.
  uint64_t GetOrderId() const;

  // Returns a scan that completes later, or null if `context` has stalled.
  PendingScan* StartScan(RequestContext& context, ScanRequest request);
  // Like StartScan(), for an item of the batch protocol.
  PendingScan* StartItem(RequestContext& context, const protocol::ScanItem& item,
                         const replication::ReadTime& time);
  void Recycle(PendingScan& scan) { pool_.Release(scan); }

 private:
  friend PendingScan;

  void DispatchScans();
  // Moves `scan` to the next slot that has keys, and starts a step there, or else completes, holds
  // or requeues it.
  void AdvanceScan(PendingScan& scan, Instant now);
  bool AdmitPage(PendingScan& scan);
  void AwaitPageMemory(PendingScan& scan);
  void StartStep(PendingScan& scan);
  void SendToOwner(PendingScan& scan);
  void FinishStep(PendingScan& scan);
  bool ValidateScan(const PendingScan& scan) const;
  // Completes `scan` if it has progressed. Otherwise retries it later: if it `awaits_slot`, once
  // its route has changed or is confirmed.
  void SuspendScan(PendingScan& scan, bool awaits_slot = false);
  void ScheduleRetry(PendingScan& scan);
  void QueueScan(PendingScan& scan);
  void CompleteScan(PendingScan& scan, ReadStatus status);

  Core& core_;
  const replication::ReadGate& gate_;
  const size_t page_bytes_;
  OperationPool<PendingScan> pool_{0};
  FifoQueue<PendingScan*> continuing_scans_;  // They precede the waiting ones.
  FifoQueue<PendingScan*> waiting_scans_;
  FifoQueue<PendingScan*> held_scans_;
  size_t step_count_ = 0;  // On owner cores.
  std::unique_ptr<io::Timer> dispatch_timer_;
  std::unique_ptr<io::Timer> retry_timer_;
};

}  // namespace slotkv::frontend
