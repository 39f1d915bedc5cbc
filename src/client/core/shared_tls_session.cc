#include "client/core/shared_tls_session.h"

#include "client/core/open_ssl_guard.h"

namespace slotkv::client {

SharedTlsSession::~SharedTlsSession() {
  const OpenSslGuard guard;
  session_.reset();
}

void SharedTlsSession::Encode(ByteQueue& bytes) {
  const std::scoped_lock lock(mutex_);
  const OpenSslGuard guard;
  session_->Write(bytes.GetContents());
  bytes.Consume(bytes.GetContents().size());
  std::swap(bytes, session_->GetSocketOutput());
}

absl::Status SharedTlsSession::Decrypt(ByteQueue& plaintext, bool& has_output) {
  const std::scoped_lock lock(mutex_);
  const OpenSslGuard guard;
  absl::Status status = session_->Read(plaintext);
  has_output = !session_->GetSocketOutput().GetContents().empty();
  return status;
}

}  // namespace slotkv::client
