#pragma once

#include <absl/status/statusor.h>

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

namespace slotkv::protocol {

// A pattern of SCAN's MATCH option: `*`, `?`, `[a-z]`, `[^a-z]` and `\` escapes, over bytes.
// It is matched by a bit-parallel automaton, in a time linear in the key's size whatever the
// pattern. Threads: immutable.
class GlobPattern {
 public:
  static constexpr size_t kMaxPatternBytes = 2048;
  // The elements after the literal prefix, other than `*`.
  static constexpr size_t kMaxElementCount = 255;

  // Fails only if `pattern` exceeds a limit.
  static absl::StatusOr<GlobPattern> Compile(std::string_view pattern);

  // Every matching key begins with it.
  const std::string& GetLiteralPrefix() const { return prefix_; }
  size_t GetMemoryBytes() const { return prefix_.size() + masks_.size() * sizeof(uint64_t); }
  bool Matches(std::string_view key) const;

 private:
  GlobPattern() = default;

  // State `i` is active if the first `i` elements match the bytes so far. A mask has one bit per
  // state, in `word_count_` words.
  std::string prefix_;
  size_t element_count_ = 0;
  size_t word_count_ = 0;
  // For each byte, the states that it enters from their predecessors. Then the states with a `*`.
  std::vector<uint64_t> masks_;
};

}  // namespace slotkv::protocol
