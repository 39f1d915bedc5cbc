#pragma once

#include <memory>
#include <string>
#include <vector>

#include "io/net/stream.h"

namespace slotkv::io {

// A stream and the calls that its handler got.
struct RecordingHandler final : StreamHandler {
  size_t OnReceive(std::string_view input) override {
    const size_t consumed_bytes = on_receive ? on_receive(input) : input.size();
    if (stream != nullptr) received.append(input.substr(0, consumed_bytes));
    return consumed_bytes;
  }
  void OnOutputDrained() override { ++drain_count; }
  void OnClose(const absl::Status& status) override { close_statuses.push_back(status); }

  bool HasFailed() const { return !close_statuses.empty() && !close_statuses.back().ok(); }

  Callback<size_t(std::string_view)> on_receive;  // If empty, all input is consumed.
  std::unique_ptr<Stream> stream;
  std::string received;
  size_t drain_count = 0;
  std::vector<absl::Status> close_statuses;
};

// Returns `size` bytes in which a lost, repeated or reordered range is detectable.
inline std::string MakePattern(size_t size) {
  std::string pattern;
  for (uint32_t index = 0; pattern.size() < size; ++index) AppendFixed(pattern, index);
  pattern.resize(size);
  return pattern;
}

}  // namespace slotkv::io
