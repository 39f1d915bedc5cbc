#pragma once

#include <string>
#include <vector>

#include "control/metadata/etcd_access.h"

namespace slotkv::tools {

// Throws an error if the settings contradict each other, or one of their files is invalid.
void ValidateEtcdOptions(const std::vector<std::string>& endpoints,
                         const control::EtcdAccess& access);

}  // namespace slotkv::tools
