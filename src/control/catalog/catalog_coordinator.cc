#include "control/catalog/catalog_coordinator.h"

#include <algorithm>

#include "base/instrumentation.h"
#include "control/catalog/catalog_recovery.h"
#include "control/catalog/catalog_requests.h"
#include "protocol/catalog/name_index.h"

namespace slotkv::control {
namespace {

using namespace std::chrono_literals;
using protocol::CatalogHead;
using protocol::MigrationStage;

// A batch ends with the command that exceeds this size.
constexpr size_t kMaxBatchBytes = 8 * kKiB;
// An idle controller removes the last batch from the map after this long.
constexpr Duration kBatchLifetime = 100ms;
// A live node that misses a batch refuses table requests until it has a snapshot. To avoid that, a
// batch stays in the map for up to this long.
constexpr Duration kMaxInstallationDelay = 500ms;
constexpr Duration kPollInterval = 50ms;
constexpr Duration kProgressRequestInterval = 200ms;
constexpr Duration kCommandLifetime = 3 * CatalogRequests::kResendInterval;
// Longer than a failover, and shorter than the default timeout of the writes that wait.
constexpr Duration kMaxFreezeDuration = 5s;
// If an abort takes longer, the nodes end the freeze without it.
constexpr Duration kMaxAbortDuration = 1s;
constexpr size_t kMaxQueuedBytes = 512 * kKiB;
constexpr uint64_t kMaxVersionGap = 1 << 24;

bool MayAssignIds(const protocol::ClientCommand& command) {
  return std::holds_alternative<protocol::CreateTable>(command) ||
         std::holds_alternative<protocol::CreateVersion>(command) ||
         std::holds_alternative<protocol::BeginJob>(command);
}

}  // namespace

CatalogCoordinator::CatalogCoordinator(const CatalogContext& context)
    : context_(context), step_timer_(context.loop.CreateTimer([this] { TakeStep(); })) {}

bool CatalogCoordinator::IsController() const {
  return context_.map->controller == context_.map->GetCurrentMember(context_.node);
}

void CatalogCoordinator::Update() {
  const CatalogHead& head = context_.GetHead();
  if (std::exchange(head_version_, head.map_version) != head.map_version) {
    head_time_ = context_.loop.GetTime();
    retry_time_ = Instant::min();
  }
  const auto& publications = context_.replica.GetCatalog().GetPendingPublications();
  if (!publications.empty() && publications.front().freeze_version > timed_freeze_version_) {
    timed_freeze_version_ = publications.back().freeze_version;
    freeze_deadline_ = context_.loop.GetTime() + kMaxFreezeDuration;
  }
  std::erase_if(commands_, [&](const QueuedCommand& command) {
    return std::ranges::count(head.batch.commands, command.bytes) > 0;
  });
  if (!IsController() || head.migration_stage == MigrationStage::kDone) {
    migration_.reset();
  } else if (!migration_ || migration_->GetStage() != head.migration_stage) {
    migration_.emplace(context_, [this] { step_timer_->Start(0s); });
  } else {
    migration_->RemoveCommands(head.batch);
  }
  if (IsController() && HasWork()) step_timer_->Start(0s);
}

void CatalogCoordinator::HandleRequest(const CommandRequest& request) {
  std::string bytes = EncodeRecord(protocol::LoggedCommand{.command = request.attempt});
  if (!IsController() || std::ranges::count(context_.GetHead().batch.commands, bytes) > 0) return;
  const Instant expiry = context_.loop.GetTime() + kCommandLifetime;
  size_t queued_bytes = 0;
  for (QueuedCommand& command : commands_) {
    if (command.bytes == bytes) {
      command.expiry = expiry;
      return;
    }
    queued_bytes += sizeof(command) + command.bytes.size();
  }
  if (queued_bytes < kMaxQueuedBytes) {
    commands_.push_back({std::move(bytes), expiry, MayAssignIds(request.attempt.command)});
  }
  step_timer_->Start(0s);
}

void CatalogCoordinator::HandleProgress(Member sender, NodeProgress progress) {
  progress_.RecordProgress(sender, std::move(progress));
  step_timer_->Start(0s);
}

void CatalogCoordinator::HandleLegacyKey(const LegacyKeyReply& reply) {
  if (migration_) migration_->HandleReply(reply);
}

bool CatalogCoordinator::HasWork() const {
  return !commands_.empty() || migration_ || !context_.GetHead().batch.commands.empty() ||
         context_.GetHead().recovery != protocol::CatalogRecovery::kNone ||
         !protocol::ListSlotTasks(context_.replica.GetCatalog()).empty();
}

void CatalogCoordinator::TakeStep() {
  const Instant now = context_.loop.GetTime();
  std::erase_if(commands_, [&](const QueuedCommand& command) { return command.expiry <= now; });
  if (!IsController() || !HasWork()) return;
  step_timer_->Start(kPollInterval);
  if (now >= next_progress_request_time_) RequestProgress();
  DrawGaps();
  std::optional<CatalogHead> head =
      !is_committing_ && now >= retry_time_ ? PlanHead() : std::nullopt;
  if (!head) return;
  is_committing_ = true;
  context_.ReplaceHead(*std::move(head), [this, version = head_version_](const absl::Status&) {
    is_committing_ = false;
    // Even a committed map is published only later, or never.
    if (head_version_ == version) retry_time_ = context_.loop.GetTime() + kPollInterval;
    step_timer_->Start(0s);
  });
}

void CatalogCoordinator::DrawGaps() {
  if (!context_.IsCatalogUsable() || std::ranges::none_of(commands_, &QueuedCommand::assigns_ids)) {
    return;
  }
  const protocol::Catalog& catalog = context_.replica.GetCatalog();
  if (min_version_ == 0) {
    min_version_ = catalog.GetVersion() + 1 + context_.loop.GetRandom() % kMaxVersionGap;
  }
  // The first table has a random ID, or that of its dump. The last IDs are too scarce to skip.
  const protocol::TableId last_table_id = catalog.GetLastTableId();
  if (min_last_table_id_ == 0 && last_table_id != 0 &&
      last_table_id < protocol::kMaxTableId / 8 * 7) {
    min_last_table_id_ = last_table_id + 1 + context_.loop.GetRandom() % protocol::kMaxTableIdGap;
  }
}

// Nodes report each change by themselves. This replaces lost reports, and informs a new controller.
void CatalogCoordinator::RequestProgress() {
  next_progress_request_time_ = context_.loop.GetTime() + kProgressRequestInterval;
  const ProgressRequest request = MakeProgressRequest();
  for (const auto& [node, info] : context_.map->nodes) {
    if (info.state != protocol::NodeState::kDown) context_.host.SendMessage(node, request);
  }
}

ProgressRequest CatalogCoordinator::MakeProgressRequest() const {
  if (!context_.IsCatalogUsable()) return {};
  const protocol::Catalog& catalog = context_.replica.GetCatalog();
  ProgressRequest request{.stamp = context_.replica.GetStamp()};
  if (catalog.GetSwitchVersion() > catalog.GetBarrierVersion() &&
      progress_.FindCompletion(*context_.map, {.barrier_version = catalog.GetBarrierTarget()})) {
    request.barrier_version = catalog.GetBarrierTarget();
  }
  if (FindDueAbort() && context_.loop.GetTime() >= freeze_deadline_ + kMaxAbortDuration) {
    request.stage = progress_.HaveAllNodesPromised(*context_.map, request.stamp)
                        ? ReleaseStage::kReleased
                        : ReleaseStage::kAwaitingPromises;
  }
  return request;
}

std::optional<CatalogHead> CatalogCoordinator::PlanHead() const {
  if (!context_.replica.IsCurrent()) return std::nullopt;
  CatalogHead head = context_.GetHead();
  if (!std::exchange(head.is_confirmed, true)) return head;
  if (head.recovery != protocol::CatalogRecovery::kNone && MayReplaceBatch()) {
    const bool has_lost_maps =
        std::exchange(head.recovery, {}) == protocol::CatalogRecovery::kAfterLostMaps;
    return has_lost_maps ? MakeHeadAfterLostMaps(context_) : head;
  }
  const protocol::CatalogStamp stamp = head.GetStamp();
  std::vector<std::string> commands;
  if (MayReplaceBatch()) {
    commands = CollectCommands();
  } else if (std::optional<std::string> abort = FindDueAbort();
             abort && progress_.IsStoredRedundantly(*context_.map, stamp.version)) {
    commands = {*std::move(abort)};  // A freeze must end also while most voters are down.
  } else {
    return std::nullopt;
  }

  const bool had_commands = !std::exchange(head.batch, {stamp, stamp}).commands.empty();
  head.base_last_table_id = context_.replica.GetCatalog().GetLastTableId();
  if (!commands.empty()) {
    head.batch =
        protocol::MakeBatch(stamp, std::max(stamp.version, min_version_), std::move(commands));
    head.is_confirmed = false;
    return head;
  }
  if (migration_ && migration_->IsFinished()) {
    head.migration_stage = head.migration_stage == MigrationStage::kCopying
                               ? MigrationStage::kDeletingKeys
                               : MigrationStage::kDone;
    return head;
  }
  if (had_commands && context_.loop.GetTime() >= head_time_ + kBatchLifetime) return head;
  return std::nullopt;
}

bool CatalogCoordinator::MayReplaceBatch() const {
  const protocol::CatalogBatch& batch = context_.GetHead().batch;
  if (batch.commands.empty() || SLOTKV_PLANTED_BUG("replace_unstored_catalog_batch")) return true;
  return progress_.IsStoredByMajority(*context_.map, batch.result.version) &&
         (progress_.IsInstalledOnLiveNodes(*context_.map, batch.result.version) ||
          context_.loop.GetTime() >= head_time_ + kMaxInstallationDelay);
}

std::optional<std::string> CatalogCoordinator::FindDueAbort() const {
  const auto& publications = context_.replica.GetCatalog().GetPendingPublications();
  if (publications.empty() || publications.front().freeze_version > timed_freeze_version_ ||
      context_.loop.GetTime() < freeze_deadline_) {
    return std::nullopt;
  }
  return EncodeRecord(protocol::LoggedCommand{
      .command = protocol::AbortPublications{publications.back().freeze_version}});
}

std::vector<std::string> CatalogCoordinator::CollectCommands() const {
  std::vector<std::string> commands;
  size_t total_bytes = 0;
  const auto add_command = [&](const std::string& bytes) {
    if (total_bytes < kMaxBatchBytes) total_bytes += commands.emplace_back(bytes).size();
  };
  if (migration_) {
    std::ranges::for_each(migration_->GetCommands(), add_command);
    return commands;
  }
  for (const protocol::SlotTask& task : protocol::ListSlotTasks(context_.replica.GetCatalog())) {
    if (auto command = progress_.FindCompletion(*context_.map, task.id)) {
      add_command(EncodeRecord(protocol::LoggedCommand{.command = *std::move(command)}));
    }
  }
  if (const std::optional<std::string> abort = FindDueAbort()) add_command(*abort);
  // MigrateTables without tables only raises the last table ID.
  if (context_.replica.GetCatalog().GetLastTableId() < min_last_table_id_) {
    add_command(EncodeRecord(protocol::LoggedCommand{
        .command = protocol::MigrateTables{.last_table_id = min_last_table_id_}}));
  }
  std::ranges::for_each(commands_, add_command, &QueuedCommand::bytes);
  return commands;
}

}  // namespace slotkv::control
