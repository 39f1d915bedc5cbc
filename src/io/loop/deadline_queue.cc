#include "io/loop/deadline_queue.h"

#include <bit>

namespace slotkv::io {
namespace {

bool IsEarlier(const DeadlineQueue::Node& left, const DeadlineQueue::Node& right) {
  return left.deadline != right.deadline ? left.deadline < right.deadline
                                         : left.insertion_index < right.insertion_index;
}

}  // namespace

DeadlineQueue::~DeadlineQueue() {
  for (const Node& node : nodes_) node.entry->queue_ = nullptr;
}

void DeadlineQueue::Reserve(size_t entry_count) { nodes_.reserve(std::bit_ceil(entry_count)); }

void DeadlineQueue::Insert(Entry& entry, Instant deadline) {
  if (entry.queue_ != this) {
    entry.Dequeue();
    entry.queue_ = this;
    entry.index_ = nodes_.size();
    nodes_.emplace_back();
  }
  Sift(entry.index_, {deadline, insertion_count_++, &entry});
}

void DeadlineQueue::Remove(Entry& entry) {
  entry.queue_ = nullptr;
  const Node last = nodes_.back();
  nodes_.pop_back();
  if (last.entry != &entry) Sift(entry.index_, last);
}

void DeadlineQueue::Sift(size_t index, Node node) {
  while (index > 0 && IsEarlier(node, nodes_[(index - 1) / 2])) {
    Store(index, nodes_[(index - 1) / 2]);
    index = (index - 1) / 2;
  }
  for (size_t child = 2 * index + 1; child < nodes_.size(); child = 2 * index + 1) {
    if (child + 1 < nodes_.size() && IsEarlier(nodes_[child + 1], nodes_[child])) ++child;
    if (!IsEarlier(nodes_[child], node)) break;
    Store(index, nodes_[child]);
    index = child;
  }
  Store(index, node);
}

void DeadlineQueue::Store(size_t index, const Node& node) {
  nodes_[index] = node;
  node.entry->index_ = index;
}

}  // namespace slotkv::io
