#include "control/catalog/catalog_recovery.h"

#include <algorithm>

#include "protocol/catalog/catalog_commands.h"

namespace slotkv::control {
namespace {

using protocol::CatalogHead;

// Each gap is between one and two times its constant. It is random, because the lost commands may
// include an earlier recovery.
constexpr protocol::TableId kMinTableIdGap = 1 << 26;
constexpr protocol::CatalogVersion kMinVersionGap = protocol::CatalogVersion{1} << 32;

template <typename Command>
CatalogHead MakeRecoveryHead(const CatalogContext& context) {
  CatalogHead head = context.GetHead();
  const protocol::CatalogStamp base = context.replica.GetStamp();
  const protocol::TableId last_table_id =
      std::max(head.base_last_table_id, context.replica.GetCatalog().GetLastTableId());
  // The IDs of a cluster start at a random point.
  const protocol::TableId random_range =
      last_table_id == 0 ? protocol::kMaxTableId / 4 : kMinTableIdGap;
  head.base_last_table_id =
      std::min(last_table_id + kMinTableIdGap + context.loop.GetRandom() % random_range,
               protocol::kMaxTableId);
  const protocol::LoggedCommand command{.command =
                                            Command{.last_table_id = head.base_last_table_id}};
  const protocol::CatalogVersion previous_version =
      std::max(base.version, head.batch.result.version) + kMinVersionGap +
      context.loop.GetRandom() % kMinVersionGap;
  head.batch = protocol::MakeBatch(base, previous_version, {EncodeRecord(command)});
  head.recovery = protocol::CatalogRecovery::kNone;
  return head;
}

}  // namespace

// MigrateTables without tables only raises the last table ID.
CatalogHead MakeHeadAfterLostMaps(const CatalogContext& context) {
  CatalogHead head = MakeRecoveryHead<protocol::MigrateTables>(context);
  head.is_confirmed = false;
  return head;
}

CatalogHead MakeHeadAfterLostCatalog(const CatalogContext& context) {
  CatalogHead head = MakeRecoveryHead<protocol::RecoverCatalog>(context);
  head.is_confirmed = true;  // A proposal would make its base current, with its revoked tokens.
  return head;
}

}  // namespace slotkv::control
