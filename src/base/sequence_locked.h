#pragma once

#include <array>
#include <atomic>
#include <bit>
#include <cstdint>

namespace slotkv {

// A value that any thread reads without writing shared memory. It starts with all bytes zero.
// Requires: T is trivially copyable, and consists of 8-byte words without padding.
template <typename T>
class SequenceLocked {
 public:
  T Load() const {
    for (;;) {
      const uint64_t sequence = sequence_.load(std::memory_order_acquire);
      const T value = LoadWords();
      if (sequence % 2 == 0 && sequence_.load(std::memory_order_relaxed) == sequence) return value;
    }
  }

  // Requires: no other thread writes.
  void Store(const T& value) {
    const uint64_t sequence = sequence_.load(std::memory_order_relaxed);
    sequence_.store(sequence + 1, std::memory_order_relaxed);
    FinishWrite(value, sequence);
  }

  // Calls `modify(T&)` and stores the result. Concurrent calls exclude each other.
  template <typename Function>
  void Update(Function modify) {
    uint64_t sequence = sequence_.load(std::memory_order_relaxed);
    do {
      sequence -= sequence % 2;
    } while (!sequence_.compare_exchange_weak(sequence, sequence + 1, std::memory_order_acquire));
    T value = LoadWords();
    modify(value);
    FinishWrite(value, sequence);
  }

 private:
  static constexpr size_t kWordCount = sizeof(T) / sizeof(uint64_t);
  using Words = std::array<uint64_t, kWordCount>;

  T LoadWords() const {
    Words words;
    for (size_t index = 0; index < kWordCount; ++index) {
      words[index] = words_[index].load(std::memory_order_acquire);
    }
    return std::bit_cast<T>(words);
  }

  void FinishWrite(const T& value, uint64_t previous_sequence) {
    const auto words = std::bit_cast<Words>(value);
    for (size_t index = 0; index < kWordCount; ++index) {
      words_[index].store(words[index], std::memory_order_release);
    }
    sequence_.store(previous_sequence + 2, std::memory_order_release);
  }

  std::atomic<uint64_t> sequence_{0};  // Odd during a write.
  std::array<std::atomic<uint64_t>, kWordCount> words_{};
};

}  // namespace slotkv
