// TLS over the streams of any event loop. A plaintext stream never passes through this code.
#pragma once

#include <memory>
#include <string>

#include "io/loop/event_loop.h"

namespace slotkv::tls {
class Context;
}

namespace slotkv::io {

class HandshakePool;

// What GetMemoryBytes() of an idle TLS stream returns.
inline constexpr size_t kTlsStreamBytes = 24 * kKiB;

// One side of TLS connections. The pool outlives their streams.
struct TlsEndpoint {
  bool IsEnabled() const { return context != nullptr; }

  std::shared_ptr<const tls::Context> context;
  HandshakePool* pool = nullptr;
};

// Like EventLoop::Adopt(), but first runs a handshake, which may start in the socket's unconsumed
// input. Output is buffered meanwhile. A client verifies that the server's certificate is for
// `host`. If either side refuses the other, OnClose() gets kUnauthenticated.
// The stream may be detached once its handler has received input. `on_established` precedes that
// input, and must not destroy the stream. See HandshakePool for `is_source_known`.
std::unique_ptr<Stream> StartTls(EventLoop& loop, Socket socket, const TlsEndpoint& endpoint,
                                 std::string host, StreamHandler& handler,
                                 Callback<void()> on_established = nullptr,
                                 bool is_source_known = false);

// Like EventLoop::Adopt(), but `socket` may also come from a TLS stream.
std::unique_ptr<Stream> AdoptSocket(EventLoop& loop, Socket socket, StreamHandler& handler);

}  // namespace slotkv::io
