// Decides from the reports about two connections whether their equal writes can be two attempts of
// one command. A client resends only after it has given up the first connection without the reply.
#pragma once

#include "replication/resend/origin_table.h"

namespace slotkv::replication {

// No client gives up sooner. So one that closes its side sooner has merely sent its last command,
// and equal writes that wait together need not await each other if they have started this close.
inline constexpr Duration kMinClientTimeout = std::chrono::milliseconds(100);

// kUnprobed lacks only proof that the write's client has not closed the connection.
enum class Evidence : uint8_t { kDistinct, kUnprobed, kIncomplete, kInDoubt };

// A RESP write that the leader has yet to append.
struct ArrivedWrite {
  const protocol::WriteOrigin& origin;
  const OriginConnection& connection;
  Instant arrival_time;
};

// Returns whether `write` may be the resend of `match`.
Evidence CheckForResend(const ArrivedWrite& write, const OriginTable::Match& match);

// Returns whether `write` may be a first attempt that its resend has overtaken. Another connection
// last sent an equal write at `other_time`, unless that was through `gap_end_time`. Its
// resends have waited for it since `protection_time`, which is at most the present.
Evidence CheckForLateAttempt(const ArrivedWrite& write, Instant other_time, Instant gap_end_time,
                             Instant protection_time);

}  // namespace slotkv::replication
