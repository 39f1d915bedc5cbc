#pragma once

#include <deque>
#include <vector>

#include "io/loop/event_loop.h"
#include "io/loop/ring.h"

namespace slotkv::io {

// The disk operations of one loop. Allocates only when more are in flight than ever before.
class DiskQueue {
 public:
  struct Request {
    io_uring_op opcode = IORING_OP_NOP;  // A read, a write, an fsync or an fallocate.
    FileHandle file{};
    uint64_t offset = 0;
    std::span<const char> buffer;
    int flags = 0;  // RWF_* or IORING_FSYNC_*.
    uint64_t allocation_bytes = 0;
  };

  explicit DiskQueue(Ring& ring) : ring_(ring) {}

  // Starts `request`, and continues it until all bytes are transferred.
  void Start(const Request& request, IoCallback on_done);
  bool IsEmpty() const { return free_operations_.size() == operations_.size(); }
  // Requires: the ring is drained, or was never enabled.
  void DiscardCallbacks();

 private:
  struct Operation final : CompletionHandler {
    explicit Operation(DiskQueue& owner) : queue(owner) {}
    void Submit();
    void OnCompletion(int result, bool is_last) override;

    DiskQueue& queue;
    Request request;  // The part of the operation that remains.
    IoCallback on_done;
  };

  Ring& ring_;
  std::deque<Operation> operations_;
  std::vector<Operation*> free_operations_;
};

}  // namespace slotkv::io
