#pragma once

#include <mutex>
#include <optional>

#include "client/core/send_queue.h"
#include "tls/client_session.h"

namespace slotkv::client {

// A TLS session whose output is encrypted by the thread that sends it, so the requests of one batch
// are encrypted in parallel (journal/decisions/client/cold-path.md).
// Threads: one may call Encode() while another calls the other methods.
class SharedTlsSession final : public SendQueue::Encoder {
 public:
  // Requires: an OpenSslGuard. No other method allows one.
  SharedTlsSession(std::shared_ptr<const tls::Context> context, const std::string& host)
      : session_(std::in_place, std::move(context), host) {}
  ~SharedTlsSession() override;

  void Encode(ByteQueue& bytes) override;

  ByteQueue& GetSocketInput() { return session_->GetSocketInput(); }
  // Like tls::ClientSession::Read(). Sets `has_output` if the next Encode() will add bytes.
  absl::Status Decrypt(ByteQueue& plaintext, bool& has_output);

 private:
  std::mutex mutex_;  // Guards `session_`, apart from its socket input.
  std::optional<tls::ClientSession> session_;
};

}  // namespace slotkv::client
