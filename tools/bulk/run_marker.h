#pragma once

#include <string>
#include <string_view>

#include "slotkv/client.h"

namespace slotkv::tools {

// A key that names the latest run of an import or restore, from its start until it has saved its
// checkpoint. A finished run leaves no checkpoint, so only this key can stop an earlier run that
// was paused while it checked its input. Every method throws if the cluster fails.
class RunMarker {
 public:
  // Supersedes each run of `task_name` that has not released its marker.
  RunMarker(Client& client, std::string_view task_name);
  RunMarker(const RunMarker&) = delete;
  RunMarker& operator=(const RunMarker&) = delete;
  ~RunMarker();

  // Both throw if this run is superseded.
  void CheckIsLatest() const;
  void Release();

 private:
  Status DeleteKey();

  Client& client_;
  const std::string key_;
  const std::string run_id_;
  bool is_released_ = false;
};

}  // namespace slotkv::tools
