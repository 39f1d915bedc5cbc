#pragma once

namespace slotkv::client {

// Makes fork() wait while a thread uses OpenSSL, whose global locks a child would inherit as held.
// Guards of different threads do not exclude each other. Requires: a thread has one at a time.
class OpenSslGuard {
 public:
  OpenSslGuard();
  OpenSslGuard(const OpenSslGuard&) = delete;
  OpenSslGuard& operator=(const OpenSslGuard&) = delete;
  ~OpenSslGuard();
};

}  // namespace slotkv::client
