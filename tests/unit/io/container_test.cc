#include <gtest/gtest.h>

#include <array>
#include <map>

#include "io/loop/deadline_queue.h"
#include "io/net/buffer_pool.h"
#include "tests/simulation/world/random.h"

namespace slotkv::io {
namespace {

TEST(DeadlineQueueTest, MatchesAnOrderedMap) {
  simulation::Random random(1);
  DeadlineQueue queue;
  std::array<DeadlineQueue::Entry, 50> entries;
  std::multimap<Instant, DeadlineQueue::Entry*> model;  // Keeps equal keys in insertion order.
  for (int step = 0; step < 50000; ++step) {
    DeadlineQueue::Entry& entry = !model.empty() && random.DrawBool(0.3)
                                      ? *model.begin()->second
                                      : entries[random.DrawBelow(entries.size())];
    const size_t erased_count =
        std::erase_if(model, [&](auto& pair) { return pair.second == &entry; });
    ASSERT_EQ(entry.IsQueued(), erased_count == 1);
    if (random.DrawBool(0.6)) {
      const Instant deadline(Duration(random.DrawBelow(20)));
      queue.Insert(entry, deadline);
      model.emplace(deadline, &entry);
    } else {
      entry.Dequeue();
    }
    ASSERT_EQ(queue.IsEmpty() ? nullptr : queue.GetFirst().entry,
              model.empty() ? nullptr : model.begin()->second);
  }
}

TEST(BufferPoolTest, StaysBoundedAndReusesTheLastReleasedBuffer) {
  simulation::Random random(1);
  BufferPool pool;
  std::vector<Buffer*> buffers;
  for (int index = 0; index < 200; ++index) {
    const size_t size = random.DrawBelow(size_t{2} << random.DrawBelow(21));
    ASSERT_GE(buffers.emplace_back(pool.Acquire(size))->GetFreeBytes(), size);
  }
  Buffer* const reply_buffer = pool.Acquire(52 * kKiB);
  buffers.push_back(reply_buffer);
  for (Buffer* buffer : buffers) {
    buffer->end = buffer->capacity;
    pool.Release(buffer);
    ASSERT_LE(pool.GetPooledBytes(), BufferPool::kMaxPooledBytes);
  }
  Buffer* const reused_buffer = pool.Acquire(50 * kKiB);
  EXPECT_EQ(reused_buffer, reply_buffer);
  EXPECT_EQ(reused_buffer->GetContents(), "");
  pool.Release(reused_buffer);
}

}  // namespace
}  // namespace slotkv::io
