// Random calls of the client's catalog functions on two reused names. Attempts are repeated, are
// executed long after their call has ended, and calls fail at any request. A model follows from the
// results of the calls alone, and the catalog must always equal it.
#include <fmt/core.h>
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <map>
#include <random>

#include "base/instrumentation.h"
#include "client/table/table_catalog.h"
#include "slotkv/versions.h"
#include "tests/unit/client/catalog_backend.h"

namespace slotkv::client {
namespace {

using protocol::TableId;
using protocol::TableRecord;
using Role = protocol::VersionRole;

// The served versions of one name.
struct Version {
  bool operator==(const Version&) const = default;

  Role role = Role::kStaged;
  bool is_importing = false;
};
using Versions = std::map<TableId, Version>;

TableId FindPublishedId(const Versions& versions) {
  for (const auto& [table_id, version] : versions) {
    if (version.role == Role::kPublished) return table_id;
  }
  return 0;
}

// One call of the application.
struct ModelCall {
  // Applies one effect of the call to `versions`. Returns false if it has none, or none any more.
  using Effect = std::function<bool(Versions& versions)>;

  std::string description;
  std::string name;
  Effect apply_effect;
  bool is_refused = false;
  bool has_effect = false;
  bool has_several_effects = false;
};

class CatalogModel {
 public:
  explicit CatalogModel(uint64_t seed) : random_(seed) {}

  // Returns the first violation, or "".
  std::string RunCalls() {
    constexpr int kCallCount = 200;
    for (int count = 0; count < kCallCount && violation_.empty(); ++count) {
      name_ = Draw(3) == 0 ? "users" : "items";
      RunRandomCall();
      if (Draw(4) == 0) DeliverDelayedAttempt();
    }
    while (!delayed_attempts_.empty()) DeliverDelayedAttempt();
    return violation_;
  }

 private:
  enum class Outcome : uint8_t { kReturned, kRefused, kFailed };

  struct Attempt {
    std::shared_ptr<ModelCall> call;
    protocol::ChangeRequest request;
  };

  // A drop by name that has failed after it had begun.
  struct InterruptedDrop {
    bool drops_all_versions = false;
    TableId last_table_id = 0;
    TableId dropped_id = 0;  // Its entry is the evidence of the drop.
  };

  uint64_t Draw(uint64_t count) { return random_() % count; }
  TableId DrawVersionId() {
    const Versions& versions = model_[name_];
    if (versions.empty()) return 0;
    return std::next(versions.begin(), static_cast<ptrdiff_t>(Draw(versions.size())))->first;
  }
  TableSchema MakeSchema() const { return {name_, DataType::kInt8, 1}; }
  Table MakeHandle(TableId table_id) { return {*client_, TableInfo{MakeSchema(), table_id}}; }

  void ReportViolation(const ModelCall& call, std::string_view problem) {
    if (violation_.empty()) violation_ = fmt::format("{} {}", call.description, problem);
  }

  Versions ReadVersions(const std::string& name) const {
    Versions versions;
    for (const TableRecord* const table : catalog_.ListTables(name)) {
      if (!table->IsServed()) continue;
      versions[table->id] = {table->role, table->state == protocol::TableState::kImporting};
    }
    return versions;
  }

  protocol::CatalogReply DeliverAttempt(const Attempt& attempt) {
    ModelCall& call = *attempt.call;
    next_table_id_ = catalog_.GetLastTableId() + 1;
    protocol::CatalogReply reply = ExecuteAttempt(attempt.request, catalog_);
    const Versions versions = ReadVersions(call.name);
    Versions& expected = model_[call.name];
    if (versions == expected) return reply;
    if (call.is_refused) ReportViolation(call, "took effect after its refusal");
    if (std::exchange(call.has_effect, true) && !call.has_several_effects) {
      ReportViolation(call, "took effect twice");
    }
    if (!call.apply_effect(expected) || versions != expected) {
      ReportViolation(call, "had an effect that its caller did not mean");
    }
    expected = versions;
    return reply;
  }

  void DeliverDelayedAttempt() {
    if (delayed_attempts_.empty()) return;
    std::swap(delayed_attempts_[Draw(delayed_attempts_.size())], delayed_attempts_.back());
    DeliverAttempt(delayed_attempts_.back());
    delayed_attempts_.pop_back();
  }

  void HandleRequest(const protocol::CatalogRequest& body, CatalogRequest& request) {
    const auto* const change = std::get_if<protocol::ChangeRequest>(&body);
    const bool should_fail = Draw(12) == 0;
    if (change == nullptr) {
      if (Draw(2) == 0) CompleteDrops(catalog_);
      request.status = should_fail ? Status::kTimeout : Status::kOk;
      request.reply = ExecuteQuery(std::get<protocol::CatalogQuery>(body), catalog_);
      return;
    }
    const Attempt attempt{call_, *change};
    if (Draw(2) == 0) delayed_attempts_.push_back(attempt);
    request.status = should_fail ? Status::kUnknownOutcome : Status::kOk;
    if (should_fail && Draw(2) == 0) return;
    request.reply = DeliverAttempt(attempt);
    if (Draw(3) == 0 && EncodeRecord(DeliverAttempt(attempt)) != EncodeRecord(request.reply)) {
      ReportViolation(*call_, "got another result at its second attempt");
    }
  }

