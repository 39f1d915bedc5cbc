#pragma once

#include "control/catalog/catalog_host.h"
#include "control/catalog/catalog_replica.h"
#include "control/catalog/freeze_release.h"

namespace slotkv::control {

// What the parts of a CatalogService share.
struct CatalogContext {
  const protocol::CatalogHead& GetHead() const { return map->catalog; }
  // Returns why the node serves no table, or "" if it does.
  std::string_view DescribeProblem() const {
    if (GetHead().migration_stage != protocol::MigrationStage::kDone) {
      return "the tables of an earlier release are being migrated, which needs etcd and every slot";
    }
    return replica.IsCurrent() ? "" : "the node has not received the table catalog yet";
  }
  bool IsCatalogUsable() const { return DescribeProblem().empty(); }

  // Commits `head` in place of GetHead(), unless that has been replaced meanwhile.
  void ReplaceHead(protocol::CatalogHead head, CatalogHost::StatusCallback on_done) const {
    host.UpdateMap(
        [head = std::move(head), expected = GetHead()](protocol::SlotMap& next) {
          if (next.catalog != expected) {
            return absl::FailedPreconditionError("the table catalog has changed");
          }
          next.catalog = head;
          next.catalog.map_version = next.version;
          return absl::OkStatus();
        },
        std::move(on_done));
  }

  NodeId node;
  io::EventLoop& loop;
  CatalogHost& host;
  CatalogReplica& replica;
  std::shared_ptr<const protocol::SlotMap> map;  // The published one. Null before the first.
  FreezeRelease freeze_release;
};

}  // namespace slotkv::control
