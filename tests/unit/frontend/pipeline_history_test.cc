#include "frontend/connection/pipeline_history.h"

#include <gmock/gmock.h>

namespace slotkv::frontend {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;

class PipelineHistoryTest : public testing::Test {
 protected:
  void AddPiece(uint64_t first_command, Duration pause) {
    for (uint64_t index = 0; index < 100; ++index) {
      history_.AddWrite({.fingerprint = first_command + index},
                        index == 0 ? std::optional(pause) : std::nullopt);
    }
  }
  std::vector<uint64_t> ListWriteCounts() const {
    std::vector<uint64_t> counts;
    for (const auto& report : history_.BuildReports()) counts.push_back(report.write_count);
    return counts;
  }

  PipelineHistory history_;
};

TEST_F(PipelineHistoryTest, KeepsTheStartsAfterLongerPauses) {
  AddPiece(0, Duration::max());
  AddPiece(100, 1s);
  AddPiece(200, 5ms);
  AddPiece(300, 100ms);
  AddPiece(400, 5ms);
  history_.SkipCommands(1);
  EXPECT_THAT(ListWriteCounts(), ElementsAre(101, 201, 401, 501));
  history_.RecordIdleClient();
  EXPECT_THAT(ListWriteCounts(), ElementsAre(101, 0, 0, 0));
  AddPiece(500, Duration::max());
  EXPECT_THAT(ListWriteCounts(), ElementsAre(100, 100, 100, 100));
}

TEST_F(PipelineHistoryTest, RepetitionsOfAPipelineDoNotAddUp) {
  AddPiece(0, Duration::max());
  for (int index = 0; index < 10; ++index) AddPiece(0, 5ms);
  EXPECT_THAT(ListWriteCounts(), ElementsAre(100, 100, 100, 100));
}

}  // namespace
}  // namespace slotkv::frontend
