#include "tests/simulation/cluster/table_workload.h"

#include "base/instrumentation.h"
#include "protocol/slot_hash.h"

namespace slotkv::simulation {
namespace {

using protocol::CatalogQuery;
using protocol::CatalogReply;
using protocol::KeyStatus;
using std::chrono::milliseconds;

constexpr size_t kWrittenRowCount = 3;
constexpr Duration kMaxStepDelay = milliseconds(300);
constexpr Duration kMaxRequestDelay = milliseconds(40);
// While a takeover or drop is under way, so that it meets writes in flight.
constexpr Duration kMaxBurstRequestDelay = milliseconds(8);

}  // namespace

void TableWorkload::Start() {
  if (context_.HasFailed()) return;
  is_running_ = is_in_cycle_ = true;
  CheckTableIsAbsent();
}

void TableWorkload::CheckTableIsAbsent() {
  ExecuteRequest("query before the creation", CatalogQuery{definition_.name},
                 [this](const CatalogReply& reply) {
                   if (!reply.tables.empty()) return Fail("it exists after it was forgotten");
                   CreateTable(reply.last_table_id);
                 });
}

void TableWorkload::CreateTable(protocol::TableId last_table_id) {
  const protocol::CreateTable command{definition_, last_table_id};
  step_ = "creation";
  client_.ExecuteCatalogRequest(command, [this, command](const CatalogReply& reply) {
    if (reply.status == protocol::CatalogStatus::kConflict) return CheckTableIsAbsent();
    if (reply.tables.size() != 1) return Fail(reply.message);
    const protocol::TableId table_id = reply.tables.front().id;
    if (table_ != nullptr && table_id <= table_->id) return Fail("its ID has not increased");
    known_version_ = reply.version;
    previous_table_ = std::exchange(table_, std::make_shared<Table>(Table{command, table_id}));
    table_->hot_key = AddRowKey();
    if (!std::exchange(has_background_requests_, true)) ScheduleBackgroundRequest({});
    CheckTableIsLive();
  });
}

void TableWorkload::CheckTableIsLive() {
  ExecuteRequest(
      "query after the creation", CatalogQuery{definition_.name},
      [this](const CatalogReply& reply) {
        if (reply.tables != std::vector<protocol::TableRecord>{{table_->id, definition_}}) {
          return Fail("it is not live after its creation");
        }
        client_.SendCatalogRequest(protocol::DropVersion{{table_->id}}, [](const CatalogReply&) {});
        WriteRows(kWrittenRowCount);
      });
}

void TableWorkload::WriteRows(size_t remaining_count) {
  if (remaining_count == 0) return BeginJob();
  step_ = "put";
  const std::string key = AddRowKey();
  client_.ExecuteRowRequest({RowRequest::Type::kPut, key, key}, [=, this](const RowResult& result) {
    if (result.status == KeyStatus::kOk) {
      table_->written_keys.push_back(key);
    } else if (result.status != KeyStatus::kDiskFull && result.status != KeyStatus::kIndexFull) {
      return Fail(fmt::format("a put has status {}", static_cast<int>(result.status)));
    }
    WriteRows(remaining_count - 1);
  });
}

void TableWorkload::BeginJob() {
  ExecuteRequest("start of the job", MakeBeginJob(), [this](const CatalogReply& reply) {
    table_->token = reply.token;
    ScheduleStep(context_.random.DrawBool(0.5)
                     ? &TableWorkload::TakeJobOver
                     : DrawOneOf(context_.random,
                                 {&TableWorkload::BeginPausedRun, &TableWorkload::DropTable}));
  });
}

void TableWorkload::TakeJobOver() {
  table_->takeover = Revocation::kSent;
  ExecuteRequest("takeover", MakeBeginJob(), [this](const CatalogReply& reply) {
    SLOTKV_PROBE("tables.job_taken_over");
    table_->second_token = reply.token;
    table_->takeover = Revocation::kReturned;
    CheckHotKeyIsFrozen(
        DrawOneOf(context_.random, {&TableWorkload::FinishJob, &TableWorkload::DropTable}));
  });
}

void TableWorkload::FinishJob() {
  ExecuteRequest("end of the job", protocol::FinishJob{table_->second_token},
                 [this](const CatalogReply&) { BeginPausedRun(); });
}

void TableWorkload::BeginPausedRun() {
  step_ = "start of a paused run";
  protocol::BeginJob command = MakeBeginJob();
  command.name = "copy of the input";
  command.start_version = table_->token - 1;
  client_.ExecuteCatalogRequest(command, [this](const CatalogReply& reply) {
    if (reply.status != protocol::CatalogStatus::kSuperseded) return Fail("it was not refused");
    DropTable();
  });
}

void TableWorkload::DropTable() {
  table_->drop = Revocation::kSent;
  ExecuteRequest("drop", protocol::DropTable{table_->id}, [this](const CatalogReply&) {
    table_->drop = Revocation::kReturned;
    CheckHotKeyIsFrozen(&TableWorkload::AwaitDeletion);
  });
}

void TableWorkload::AwaitDeletion() {
  ExecuteRequest("deletion", CatalogQuery{definition_.name}, [this](const CatalogReply& reply) {
    if (reply.tables.size() != 1 || reply.tables.front().IsServed()) {
      return Fail("it is not listed as dropping or dropped");
    }
    if (reply.tables.front().state == protocol::TableState::kDropped) return CheckRowsAreDeleted(0);
    ScheduleStep(&TableWorkload::AwaitDeletion);
  });
}

void TableWorkload::CheckRowsAreDeleted(size_t key_index) {
  if (key_index == table_->all_keys.size()) return ForgetTable();
  step_ = "search for remaining rows";
  client_.ExecuteRowRequest({RowRequest::Type::kRawGet, table_->all_keys[key_index]},
                            [=, this](const RowResult& result) {
                              if (result.status != KeyStatus::kNotFound)
                                return Fail("a row remains");
                              CheckRowsAreDeleted(key_index + 1);
                            });
}

void TableWorkload::ForgetTable() {
  ExecuteRequest("removal", protocol::ForgetTable{table_->id}, [this](const CatalogReply&) {
    SLOTKV_PROBE("tables.cycle_finished");
    is_in_cycle_ = is_running_;
    if (!is_running_) return;
    if (context_.random.DrawBool(0.3)) {
      client_.SendCatalogRequest(table_->creation, [](const CatalogReply&) {});
    }
    ScheduleStep(&TableWorkload::CheckTableIsAbsent);
  });
}

void TableWorkload::CheckHotKeyIsFrozen(Step next_step) {
  step_ = "read after the barrier";
  const RowRequest request{RowRequest::Type::kRawGet, table_->hot_key};
  client_.ExecuteRowRequest(request, [=, this](const RowResult& first) {
    const auto compare = [=, this](const RowResult& second) {
      const bool is_deleted =
          table_->drop == Revocation::kReturned && second.status == KeyStatus::kNotFound;
      if (second != first && !is_deleted) return Fail("a write has committed after the barrier");
      (this->*next_step)();
    };
    context_.world.Schedule(context_.random.DrawDuration({{}, kMaxStepDelay}),
                            [=, this] { client_.ExecuteRowRequest(request, compare); });
  });
}

void TableWorkload::ScheduleStep(Step step) {
  context_.world.Schedule(context_.random.DrawDuration({{}, kMaxStepDelay}),
                          std::bind_front(step, this));
}

void TableWorkload::ExecuteRequest(std::string_view step,
                                   const TableClient::CatalogRequest& request,
                                   TableClient::CatalogCallback on_reply) {
  step_ = step;
  spdlog::debug("{}", DescribeStep());
  client_.ExecuteCatalogRequest(
      request, [this, on_reply = std::move(on_reply)](const CatalogReply& reply) mutable {
        if (reply.status != protocol::CatalogStatus::kOk) return Fail(reply.message);
        if (reply.version < known_version_) return Fail("the catalog's version has decreased");
        known_version_ = reply.version;
        on_reply(reply);
      });
}

protocol::BeginJob TableWorkload::MakeBeginJob() const {
  return {.definition = definition_,
          .name = "input",
          .input_id = 1,
          .run_id = context_.random.DrawBetween(1, UINT32_MAX),
          .start_version = known_version_};
}

std::string TableWorkload::AddRowKey() {
  std::string key = protocol::EncodeRowKeyPrefix(table_->id);
  key.resize(protocol::kRowKeyBytes);
  do {
    StoreFixed(key.data() + protocol::kRowKeyPrefixBytes, ++next_value_);
  } while (protocol::ComputeSlot(key) >= context_.scenario.slot_count);
  return table_->all_keys.emplace_back(key);
}

void TableWorkload::ScheduleBackgroundRequest(Duration max_delay) {
  context_.world.Schedule(context_.random.DrawDuration({{}, max_delay}), [this] {
    has_background_requests_ = is_in_cycle_;
    if (!is_in_cycle_) return;
    SendBackgroundRequest(
        previous_table_ != nullptr && context_.random.DrawBool(0.1) ? previous_table_ : table_);
    const bool is_revoking =
        table_->takeover == Revocation::kSent || table_->drop == Revocation::kSent;
    ScheduleBackgroundRequest(is_revoking ? kMaxBurstRequestDelay : kMaxRequestDelay);
  });
}

void TableWorkload::SendBackgroundRequest(const std::shared_ptr<Table>& table) {
  Random& random = context_.random;
  using enum RowRequest::Type;
  RowRequest request{kPut, table->hot_key, std::to_string(++next_value_), table->token};
  if (table->token == 0 || random.DrawBool(0.6)) {
    if (table->written_keys.empty()) return;
    const std::string& key = table->written_keys[random.DrawBelow(table->written_keys.size())];
    request = {DrawOneOf(random, {kGet, kGet, kGet, kScan, kPut}), key, key};
  }
  client_.SendRowRequest(request, [=, this, at_start = *table](const RowResult& result) {
    CheckResult(request, result, at_start, *table);
  });
}

void TableWorkload::CheckResult(const RowRequest& request, const RowResult& result,
                                const Table& at_start, const Table& table) {
  switch (result.status) {
    case KeyStatus::kOk:
      SLOTKV_PROBE("tables.request_served");
      if (at_start.drop == Revocation::kReturned) Fail("a request succeeded after the drop");
      if (request.token != 0 && at_start.takeover == Revocation::kReturned) {
        Fail("a put succeeded with a revoked token");
      }
      if (request.type == RowRequest::Type::kGet && result.value != request.value) {
        Fail("a get returned a wrong value");
      }
      break;
    case KeyStatus::kNotFound:
      Fail("a row that was written is reported as absent");
      break;
    case KeyStatus::kTableDropped:
      SLOTKV_PROBE("tables.request_refused_for_drop");
      if (table.drop == Revocation::kNotSent) Fail("a request was refused before the drop");
      break;
    case KeyStatus::kTokenRevoked:
      SLOTKV_PROBE("tables.put_refused_for_token");
      if (table.takeover == Revocation::kNotSent) Fail("a put was refused before the takeover");
      break;
    default:
      break;
  }
}

void TableWorkload::Fail(std::string_view message) {
  context_.Fail(fmt::format("{}: {}", DescribeStep(), message));
}

}  // namespace slotkv::simulation
