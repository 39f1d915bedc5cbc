// MetadataStore over the JSON gateway of etcd 3.4 or later.
//
// An endpoint is HOST:PORT or a URL, and `endpoints` must not be empty. EtcdTimeout sets the
// timeout of a call, which a large payload extends. After an error, the next call uses the next
// endpoint. If etcd refuses a call for lack of a token, the store authenticates and repeats it.
// Proxy environment variables are ignored.
#pragma once

#include <memory>
#include <string>
#include <vector>

#include "control/metadata/etcd_access.h"
#include "control/metadata/metadata_store.h"
#include "io/loop/event_loop.h"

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
