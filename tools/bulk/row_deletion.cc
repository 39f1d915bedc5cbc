#include "tools/bulk/row_deletion.h"

#include <memory>

#include "client/table/table_catalog.h"
#include "tools/bulk/progress.h"
#include "tools/bulk/scan_output.h"
#include "tools/bulk/write_pipeline.h"

namespace slotkv::tools {

uint64_t DeleteRows(Client& client, const TableInfo& info, double max_rate) {
  Progress progress("Deleted", "rows");
  WritePipeline pipeline(client, max_rate, 0);
  uint64_t row_count = 0;
  Scanner scanner(client, {.key_prefix = info.GetKeyPrefix(),
                           .max_key_size = sizeof(RowKey),
                           .includes_values = false});
  while (!scanner.IsDone()) {
    ReadPagesOrThrow(scanner);
    const auto keys = std::make_shared<std::vector<RowKey>>();
    for (const ScanItem& page : scanner.GetPages()) {
      for (const ScanEntry& entry : page.entries) {
        if (const auto id = info.DecodeKey(entry.key)) keys->push_back(info.EncodeKey(*id));
      }
    }
    // A page has one slot. This stride spreads each batch over the slots, and so over the nodes.
    const size_t batch_size = pipeline.PlanBatch(sizeof(RowKey));
    const size_t batch_count = RoundUp(keys->size(), batch_size) / batch_size;
    for (size_t first_index = 0; first_index < batch_count; ++first_index) {
      std::vector<WriteItem> items;
      for (size_t index = first_index; index < keys->size(); index += batch_count) {
        items.push_back({.key = {(*keys)[index].data(), sizeof(RowKey)}});
      }
      row_count += items.size();
      pipeline.WaitForRoom(items.size());
      pipeline.SubmitItems(std::move(items), row_count, keys);
    }
    progress.Update(row_count, GetFinishedFraction(scanner));
  }
  pipeline.WaitUntilWritten();
  return row_count;
}

void WriteToTables(Client& client, std::span<const Table> tables, double max_rate,
                   const std::function<void()>& write_rows) {
  try {
    write_rows();
  } catch (const TableError& error) {
    if (error.GetCode() != TableError::Code::kNotFound) throw;
    for (const Table& table : tables) {
      const TableInfo& info = table.GetInfo();
      const size_t shard_index = client::GetCatalogShardIndex(info.schema.name);
      if (client::ReadCatalogShard(client, shard_index).IsTableUnused(info.table_id)) {
        DeleteRows(client, info, max_rate);
      }
    }
    throw;
  }
}

}  // namespace slotkv::tools
