#pragma once

#include <string>

#include "frontend/auth/credentials.h"
#include "frontend/batch/deadline_estimator.h"
#include "protocol/resp_writer.h"
#include "replication/lease/read_time.h"

namespace slotkv::frontend {

// kTunnel is the peer port, with its security. See TunnelSession.
enum class Transport : uint8_t { kUnknown, kPlaintext, kTls, kTunnel };

// What a connection keeps when it moves to another core.
struct ClientState {
  bool IsRedisPy() const { return library_name.starts_with("redis-py"); }

  uint64_t id = 0;
  uint64_t source_id = 0;  // See io::ComputeSourceId().
  Instant connect_time;
  bool is_peer = false;  // Another node's ForwardingLink, which the peer port has authenticated.
  bool is_rejected = false;  // It exceeds the connection limit, and only gets an error.
  bool must_evict = false;   // It exceeds the limit until its core closes an unauthenticated one.
  bool is_source_known = false;  // See KnownSources. As of `connect_time`.
  bool is_authenticated = false;
  Identity identity;  // If it is authenticated.
  Transport transport = Transport::kUnknown;
  uint8_t authentication_failure_count = 0;
  PasswordDigest password_digest{};
  bool allows_follower_reads = false;
  bool expects_keep_alive = false;
  bool has_used_keys = false;                 // It counts in NodeState::primary_pins.
  bool is_in_transaction = false;             // Between MULTI and EXEC or DISCARD.
  size_t pipeline_bytes = 0;                  // The consumed input of the current pipeline.
  Duration pipeline_pause = Duration::max();  // See Connection::TakePipelinePause().
  protocol::RespVersion resp_version = protocol::RespVersion::kResp2;
  std::string name;
  std::string library_name;
  std::string library_version;
  replication::ClientClock clock;
  DeadlineEstimator deadline_estimator;
};

}  // namespace slotkv::frontend
