#include "control/catalog/freeze_release.h"

#include <algorithm>
#include <utility>

#include "base/instrumentation.h"

namespace slotkv::control {

void FreezeRelease::Update(const protocol::Catalog& catalog) {
  if (std::exchange(is_promise_assumed_, false)) {
    promised_version_ = catalog.GetVersion();
    has_promised_publication_ |= catalog.GetSwitchVersion() > catalog_version_;
  }
  catalog_version_ = catalog.GetVersion();
  if (has_promised_publication_) hidden_version_ = catalog.GetVersion();
  const auto& publications = catalog.GetPendingPublications();
  has_promised_publication_ =
      !publications.empty() && publications.front().freeze_version <= promised_version_;
}

void FreezeRelease::HandleRequest(const ProgressRequest& request, const protocol::Catalog& catalog,
                                  protocol::CatalogStamp stamp) {
  if (request.stamp != stamp) return;
  barrier_version_ = std::max(barrier_version_, request.barrier_version);
  if (request.stage == ReleaseStage::kNone) return;
  promised_stamp_ = stamp;
  promised_version_ = stamp.version;
  Update(catalog);
  if (request.stage == ReleaseStage::kReleased) {
    SLOTKV_PROBE("catalog.freeze_released");
    released_stamp_ = stamp;
  }
}

bool FreezeRelease::MustHideTable(const protocol::TableRecord& table,
                                  const protocol::Catalog& catalog) const {
  return table.IsPublished() && table.switch_version <= hidden_version_ &&
         table.switch_version > std::max(barrier_version_, catalog.GetBarrierVersion());
}

}  // namespace slotkv::control
