#include "base/spsc_queue.h"

#include <gtest/gtest.h>

#include <thread>
#include <vector>

namespace slotkv {
namespace {

struct Element {
  size_t value = 0;
  Element* next = nullptr;
};
using Queue = SpscQueue<Element, &Element::next>;

TEST(SpscQueueTest, ElementsAreInvisibleUntilPublished) {
  Queue queue;
  Element element;
  queue.Push(element);
  EXPECT_EQ(queue.Pop(), nullptr);
  queue.Publish();
  EXPECT_FALSE(queue.HasUnpublishedElements() || queue.IsEmpty());
  EXPECT_EQ(queue.Pop(), &element);
  EXPECT_TRUE(queue.IsEmpty());
}

TEST(SpscQueueTest, KeepsOrderAcrossThreadsAndBatches) {
  Queue queue;
  std::vector<Element> elements(500000);
  const std::jthread producer([&] {
    for (size_t index = 0; index < elements.size(); ++index) {
      elements[index].value = index;
      queue.Push(elements[index]);
      if (index % 7 < 2 || index + 1 == elements.size()) queue.Publish();
    }
  });
  for (size_t expected_value = 0; expected_value < elements.size(); ++expected_value) {
    while (queue.IsEmpty()) std::this_thread::yield();
    ASSERT_EQ(queue.Pop()->value, expected_value);
  }
}

}  // namespace
}  // namespace slotkv
