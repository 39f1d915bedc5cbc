#include "protocol/catalog/catalog_request.h"

namespace slotkv::protocol {

std::optional<CatalogRequest> DecodeCatalogRequest(FrameType type, std::string_view body) {
  if (type == FrameType::kReadCatalog) return DecodeRecord<CatalogQuery>(body);
  return DecodeRecord<ChangeRequest>(body);
}

}  // namespace slotkv::protocol
