#include "control/catalog/legacy_migration.h"

#include <absl/strings/str_split.h>
#include <spdlog/spdlog.h>

#include <algorithm>

#include "protocol/catalog/legacy_catalog.h"
#include "protocol/slot_hash.h"

namespace slotkv::control {
namespace {

using namespace std::chrono_literals;
using protocol::MigrationStage;

constexpr Duration kReplyTimeout = 200ms;
constexpr Duration kRetryDelay = 5ms;
constexpr size_t kMaxConcurrentShardCount = 32;
// Bounds the memory of the commands while etcd is unavailable.
constexpr size_t kMaxQueuedCommandCount = 128;

}  // namespace

LegacyMigration::LegacyMigration(const CatalogContext& context, Callback<void()> on_progress)
    : context_(context),
      stage_(context.GetHead().migration_stage),
      on_progress_(std::move(on_progress)),
      timer_(context.loop.CreateTimer([this] { SendRequests(); })) {
  timer_->Start(0s);
}

bool LegacyMigration::IsFinished() const {
  return next_shard_index_ == protocol::kLegacyShardCount && shards_.empty() && commands_.empty();
}

void LegacyMigration::SendRequests() {
  for (; next_shard_index_ < protocol::kLegacyShardCount &&
         shards_.size() < kMaxConcurrentShardCount && commands_.size() < kMaxQueuedCommandCount;
       ++next_shard_index_) {
    shards_.push_back({next_shard_index_, {{protocol::GetLegacyShardKey(next_shard_index_)}}});
  }
  const Instant now = context_.loop.GetTime();
  for (Shard& shard : shards_) {
    if (now < shard.next_send_time) continue;
    shard.next_send_time = now + kReplyTimeout;
    const LegacyKeyRequest& request = shard.requests.front();
    const SlotId slot = protocol::ComputeSlot(request.key);
    const Member leader = context_.map->GetAssignment(slot).GetLatestConfiguration().GetLeader();
    if (context_.map->IsResponsive(leader)) context_.host.SendMessage(leader.node, request);
  }
  if (!IsFinished()) timer_->Start(kRetryDelay);
}

void LegacyMigration::HandleReply(const LegacyKeyReply& reply) {
  const auto shard = std::ranges::find_if(
      shards_, [&](const Shard& other) { return other.requests.front() == reply.request; });
  if (shard == shards_.end()) return;
  shard->next_send_time = reply.value ? Instant::min() : context_.loop.GetTime() + kRetryDelay;
  if (!reply.value) return;
  shard->requests.pop_front();
  if (protocol::ParseLegacyShardKey(reply.request.key)) {
    HandleShardValue(*shard, *reply.value);
  } else {
    HandleImportList(*shard, reply.request.key, *reply.value);
  }
  if (shard->requests.empty()) {
    QueueCommands(*shard);
    shards_.erase(shard);
    on_progress_();
  }
  SendRequests();
}

void LegacyMigration::HandleShardValue(Shard& shard, std::string_view value) const {
  if (value.empty()) return;
  const std::string key = protocol::GetLegacyShardKey(shard.index);
  absl::StatusOr<protocol::LegacyShard> contents = protocol::DecodeLegacyShard(value);
  if (!contents.ok()) {
    spdlog::warn("the key {} is kept as an ordinary key: {}", key,
                 std::string(contents.status().message()));
    return;
  }
  const bool should_delete = stage_ == MigrationStage::kDeletingKeys;
  for (const protocol::TableRecord& table : contents->tables) {
    // An interrupted drop can also leave a list, but that has no unfinished import.
    if (table.state == protocol::TableState::kImporting ||
        (should_delete && table.state == protocol::TableState::kDropping)) {
      shard.requests.push_back({protocol::GetLegacyImportListKey(table.id), should_delete});
    }
  }
  // The shard goes last, because it names the other keys.
  if (should_delete) return shard.requests.push_back({key, should_delete});
  shard.tables = {std::move(contents->tables),
                  contents->last_sequence * protocol::kLegacyShardCount + shard.index};
}

void LegacyMigration::HandleImportList(Shard& shard, const std::string& key,
                                       const std::string& value) {
  const std::vector<std::string> names = absl::StrSplit(value, '\n', absl::SkipEmpty());
  for (protocol::TableRecord& table : shard.tables.tables) {
    if (protocol::GetLegacyImportListKey(table.id) != key) continue;
    for (const std::string& name : names) {
      table.restore_id = protocol::ParseLegacyRestoreName(name).value_or(table.restore_id);
      shard.jobs.push_back({table.id, name});
    }
  }
}

void LegacyMigration::QueueCommands(Shard& shard) {
  const auto add_command = [this](protocol::CatalogCommand command) {
    commands_.push_back(EncodeRecord(protocol::LoggedCommand{.command = std::move(command)}));
  };
  if (shard.tables.last_table_id != 0 || !shard.tables.tables.empty()) {
    add_command(std::move(shard.tables));
  }
  for (protocol::MigrateJob& job : shard.jobs) add_command(std::move(job));
}

void LegacyMigration::RemoveCommands(const protocol::CatalogBatch& batch) {
  for (const std::string& command : batch.commands) std::erase(commands_, command);
}

}  // namespace slotkv::control