  Outcome RunCall(ModelCall call, const std::function<void()>& function) {
    call.description += " of " + name_;
    call.name = name_;
    call_ = std::make_shared<ModelCall>(std::move(call));
    try {
      function();
      return Outcome::kReturned;
    } catch (const TableError& error) {
      if (error.GetCode() == TableError::Code::kRequestFailed &&
          (error.GetStatus() == Status::kUnknownOutcome || call_->has_several_effects)) {
        return Outcome::kFailed;
      }
      if (call_->has_effect) ReportViolation(*call_, "reported no effect, but had one");
      call_->is_refused = true;
      return error.GetCode() == TableError::Code::kRequestFailed ? Outcome::kFailed
                                                                 : Outcome::kRefused;
    }
  }

  void CheckOutcome(Outcome outcome, bool should_succeed, bool is_done) {
    if (outcome == Outcome::kRefused && should_succeed) ReportViolation(*call_, "was refused");
    if (outcome == Outcome::kReturned && !is_done) ReportViolation(*call_, "returned too early");
  }

  ModelCall::Effect MakeCreation(Version version) {
    return [this, version](Versions& versions) {
      if (version.role == Role::kPublished && FindPublishedId(versions) != 0) return false;
      return versions.emplace(next_table_id_, version).second;
    };
  }

  void RunRandomCall() {
    switch (Draw(11)) {
      case 0: {
        const Outcome outcome = RunCall({"create_table", {}, MakeCreation({Role::kPublished})},
                                        [&] { CreateTable(*client_, MakeSchema()); });
        return CheckOutcome(outcome, true, FindPublishedId(model_[name_]) != 0);
      }
      case 1: {
        const Outcome outcome = RunCall({"create_version", {}, MakeCreation({})},
                                        [&] { CreateVersion(*client_, MakeSchema()); });
        return CheckOutcome(outcome, true, call_->has_effect);
      }
      case 2:
        return BeginImport();
      case 3:
        return FinishImport();
      case 4:
      case 5:
        return Publish(DrawVersionId());
      case 6:
      case 7:
        return DropByHandle(DrawVersionId());
      case 8:
        return FinishEarlierDrop();
      default:
        return DropByName();
    }
  }

  void BeginImport() {
    const protocol::BeginJob command{.definition = MakeTableDefinition(MakeSchema()),
                                     .input_id = random_() | 1,
                                     .run_id = random_() | 1,
                                     .start_version = catalog_.GetVersion(),
                                     .creates_version = true};
    RunCall({"the start of an import", {}, MakeCreation({Role::kStaged, true})},
            [&] { ChangeCatalog(*client_, command); });
  }

  void FinishImport() {
    const auto job =
        std::ranges::find(catalog_.GetJobs(), DrawVersionId(), &protocol::JobRecord::table_id);
    if (job == catalog_.GetJobs().end()) return;
    const auto finish = [table_id = job->table_id](Versions& versions) {
      return versions.contains(table_id) && std::exchange(versions[table_id].is_importing, false);
    };
    const Outcome outcome = RunCall({"the end of an import", {}, finish}, [&, token = job->token] {
      ChangeCatalog(*client_, protocol::FinishJob{token});
    });
    CheckOutcome(outcome, true, call_->has_effect);
  }

  void Publish(TableId table_id) {
    if (table_id == 0) return;
    const Versions seen = model_[name_];
    const auto publish = [=](Versions& versions) {
      const TableId replaced_id = FindPublishedId(versions);
      if (seen.at(table_id).is_importing || replaced_id != FindPublishedId(seen)) return false;
      if (replaced_id != 0) versions[replaced_id].role = Role::kReplaced;
      versions[table_id].role = Role::kPublished;
      return true;
    };
    const Outcome outcome = RunCall({"publish", {}, publish}, [&] {
      PublishVersions(*client_, std::array{MakeHandle(table_id)});
    });
    CheckOutcome(outcome, !seen.at(table_id).is_importing,
                 FindPublishedId(model_[name_]) == table_id);
  }

  // A published table may be dropped only as the last version, and only if its caller saw that.
  ModelCall::Effect MakeDrop(TableId table_id) {
    return [table_id, seen = model_[name_]](Versions& versions) {
      if (!seen.contains(table_id) || !versions.contains(table_id)) return false;
      const bool is_published = seen.at(table_id).role == Role::kPublished;
      return versions[table_id] == seen.at(table_id) && (!is_published || seen.size() == 1) &&
             versions.erase(table_id) == 1;
    };
  }

