#include "frontend/resp/scan_command.h"

#include <fmt/core.h>

#include <algorithm>
#include <array>
#include <charconv>

#include "frontend/core.h"
#include "frontend/resp/resp_session.h"

namespace slotkv::frontend {
namespace {

// From its lowest bit, a cursor holds the slot, a tag of the node's key order and of the leaders
// of all slots, and the leading bits of the next hash. That is 53 bits, since some JavaScript
// clients keep a cursor in a double.
constexpr int kSlotBits = 14;
constexpr int kTagBits = 15;
constexpr int kHashBits = 24;
constexpr uint64_t kTagMask = (1 << kTagBits) - 1;
// Clients ask each node once, so none would return the keys of a slot that has changed its leader.
// That can also happen between two other nodes, while a client scans this one.
constexpr std::string_view kLeaderChangeError =
    "ERR a slot has changed its leader during the scan; repeat the scan on every node";
constexpr size_t kDefaultCount = 10;
constexpr int64_t kMaxCount = 2048;  // Bounds the task that encodes a reply.

constexpr std::array<std::string_view, 5> kAbsentTypes = {"list", "set", "zset", "hash", "stream"};

// Never zero, so that only the end of a scan has the cursor 0.
uint64_t ComputeTag(uint64_t order_id, const LedSlots& led_slots) {
  return (order_id ^ led_slots.hash) % kTagMask + 1;
}

uint64_t EncodeCursor(const PendingScan& scan, protocol::ScanPosition position) {
  const uint64_t hash_bits = position.next_hash >> (64 - kHashBits);
  const uint64_t tag = ComputeTag(position.order_id, *scan.request.led_slots);
  return (hash_bits << kTagBits | tag) << kSlotBits | scan.slot;
}

// Returns false if the cursor is of another key order, or of other leaders.
bool DecodeCursor(uint64_t cursor, uint64_t order_id, ScanRequest& request) {
  request.slot = cursor % kSlotCount;
  request.next_hash = cursor >> (kSlotBits + kTagBits) << (64 - kHashBits);
  return cursor < kSlotCount ||
         (cursor >> kSlotBits & kTagMask) == ComputeTag(order_id, *request.led_slots);
}

template <typename Integer>
bool ParseInteger(std::string_view text, Integer& value) {
  const auto [end, error] = std::from_chars(text.begin(), text.end(), value);
  return error == std::errc() && end == text.end();
}

struct ScanOptions {
  std::optional<std::string_view> pattern;
  int64_t count = kDefaultCount;
  bool selects_strings = true;
};

// Returns an error reply, or an empty string.
std::string ParseOptions(Arguments arguments, ScanOptions& options) {
  for (; arguments.size() >= 2; arguments = arguments.subspan(2)) {
    const std::string_view value = arguments[1];
    if (MatchesKeyword(arguments[0], "match")) {
      options.pattern = value;
    } else if (MatchesKeyword(arguments[0], "count")) {
      if (!ParseInteger(value, options.count)) return "ERR value is not an integer or out of range";
      if (options.count < 1) break;
    } else if (MatchesKeyword(arguments[0], "type")) {
      const auto is_named = [&](std::string_view type) { return MatchesKeyword(value, type); };
      options.selects_strings = is_named("string");
      if (!options.selects_strings && std::ranges::none_of(kAbsentTypes, is_named)) {
        return fmt::format("ERR unknown type name '{}'", EscapeArgument(value));
      }
    } else {
      break;
    }
  }
  return arguments.empty() ? "" : "ERR syntax error";
}

void BeginReply(protocol::RespWriter& reply, uint64_t cursor, size_t key_count) {
  reply.BeginArray(2);
  reply.AddBulkString(std::to_string(cursor));
  reply.BeginArray(key_count);
}

}  // namespace

void ExecuteScan(CommandCall& call) {
  uint64_t cursor = 0;
  if (!ParseInteger(call.arguments[1], cursor)) return call.reply.AddError("ERR invalid cursor");
  ScanOptions options;
  if (const std::string error = ParseOptions(call.arguments.subspan(2), options); !error.empty()) {
    return call.reply.AddError(error);
  }
  if (!options.selects_strings) return BeginReply(call.reply, 0, 0);
  if (!call.session.AdmitSerialCommand()) return;

  Connection& connection = call.session.GetConnection();
  Core& core = connection.GetCore();
  if (core.GetMap().version == 0) return call.reply.AddError(kNoMapError);
  // No redirect would tell the client about a node that its map lacks.
  if (uint64_t& known_hash = connection.GetClient().known_leaders_hash;
      cursor == 0 && known_hash != 0 && known_hash != core.GetLedSlots()->leaders_hash) {
    known_hash = core.GetLedSlots()->leaders_hash;
    return call.reply.AddError(
        "CLUSTERDOWN other nodes lead slots now; reload the slot map and repeat the scan");
  }
  ScanRequest request{.led_slots = core.GetLedSlots(),
                      .cursor_hash_bits = kHashBits,
                      .max_entry_count = static_cast<size_t>(std::min(options.count, kMaxCount))};
  if (options.pattern) {
    auto pattern = protocol::GlobPattern::Compile(*options.pattern);
    if (!pattern.ok()) return call.reply.AddError("ERR " + std::string(pattern.status().message()));
    request.key_prefix = pattern->GetLiteralPrefix();
    request.pattern = *std::move(pattern);
  }
  ScanPath& path = core.GetScanPath();
  if (!DecodeCursor(cursor, path.GetOrderId(), request)) {
    return call.reply.AddError(kLeaderChangeError);
  }
  PendingScan* const scan = path.StartScan(connection, std::move(request));
  if (scan != nullptr) call.session.AddBarrier(*scan);
}

void AddScanReply(const PendingScan& scan, protocol::RespWriter& reply) {
  // After the last page, this node cannot report that a pending change has taken effect.
  const LedSlots& led_slots = *scan.origin->GetLedSlots();
  if (scan.status == ReadStatus::kMoved || led_slots.hash != scan.request.led_slots->hash ||
      (scan.cursor.is_done && led_slots.has_pending_change)) {
    return reply.AddError(kLeaderChangeError);
  }
  size_t key_count = 0;
  for (ByteReader reader(scan.GetPuts()); !reader.IsAtEnd(); ++key_count) {
    protocol::ReadMutation(reader);
  }
  const auto header = LoadFixed<protocol::ScanPageHeader>(scan.page.data());
  BeginReply(reply, scan.cursor.is_done ? 0 : EncodeCursor(scan, header.next_position), key_count);
  for (ByteReader reader(scan.GetPuts()); !reader.IsAtEnd();) {
    reply.AddBulkString(protocol::ReadMutation(reader).key);
  }
}

}  // namespace slotkv::frontend
