#pragma once

#include <deque>

#include "storage/read/reader.h"

namespace slotkv::replication {

// Queues flash reads until the test completes them.
class FakeReader final : public storage::Reader {
 public:
  size_t GetReadCount() const { return reads_.size(); }
  void CompleteFirstRead(std::optional<std::string_view> value) {
    const auto [handler, tag] = reads_.at(0);
    reads_.pop_front();
    handler->OnFlashRead(tag, value);
  }

 private:
  void LookUp(std::span<storage::Lookup> /*lookups*/) override {}
  bool LookUpAtomically(std::span<storage::Lookup> /*lookups*/) override { return false; }
  void Prefetch(std::span<storage::Lookup> /*lookups*/) override {}
  void ReadFromFlash(const storage::Lookup& /*lookup*/, storage::FlashReadHandler& handler,
                     uint32_t tag) override {
    reads_.emplace_back(&handler, tag);
  }
  Callback<void()> RetainLocations() override {
    return [] {};
  }
  bool IsCongested(bool /*is_bulk*/) const override { return false; }
  const storage::ReaderStats& GetStats() const override { return stats_; }
  void BeginScope() override {}
  void EndScope() override {}

  std::deque<std::pair<storage::FlashReadHandler*, uint32_t>> reads_;
  storage::ReaderStats stats_;
};

}  // namespace slotkv::replication