  void DropByHandle(TableId table_id) {
    if (table_id == 0) return;
    const bool is_published = model_[name_].at(table_id).role == Role::kPublished;
    const bool should_succeed = !is_published || model_[name_].size() == 1;
    const Outcome outcome = RunCall({"a drop by handle", {}, MakeDrop(table_id)}, [&] {
      is_published ? DropTable(*client_, MakeHandle(table_id))
                   : DropVersion(*client_, MakeHandle(table_id));
    });
    CheckOutcome(outcome, should_succeed, !model_[name_].contains(table_id));
  }

  std::vector<TableId> ListUnfinishedDrops() const {
    std::vector<TableId> table_ids;
    for (const TableRecord* const table : catalog_.ListTables(name_)) {
      if (!table->IsServed()) table_ids.push_back(table->id);
    }
    return table_ids;
  }

  void DropAndForget(const std::string& reference, const DropOptions& options) {
    std::vector<TableInfo> tables;
    std::ranges::transform(DropTable(*client_, reference, options), std::back_inserter(tables),
                           MakeTableInfo);
    ForgetDroppedTables(*client_, tables);
  }

  void FinishEarlierDrop() {
    for (const TableId table_id : ListUnfinishedDrops()) {
      // Another table must stay, whatever this call reports.
      ModelCall call{"the end of a drop", {}, [](Versions&) { return false; }};
      CheckOutcome(RunCall(call, [&] { DropAndForget(fmt::format("{}@{}", name_, table_id), {}); }),
                   true, true);
    }
  }

  void DropByName() {
    const Versions seen = model_[name_];
    const std::vector<TableId> unfinished_ids = ListUnfinishedDrops();
    InterruptedDrop drop = interrupted_drops_[name_];
    const bool is_repetition =
        std::ranges::count(unfinished_ids, drop.dropped_id) > 0 && Draw(3) > 0;
    if (!is_repetition) drop = {Draw(2) == 0, catalog_.GetLastTableId()};
    const TableId published_id = FindPublishedId(seen);
    const auto is_meant = [=](TableId table_id) {
      return seen.contains(table_id) && table_id <= drop.last_table_id &&
             (drop.drops_all_versions || table_id == published_id);
    };
    ModelCall call{is_repetition ? "a repeated drop" : "a first drop",
                   {},
                   is_meant(published_id) ? MakeDrop(published_id) : MakeDrop(0)};
    call.has_several_effects = drop.drops_all_versions;
    if (drop.drops_all_versions) {
      call.apply_effect = [=, this, name = name_](Versions& versions) {
        const Versions remaining = ReadVersions(name);
        return std::erase_if(versions, [&](const auto& entry) {
                 return !remaining.contains(entry.first) && is_meant(entry.first);
               }) == 1;
      };
    }
    const Outcome outcome = RunCall(
        call, [&] { DropAndForget(name_, {.drops_all_versions = drop.drops_all_versions}); });
    const bool is_possible =
        drop.drops_all_versions ? !seen.empty() : published_id != 0 && seen.size() == 1;
    CheckOutcome(outcome, is_possible && unfinished_ids.empty(),
                 std::ranges::none_of(model_[name_], is_meant, &Versions::value_type::first));
    for (const TableId table_id : ListUnfinishedDrops()) {
      if (outcome != Outcome::kFailed || !seen.contains(table_id)) continue;
      drop.dropped_id = table_id;
      interrupted_drops_[name_] = drop;
    }
  }

  std::mt19937_64 random_;
  protocol::Catalog catalog_;
  std::unique_ptr<Client> client_ =
      CatalogBackend::CreateClient(std::bind_front(&CatalogModel::HandleRequest, this));
  std::map<std::string, Versions> model_;
  std::map<std::string, InterruptedDrop> interrupted_drops_;
  std::vector<Attempt> delayed_attempts_;
  std::string name_;  // Of the current call.
  std::shared_ptr<ModelCall> call_;
  TableId next_table_id_ = 0;
  std::string violation_;
};

// Returns the violation of the first seed that has one, or "".
std::string FindViolation() {
  constexpr uint64_t kSeedCount = 300;
  for (uint64_t seed = 0; seed < kSeedCount; ++seed) {
    const std::string violation = CatalogModel(seed).RunCalls();
    if (!violation.empty()) return fmt::format("seed {}: {}", seed, violation);
  }
  return "";
}

TEST(CatalogModelTest, CatalogEqualsTheModel) { EXPECT_EQ(FindViolation(), ""); }

#ifdef SLOTKV_INSTRUMENTED
TEST(CatalogModelTest, CatchesPlantedBugs) {
  for (const auto& [name, expected_problem] : std::map<std::string, std::string>{
           {"refused_command_is_executed_again", ""},
           {"command_ignores_caller_state", "had an effect that its caller did not mean"},
           {"drop_is_taken_for_repetition", "returned too early"},
           {"repeated_drop_takes_new_versions", "a repeated drop"}}) {
    const instrumentation::ScopedPlantedBug bug(name);
    EXPECT_THAT(FindViolation(),
                testing::AllOf(testing::StartsWith("seed"), testing::HasSubstr(expected_problem)))
        << name;
  }
}
#endif

}  // namespace
}  // namespace slotkv::client
