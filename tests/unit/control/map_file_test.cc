#include "control/metadata/map_file.h"

#include <gtest/gtest.h>

#include "tests/simulation/world/world.h"
#include "tests/unit/control/test_maps.h"

namespace slotkv::control {
namespace {

using namespace std::chrono_literals;

class MapFileTest : public testing::Test {
 protected:
  // Loses power, and returns the version of the map that a new process loads, or zero.
  MapVersion RestartAndLoad() {
    machine_.LosePower();
    file_.reset();
    process_ = machine_.StartProcess();
    file_.emplace(process_->GetControlLoop(), process_->GetFileSystem());
    std::optional<MapPointer> result;
    file_->Load([&](absl::StatusOr<MapPointer> map) { result = map.value(); });
    EXPECT_TRUE(world_.RunUntil([&] { return result.has_value(); }, 1s));
    return *result ? (*result)->version : 0;
  }

  void StartSave(MapVersion version) {
    map_.version = version;
    file_->Save(map_, [](const absl::Status& status) { EXPECT_TRUE(status.ok()); });
  }

  simulation::World world_{1};
  simulation::Machine& machine_ = world_.AddMachine("node");
  std::unique_ptr<simulation::Process> process_;
  std::optional<MapFile> file_;
  protocol::SlotMap map_ = CreateMap(200);  // It spans several blocks.
};

TEST_F(MapFileTest, TornWriteLeavesThePreviousMap) {
  EXPECT_EQ(RestartAndLoad(), 0);
  for (MapVersion version = 100; version < 400; version += 10) {
    for (MapVersion offset = 0; offset <= version / 10 % 3; ++offset) {
      StartSave(version + offset);
      world_.RunFor(1s);
    }
    const MapVersion saved_version = map_.version;
    for (int crash = 0; crash < 2; ++crash) {
      StartSave(map_.version + 1);
      ASSERT_GE(RestartAndLoad(), saved_version);
    }
  }
}

TEST_F(MapFileTest, UnreadableRegionsAreIgnored) {
  EXPECT_EQ(RestartAndLoad(), 0);
  StartSave(100);
  world_.RunFor(1s);
  EXPECT_EQ(RestartAndLoad(), 100);

  machine_.GetDisk().GetConditions().read_error_probability = 1;
  EXPECT_EQ(RestartAndLoad(), 0);
  machine_.GetDisk().GetConditions().read_error_probability = 0;
  StartSave(101);
  world_.RunFor(1s);
  EXPECT_EQ(RestartAndLoad(), 101);
}

TEST_F(MapFileTest, SavesOnAFullFileSystem) {
  EXPECT_EQ(RestartAndLoad(), 0);
  machine_.GetDisk().GetConditions().capacity_bytes = machine_.GetDisk().GetAllocatedBytes();
  for (const MapVersion version : {100, 101}) {
    StartSave(version);
    world_.RunFor(1s);
    EXPECT_EQ(RestartAndLoad(), version);
  }
}

}  // namespace
}  // namespace slotkv::control
