// MetadataStore over the JSON gateway of etcd 3.4 or later.
//
// An endpoint is HOST:PORT or a URL, and `endpoints` must not be empty. A call times out after
// 250 ms, or later for a large payload. After an error, the next call uses the next endpoint.
// If etcd refuses a call for lack of a token, the store authenticates, within 3 s, and repeats it.
// Proxy environment variables are ignored.
#pragma once

#include <memory>
#include <string>
#include <vector>

#include "control/etcd_access.h"
#include "control/metadata_store.h"
#include "io/event_loop.h"

namespace slotkv::control {

// Returns a store that never blocks `loop`, and uses no CPU while no call is outstanding.
// Threads: that of `loop`.
std::unique_ptr<MetadataStore> CreateEtcdStore(io::EventLoop& loop,
                                               std::vector<std::string> endpoints,
                                               EtcdAccess access = {});

// Returns a store for command-line tools, whose Execute() calls `on_done` before it returns.
std::unique_ptr<MetadataStore> CreateBlockingEtcdStore(std::vector<std::string> endpoints,
                                                       EtcdAccess access = {});

}  // namespace slotkv::control
