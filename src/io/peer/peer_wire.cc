#include "io/peer/peer_wire.h"

#include <openssl/crypto.h>
#include <openssl/hmac.h>

#include <algorithm>

#include "base/check.h"
#include "base/checksum.h"
#include "base/vector_checksum.h"

namespace slotkv::io {

std::span<const std::string> GetPeerSecrets(const PeerSecurity& security) {
  static const std::string kEmptySecret;
  if (security.secrets.empty()) return {&kEmptySecret, 1};
  return security.secrets;
}

PeerHello MakeHello(const PeerIdentity& identity, EventLoop& loop) {
  const PeerSecurity& security = identity.security;
  return {.node = identity.member.node,
          .incarnation = identity.member.incarnation,
          .cluster_checksum = ComputeChecksum(identity.cluster_id),
          .nonce = {loop.GetRandom(), loop.GetRandom()},
          .flags = (security.acceptor_tls.IsEnabled() ? PeerHello::kSupportsTls : 0) |
                   (security.is_tls_required ? PeerHello::kRequiresTls : 0)};
}

absl::Status CheckHello(const PeerIdentity& identity, const PeerHello& hello, bool allows_self) {
  if (hello.magic != PeerHello::kMagic) {
    return absl::FailedPreconditionError("the other end does not speak the slotkv peer protocol");
  }
  if (hello.version != PeerHello::kVersion) {
    return absl::FailedPreconditionError(fmt::format("the peer protocol version is {}, expected {}",
                                                     hello.version, PeerHello::kVersion));
  }
  if (hello.cluster_checksum != ComputeChecksum(identity.cluster_id)) {
    return absl::FailedPreconditionError("the peer belongs to another cluster");
  }
  if (hello.node >= kMaxNodeCount || (hello.node == identity.member.node && !allows_self)) {
    return absl::FailedPreconditionError(fmt::format(
        "the peer's node ID {} is this node's own, or is not below {}", hello.node, kMaxNodeCount));
  }
  if (identity.security.is_tls_required && (hello.flags & PeerHello::kSupportsTls) == 0) {
    return absl::FailedPreconditionError("this node requires TLS, but the peer has peer_tls off");
  }
  if (!identity.security.dialer_tls.IsEnabled() && (hello.flags & PeerHello::kRequiresTls) != 0) {
    return absl::FailedPreconditionError("the peer requires TLS, but this node has peer_tls off");
  }
  return absl::OkStatus();
}

PeerProof ComputeProof(const PeerIdentity& identity, const PeerSession& session, PeerRole role) {
  std::string transcript;
  AppendFixed(transcript, role);
  AppendFixed(transcript, session.hellos);
  transcript += identity.cluster_id;
  PeerProof proof{};
  SLOTKV_CHECK(HMAC(EVP_sha256(), session.secret.data(), static_cast<int>(session.secret.size()),
                    reinterpret_cast<const unsigned char*>(transcript.data()), transcript.size(),
                    proof.data(), nullptr) != nullptr);
  return proof;
}

absl::Status CheckProof(const PeerIdentity& identity, const PeerSession& session, PeerRole role,
                        const PeerProof& proof) {
  const PeerProof expected_proof = ComputeProof(identity, session, role);
  return CRYPTO_memcmp(proof.data(), expected_proof.data(), proof.size()) == 0
             ? absl::OkStatus()
             : absl::UnauthenticatedError("the peer secrets differ");
}

absl::Status CheckSession(const PeerSecurity& security, const PeerSession& session) {
  if (security.is_tls_required && !session.is_encrypted) {
    return absl::UnauthenticatedError("this node requires TLS, but the connection is plaintext");
  }
  if (std::ranges::count(GetPeerSecrets(security), session.secret) > 0) return absl::OkStatus();
  return absl::UnavailableError("the connection's peer secret was removed");
}

FrameHeader MakeFrameHeader(std::string_view header, std::string_view payload) {
  IncrementalChecksum checksum;
  checksum.AddBytes(header);
  checksum.AddBytes(payload);
  const auto size = static_cast<uint32_t>(header.size() + payload.size());
  return {size, ~size, checksum.Finish()};
}

void StoreFrame(char* destination, std::string_view header, std::string_view payload) {
  char* const message = destination + sizeof(FrameHeader);
  const auto size = static_cast<uint32_t>(header.size() + payload.size());
  StoreBytes(StoreBytes(message, header), payload);
  StoreFixed(destination, FrameHeader{size, ~size, ComputeVectorChecksum({message, size})});
}

DecodedFrame DecodeFrame(std::string_view input) {
  using enum DecodedFrame::Kind;
  if (input.size() < sizeof(FrameHeader)) return {kIncomplete};
  const auto header = LoadFixed<FrameHeader>(input.data());
  if (header.inverted_size != ~header.size) return {kCorrupt};
  if (header.size == FrameHeader::kKeepaliveSize) return {kKeepalive};
  if (header.size > kMaxPeerMessageBytes) return {kCorrupt};
  const std::string_view message = input.substr(sizeof(FrameHeader), header.size);
  if (message.size() < header.size) return {kIncomplete};
  if (ComputeVectorChecksum(message) != header.checksum) return {kCorrupt};
  return {kMessage, message};
}

}  // namespace slotkv::io
