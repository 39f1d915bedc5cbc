#include "server/node_identity.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "tests/simulation/world/world.h"

namespace slotkv::server {
namespace {

using testing::HasSubstr;

class NodeIdentityTest : public testing::Test {
 protected:
  simulation::World world_{1};
  std::unique_ptr<simulation::Process> process_ = world_.AddMachine("node").StartProcess();
  io::FileSystem& file_system_ = process_->GetFileSystem();
  IdentityOptions options_{.node = 1, .core_count = 2, .store_bytes = 150 * kGiB};
};

TEST_F(NodeIdentityTest, NewDirectoryGetsEnoughPartitionsForItsMemory) {
  options_.partition_count = 2;
  EXPECT_THAT(LoadOrCreateIdentity(file_system_, options_).status().ToString(),
              HasSubstr("needs 3 partitions, not 2"));
  options_.partition_count = 0;
  EXPECT_EQ(LoadOrCreateIdentity(file_system_, options_).value().partition_count, 4);
  options_.store_bytes *= 2;
  EXPECT_EQ(LoadOrCreateIdentity(file_system_, options_).value().partition_count, 4);
}

TEST_F(NodeIdentityTest, ManyCoresGetSixteenPartitionsByDefault) {
  options_.core_count = 62;
  EXPECT_EQ(LoadOrCreateIdentity(file_system_, options_).value().partition_count, 16);
}

TEST_F(NodeIdentityTest, PartitionCountIsFixedOnlyOnceALayoutExists) {
  ASSERT_TRUE(LoadOrCreateIdentity(file_system_, options_).ok());
  options_.partition_count = 3;
  EXPECT_EQ(LoadOrCreateIdentity(file_system_, options_).value().partition_count, 3);
  ASSERT_TRUE(file_system_.WriteSmallFile("storage.layout", "").ok());
  options_.partition_count = 5;
  EXPECT_EQ(LoadOrCreateIdentity(file_system_, options_).value().partition_count, 3);
}

TEST_F(NodeIdentityTest, UnreadableFileIsRestoredFromItsCopy) {
  NodeIdentity identity = LoadOrCreateIdentity(file_system_, options_).value();
  ASSERT_TRUE(StoreClusterId(file_system_, identity, "first").ok());
  process_->GetMachine().GetDisk().GetConditions().unreadable_small_file = "identity.json";
  EXPECT_EQ(LoadOrCreateIdentity(file_system_, options_).value().cluster_id, "first");
  EXPECT_TRUE(file_system_.ReadSmallFile("identity.json").ok());
}

TEST_F(NodeIdentityTest, DirectoryAcceptsOnlyItsFirstCluster) {
  NodeIdentity identity = LoadOrCreateIdentity(file_system_, options_).value();
  EXPECT_TRUE(CheckClusterId(identity, "second").ok());
  ASSERT_TRUE(StoreClusterId(file_system_, identity, "first").ok());
  identity = LoadOrCreateIdentity(file_system_, options_).value();
  EXPECT_TRUE(CheckClusterId(identity, "first").ok());
  EXPECT_FALSE(CheckClusterId(identity, "second").ok());
}

}  // namespace
}  // namespace slotkv::server
