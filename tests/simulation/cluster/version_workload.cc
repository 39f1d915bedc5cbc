#include "tests/simulation/cluster/version_workload.h"

#include "base/checksum.h"
#include "base/instrumentation.h"
#include "protocol/slot_hash.h"

namespace slotkv::simulation {
namespace {

using protocol::CatalogReply;
using protocol::KeyStatus;
using std::chrono::milliseconds;
using enum protocol::CatalogStatus;
using RowRequest = TableClient::RowRequest;
using RowResult = TableClient::RowResult;

constexpr std::array<const char*, 2> kNames = {"users", "items"};
constexpr Duration kMaxStepDelay = milliseconds(300);

protocol::CatalogQuery MakeOpenQuery() {
  return {.published_name_hashes = {ComputeChecksum(kNames[0]), ComputeChecksum(kNames[1])}};
}

}  // namespace

void VersionWorkload::Start() {
  if (context_.HasFailed()) return;
  is_running_ = true;
  StartCycle();
  if (!std::exchange(has_background_requests_, true)) ScheduleBackgroundRequests();
}

void VersionWorkload::StartCycle() {
  is_in_cycle_ = is_running_;
  if (!is_running_) return;
  if (replaced_ == Model{} || context_.random.DrawBool(0.3)) return CreateVersion();
  SLOTKV_PROBE("versions.rollback");
  staged_ = replaced_;
  Publish();
}

void VersionWorkload::CreateVersion() {
  // Nothing is forgotten above this `last_table_id`.
  const protocol::CreateVersion command{{kNames[0], {}, 1}, protocol::kMaxTableId, ++next_value_};
  ExecuteRequest("creation", command, kOk, [=, this](const CatalogReply& reply) {
    staged_[0] = reply.tables.at(0).id;
    client_.SendCatalogRequest(command, [this, table_id = staged_[0]](const CatalogReply& copy) {
      if (copy.status == kOk && copy.tables.at(0).id != table_id)
        Fail("a version was created twice");
    });
    ImportVersion();
  });
}

void VersionWorkload::ImportVersion() {
  const protocol::BeginJob command{.definition = protocol::TableDefinition{kNames[1], {}, 1},
                                   .input_id = 1,
                                   .run_id = context_.random.DrawBetween(1, UINT32_MAX),
                                   .start_version = known_version_,
                                   .creates_version = true};
  ExecuteRequest("start of the import", command, kOk, [this](const CatalogReply& reply) {
    staged_[1] = reply.tables.at(0).id;
    // The second version is absent, so that a late copy of this command cannot succeed.
    const protocol::Publish early =
        MakePublish({staged_[1], protocol::kMaxTableId}, {published_[1], 0});
    ExecuteRequest("publication during the import", early, kConflict,
                   [this, token = reply.token](const CatalogReply&) {
                     ExecuteRequest("end of the import", protocol::FinishJob{token}, kOk,
                                    [this](const CatalogReply&) { Publish(); });
                   });
  });
}

void VersionWorkload::Publish() {
  ExecuteRequest("query before the publication", MakeOpenQuery(), kOk,
                 [this](const CatalogReply& catalog) {
                   for (const protocol::TableRecord& table : catalog.tables) {
                     switch_versions_[table.id] = table.switch_version;
                   }
                   step_ = "publication";
                   incoming_ = staged_;
                   ++change_count_;
                   const protocol::Publish command = MakePublish(staged_, published_);
                   client_.ExecuteCatalogRequest(
                       command, [=, this, oldest = replaced_](const CatalogReply& reply) {
                         if (reply.status == kAborted) {
                           if (std::exchange(incoming_, {}) == Model{})
                             return Fail("an aborted publication was opened");
                           return Publish();
                         }
                         if (reply.status != kOk) return Fail(reply.message);
                         SLOTKV_PROBE("versions.published");
                         known_version_ = reply.version;
                         if (incoming_ != Model{}) RecordSwitch();
                         previous_publish_ = std::exchange(last_publish_, command);
                         if (oldest != published_ && oldest != Model{}) DropModel(oldest);
                         CheckGuards();
                       });
                 });
}

void VersionWorkload::RecordSwitch() {
  replaced_ = std::exchange(published_, std::exchange(incoming_, {}));
  ++change_count_;
  WriteRow(published_, /*is_published=*/true);
  WriteRow(replaced_, /*is_published=*/false);
  if (replaced_ != Model{}) CheckReplacedVersionIsFrozen();
}

void VersionWorkload::CheckReplacedVersionIsFrozen() {
  const RowRequest request{RowRequest::Type::kRawGet, MakeRowKey(replaced_[0])};
  const uint64_t change_count = change_count_;
  client_.ExecuteRowRequest(request, [=, this](const RowResult& first) {
    const auto compare = [=, this](const RowResult& second) {
      if (second != first && change_count == change_count_) Fail("a replaced version has changed");
    };
    context_.world.Schedule(context_.random.DrawDuration({{}, milliseconds(100)}),
                            [=, this] { client_.ExecuteRowRequest(request, compare); });
  });
}

void VersionWorkload::CheckGuards() {
  const auto finish_cycle = [this](const CatalogReply&) {
    context_.world.Schedule(context_.random.DrawDuration({{}, kMaxStepDelay}),
                            [this] { StartCycle(); });
  };
  if (replaced_ == Model{}) return finish_cycle({});
  if (context_.random.DrawBool(0.6)) {
    step_ = "late copy of a publication";
    return client_.ExecuteCatalogRequest(previous_publish_, finish_cycle);
  }
  ExecuteRequest("publication with a false condition", MakePublish(replaced_, {published_[0], 0}),
                 kConflict, finish_cycle);
}

void VersionWorkload::DropModel(const Model& model) {
  for (const protocol::TableId table_id : model) {
    client_.SendCatalogRequest(protocol::DropVersion{{table_id}, switch_versions_[table_id]},
                               [this](const CatalogReply& reply) {
                                 if (reply.status != kOk && reply.status != kUnavailable)
                                   Fail(reply.message);
                               });
  }
}

protocol::Publish VersionWorkload::MakePublish(const Model& model,
                                               const Model& replaced_model) const {
  return {{{model[0], replaced_model[0]}, {model[1], replaced_model[1]}}, known_version_};
}

void VersionWorkload::ExecuteRequest(std::string_view step,
                                     const TableClient::CatalogRequest& request,
                                     protocol::CatalogStatus expected_status,
                                     TableClient::CatalogCallback on_reply) {
  step_ = step;
  spdlog::debug("{}", DescribeStep());
  client_.ExecuteCatalogRequest(
      request, [=, this, on_reply = std::move(on_reply)](const CatalogReply& reply) mutable {
        if (reply.status != expected_status) {
          return Fail(fmt::format("unexpected status {}: {}", static_cast<int>(reply.status),
                                  reply.message));
        }
        known_version_ = std::max(known_version_, reply.version);
        on_reply(reply);
      });
}

std::string VersionWorkload::MakeRowKey(protocol::TableId table_id) const {
  std::string key = protocol::EncodeRowKeyPrefix(table_id);
  key.resize(protocol::kRowKeyBytes);
  for (uint64_t row_id = 0; protocol::ComputeSlot(key) >= context_.scenario.slot_count; ++row_id) {
    StoreFixed(key.data() + protocol::kRowKeyPrefixBytes, row_id);
  }
  return key;
}

void VersionWorkload::ScheduleBackgroundRequests() {
  const Duration max_delay = milliseconds(incoming_ == Model{} ? 60 : 10);
  context_.world.Schedule(context_.random.DrawDuration({{}, max_delay}), [this] {
    has_background_requests_ = is_in_cycle_;
    if (!is_in_cycle_) return;
    OpenTables();
    const bool is_published = context_.random.DrawBool(0.7);
    WriteRow(is_published ? published_ : replaced_, is_published);
    ScheduleBackgroundRequests();
  });
}

void VersionWorkload::OpenTables() {
  client_.SendCatalogRequest(
      MakeOpenQuery(), [this, change_count = change_count_](const CatalogReply& reply) {
        if (reply.status != kOk || change_count != change_count_) return;
        Model model{};
        for (const protocol::TableRecord& table : reply.tables) {
          if (std::exchange(model[table.definition.name == kNames[0] ? 0 : 1], table.id) != 0) {
            return Fail("a name has two published versions");
          }
        }
        if (model == published_) return;
        if (model != incoming_ || model == Model{})
          return Fail("an open returned an outdated or mixed model");
        RecordSwitch();
      });
}

void VersionWorkload::WriteRow(const Model& model, bool is_published) {
  if (model == Model{}) return;
  const bool is_switching = incoming_ != Model{};
  client_.SendRowRequest(
      {RowRequest::Type::kPut, MakeRowKey(model[0]), std::to_string(++next_value_)},
      [=, this, change_count = change_count_](const RowResult& result) {
        if (is_switching || change_count != change_count_) return;
        if (!is_published && result.status == KeyStatus::kOk)
          Fail("a replaced version accepted a put");
        if (is_published && (result.status == KeyStatus::kTableReplaced ||
                             result.status == KeyStatus::kTableDropped)) {
          Fail("the published version refused a put");
        }
      });
}

void VersionWorkload::Fail(std::string_view message) {
  context_.Fail(fmt::format("{}: {}", DescribeStep(), message));
}

}  // namespace slotkv::simulation
