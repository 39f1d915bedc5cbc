#pragma once

#include <gtest/gtest.h>

#include "tests/unit/replication/scripted_cluster.h"

namespace slotkv::replication {

using protocol::KeyStatus;
using ReportType = protocol::SlotReport::Type;
using std::chrono::milliseconds;
using std::chrono::seconds;

// Starts with "k" = "v1" committed on the voters 0 (the leader), 1 and 2.
class ScenarioFixture : public testing::Test, protected ScriptedCluster {
 protected:
  void SetUp() override { ASSERT_EQ(Write(0, "k", "v1"), KeyStatus::kOk); }

  const FakeDisk& GetDisk(NodeId node) { return GetPartition(node).GetDisk(); }
};

}  // namespace slotkv::replication
