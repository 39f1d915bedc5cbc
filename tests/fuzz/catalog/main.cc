// Decodes the input as each format of the table catalog, and executes it as a series of client
// commands, after each of which the catalog's invariants must hold.
#include <algorithm>

#include "base/check.h"
#include "control/catalog/catalog_messages.h"
#include "protocol/catalog/legacy_catalog.h"
#include "protocol/catalog/table_definition.h"
#include "protocol/catalog/table_view.h"

namespace slotkv::protocol {
namespace {

void CheckInvariants(const Catalog& previous, const Catalog& catalog) {
  SLOTKV_CHECK(Catalog::Decode(catalog.Encode()) == catalog);
  SLOTKV_CHECK(catalog.GetLastTableId() >= previous.GetLastTableId());
  SLOTKV_CHECK(catalog.GetLastTableId() <= kMaxTableId);
  const TableView view(catalog, 0);
  for (const auto& [table_id, table] : catalog.GetTables()) {
    const TableRecord* const earlier = previous.FindTable(table_id);
    SLOTKV_CHECK(earlier != nullptr ? earlier->state <= table.state
                                    : table_id > previous.GetLastTableId());
    SLOTKV_CHECK(!CheckTableDefinition(table.definition));
    SLOTKV_CHECK(table.IsPublished() ==
                 (catalog.FindPublishedTable(table.definition.name) == &table));
    SLOTKV_CHECK(table.IsServed() == view.IsRowServed(EncodeRowKeyPrefix(table_id)));
  }
  for (const JobRecord& job : catalog.GetJobs()) {
    SLOTKV_CHECK(previous.FindJob(job.token) != nullptr || job.token > previous.GetVersion());
    SLOTKV_CHECK(view.CheckToken(job.token) == KeyStatus::kOk);
  }
}

void ExecuteCommands(std::string_view input) {
  constexpr CatalogVersion kMaxCommandCount = 64;
  Catalog catalog;
  for (ByteReader reader(input); catalog.GetVersion() < kMaxCommandCount;) {
    ClientCommand command;
    ReadField(reader, command);
    if (!reader.IsValid()) return;
    const Catalog previous = catalog;
    ExecuteBatch(MakeBatch({}, catalog.GetVersion(), {EncodeRecord(LoggedCommand{0, command})}),
                 catalog, [](uint64_t, const CommandResult&) {});
    CheckInvariants(previous, catalog);
    // Every fourth command is followed by the end of its barrier.
    if (catalog.GetVersion() % 4 != 0) continue;
    const LoggedCommand barrier{0, CompleteBarrier{catalog.GetRevocationVersion()}};
    ExecuteBatch(MakeBatch({}, catalog.GetVersion(), {EncodeRecord(barrier)}), catalog,
                 [](uint64_t, const CommandResult&) {});
    CheckInvariants(previous, catalog);
  }
}

}  // namespace
}  // namespace slotkv::protocol

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* bytes, size_t size) {
  namespace protocol = slotkv::protocol;
  const std::string_view input(reinterpret_cast<const char*>(bytes), size);
  protocol::ExecuteCommands(input);
  static_cast<void>(protocol::DecodeLegacyShard("slotkv-tables 1 " + std::string(input)));
  static_cast<void>(slotkv::DecodeRecord<slotkv::control::CatalogMessage>(input));
  if (const auto catalog = protocol::Catalog::Decode(input)) {
    SLOTKV_CHECK(protocol::Catalog::Decode(catalog->Encode()) == catalog);
  }
  return 0;
}
