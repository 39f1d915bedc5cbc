// The handshake and the frames of peer connections. docs/formats/peer-transport.md specifies them.
#pragma once

#include <absl/status/status.h>

#include <array>
#include <string>
#include <string_view>

#include "base/bytes.h"
#include "io/peer/peer_transport.h"

namespace slotkv::io {

// What one process proves to its peers.
struct PeerIdentity {
  Member member;
  std::string cluster_id;
  PeerSecurity security;
};

// Returns the secrets that `security` accepts. A dialer proves the first.
std::span<const std::string> GetPeerSecrets(const PeerSecurity& security);

struct PeerHello {
  static constexpr uint32_t kMagic = 0x50564B53;  // "SKVP".
  static constexpr uint16_t kVersion = 3;
  static constexpr uint32_t kSupportsTls = 1;
  static constexpr uint32_t kRequiresTls = 2;
  static constexpr uint32_t kCarriesRequests = 4;  // Of a dialer; see RequestChannel.

  uint32_t magic = kMagic;
  uint16_t version = kVersion;
  NodeId node = kNoNode;
  Incarnation incarnation = 0;
  uint64_t cluster_checksum = 0;  // Tells a wrong cluster from a wrong secret.
  std::array<uint64_t, 2> nonce{};
  LoopIndex source_loop = 0;  // The acceptor leaves both loops zero.
  LoopIndex target_loop = 0;
  uint32_t flags = 0;
};
static_assert(sizeof(PeerHello) == 48);

enum class PeerRole : uint8_t { kDialer = 1, kAcceptor = 2 };

using PeerProof = std::array<unsigned char, 32>;

struct PeerHandshake {
  bool CarriesRequests() const { return (dialer.flags & PeerHello::kCarriesRequests) != 0; }

  PeerHello acceptor;
  PeerHello dialer;
};

// What the handshake of one connection uses.
struct PeerSession {
  PeerHandshake hellos;
  std::string secret;
  bool is_encrypted = false;
};

// Draws the nonce from `loop`.
PeerHello MakeHello(const PeerIdentity& identity, EventLoop& loop);
// Checks that `hello` comes from another node of the same cluster and protocol version, and that
// neither side requires TLS while the other lacks it.
absl::Status CheckHello(const PeerIdentity& identity, const PeerHello& hello,
                        bool allows_self = false);
PeerProof ComputeProof(const PeerIdentity& identity, const PeerSession& session, PeerRole role);
// Checks the `proof` that the peer with `role` sent, in constant time.
absl::Status CheckProof(const PeerIdentity& identity, const PeerSession& session, PeerRole role,
                        const PeerProof& proof);
// Checks that `security` accepts the secret and the transport of `session`.
absl::Status CheckSession(const PeerSecurity& security, const PeerSession& session);

struct FrameHeader {
  static constexpr uint32_t kKeepaliveSize = UINT32_MAX;  // No message follows.

  uint32_t size = kKeepaliveSize;
  uint32_t inverted_size = 0;  // Exposes a damaged size before the receiver waits for the message.
  uint64_t checksum = 0;
};

// Returns the FrameHeader of the concatenation of `header` and `payload`. It allocates.
FrameHeader MakeFrameHeader(std::string_view header, std::string_view payload);
// Stores a FrameHeader, `header` and `payload` at `destination`.
void StoreFrame(char* destination, std::string_view header, std::string_view payload);

struct DecodedFrame {
  enum class Kind : uint8_t { kIncomplete, kCorrupt, kKeepalive, kMessage };

  Kind kind = Kind::kIncomplete;
  std::string_view message;  // The frame ends sizeof(FrameHeader) + message.size() after its start.
};

// Decodes the frame at the start of `input`.
DecodedFrame DecodeFrame(std::string_view input);

}  // namespace slotkv::io
