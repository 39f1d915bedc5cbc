// Prototypes for measurement only: plaintext, IPv4 loopback, no partial sends and no retransmission.
// SLOTKV_SEND is direct, aio, uring or udp. SLOTKV_RECEIVE is aio or uring.
#pragma once

#include <liburing.h>
#include <linux/aio_abi.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <cstdlib>
#include <string_view>
#include <vector>

#include "base/check.h"

namespace slotkv::client {

enum class Method { kDefault, kDirect, kAio, kUring, kUdp };

inline Method ReadMethod(const char* variable) {
  const std::string_view name = getenv(variable) != nullptr ? getenv(variable) : "";
  if (name == "direct") return Method::kDirect;
  if (name == "aio") return Method::kAio;
  if (name == "uring") return Method::kUring;
  return name == "udp" ? Method::kUdp : Method::kDefault;
}

struct Transfer {
  int descriptor;
  const char* data;
  size_t size;
  ssize_t* result;
};

// Runs many sends or receives in one system call.
class TransferBatcher {
 public:
  void Run(Method method, bool is_send, std::vector<Transfer>& transfers) {
    if (transfers.empty()) return;
    method == Method::kAio ? RunAio(is_send, transfers) : RunUring(is_send, transfers);
    transfers.clear();
  }

 private:
  static constexpr size_t kCapacity = 256;

  void RunAio(bool is_send, const std::vector<Transfer>& transfers) {
    if (aio_ == 0) SLOTKV_CHECK(syscall(SYS_io_setup, kCapacity, &aio_) == 0);
    iocb blocks[kCapacity];
    iocb* pointers[kCapacity];
    io_event events[kCapacity];
    long count = 0;
    for (const Transfer& transfer : transfers) {
      iocb& block = *(pointers[count] = &blocks[count]) = {};
      block.aio_data = count++;
      block.aio_lio_opcode = is_send ? IOCB_CMD_PWRITE : IOCB_CMD_PREAD;
      block.aio_fildes = transfer.descriptor;
      block.aio_buf = reinterpret_cast<uint64_t>(transfer.data);
      block.aio_nbytes = transfer.size;
    }
    SLOTKV_CHECK(syscall(SYS_io_submit, aio_, count, pointers) == count);
    SLOTKV_CHECK(syscall(SYS_io_getevents, aio_, count, count, events, nullptr) == count);
    while (count-- > 0) *transfers[events[count].data].result = events[count].res;
  }

  void RunUring(bool is_send, const std::vector<Transfer>& transfers) {
    if (!std::exchange(has_ring_, true)) {
      SLOTKV_CHECK(io_uring_queue_init(kCapacity, &ring_, 0) == 0);
    }
    for (const Transfer& transfer : transfers) {
      io_uring_sqe* const entry = io_uring_get_sqe(&ring_);
      io_uring_prep_rw(is_send ? IORING_OP_SEND : IORING_OP_RECV, entry, transfer.descriptor,
                       transfer.data, transfer.size, 0);
      entry->msg_flags = MSG_DONTWAIT | MSG_NOSIGNAL;
      io_uring_sqe_set_data(entry, transfer.result);
    }
    io_uring_submit(&ring_);
    for (size_t count = transfers.size(); count > 0; --count) {
      io_uring_cqe* completion = nullptr;
      SLOTKV_CHECK(io_uring_wait_cqe(&ring_, &completion) == 0);
      *static_cast<ssize_t*>(io_uring_cqe_get_data(completion)) = completion->res;
      io_uring_cqe_seen(&ring_, completion);
    }
  }

  aio_context_t aio_ = 0;
  io_uring ring_{};
  bool has_ring_ = false;
};

}  // namespace slotkv::client
