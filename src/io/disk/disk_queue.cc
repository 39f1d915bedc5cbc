#include "io/disk/disk_queue.h"

#include <fmt/core.h>

#include <cerrno>

namespace slotkv::io {
namespace {

std::string DescribeRequest(const DiskQueue::Request& request) {
  if (request.opcode == IORING_OP_FSYNC) return "cannot sync a file";
  if (request.opcode == IORING_OP_FALLOCATE) {
    return fmt::format("cannot allocate {} bytes at offset {}", request.allocation_bytes,
                       request.offset);
  }
  return fmt::format("cannot {} {} bytes at offset {}",
                     request.opcode == IORING_OP_READ ? "read" : "write", request.buffer.size(),
                     request.offset);
}

}  // namespace

void DiskQueue::Start(const Request& request, IoCallback on_done) {
  if (free_operations_.empty()) free_operations_.push_back(&operations_.emplace_back(*this));
  Operation& operation = *free_operations_.back();
  free_operations_.pop_back();
  operation.request = request;
  operation.on_done = std::move(on_done);
  operation.Submit();
}

void DiskQueue::DiscardCallbacks() {
  for (Operation& operation : operations_) operation.on_done = nullptr;
}

void DiskQueue::Operation::Submit() {
  io_uring_sqe entry{};
  io_uring_prep_rw(request.opcode, &entry, static_cast<int>(request.file), request.buffer.data(),
                   std::min(request.buffer.size(), kGiB), request.offset);
  entry.rw_flags = request.flags;
  if (request.opcode == IORING_OP_FALLOCATE) entry.addr = request.allocation_bytes;
  queue.ring_.Start(entry, *this);
}

void DiskQueue::Operation::OnCompletion(int result, bool /*is_last*/) {
  if (result == -EAGAIN || result == -EINTR) return Submit();
  absl::Status status;
  if (result < 0) {
    status = absl::ErrnoToStatus(-result, DescribeRequest(request));
  } else if (result == 0 && !request.buffer.empty()) {
    status = absl::OutOfRangeError(DescribeRequest(request) + ": end of file");
  } else if (static_cast<size_t>(result) < request.buffer.size()) {
    request.offset += result;
    request.buffer = request.buffer.subspan(result);
    return Submit();
  }
  IoCallback callback = std::move(on_done);
  queue.free_operations_.push_back(this);
  callback(std::move(status));
}

}  // namespace slotkv::io
