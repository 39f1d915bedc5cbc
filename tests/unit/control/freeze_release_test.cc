#include "control/catalog/freeze_release.h"

#include <gtest/gtest.h>

namespace slotkv::control {
namespace {

class FreezeReleaseTest : public testing::Test {
 protected:
  FreezeReleaseTest() {
    const protocol::TableDefinition definition{"items", {}, 1};
    Execute(protocol::CreateTable{definition});
    Execute(protocol::CreateVersion{definition, 0, 1});
    Execute(protocol::Publish{{{kNewId, kOldId}}, stamp_.version});
  }

  void Execute(protocol::CatalogCommand command) {
    const protocol::CatalogBatch batch = protocol::MakeBatch(
        stamp_, stamp_.version, {EncodeRecord(protocol::LoggedCommand{0, std::move(command)})});
    ExecuteBatch(batch, catalog_, [](uint64_t, const protocol::CommandResult&) {});
    stamp_ = batch.result;
    release_.Update(catalog_);
  }
  void CompleteBarrier() { Execute(protocol::CompleteBarrier{catalog_.GetBarrierTarget()}); }
  void Receive(const ProgressRequest& request) {
    release_.HandleRequest(request, catalog_, stamp_);
  }
  bool IsHidden(protocol::TableId table_id) const {
    return release_.MustHideTable(*catalog_.FindTable(table_id), catalog_);
  }

  static constexpr protocol::TableId kOldId = 1;
  static constexpr protocol::TableId kNewId = 2;
  protocol::Catalog catalog_;
  protocol::CatalogStamp stamp_;
  FreezeRelease release_;
};

TEST_F(FreezeReleaseTest, NodeThatHasShownASwitchPromisesNothing) {
  const protocol::CatalogStamp frozen_stamp = stamp_;
  CompleteBarrier();
  EXPECT_FALSE(IsHidden(kNewId));
  Receive({frozen_stamp, 0, ReleaseStage::kAwaitingPromises});
  EXPECT_NE(release_.GetPromisedStamp(), frozen_stamp);
}

TEST_F(FreezeReleaseTest, PromiseHidesOnlyItsSwitchUntilTheBarrier) {
  Receive({stamp_, 0, ReleaseStage::kAwaitingPromises});
  EXPECT_EQ(release_.GetPromisedStamp(), stamp_);
  EXPECT_FALSE(release_.IsReleased(stamp_));
  Receive({stamp_, 0, ReleaseStage::kReleased});
  EXPECT_TRUE(release_.IsReleased(stamp_));
  EXPECT_FALSE(IsHidden(kOldId));

  Execute(protocol::ForgetTable{});
  CompleteBarrier();
  EXPECT_TRUE(IsHidden(kNewId));
  CompleteBarrier();
  EXPECT_FALSE(IsHidden(kNewId));

  Execute(protocol::Publish{{{kOldId, kNewId}}, stamp_.version});
  EXPECT_FALSE(release_.IsReleased(stamp_));
  CompleteBarrier();
  EXPECT_FALSE(IsHidden(kOldId));
}

TEST_F(FreezeReleaseTest, RestartKeepsAnyPromiseUntilTheControllerReportsTheBarrier) {
  release_ = {};
  release_.Update(catalog_);
  CompleteBarrier();
  EXPECT_TRUE(IsHidden(kNewId));
  release_ = {};
  release_.Update(catalog_);
  EXPECT_TRUE(IsHidden(kNewId));
  Receive({stamp_, catalog_.GetBarrierTarget()});
  EXPECT_FALSE(IsHidden(kNewId));
}

TEST_F(FreezeReleaseTest, NodeThatWasDownHidesTheNextSwitch) {
  release_.AssumePromise();
  release_.Update(catalog_);
  CompleteBarrier();
  EXPECT_TRUE(IsHidden(kNewId));
  CompleteBarrier();
  EXPECT_FALSE(IsHidden(kNewId));
}

TEST_F(FreezeReleaseTest, NodeThatSkipsMapsHidesOnlyASwitchThatItHasNotShown) {
  FreezeRelease informed_release = release_;
  release_.AssumePromise();
  CompleteBarrier();
  EXPECT_TRUE(IsHidden(kNewId));
  informed_release.Update(catalog_);
  informed_release.AssumePromise();
  informed_release.Update(catalog_);
  EXPECT_FALSE(informed_release.MustHideTable(*catalog_.FindTable(kNewId), catalog_));
}

}  // namespace
}  // namespace slotkv::control
