#pragma once

#include "io/net/stream.h"

namespace slotkv::io {

// Returns the kernel's part of Stream::QueryDelivery() for the TCP socket `descriptor`. A socket
// that both sides have shut down also counts as failed. It also sends any delayed acknowledgement,
// which the FIN of a closed peer may be waiting for.
DeliveryState QueryTcpDelivery(int descriptor);

}  // namespace slotkv::io
