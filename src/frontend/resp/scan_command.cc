#include "frontend/resp/scan_command.h"

#include <fmt/core.h>

#include <algorithm>
#include <array>
#include <charconv>

#include "frontend/core.h"
#include "frontend/resp/resp_session.h"

namespace slotkv::frontend {
namespace {

constexpr size_t kDefaultCount = 10;
constexpr int64_t kMaxCount = 2048;  // Bounds the task that encodes a reply.

// A client may have loaded its map, or scanned another node, this long before it has connected.
constexpr Duration kMaxClientMapAge = std::chrono::hours(1);

constexpr std::array<std::string_view, 5> kAbsentTypes = {"list", "set", "zset", "hash", "stream"};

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

absl::StatusOr<ScanRequest> MakeRequest(uint64_t cursor, const ScanOptions& options) {
  ScanRequest request{.slot = CursorTable::GetSlot(cursor),
                      .includes_later_slots = true,
                      .cursor_hash_bits = CursorTable::kHashBits,
                      .max_entry_count = static_cast<size_t>(std::min(options.count, kMaxCount))};
  if (options.pattern) {
    auto pattern = protocol::GlobPattern::Compile(*options.pattern);
    if (!pattern.ok()) return pattern.status();
    request.key_prefix = pattern->GetLiteralPrefix();
    request.pattern = *std::move(pattern);
  }
  return request;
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
  absl::StatusOr<ScanRequest> request = MakeRequest(cursor, options);
  if (!request.ok()) return call.reply.AddError("ERR " + std::string(request.status().message()));
  // A slot may have moved to a node that the client has already scanned, or does not know.
  const Instant min_time = connection.GetClient().connect_time - kMaxClientMapAge;
  const std::optional<SlotSet> former_slots = core.FindFormerSlots(min_time);
  if (former_slots) {
    const SlotSet slots = *former_slots | *core.GetLedSlots();
    size_t slot = request->slot;
    while (slot < kSlotCount && !slots[slot]) ++slot;
    if (slot == kSlotCount) return BeginReply(call.reply, 0, 0);
    if (slot != request->slot) cursor = request->slot = slot;
  }
  if (former_slots || core.GetNode().ForwardsCommands()) {
    const std::string cursor_text = std::to_string(cursor);
    const std::string count_text = std::to_string(options.count);
    const std::array<std::string_view, 5> arguments = {cursor_text, "count", count_text, "match",
                                                       options.pattern.value_or("")};
    return call.session.StartQuery(OperationType::kClusterScan, request->slot,
                                   Arguments(arguments).first(options.pattern ? 5 : 3));
  }
  // A slot that has arrived may be behind the cursor.
  const uint64_t tag = core.GetScanPath().GetOrderId() + core.GetLedSlotsVersion();
  if (cursor != 0 && !CursorTable::HasTag(cursor, tag)) {
    return call.reply.AddError(
        "ERR invalid cursor: the slots of this node have changed; restart the scan of all nodes");
  }
  request->cursor_tag = tag;
  request->led_slots = core.GetLedSlots();
  request->next_hash = core.GetNode().scan_cursors.RedeemCursor(cursor);
  PendingScan* const scan = core.GetScanPath().StartScan(connection, *std::move(request));
  if (scan != nullptr) call.session.AddBarrier(*scan);
}

std::string GetScannedKeyPrefix(Arguments arguments) {
  ScanOptions options;
  ParseOptions(arguments.subspan(2), options);  // ExecuteScan() reports an error.
  const absl::StatusOr<ScanRequest> request = MakeRequest(/*cursor=*/0, options);
  return request.ok() ? request->key_prefix : "";
}

absl::StatusOr<ScanRequest> DecodeClusterScan(Core& core, Arguments arguments) {
  uint64_t cursor = 0;
  ScanOptions options;
  if (!ParseInteger(arguments.front(), cursor) ||
      !ParseOptions(arguments.subspan(1), options).empty()) {
    return absl::InvalidArgumentError("the arguments of a forwarded SCAN are malformed");
  }
  absl::StatusOr<ScanRequest> request = MakeRequest(cursor, options);
  if (request.ok()) request->next_hash = core.GetNode().scan_cursors.RedeemCursor(cursor);
  return request;
}

void AddScanReply(const PendingScan& scan, protocol::RespWriter& reply) {
  size_t key_count = 0;
  for (ByteReader reader(scan.GetPuts()); !reader.IsAtEnd(); ++key_count) {
    protocol::ReadMutation(reader);
  }
  Core& core = *scan.origin;
  const uint64_t cursor = scan.cursor.is_done
                              ? 0
                              : core.GetNode().scan_cursors.IssueCursor(
                                    scan.slot, scan.cursor.next_hash,
                                    core.GetScanPath().GetOrderId(), scan.request.cursor_tag);
  BeginReply(reply, cursor, key_count);
  for (ByteReader reader(scan.GetPuts()); !reader.IsAtEnd();) {
    reply.AddBulkString(protocol::ReadMutation(reader).key);
  }
}

}  // namespace slotkv::frontend
