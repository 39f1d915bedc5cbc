// The server's side of the batch protocol, for scripted servers.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/check.h"
#include "protocol/batch_request.h"
#include "protocol/routing_table.h"
#include "protocol/scan_format.h"

namespace slotkv::client {

struct RequestItem {
  std::string key;                   // Of a scan: the key prefix.
  std::optional<std::string> value;  // Of a put.
  protocol::WriteItemHeader write_header{};
  protocol::ScanItemHeader scan_header{};
};

struct RequestFrame {
  protocol::FrameHeader header;
  std::string body;
  std::vector<RequestItem> items;
  protocol::RequestTiming timing;
  protocol::ClockClaim clock_claim;
  std::string table_checks;
};

// Removes the first frame from `input`, if it is complete.
inline std::optional<RequestFrame> TakeRequestFrame(std::string& input) {
  ByteReader input_reader(input);
  RequestFrame frame{.header = input_reader.ReadFixed<protocol::FrameHeader>()};
  frame.body = input_reader.ReadBytes(frame.header.body_size);
  if (!input_reader.IsValid()) return std::nullopt;
  input.erase(0, sizeof(frame.header) + frame.body.size());
  if (frame.header.type == protocol::FrameType::kHello) return frame;
  ByteReader reader(frame.body);
  frame.timing = protocol::ReadRequestTiming(frame.header, reader);
  frame.clock_claim = protocol::ReadClockClaim(frame.header, reader);
  frame.table_checks = protocol::ReadTableChecks(frame.header, reader);
  for (uint32_t index = 0; index < frame.header.item_count; ++index) {
    RequestItem& item = frame.items.emplace_back();
    if (frame.header.type == protocol::FrameType::kGet) {
      item.key = reader.ReadBytes(reader.ReadFixed<uint16_t>());
      continue;
    }
    if (frame.header.type == protocol::FrameType::kScan) {
      const protocol::ScanItem scan = protocol::ReadScanItem(reader);
      item.key = scan.key_prefix;
      item.scan_header = scan.header;
      continue;
    }
    item.write_header = reader.ReadFixed<protocol::WriteItemHeader>();
    if ((item.write_header.flags & protocol::kOptionsFlag) != 0) {
      reader.ReadBytes(reader.ReadFixed<protocol::WriteOptions>().expected_value_size);
    }
    const protocol::Mutation mutation = protocol::ReadMutation(reader);
    item.key = mutation.key;
    if (mutation.type == protocol::MutationType::kPut) item.value = mutation.value;
  }
  SLOTKV_CHECK(frame.items.empty() || (reader.IsValid() && reader.IsAtEnd()));
  return frame;
}

inline std::string EncodeFrame(protocol::FrameType type, std::string_view body, uint32_t tag = 0,
                               size_t item_count = 0) {
  const protocol::FrameHeader header{.type = type,
                                     .body_size = static_cast<uint32_t>(body.size()),
                                     .tag = tag,
                                     .item_count = static_cast<uint32_t>(item_count)};
  return std::string(AsBytes(header)).append(body);
}

inline std::string EncodeHelloReply(uint64_t unix_time_ms, std::string_view cluster_id = "own",
                                    MapVersion map_version = 1) {
  std::string body(AsBytes(protocol::HelloReply{unix_time_ms, map_version}));
  return EncodeFrame(protocol::FrameType::kHelloReply, body.append(cluster_id));
}

inline std::string SetFlags(std::string frame, uint8_t flags) {
  frame[offsetof(protocol::FrameHeader, flags)] = static_cast<char>(flags);
  return frame;
}

inline std::string EncodeHelloReplyWithClock(uint64_t monotonic_time_ns,
                                             uint8_t flags = protocol::kClockFlag) {
  const std::string body(AsBytes(protocol::HelloReply{1, 1, monotonic_time_ns}));
  return SetFlags(EncodeFrame(protocol::FrameType::kHelloReply, body + "own"), flags);
}

inline std::string EncodeError(uint32_t tag, protocol::ErrorCode code, std::string_view message) {
  return EncodeFrame(protocol::FrameType::kError, std::string(AsBytes(code)).append(message), tag);
}

// Node `i` has `addresses[i]`. `leaders` lead equal, consecutive ranges of slots.
inline std::string EncodeRoutes(MapVersion version, const std::vector<std::string>& addresses,
                                const std::vector<NodeId>& leaders) {
  protocol::SlotMap map{.version = version};
  for (size_t node = 0; node < addresses.size(); ++node) {
    map.nodes[node].client_address = addresses[node];
  }
  for (size_t index = 0; index < leaders.size(); ++index) {
    protocol::SlotRange& range = map.ranges.emplace_back();
    range.first = static_cast<SlotId>(index * kSlotCount / leaders.size());
    range.last = static_cast<SlotId>((index + 1) * kSlotCount / leaders.size() - 1);
    range.assignment.target = {leaders[index]};
  }
  return EncodeFrame(protocol::FrameType::kRoutes, protocol::EncodeRoutingTable(map));
}

// Returns a frame with the result of one item.
inline std::string EncodeResult(uint32_t tag, size_t item_index, protocol::KeyStatus status,
                                std::string_view payload = {}, uint8_t flags = 0) {
  const protocol::ResultHeader header{static_cast<uint16_t>(item_index), status, flags,
                                      static_cast<uint32_t>(payload.size())};
  return EncodeFrame(protocol::FrameType::kResults, std::string(AsBytes(header)).append(payload),
                     tag, 1);
}

}  // namespace slotkv::client
