#include "frontend/monitoring/request_monitor.h"

namespace slotkv::frontend {
namespace {

constexpr std::string_view kForwardingCause = "forwarding";

std::string_view GetReadCommand(const PendingRead& read) {
  if (read.type == OperationType::kExists) {
    return read.reply_format == ReplyFormat::kDefault ? "EXISTS" : "TTL";
  }
  return read.type == OperationType::kMultiGet ? "MGET" : "GET";
}

std::string_view GetReadCause(const PendingRead& read, bool has_read_flash) {
  const PendingRead::State& state = read.state;
  if (state.has_met_corruption) return "corruption";
  if (state.has_met_expired_key) return "expiry";
  if (state.has_requested_confirmation) return "confirmation";
  if (state.contention_count > 0) return "contention";
  if (state.hold_time.has_value() || state.status == ReadStatus::kUnavailable) return "held";
  return has_read_flash ? "flash" : "execution";
}

std::string_view GetWriteCommand(const WritePart& write) {
  const auto type = LoadFixed<protocol::MutationType>(write.mutations.data());
  return type == protocol::MutationType::kPut ? "SET" : "DEL";
}

std::string_view GetFirstKey(const WritePart& write) {
  ByteReader reader(write.mutations);
  return protocol::ReadMutation(reader).key;
}

}  // namespace

void RequestMonitor::RecordRead(const PendingRead& read) {
  if (read.state.status == ReadStatus::kMoved) return;
  const Duration latency = loop_.GetTime() - read.state.time.arrival_time;
  const bool has_read_flash = read.type != OperationType::kExists &&
                              std::ranges::count(read.lookups, storage::Lookup::Result::kOnFlash,
                                                 &storage::Lookup::result) > 0;
  (has_read_flash ? stats_.flash_reads : stats_.memory_reads).Record(latency, read.lookups.size());
  if (latency < slow_threshold_) return;
  AddSlowRequest(*read.context,
                 {.arrival_time = read.state.time.arrival_time,
                  .duration = latency,
                  .command = GetReadCommand(read),
                  .cause = GetReadCause(read, has_read_flash),
                  .item_count = read.lookups.size()},
                 [&] { return read.lookups.front().key; });
}

void RequestMonitor::RecordWrite(const WritePart& write, Instant now) {
  if (write.status == protocol::KeyStatus::kMoved) return;
  const Duration latency = now - write.parent->arrival_time;
  stats_.writes.Record(latency, 1);
  const auto get_key = [&] { return GetFirstKey(write); };
  stride_.VisitSamples(1,
                       [&](size_t) { hot_keys_.RecordSample(get_key(), write.slot, true, now); });
  if (latency < slow_threshold_) return;
  const bool was_held = write.parent->is_held || write.status == protocol::KeyStatus::kUnavailable;
  AddSlowRequest(*write.parent->context,
                 {.arrival_time = write.parent->arrival_time,
                  .duration = latency,
                  .command = GetWriteCommand(write),
                  .cause = was_held ? "held" : "commit",
                  .item_count = 1},
                 get_key);
}

void RequestMonitor::RecordForwardedCommand(const Operation& operation) {
  const auto add_request = [&](Instant arrival_time, std::string_view command, size_t item_count,
                               absl::FunctionRef<std::string_view()> get_key) {
    const Duration latency = loop_.GetTime() - arrival_time;
    if (latency < slow_threshold_) return;
    AddSlowRequest(*operation.context,
                   {.arrival_time = arrival_time,
                    .duration = latency,
                    .command = command,
                    .cause = kForwardingCause,
                    .item_count = item_count},
                   get_key);
  };
  if (IsWrite(operation.type)) {
    const auto& write = static_cast<const PendingWrite&>(operation);
    add_request(write.arrival_time, GetWriteCommand(write), 1, [&] { return GetFirstKey(write); });
  } else if (IsKeyRead(operation.type)) {
    const auto& read = static_cast<const PendingRead&>(operation);
    add_request(read.state.time.arrival_time, GetReadCommand(read), read.lookups.size(),
                [&] { return read.lookups.front().key; });
  }
}

void RequestMonitor::RecordFetchedKeys(RequestContext& context, size_t key_count,
                                       std::string_view first_key) {
  const Duration latency = loop_.GetTime() - context.GetArrivalTime();
  if (latency < slow_threshold_) return;
  AddSlowRequest(context,
                 {.arrival_time = context.GetArrivalTime(),
                  .duration = latency,
                  .command = "GET",
                  .cause = kForwardingCause,
                  .item_count = key_count},
                 [&] { return first_key; });
}

void RequestMonitor::RecordImmediateReads(RequestContext& context, bool was_stalled) {
  const size_t key_count = std::exchange(immediate_read_count_, 0);
  const Duration latency = loop_.GetTime() - context.GetArrivalTime();
  stats_.memory_reads.Record(latency, key_count);
  if (latency < slow_threshold_) [[likely]] {
    return;
  }
  AddSlowRequest(context,
                 {.arrival_time = context.GetArrivalTime(),
                  .duration = latency,
                  .command = "GET",
                  .cause = was_stalled ? "backpressure" : "execution",
                  .item_count = key_count},
                 [this] { return first_immediate_key_; });
}

void RequestMonitor::AddSlowRequest(RequestContext& context, SlowRequest request,
                                    absl::FunctionRef<std::string_view()> get_key) {
  request.client_id = context.GetClient().id;
  SlowRequest* const entry = slow_log_.Add(request);
  if (entry == nullptr) return;
  entry->first_key = KeyPrefix(get_key());
  entry->client_name = decltype(entry->client_name)(context.GetClient().name);
  stats_.slow_request_count.Add();
}

}  // namespace slotkv::frontend
