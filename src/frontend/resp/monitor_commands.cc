#include "frontend/resp/monitor_commands.h"

#include <absl/strings/escaping.h>
#include <absl/strings/numbers.h>
#include <fmt/core.h>

#include <map>

#include "frontend/core.h"
#include "frontend/resp/resp_session.h"

namespace slotkv::frontend {
namespace {

using protocol::RespWriter;

constexpr int64_t kDefaultSlowRequestCount = 10;

NodeState& GetNode(CommandCall& call) { return call.session.GetConnection().GetCore().GetNode(); }

// Runs `collect` on each core, and then `add_reply` on the control loop with all their items.
template <typename Item>
void GatherFromCores(CommandCall& call, std::vector<Item> (*collect)(Core&),
                     Callback<void(RespWriter&, std::vector<Item>&)> add_reply) {
  struct Gathering {
    RespWriter reply;
    Callback<void()> on_done;
    decltype(add_reply) on_items;
    size_t remaining_core_count = 0;
    std::vector<Item> items;
  };
  call.session.StartControlOperation(
      [&node = GetNode(call), collect, add_reply = std::move(add_reply)](
          RespWriter reply, Callback<void()> on_done) mutable {
        const auto gathering = std::make_shared<Gathering>(
            Gathering{reply, std::move(on_done), std::move(add_reply), node.cores.size()});
        for (const auto& core : node.cores) {
          node.context.control_loop.Post(
              core->GetLoop().GetIndex(), [&core = *core, collect, gathering] {
                core.GetLoop().Post(kControlLoop, [gathering, items = collect(core)] {
                  gathering->items.insert(gathering->items.end(), items.begin(), items.end());
                  if (--gathering->remaining_core_count > 0) return;
                  gathering->on_items(gathering->reply, gathering->items);
                  gathering->on_done();
                });
              });
        }
      });
}

std::vector<SlowRequest> CopySlowRequests(Core& core) {
  const std::span<const SlowRequest> entries = core.GetRequestMonitor().GetSlowLog().GetEntries();
  return {entries.begin(), entries.end()};
}

std::vector<SlowRequest> ClearSlowRequests(Core& core) {
  core.GetRequestMonitor().GetSlowLog().Clear();
  return {};
}

std::vector<HotKey> ListHotKeys(Core& core) {
  return core.GetRequestMonitor().GetHotKeys().ListHotKeys(core.GetLoop().GetTime());
}

std::string FormatKey(const KeyPrefix& key) {
  std::string text = absl::CHexEscape({key.GetBytes().data(), key.GetBytes().size()});
  if (key.GetOmittedSize() == 0) return text;
  return fmt::format("{}... ({} more bytes)", text, key.GetOmittedSize());
}

// Clients expect exactly the six elements that Redis has, so the cause is the last argument.
void AddSlowRequest(RespWriter& reply, const SlowRequest& request, const io::EventLoop& loop) {
  const Duration age = loop.GetTime() - request.arrival_time - request.duration;
  reply.BeginArray(6);
  reply.AddInteger(request.id);
  reply.AddInteger((loop.GetUnixTimeMs() - age / std::chrono::milliseconds(1)) / 1000);
  reply.AddInteger(request.duration / std::chrono::microseconds(1));
  reply.BeginArray(request.item_count > 1 ? 4 : 3);
  reply.AddBulkString(request.command);
  reply.AddBulkString(FormatKey(request.first_key));
  if (request.item_count > 1) {
    reply.AddBulkString(fmt::format("... ({} more)", request.item_count - 1));
  }
  reply.AddBulkString(fmt::format("(cause: {})", request.cause));
  reply.AddBulkString(fmt::format("id={}", request.client_id));
  reply.AddBulkString(request.client_name.GetBytes());
}

void AddHotKeys(RespWriter& reply, std::vector<HotKey>& keys) {
  std::map<uint64_t, HotKey> keys_by_hash;
  for (const HotKey& key : keys) {
    const auto [entry, is_new] = keys_by_hash.emplace(key.hash, key);
    if (is_new) continue;
    entry->second.read_count += key.read_count;
    entry->second.write_count += key.write_count;
  }
  keys.clear();
  for (const auto& [hash, key] : keys_by_hash) keys.push_back(key);
  std::ranges::stable_sort(keys, std::greater{}, &HotKey::GetSampleCount);
  keys.resize(std::min(keys.size(), HotKeyTable::kMaxKeyCount));
  constexpr int64_t kRatePerSample =
      RequestMonitor::kKeysPerSample / (HotKeyTable::kWindow / std::chrono::seconds(1));
  std::string text;
  for (const HotKey& key : keys) {
    text += fmt::format("{} {} {} {}\n", key.slot, key.read_count * kRatePerSample,
                        key.write_count * kRatePerSample, FormatKey(key.key));
  }
  reply.AddText(text);
}

}  // namespace

void ExecuteSlowLogGet(CommandCall& call) {
  if (call.arguments.size() > 3) return call.reply.AddError(FormatArityError("slowlog|get"));
  int64_t count = kDefaultSlowRequestCount;
  if (call.arguments.size() == 3 &&
      (!absl::SimpleAtoi({call.arguments[2].data(), call.arguments[2].size()}, &count) ||
       count < -1)) {
    return call.reply.AddError("ERR count should be greater than or equal to -1");
  }
  GatherFromCores<SlowRequest>(
      call, CopySlowRequests,
      [&loop = GetNode(call).context.control_loop,
       max_count = std::min(static_cast<size_t>(count), SlowLog::kCapacity)](
          RespWriter& reply, std::vector<SlowRequest>& requests) {
        const auto latest = std::span(requests).first(std::min(requests.size(), max_count));
        std::ranges::partial_sort(requests, requests.begin() + std::ssize(latest), std::greater{},
                                  &SlowRequest::id);
        reply.BeginArray(latest.size());
        for (const SlowRequest& request : latest) AddSlowRequest(reply, request, loop);
      });
}

void ExecuteSlowLogLength(CommandCall& call) {
  GatherFromCores<SlowRequest>(call, CopySlowRequests, [](RespWriter& reply, auto& requests) {
    reply.AddInteger(std::min(requests.size(), SlowLog::kCapacity));
  });
}

void ExecuteSlowLogReset(CommandCall& call) {
  GatherFromCores<SlowRequest>(call, ClearSlowRequests,
                               [](RespWriter& reply, auto&) { reply.AddSimpleString("OK"); });
}

void ExecuteHotKeys(CommandCall& call) { GatherFromCores<HotKey>(call, ListHotKeys, AddHotKeys); }

void ExecuteHotSlots(CommandCall& call) {
  call.session.StartControlOperation(
      [&host = GetNode(call).context.host](RespWriter reply, Callback<void()> on_done) {
        constexpr size_t kMaxSlotCount = 16;
        const std::span<const protocol::SlotLoad> slots = host.GetLoadReport().slots;
        std::string text;
        for (const auto& [slot, rates] : slots.first(std::min(slots.size(), kMaxSlotCount))) {
          text += fmt::format("{} {} {}\n", slot, rates.read_rate, rates.write_rate);
        }
        reply.AddText(text);
        on_done();
      });
}

}  // namespace slotkv::frontend
