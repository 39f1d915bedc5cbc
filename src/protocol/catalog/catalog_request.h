#pragma once

#include "protocol/batch_format.h"
#include "protocol/catalog/catalog_records.h"

namespace slotkv::protocol {

using CatalogRequest = std::variant<CatalogQuery, ChangeRequest>;

// Returns nullopt if `body` is malformed. Requires: IsCatalogRequest(`type`).
std::optional<CatalogRequest> DecodeCatalogRequest(FrameType type, std::string_view body);

inline bool IsCatalogRequest(FrameType type) {
  return type == FrameType::kReadCatalog || type == FrameType::kChangeCatalog;
}

}  // namespace slotkv::protocol
