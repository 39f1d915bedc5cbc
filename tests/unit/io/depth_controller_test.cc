#include "io/disk/depth_controller.h"

#include <gtest/gtest.h>

#include <array>
#include <span>

namespace slotkv::io {
namespace {

using namespace std::chrono_literals;

// Saturates a device that completes one read per `service_time`, with a target latency of 1 ms.
void SaturateDevice(std::span<DepthController> cores, Duration service_time) {
  for (int round = 0; round < 2000; ++round) {
    Duration latency{};
    for (const DepthController& core : cores) latency += core.GetDepth() * service_time;
    for (DepthController& core : cores) {
      for (uint32_t count = core.GetDepth(); count > 0; --count) {
        core.RecordRead(latency, 1ms, /*is_limited=*/true);
      }
    }
  }
}

TEST(DepthControllerTest, CoresConvergeOnEqualSharesOfWhatTheDeviceCompletesInTime) {
  for (const Duration service_time : {10us, 2us}) {
    std::array<DepthController, 2> cores;
    const double expected_depth = 1.0ms / service_time;
    SaturateDevice(std::span(cores).first(1), service_time);
    EXPECT_NEAR(cores[0].GetDepth(), expected_depth, expected_depth / 20);
    SaturateDevice(cores, service_time);
    for (const DepthController& core : cores) {
      EXPECT_NEAR(core.GetDepth(), expected_depth / 2, expected_depth / 40);
    }
  }
}

TEST(DepthControllerTest, KeepsItsDepthWhileNoReadWaits) {
  DepthController controller;
  for (const Duration latency : {10us, 10'000us}) {
    for (int count = 0; count < 1000; ++count)
      controller.RecordRead(latency, 1ms, /*is_limited=*/false);
    EXPECT_EQ(controller.GetDepth(), DepthController::kInitialDepth);
  }
}

}  // namespace
}  // namespace slotkv::io
