#include "tests/simulation/cluster/update_workload.h"

#include <algorithm>
#include <array>
#include <cmath>

#include "protocol/slot_hash.h"
#include "slotkv/table.h"

namespace slotkv::simulation {
namespace {

using namespace std::chrono_literals;

constexpr std::string_view kTableName = "updates";
constexpr size_t kRowCount = 32;
constexpr float kOverflowingGradient = 1e30F;

}  // namespace

struct UpdateWorkload::Call {
  std::span<char> GetBytes() {
    return {reinterpret_cast<char*>(elements.data()), sizeof(elements)};
  }

  std::array<float, kDimension> elements{};
  GetItem get;
  WriteItem write;
};

UpdateWorkload::UpdateWorkload(RunContext& context, std::vector<NativeClient*> clients)
    : context_(context),
      clients_(std::move(clients)),
      table_client_(context, context.world.AddMachine(std::string(kTableName))) {}

void UpdateWorkload::Start() {
  is_running_ = true;
  CreateTable();
}

void UpdateWorkload::CheckAllRows() {
  unchecked_row_count_ += rows_.size();
  for (Row& row : rows_) ReadRow(row, /*must_succeed=*/true);
}

void UpdateWorkload::CreateTable() {
  const protocol::TableDefinition definition{
      .name = std::string(kTableName),
      .dimension = kDimension,
      .optimizer = {protocol::Optimizer::Type::kAdagrad, /*epsilon=*/1e-10}};
  const auto on_created = [this](const protocol::CatalogReply& reply) {
    reply.tables.empty() ? CreateTable() : CreateRows(reply.tables.front().id);
  };
  table_client_.ExecuteCatalogRequest(
      protocol::CatalogQuery{definition.name}, [=, this](const protocol::CatalogReply& reply) {
        table_client_.ExecuteCatalogRequest(protocol::CreateTable{definition, reply.last_table_id},
                                            on_created);
      });
}

void UpdateWorkload::CreateRows(protocol::TableId table_id) {
  const TableInfo table{.table_id = table_id};
  for (uint64_t row_id = 0; rows_.size() < kRowCount; ++row_id) {
    const RowKey key = table.EncodeKey(row_id);
    if (protocol::ComputeSlot(AsBytes(key)) < context_.scenario.slot_count) {
      rows_.push_back({std::string(AsBytes(key))});
    }
  }
  IssueCalls();
}

void UpdateWorkload::IssueCalls() {
  if (!is_running_) return;
  Random& random = context_.random;
  Row& row = rows_[random.DrawBelow(rows_.size())];
  for (int count = DrawOneOf(random, {1, 1, 5}); count > 0 && row.update_count + 1 < kDimension;
       --count) {
    UpdateRow(row);
  }
  if (random.DrawBool(0.3)) ReadRow(row, /*must_succeed=*/false);
  context_.world.Schedule(random.DrawDuration({{}, 60ms}), [this] { IssueCalls(); });
}

void UpdateWorkload::UpdateRow(Row& row) {
  const size_t index = ++row.update_count;
  const bool must_fail = context_.random.DrawBool(0.05);
  row.possible[index] = !must_fail;
  const auto call = std::make_shared<Call>();
  call->elements[0] = 1;
  call->elements[index] = must_fail ? kOverflowingGradient : 1;
  call->write = {row.key, std::string_view(call->GetBytes().data(), call->GetBytes().size())};
  SubmitBatch({.writes = {&call->write, 1}, .row_update = protocol::RowUpdate::MakeGradientStep(1)},
              [=, this, &row] { FinishUpdate(row, index, must_fail, call->write.status); });
}

void UpdateWorkload::FinishUpdate(Row& row, size_t index, bool must_fail, Status status) {
  if (status != (must_fail ? Status::kResultOutOfRange : Status::kOk) &&
      !IsExpectedFailure(context_, status)) {
    Fail(row, fmt::format("update {} got: {}", index, DescribeStatus(status)));
  }
  if (status == Status::kOk) {
    row.applied[index] = true;
  } else if (status != Status::kUnknownOutcome) {
    row.possible[index] = false;
    if (row.applied[index]) Fail(row, fmt::format("update {} failed, but was applied", index));
  }
}

void UpdateWorkload::ReadRow(Row& row, bool must_succeed) {
  const auto call = std::make_shared<Call>();
  call->get = {row.key, call->GetBytes()};
  SubmitBatch({.gets = {&call->get, 1}}, [=, this, &row, required = row.applied] {
    const Status status = call->get.status;
    if (status == Status::kOk || status == Status::kNotFound) {
      CheckRow(row, call->elements, required);
      if (must_succeed) --unchecked_row_count_;
    } else if (status != Status::kTimeout) {
      Fail(row, fmt::format("a get got: {}", DescribeStatus(status)));
    } else if (must_succeed) {
      context_.world.Schedule(10ms, [this, &row] { ReadRow(row, /*must_succeed=*/true); });
    }
  });
}

void UpdateWorkload::CheckRow(Row& row, std::span<const float> elements, UpdateSet required) {
  float accumulator = 0;
  float replayed_element = 0;
  for (size_t index = 1; index < kDimension; ++index) {
    const float element = elements[index];
    if (element == 0) {
      if (required[index]) Fail(row, fmt::format("update {} is lost", index));
      continue;
    }
    if (element != -1) Fail(row, fmt::format("update {} gave {} instead of -1", index, element));
    if (!row.possible[index])
      Fail(row, fmt::format("update {} was applied, but has failed", index));
    row.applied[index] = true;
    replayed_element -= 1 / std::sqrt(++accumulator);
  }
  if (elements[0] != replayed_element) {
    Fail(row,
         fmt::format("element 0 is {}; a serial replay gives {}", elements[0], replayed_element));
  }
}

void UpdateWorkload::SubmitBatch(client::Batch batch, Callback<void()> on_done) {
  Random& random = context_.random;
  batch.has_row_keys = true;
  batch.timeout = context_.scenario.must_stay_available
                      ? kAvailabilityTimeout
                      : DrawOneOf<Duration>(random, {2ms, 300ms, 2s, 8s, 8s});
  clients_[random.DrawBelow(clients_.size())]->SubmitUnrecordedBatch(
      batch, [on_done = std::move(on_done)](std::span<const Status>) mutable { on_done(); });
}

void UpdateWorkload::Fail(const Row& row, std::string_view problem) {
  context_.Fail(fmt::format("row {} of slot {}: {}", &row - rows_.data(),
                            protocol::ComputeSlot(row.key), problem));
}

}  // namespace slotkv::simulation
