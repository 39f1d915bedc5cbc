#include "storage/direct_buffer_pool.h"

#include "base/arena.h"

namespace slotkv::storage {
namespace {

constexpr size_t kPageBytes = 4 * kKiB;
// Smaller transfers leave the huge page to those that gain more from it.
constexpr size_t kMinPooledBytes = 4 * kPageBytes;

struct PoolMemory {
  explicit PoolMemory(size_t size) : arena(size) {}

  Arena arena;
  std::vector<char*> batch_buffers;
  std::vector<char*> transfer_buffers;
};

}  // namespace

DirectBufferPool::DirectBufferPool(const Geometry& geometry, const MemoryBudget& budget)
    : batch_bytes_(geometry.GetBatchBufferBytes()),
      // A transfer of records that are not aligned has up to two more blocks.
      transfer_bytes_(RoundUp(std::max(budget.transfer_bytes, budget.survivor_write_bytes) +
                                  2 * geometry.write_block_bytes,
                              kPageBytes)) {
  if (budget.pool_bytes < batch_bytes_) return;
  const auto memory = std::make_shared<PoolMemory>(budget.pool_bytes);
  char* const start = memory->arena.GetBytes().data();
  memory->batch_buffers.push_back(start);
  for (size_t offset = RoundUp(batch_bytes_, kPageBytes);
       offset + transfer_bytes_ <= budget.pool_bytes; offset += transfer_bytes_) {
    memory->transfer_buffers.push_back(start + offset);
  }
  batch_buffers_ = FreeList(memory, &memory->batch_buffers);
  transfer_buffers_ = FreeList(memory, &memory->transfer_buffers);
}

DirectBuffer DirectBufferPool::AcquireBatchBuffer() {
  return TakeBuffer(batch_buffers_, batch_bytes_);
}

DirectBuffer DirectBufferPool::Acquire(size_t size) {
  if (size < kMinPooledBytes || size > transfer_bytes_) return DirectBuffer(size);
  return TakeBuffer(transfer_buffers_, size);
}

DirectBuffer DirectBufferPool::TakeBuffer(const FreeList& free_list, size_t size) {
  if (free_list == nullptr || free_list->empty()) return DirectBuffer(size);
  DirectBuffer buffer;
  buffer.data_ = {free_list->back(), DirectBuffer::Deleter{free_list}};
  buffer.size_ = size;
  free_list->pop_back();
  return buffer;
}

}  // namespace slotkv::storage
