#include "control/catalog/legacy_migration.h"

#include <absl/strings/str_split.h>
#include <spdlog/spdlog.h>

#include "protocol/catalog/legacy_catalog.h"
#include "protocol/slot_hash.h"

namespace slotkv::control {
namespace {

using namespace std::chrono_literals;
using protocol::MigrationStage;

constexpr Duration kReplyTimeout = 200ms;
constexpr Duration kRetryDelay = 2ms;
// Bounds the memory of the commands while etcd is unavailable.
constexpr size_t kMaxQueuedCommandCount = 64;

}  // namespace

LegacyMigration::LegacyMigration(const CatalogContext& context, Callback<void()> on_progress)
    : context_(context),
      stage_(context.GetHead().migration_stage),
      on_progress_(std::move(on_progress)),
      retry_timer_(context.loop.CreateTimer([this] { SendRequest(); })) {
  StartRequest({protocol::GetLegacyShardKey(0)});
}

void LegacyMigration::StartRequest(LegacyKeyRequest request) {
  request_ = std::move(request);
  SendRequest();
}

void LegacyMigration::SendRequest() {
  if (!request_) return;
  if (commands_.size() >= kMaxQueuedCommandCount) return retry_timer_->Start(kRetryDelay);
  retry_timer_->Start(kReplyTimeout);
  const SlotId slot = protocol::ComputeSlot(request_->key);
  const Member leader = context_.map->GetAssignment(slot).GetLatestConfiguration().GetLeader();
  if (context_.map->IsResponsive(leader)) context_.host.SendMessage(leader.node, *request_);
}

void LegacyMigration::HandleReply(const LegacyKeyReply& reply) {
  if (reply.request != request_) return;
  if (!reply.value) return retry_timer_->Start(kRetryDelay);
  if (!reply.request.should_delete) {
    if (protocol::ParseLegacyShardKey(reply.request.key)) {
      HandleShard(*reply.value);
    } else {
      HandleImportList(reply.request.key, *reply.value);
    }
  }
  if (later_requests_.empty()) return FinishShard();
  StartRequest(std::move(later_requests_.front()));
  later_requests_.pop_front();
}

void LegacyMigration::HandleShard(std::string_view value) {
  if (value.empty()) return;
  const std::string key = protocol::GetLegacyShardKey(shard_index_);
  absl::StatusOr<protocol::LegacyShard> shard = protocol::DecodeLegacyShard(value);
  if (!shard.ok()) {
    spdlog::warn("the key {} is kept as an ordinary key: {}", key,
                 std::string(shard.status().message()));
    return;
  }
  const bool should_delete = stage_ == MigrationStage::kDeletingKeys;
  for (const protocol::TableRecord& table : shard->tables) {
    // An interrupted drop can also leave a list, but that has no unfinished import.
    if (table.state == protocol::TableState::kImporting ||
        (should_delete && table.state == protocol::TableState::kDropping)) {
      later_requests_.push_back({protocol::GetLegacyImportListKey(table.id), should_delete});
    }
  }
  // The shard goes last, because it names the other keys.
  if (should_delete) return later_requests_.push_back({key, should_delete});
  tables_ = {std::move(shard->tables),
             shard->last_sequence * protocol::kLegacyShardCount + shard_index_};
}

void LegacyMigration::HandleImportList(const std::string& key, const std::string& value) {
  const std::vector<std::string> names = absl::StrSplit(value, '\n', absl::SkipEmpty());
  for (protocol::TableRecord& table : tables_.tables) {
    if (protocol::GetLegacyImportListKey(table.id) != key) continue;
    for (const std::string& name : names) {
      table.restore_id = protocol::ParseLegacyRestoreName(name).value_or(table.restore_id);
      jobs_.push_back({table.id, name});
    }
  }
}

void LegacyMigration::FinishShard() {
  const auto add_command = [this](protocol::CatalogCommand command) {
    commands_.push_back(EncodeRecord(protocol::LoggedCommand{.command = std::move(command)}));
  };
  if (tables_.last_table_id != 0 || !tables_.tables.empty())
    add_command(std::exchange(tables_, {}));
  for (protocol::MigrateJob& job : std::exchange(jobs_, {})) add_command(std::move(job));
  request_.reset();
  if (++shard_index_ < protocol::kLegacyShardCount) {
    StartRequest({protocol::GetLegacyShardKey(shard_index_)});
  }
  if (!request_ || !commands_.empty()) on_progress_();
}

void LegacyMigration::RemoveCommands(const protocol::CatalogBatch& batch) {
  for (const std::string& command : batch.commands) std::erase(commands_, command);
}

}  // namespace slotkv::control
