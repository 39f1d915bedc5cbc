// The heads that continue a catalog after a forced recovery.
#pragma once

#include "control/catalog/catalog_context.h"

namespace slotkv::control {

// Each returns a head whose batch follows the replica's catalog, and skips the table IDs and the
// versions, and so the writer tokens, that lost commands may have used.

// For a replica that is current. Its jobs continue, since an overridden quorum may have lost
// nothing.
protocol::CatalogHead MakeHeadAfterLostMaps(const CatalogContext& context);
// For the newest replica, if none is current.
protocol::CatalogHead MakeHeadAfterLostCatalog(const CatalogContext& context);

}  // namespace slotkv::control
