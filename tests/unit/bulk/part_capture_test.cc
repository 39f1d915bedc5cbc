#include "bulk/dump/part_capture.h"

#include <gtest/gtest.h>
#include <unistd.h>

#include "client/core/backend.h"
#include "client/core/batch_access.h"
#include "protocol/stream_format.h"

namespace slotkv::bulk {
namespace {

constexpr SlotId kRecoveredSlot = 0;
constexpr SlotId kLateSlot = 1;

// Reports the end of both slots. Of the reads that follow, it answers only that of kRecoveredSlot.
class PartlyRecoveredBackend final : public client::Backend {
 public:
  void Execute(const client::Batch& batch) override {
    for (client::StreamRequest& request : batch.stream_requests) {
      ByteReader reader(request.item);
      const protocol::StreamItem item = protocol::ReadStreamItem(reader);
      request.status = Status::kOk;
      for (size_t index = 0; index < item.GetQueryCount(); ++index) {
        const protocol::PositionQuery query = item.GetQuery(index);
        if (query.slot == kLateSlot && query.located_sequence != 0) continue;
        AppendFixed(request.result, protocol::SlotPosition{.slot = static_cast<SlotId>(query.slot),
                                                           .committed = {2, 10},
                                                           .recovery_epoch = 2});
      }
    }
  }

  std::string GetClusterId() override { return "cluster"; }
  void Submit(const client::Batch& /*batch*/, Client::Completion /*on_done*/) override {}
  void Poll(Duration /*max_wait*/) override {}
  WriteId CreateWriteId() override { return {}; }
  void Stop() override {}
};

TEST(PartCaptureTest, LateSlotHasNotTimedOutIfAnotherCursorHasExpired) {
  const std::filesystem::path directory = testing::TempDir() + "dump." + std::to_string(getpid());
  create_directories(directory);
  const auto client = client::BatchAccess::CreateClient(std::make_unique<PartlyRecoveredBackend>(),
                                                        std::chrono::hours(1));
  const DumpOptions options;
  PartOutput output(directory / "dump", std::array{kRecoveredSlot, kLateSlot}, /*source_id=*/1,
                    /*previous=*/nullptr, options, /*new_file_id=*/1);
  for (SlotCapture& slot : output.GetSlots()) slot.position = {1, 5};
  PartCapture capture(*client, output, options);
  EXPECT_NO_THROW({
    while (output.GetSlots()[kRecoveredSlot].position) capture.Advance();
  });
  EXPECT_EQ(output.GetSlots()[kLateSlot].position, (StreamPosition{1, 5}));
  remove_all(directory);
}

}  // namespace
}  // namespace slotkv::bulk
