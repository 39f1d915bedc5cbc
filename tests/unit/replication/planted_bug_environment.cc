// Activates the planted bug that the environment variable SLOTKV_PLANTED_BUG names. CMakeLists.txt
// uses it to check that a scenario fails when the rule that it tests is left out.
#include <gtest/gtest.h>

#include <cstdlib>
#include <optional>

#include "base/instrumentation.h"

namespace slotkv::replication {
namespace {

class PlantedBugEnvironment final : public testing::Environment {
 public:
  void SetUp() override {
    if (const char* const name = secure_getenv("SLOTKV_PLANTED_BUG")) bug_.emplace(name);
  }

 private:
  std::optional<instrumentation::ScopedPlantedBug> bug_;
};

const auto* const kEnvironment = testing::AddGlobalTestEnvironment(new PlantedBugEnvironment);

}  // namespace
}  // namespace slotkv::replication
