#pragma once

#include "io/net/stream.h"

namespace slotkv::io {

// Returns the kernel's part of Stream::QueryDelivery() for the TCP socket `descriptor`. A socket
// that both sides have shut down also counts as failed.
DeliveryState QueryTcpDelivery(int descriptor);

}  // namespace slotkv::io
